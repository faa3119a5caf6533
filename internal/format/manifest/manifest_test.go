package manifest

import (
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

func buildSeal(start, end uint64) Segment {
	return Segment{SegmentID: SegmentID{Start: start, End: end}, RowCount: int64(end - start), Size: 100, Checksum: ^end}
}

func buildSample() Manifest {
	return Manifest{Epoch: 3, Owner: "flush-0"}.AppendSeal(buildSeal(0, 5)).AppendSeal(buildSeal(5, 9)).AppendSeal(buildSeal(9, 20))
}

func TestReplaceSegmentsLeavesThePreviousVersionIntact(t *testing.T) {
	previous := buildSample()
	output := Segment{SegmentID: SegmentID{Start: 0, End: 9, Epoch: 3, Sequence: 1}}
	next := previous.ReplaceSegments(0, 2, output)
	require.Equal(t, Manifest{Version: 4, Epoch: 3, Owner: "flush-0", Checkpoint: 20, Segments: []Segment{output, buildSeal(9, 20)}}, next)
	require.Equal(t, buildSample(), previous)
	require.Panics(t, func() { previous.ReplaceSegments(0, 1, output) })
	require.Panics(t, func() { previous.AppendSeal(buildSeal(21, 22)) })

	next.Statistics = Statistics{1, 2, 3, Erasure{4, 5, 6, 7, 1_700_000_000_123}}
	next.CheckpointEntry = shard.EntryID{Term: 8, Index: 9}
	require.Zero(t, next.AppendSeal(buildSeal(20, 21)).CheckpointEntry)
	decoded, err := Decode(next.Encode())
	require.NoError(t, err)
	require.Equal(t, next, decoded)
}

func TestDecodeRejectsInvalidTilings(t *testing.T) {
	for message, modify := range map[string]func(*Manifest){
		"segment 0 starts at 5, expected 0": func(m *Manifest) { m.Segments = m.Segments[1:] },
		"segment 1 starts at 4, expected 5": func(m *Manifest) { m.Segments[1].Start = 4 },
		"the checkpoint is 21":              func(m *Manifest) { m.Checkpoint++ },
		"range (9, 9] is empty":             func(m *Manifest) { m.Segments[2].End = 9 },
		"row count 6 does not fit":          func(m *Manifest) { m.Segments[0].RowCount++ },
	} {
		invalid := buildSample()
		modify(&invalid)
		_, err := Decode(invalid.Encode())
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, message)
	}
}

func TestDecodeDetectsEveryBitFlip(t *testing.T) {
	for bit := range 8 * len(buildSample().Encode()) {
		data := buildSample().Encode()
		data[bit/8] ^= 1 << (bit % 8)
		_, err := Decode(data)
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func TestParseListingInvertsKeysAndIgnoresForeignNames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardID := shard.ID{Collection: rapid.Uint64().Draw(t, "collection"), Index: rapid.Uint32().Draw(t, "index")}
		end, version := rapid.Uint64Min(1).Draw(t, "end"), rapid.Uint64().Draw(t, "version")
		seal := SegmentID{Start: rapid.Uint64Max(end-1).Draw(t, "start"), End: end}
		output := SegmentID{seal.Start, end, rapid.Uint64Min(1).Draw(t, "epoch"), rapid.Uint64().Draw(t, "sequence")}
		keys := []string{seal.GetObjectKey(shardID), output.GetObjectKey(shardID), GetCopyKey(shardID, version)}
		keys = append(keys, keys[0]+".bak", keys[2]+"~", "seal-1-2.arrow", "notes.txt")
		require.Equal(t, Listing{[]SegmentID{seal, output}, []uint64{version}}, ParseListing(keys))
	})
}

func FuzzDecode(f *testing.F) {
	sample := buildSample().Encode()
	f.Add(sample[:len(sample)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(binary.LittleEndian.AppendUint64(data[:len(data):len(data)], xxhash.Sum64(data)))
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		again, err := Decode(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
