package replica_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// compactedShard is one segment with tombstones and dropped positions, whose bytes a test can change.
type compactedShard struct {
	space       vector.Space
	manifest    manifest.Manifest
	segment     *replica.Segment
	data, codes []byte
	// queries are the vectors of some rows. The last one belongs to several.
	queries    [][]float32
	corruption error
}

func newCompactedShard(t *testing.T, omitsCodes bool) *compactedShard {
	const rowCount, dimension = 400, 32
	m, random := newModel(dimension, 0, 0), rand.New(rand.NewPCG(1, 0))
	s := &compactedShard{space: vector.Space{Dimension: dimension, Metric: vector.L2, OmitsCodes: omitsCodes, Centers: new(vector.CenterTracker)}}
	var values []float32
	for index := range rowCount {
		if index < rowCount-10 {
			values = make([]float32, dimension)
			for component := range values {
				values[component] = float32(random.NormFloat64())
			}
		}
		if index%7 == 3 {
			m.log.Append(record.Row{Key: formatKey(index), Deleted: true})
		} else {
			m.log.Append(record.Row{Key: formatKey(index), Vector: vector.AsBytes(values)})
		}
		if index%50 == 0 || index == rowCount-1 {
			s.queries = append(s.queries, values)
		}
	}
	entry, data, err := m.log.EncodeSegment(manifest.SegmentID{End: rowCount}, func(position uint64) bool { return position%5 != 0 })
	require.NoError(t, err)
	file, err := segment.Decode(data)
	require.NoError(t, err)
	var codes bytes.Buffer
	require.NoError(t, replica.WriteSegmentCodes(&codes, s.space, file))
	s.manifest, s.data, s.codes = manifest.Manifest{}.AppendSeal(entry), data, codes.Bytes()
	s.segment = replica.NewSegment(s.space, entry, file, s.codes, func() {})
	return s
}

func (s *compactedShard) rebuildReplica() *replica.Replica {
	r := replica.New(replica.Config{
		Space: s.space, Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64, ReportCorruption: func(err error) { s.corruption = err },
	})
	r.Rebuild(s.manifest, []*replica.Segment{s.segment})
	return r
}

// requireSameResultOrCorruption changes every ninth byte in turn, so that it covers each offset within a word.
func (s *compactedShard) requireSameResultOrCorruption(t *testing.T, read func() any) {
	expected, reportCount := read(), 0
	require.NoError(t, s.corruption)
	for name, data := range map[string][]byte{"segment": s.data, "codes": s.codes} {
		for offset := 0; offset < len(data); offset += 9 {
			data[offset] ^= 0x50
			s.corruption = nil
			if actual := read(); s.corruption == nil {
				require.Equal(t, expected, actual, "offset %d of the %s", offset, name)
			} else {
				reportCount++
			}
			data[offset] ^= 0x50
		}
	}
	require.Positive(t, reportCount)
}

func TestExactSearchOmitsNoCorruptRow(t *testing.T) {
	for _, omitsCodes := range []bool{false, true} {
		t.Run(fmt.Sprint("omitsCodes=", omitsCodes), func(t *testing.T) {
			s := newCompactedShard(t, omitsCodes)
			var sources replica.SourceList
			sources.Reset([]replica.View{s.rebuildReplica().AcquireView()})
			queries := make([]vector.Query, len(s.queries))
			for index, values := range s.queries {
				// A low MaxDistance makes the scan use its sketches from the first row.
				queries[index] = vector.Query{Vector: values, TopK: 2, MaxDistance: new(float32(1 + 1000*(index%2)))}
			}
			s.requireSameResultOrCorruption(t, func() any {
				new(replica.AttributeReader).Reset(&sources)
				hits, err := vector.NewScanner(1).Search(t.Context(), s.space, queries, sources.Sources)
				require.NoError(t, err)
				return hits
			})
		})
	}
}

func TestCandidateLookupOmitsNoCorruptRow(t *testing.T) {
	s := newCompactedShard(t, true)
	view := s.rebuildReplica().AcquireView()
	s.requireSameResultOrCorruption(t, func() any {
		digest := xxhash.New()
		for position := range view.Applied() {
			if row, isLive := view.FindLiveRow(position + 1); isLive {
				new(replica.RowVerifier).VerifyVectors([]replica.StoredRow{row})
				_, _ = digest.Write(row.GetStoredVector())
			}
		}
		return digest.Sum64()
	})
}

func TestIterationOmitsNoCorruptRow(t *testing.T) {
	s := newCompactedShard(t, true)
	view := s.rebuildReplica().AcquireView()
	s.requireSameResultOrCorruption(t, func() any {
		var verifier replica.RowVerifier
		var positions []uint64
		for row := range view.IterateLiveRows(100, 300) {
			if verifier.VerifyFields(row) == nil {
				positions = append(positions, row.GetPosition())
			}
		}
		return positions
	})
}

func TestRebuildOmitsNoCorruptRow(t *testing.T) {
	s := newCompactedShard(t, true)
	s.requireSameResultOrCorruption(t, func() any {
		r := s.rebuildReplica()
		defer r.Close()
		positions := make([]uint64, r.Applied())
		for index := range positions {
			positions[index] = r.FindPosition(formatKey(index))
		}
		return fmt.Sprint(positions)
	})
}
