package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// defect is a bug that simulatedStore can exhibit.
type defect string

const (
	noDefect defect = ""
	// earlyDrop releases growing rows before the sealed segment is searchable.
	earlyDrop defect = "early drop"
	// lateDrop searches rows in both the growing and the sealed segment.
	lateDrop defect = "late drop"
	// staleVersion removes duplicates from the hits instead of excluding superseded rows before top-k.
	staleVersion defect = "stale version"
	// lostRow acknowledges one row of a key that is never written again, without storing it.
	lostRow defect = "lost acknowledged row"
	// inexactSearch omits the third nearest row.
	inexactSearch defect = "inexact search"
	// staleReplica serves bounded reads 1.5 s behind the log.
	staleReplica defect = "stale replica"

	simulatedKeyCount   = 150
	simulatedShardCount = 3
	rowsPerSegment      = 40
)

type storedRow struct {
	Row
	committedAt time.Duration
}

type pendingWrite struct {
	*Write
	isDelete  bool
	positions map[uint32]uint64
}

// simulatedStore is a single-threaded server and client. Requests commit and complete in random order.
type simulatedStore struct {
	*Checker
	defect defect
	// checks holds the ChecksAllKeys and IsSampled of every query.
	checks  Query
	random  *rand.Rand
	now     time.Duration
	logs    [simulatedShardCount][]storedRow
	served  [simulatedShardCount]int
	pending []*pendingWrite
	// timedOut holds writes that ended as unknown and have not committed.
	timedOut []*pendingWrite
}

func runSimulation(t *testing.T, seed uint64, defect defect, checks Query) *Checker {
	s := &simulatedStore{defect: defect, checks: checks, random: rand.New(rand.NewPCG(seed, 0))}
	s.Checker = newChecker(Config{
		Seed: seed, Dimension: []int{16, 2, 64, 1}[seed%4], Metric: []string{"l2", "cosine", "dot"}[seed%3],
		ShardCount: simulatedShardCount, Clock: func() time.Duration { return s.now },
	})
	if defect == lostRow {
		s.BeginWrite([]uint64{simulatedKeyCount}, false).End(Outcome{})
	}
	steps := []func(){s.beginWrite, s.advanceWrite, s.advanceWrite, s.serveRead}
	for range 2 {
		for range 1000 {
			s.now += time.Duration(s.random.IntN(20)) * time.Millisecond
			steps[s.random.IntN(len(steps))]()
		}
		_, err := s.EvaluateSamples(t.Context())
		require.NoError(t, err)
	}
	return s.Checker
}

func (s *simulatedStore) beginWrite() {
	keys := make([]uint64, 1+s.random.IntN(6))
	for index := range keys {
		keys[index] = s.random.Uint64N(1 + s.random.Uint64N(simulatedKeyCount))
	}
	isDelete := s.random.IntN(8) == 0
	s.pending = append(s.pending, &pendingWrite{Write: s.BeginWrite(keys, isDelete), isDelete: isDelete})
}

func (s *simulatedStore) advanceWrite() {
	if len(s.timedOut) > 0 && s.random.IntN(100) == 0 {
		s.commitWrite(s.timedOut[0])
		s.timedOut = s.timedOut[1:]
	}
	if len(s.pending) == 0 {
		return
	}
	index, choice := s.random.IntN(len(s.pending)), s.random.IntN(20)
	write := s.pending[index]
	allRows := s.random.Perm(len(write.Keys))
	switch {
	case choice == 0:
		write.End(Outcome{UnknownRows: allRows})
		if write.positions == nil {
			s.timedOut = append(s.timedOut, write)
		}
	case write.positions == nil && choice == 1:
		write.End(Outcome{RefusedRows: allRows})
	case write.positions == nil:
		s.commitWrite(write)
		return
	case choice < 5:
		write.End(Outcome{})
	default:
		write.End(Outcome{GetPosition: func(shard uint32) uint64 { return write.positions[shard] }})
	}
	s.pending = slices.Delete(s.pending, index, index+1)
}

func (s *simulatedStore) commitWrite(write *pendingWrite) {
	write.positions = map[uint32]uint64{}
	for index, key := range write.Keys {
		row, shard := storedRow{Row{Key: key}, s.now}, s.routeKey(key)
		if !write.isDelete {
			row.Vector = make([]float32, s.dimension)
			write.FillVector(row.Vector, index)
		}
		s.logs[shard] = append(s.logs[shard], row)
		write.positions[shard] = uint64(len(s.logs[shard]))
	}
}

// listVisibleRows replays a prefix of each log that satisfies options.
func (s *simulatedStore) listVisibleRows(options ReadOptions) (visible []Row) {
	for shard, log := range s.logs {
		lag := time.Duration(s.random.Int64N(int64(FreshnessBound)))
		if s.defect == staleReplica {
			lag = FreshnessBound * 3 / 2
		}
		applied := len(log)
		for !options.Latest && applied > 0 && log[applied-1].committedAt > s.now-lag {
			applied--
		}
		if options.Monotonic {
			applied = max(applied, s.served[shard])
			s.served[shard] = applied
		}
		isSuperseded := map[string]bool{}
		for index, row := range slices.Backward(log[:applied]) {
			// The last segment is handed off while it ends at the applied position.
			inHandoff := applied%rowsPerSegment == 0 && index >= applied-rowsPerSegment
			isHidden := isSuperseded[row.Key] && s.defect != staleVersion || inHandoff && s.defect == earlyDrop
			isSuperseded[row.Key] = true
			if row.Vector == nil || isHidden {
				continue
			}
			visible = append(visible, row.Row)
			if inHandoff && s.defect == lateDrop {
				visible = append(visible, row.Row)
			}
		}
	}
	return visible
}

func (s *simulatedStore) serveRead() {
	options := ReadOptions{Latest: s.random.IntN(3) == 0, Monotonic: s.random.IntN(2) == 0}
	read := s.BeginRead(options)
	defer read.End()
	visible := s.listVisibleRows(options)
	for range s.random.IntN(3) {
		s.now += time.Duration(s.random.IntN(50)) * time.Millisecond
		s.advanceWrite()
	}
	switch choice := s.random.IntN(4); {
	case choice < 2 || s.defect == staleVersion:
		query := s.NewQuery(s.random, []int{5, 1000}[choice%2])
		query.ChecksAllKeys, query.IsSampled = s.checks.ChecksAllKeys, s.checks.IsSampled
		read.CheckSearch(query, Result{Hits: s.searchRows(visible, query)})
	case choice == 2:
		read.CheckCount(uint64(len(visible)))
	default:
		key := s.random.Uint64N(simulatedKeyCount)
		read.CheckGet([]uint64{key}, slices.DeleteFunc(visible, func(row Row) bool { return row.Key != s.FormatKey(key) }))
	}
}

func (s *simulatedStore) searchRows(rows []Row, query Query) (hits []Hit) {
	for _, row := range rows {
		hits = append(hits, Hit{row.Key, float32(s.ComputeDistance(query.Vector, row.Vector))})
	}
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.Key, b.Key)) })
	if s.defect == staleVersion {
		hitCounts := map[string]int{}
		hits = slices.DeleteFunc(hits, func(hit Hit) bool {
			hitCounts[hit.Key]++
			return hitCounts[hit.Key] > 1
		})
	}
	if s.defect == inexactSearch && len(hits) > query.TopK {
		hits = slices.Delete(hits, 2, 3)
	}
	return hits[:min(len(hits), query.TopK)]
}

func TestCorrectStoreHasNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		violations, _ := runSimulation(t, seed, noDefect, Query{ChecksAllKeys: true, IsSampled: true}).GetViolations()
		require.Empty(t, violations, "seed %d", seed)
	}
}

func TestDefectsAreDetected(t *testing.T) {
	t.Parallel()
	for defect, expectedKind := range map[defect]Kind{
		earlyDrop: MissingRow, lateDrop: DuplicateKey, staleVersion: WrongVersion,
		lostRow: MissingRow, inexactSearch: MissingRow, staleReplica: WrongVersion,
	} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				for _, checks := range []Query{{ChecksAllKeys: true}, {IsSampled: true}} {
					require.Contains(t, getKinds(runSimulation(t, seed, defect, checks)), expectedKind, "seed %d, %+v", seed, checks)
				}
			}
		})
	}
}
