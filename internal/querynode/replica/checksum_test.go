package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
)

// newSpilledReplica applies the first rowCount single-row records of m, and moves them to the spill file data.
func newSpilledReplica(t *testing.T, m *model, rowCount uint64, reportCorruption func(error)) (r *replica.Replica, data []byte) {
	r = replica.New(replica.Config{
		Space: m.space, Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64,
		MinChunkSize: 4096, MaxChunkSize: 4096, ReportCorruption: reportCorruption,
	})
	t.Cleanup(r.Close)
	for position := range rowCount {
		require.NoError(t, r.Apply(position+1, m.log.GetRecordAfter(position)))
	}
	r.FreezeActiveChunk()
	return r, new(replicatest.Allocator).SpillChunks(r, r.RetainFrozenChunks(1))
}

// A corrupt row cannot be removed from the key index, which then names a position that the new segments lack.
func TestRebuildReportsCorruptionOfACompactedRow(t *testing.T) {
	const keyCount = 4
	for keptCount := range uint64(2) {
		m := newModel(2, 0, 0)
		for index := range 2 * keyCount {
			m.log.Append(m.newInsert(index%keyCount, index, 0))
		}
		var corruption error
		r, data := newSpilledReplica(t, m, keyCount, func(err error) { corruption = err })
		data[bytes.Index(data, formatKey(keyCount-1))] ^= 1
		for position := keptCount + 1; position <= keyCount; position++ {
			m.droppedPositions[position] = true
		}
		m.sealRecords(t, keyCount)
		m.sealRecords(t, keyCount)
		segments, err := m.segments.LoadManifest(m.getLatestManifest(), func(id manifest.SegmentID) ([]byte, error) { return m.objects[id], nil })
		require.NoError(t, err)
		r.Rebuild(m.getLatestManifest(), segments)
		require.ErrorIs(t, corruption, replica.ErrCorrupt)
	}
}

func TestLookupFindsItsRowOrReportsCorruption(t *testing.T) {
	const rowCount = 20
	m := newModel(2, 0, 0)
	for index := range rowCount {
		m.log.Append(m.newInsert(index, index, index%3))
	}
	var corruption error
	r, data := newSpilledReplica(t, m, rowCount, func(err error) { corruption = err })
	for offset := range data {
		data[offset] ^= 0x10
		for index := range rowCount {
			if corruption = nil; r.FindPosition(formatKey(index)) != uint64(index+1) {
				require.ErrorIs(t, corruption, replica.ErrCorrupt, "offset %d", offset)
			}
		}
		data[offset] ^= 0x10
	}
}

func TestEveryCorruptByteOfASpilledRowIsDetected(t *testing.T) {
	const rowCount = 20
	m := newModel(2, 0, 0)
	for index := range rowCount {
		m.log.Append(m.newInsert(index, index, index%3))
	}
	r, data := newSpilledReplica(t, m, rowCount, func(error) {})
	view := r.AcquireView()
	defer view.Release()

	for offset := range data {
		data[offset] ^= 0x10
		verifiedCount := 0
		for position := uint64(1); position <= rowCount; position++ {
			if new(replica.RowVerifier).VerifyPosition(view, position) == nil {
				expected, actual := m.log.GetRow(position), view.GetRow(position)
				require.Equal(t, slices.Concat(expected.Key, expected.Attributes, expected.Vector),
					slices.Concat(actual.Key, actual.Attributes, actual.Vector), "offset %d", offset)
				verifiedCount++
			}
		}
		require.GreaterOrEqual(t, verifiedCount, rowCount-2, "the corruption at offset %d must not affect the verification of distant rows", offset)
		data[offset] ^= 0x10
	}
}

func TestVerifyKeysDetectsEveryCorruptKeyAndIgnoresAttributes(t *testing.T) {
	const rowCount = 20
	m := newModel(2, 0, 0)
	for index := range rowCount {
		m.log.Append(m.newInsert(index, index, 1+index%3))
	}
	r, data := newSpilledReplica(t, m, rowCount, func(error) {})
	view := r.AcquireView()
	defer view.Release()
	hits := make([]replica.Hit, rowCount)
	for index := range hits {
		hits[index].StoredRow, _ = view.FindLiveRow(uint64(index + 1))
	}

	var verifier replica.RowVerifier
	for offset := range data {
		data[offset] ^= 0x10
		for index, hit := range hits {
			isIntact := hit.GetPosition() == uint64(index+1) && slices.Equal(hit.GetKey(), m.log.GetRow(uint64(index+1)).Key)
			require.Equal(t, isIntact, verifier.VerifyKeys(hits[index:index+1]) == nil, "offset %d, row %d", offset, index)
		}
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

func TestHandoffInsideASpilledChunkKeepsItsRowsOrReportsCorruption(t *testing.T) {
	const rowCount = 40
	m := newModel(2, 0, 0)
	for index := range rowCount {
		if index%4 == 3 {
			m.log.Append(record.Row{Key: formatKey(index), Deleted: true})
		} else {
			m.log.Append(m.newInsert(index, index, 0))
		}
	}
	m.sealRecords(t, rowCount/3)
	for offset := range 9 * rowCount {
		var corruption error
		r, data := newSpilledReplica(t, m, rowCount, func(err error) { corruption = err })
		data[offset] ^= 0x10
		require.NoError(t, r.Install(m.getLatestManifest(), m.loadSegments(t, m.getLatestManifest())))
		data[offset] ^= 0x10
		view := r.AcquireView()
		if m.log.CheckView(view) != nil {
			require.ErrorIs(t, corruption, replica.ErrCorrupt, "offset %d", offset)
		}
		view.Release()
	}
}
