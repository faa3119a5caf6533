package replicatest

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// MapCopy maps a file with the content of data. After truncateFile, any access raises SIGBUS, as on a disk read error.
func MapCopy(t testing.TB, data []byte) (mapping []byte, truncateFile func()) {
	path := filepath.Join(t.TempDir(), "mapped")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	mapping, err = syscall.Mmap(int(file.Fd()), 0, len(data), syscall.PROT_READ, syscall.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Munmap(mapping)) })
	return mapping, func() { require.NoError(t, os.Truncate(path, 0)) }
}

// MapCompactedLog returns a manifest whose one segment has the live rows of the log, in a file of MapCopy.
func (l *Log) MapCompactedLog(t testing.TB, space vector.Space) (_ manifest.Manifest, _ []*replica.Segment, truncateFile func()) {
	livePositions := l.Replay(l.Head())
	entry, data, err := l.EncodeSegment(manifest.SegmentID{End: l.Head(), Epoch: 1, Sequence: 1}, func(position uint64) bool {
		return livePositions[string(l.GetRow(position).Key)] == position
	})
	require.NoError(t, err)
	mapping, truncateFile := MapCopy(t, data)
	file, err := segment.Decode(mapping)
	require.NoError(t, err)
	var codes bytes.Buffer
	require.NoError(t, replica.WriteSegmentCodes(&codes, space, file))
	compacted := manifest.Manifest{Version: 1, Checkpoint: l.Head(), Segments: []manifest.Segment{entry}}
	return compacted, []*replica.Segment{replica.NewSegment(space, entry, file, codes.Bytes(), func() {})}, truncateFile
}
