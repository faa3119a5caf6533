package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

func TestEveryDamagedByteOfASpilledRowIsDetected(t *testing.T) {
	const rowCount = 20
	m := newModel(2, 0, 0)
	for index := range rowCount {
		m.log.Append(m.newInsert(index, index, index%3))
	}
	r := replica.New(replica.Config{
		Space: m.space, Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64,
		MinChunkSize: 4096, MaxChunkSize: 4096, ReportDamage: func(error) {},
	})
	defer r.Close()
	for position := range uint64(rowCount) {
		require.NoError(t, r.Apply(position+1, m.log.GetRecordAfter(position)))
	}
	r.FreezeActiveChunk()
	chunks := r.RetainFrozenChunks(1)
	data := bytes.Clone(chunks[0].Bytes())
	chunks = append(chunks, chunks[0].NewSpilledCopy(data, func() {}))
	defer replica.ReleaseAll(chunks)
	r.ReplaceChunks(chunks[1:])
	view := r.AcquireView()
	defer view.Release()

	for offset := range data {
		data[offset] ^= 0x10
		verifiedCount := 0
		for position := uint64(1); position <= rowCount; position++ {
			if new(replica.RowVerifier).VerifyPosition(view, position) == nil {
				expected, actual := m.log.GetRow(position), view.GetRow(position)
				require.Equal(t, slices.Concat(expected.Key, expected.Attributes, expected.Vector),
					slices.Concat(actual.Key, actual.Attributes, vector.AsBytes(actual.Vector)), "offset %d", offset)
				verifiedCount++
			}
		}
		require.Greater(t, verifiedCount, rowCount/2, "damage must affect only one block")
		data[offset] ^= 0x10
	}
}

// BenchmarkVerifyRow verifies sealed rows in random order, as the hits of a search are, and in sequence, as a load or an export does.
func BenchmarkVerifyRow(b *testing.B) {
	for _, dimension := range []int{64, 768} {
		rowCount := 64 << 20 / (4 * dimension)
		m := newModel(dimension, 0, 0)
		for index := range rowCount {
			m.log.Append(m.newInsert(index, index, 0))
		}
		entry, data, err := m.log.EncodeSegment(manifest.SegmentID{End: m.log.Head()}, nil)
		require.NoError(b, err)
		sealed := manifest.Manifest{}.AppendSeal(entry)
		segmentSet := replicatest.SegmentSet{Allocator: &replicatest.Allocator{}, Space: m.space, ShardID: m.log.ShardID}
		segments, err := segmentSet.LoadManifest(sealed, func(manifest.SegmentID) ([]byte, error) { return data, nil })
		require.NoError(b, err)
		m.replica.Rebuild(sealed, segments)
		view := m.replica.AcquireView()
		for name, stride := range map[string]int{"random": 7919, "sequential": 1} {
			b.Run(fmt.Sprint(dimension, "/", name), func(b *testing.B) {
				var verifier replica.RowVerifier
				for row := 0; b.Loop(); row = (row + stride) % rowCount {
					if err := verifier.VerifyPosition(view, uint64(row+1)); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		view.Release()
	}
}
