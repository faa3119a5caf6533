package conflict

import (
	"strconv"
	"testing"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// BenchmarkPlainWrite measures what a plain row costs in a shard that has conditional writes.
func BenchmarkPlainWrite(b *testing.B) {
	tracker, write := New(0, 12_000, 0), Write{KeyHashes: make([]uint64, 1)}
	var key []byte
	for position := uint64(0); b.Loop(); position++ {
		key = strconv.AppendUint(append(key[:0], "image-"...), position, 10)
		write.KeyHashes[0] = record.HashKey(key)
		tracker.Check(write, position, 0)
		tracker.RecordWrite(write, position, 0)
	}
}
