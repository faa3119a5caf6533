package diskcache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
)

func TestScrubChecksSpillFiles(t *testing.T) {
	cache, shardID := New(t.TempDir(), nil, nil, 0), shard.ID{Collection: 1, Index: 2}
	_, freeCopy, err := cache.SpillBuffer(t.Context(), shardID, make([]byte, 2*scrubStepSize+1))
	require.NoError(t, err)
	defer freeCopy()
	findCorruption := func() (shardIDs []shard.ID) {
		cache.ScrubMappings(t.Context(), 1<<40, func(id shard.ID, _ error) { shardIDs = append(shardIDs, id) })
		return shardIDs
	}
	require.Empty(t, findCorruption())
	// The file has no name by which to change it.
	for target := range cache.scrubTargets.Range {
		target.(*scrubTarget).ranges[0].checksum ^= 1
	}
	require.Equal(t, []shard.ID{shardID}, findCorruption())
}

func TestLoadFailsIfTheSegmentChangesAfterItsVerification(t *testing.T) {
	log := replicatest.Log{ShardID: testShardID, Dimension: 1}
	log.Append(record.Row{Key: []byte("intact"), Vector: make([]byte, 4)})
	entry, data, err := log.EncodeSegment(manifest.SegmentID{End: 1}, nil)
	require.NoError(t, err)
	load := New(t.TempDir(), nil, nil, 0).newSegmentLoad(testShardID, testSpace, entry)
	file, content, err := load.verifySegment(data)
	require.NoError(t, err)
	data[bytes.Index(data, []byte("intact"))] ^= 1
	var codes bytes.Buffer
	writer := &checksumWriter{output: &codes}
	require.NoError(t, replica.WriteSegmentCodes(writer, testSpace, file))
	_, err = load.newMappedSegment(file, content, writer.getRange(codes.Bytes()), func() {})
	require.ErrorContains(t, err, "checksum")
}
