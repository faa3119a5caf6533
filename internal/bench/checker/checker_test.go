package checker

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

func newChecker(config Config) *Checker {
	config.Source = synthetic.New(config.Seed, config.Dimension)
	return New(config)
}

// fixture is a one-shard checker with a manual clock.
type fixture struct {
	*Checker
	now time.Duration
}

func newFixture() *fixture {
	f := &fixture{}
	f.Checker = newChecker(Config{Dimension: 16, ShardCount: 1, KeyPrefix: "k", Clock: func() time.Duration {
		f.now += time.Microsecond
		return f.now
	}})
	return f
}

func acknowledgeAt(position uint64) Outcome {
	return Outcome{GetPosition: func(uint32) uint64 { return position }}
}

func (f *fixture) beginInsert() *Write { return f.BeginWrite([]uint64{0}, false) }

func (f *fixture) insertKey(outcome Outcome) *Write {
	write := f.beginInsert()
	write.End(outcome)
	return write
}

// settleAll advances the clock past the freshness bound and triggers settling.
func (f *fixture) settleAll() {
	f.now += 2 * FreshnessBound
	f.BeginRead(ReadOptions{}).End()
}

// isPermitted reports whether a get of key 0 may return the row of write, or no row if write is nil.
func (f *fixture) isPermitted(options ReadOptions, write *Write) bool {
	var rows []Row
	if write != nil {
		rows = []Row{{"k0", make([]float32, f.dimension)}}
		write.FillVector(rows[0].Vector, 0)
	}
	_, countBefore := f.GetViolations()
	read := f.BeginRead(options)
	read.CheckGet([]uint64{0}, rows)
	read.End()
	_, countAfter := f.GetViolations()
	return countAfter == countBefore
}

func TestAcknowledgedWriteIsRequiredByTokenStrengthOrAge(t *testing.T) {
	f := newFixture()
	write := f.insertKey(acknowledgeAt(1))
	require.False(t, f.isPermitted(ReadOptions{After: write}, nil))
	require.False(t, f.isPermitted(ReadOptions{Latest: true}, nil))
	f.now += FreshnessBound - time.Millisecond
	require.True(t, f.isPermitted(ReadOptions{}, nil))
	f.now += time.Millisecond
	require.False(t, f.isPermitted(ReadOptions{}, nil))
	require.True(t, f.isPermitted(ReadOptions{}, write))
}

func TestConcurrentWritesAreOrderedByPosition(t *testing.T) {
	f := newFixture()
	first, second := f.beginInsert(), f.beginInsert()
	first.End(acknowledgeAt(2))
	f.settleAll()
	second.End(acknowledgeAt(1))
	for range 2 {
		require.True(t, f.isPermitted(ReadOptions{}, first))
		require.False(t, f.isPermitted(ReadOptions{}, second))
		f.settleAll()
	}
}

func TestUnknownWriteMayCommitLateButOnlyOnce(t *testing.T) {
	f := newFixture()
	unknown := f.insertKey(Outcome{UnknownRows: []int{0}})
	later := f.insertKey(acknowledgeAt(1))
	f.settleAll()
	require.True(t, f.isPermitted(ReadOptions{Latest: true}, later))
	require.True(t, f.isPermitted(ReadOptions{Latest: true}, unknown))
	f.insertKey(acknowledgeAt(3))
	require.False(t, f.isPermitted(ReadOptions{Latest: true}, unknown))
}

func TestRefusedWriteIsNeverVisible(t *testing.T) {
	f := newFixture()
	require.False(t, f.isPermitted(ReadOptions{}, f.insertKey(Outcome{RefusedRows: []int{0}})))

	f = newFixture()
	pending := f.beginInsert()
	require.True(t, f.isPermitted(ReadOptions{}, pending))
	pending.End(Outcome{RefusedRows: []int{0}})
	require.Equal(t, map[Kind]bool{RefusedRow: true}, getKinds(f.Checker))
}

func TestMonotonicReadRequiresObservedVersion(t *testing.T) {
	f := newFixture()
	require.True(t, f.isPermitted(ReadOptions{Monotonic: true}, f.beginInsert()))
	require.True(t, f.isPermitted(ReadOptions{}, nil))
	require.False(t, f.isPermitted(ReadOptions{Monotonic: true}, nil))
}

func TestReusedPositionIsViolation(t *testing.T) {
	f := newFixture()
	f.insertKey(acknowledgeAt(5))
	f.BeginWrite([]uint64{1}, false).End(acknowledgeAt(5))
	require.Equal(t, map[Kind]bool{WrongPosition: true}, getKinds(f.Checker))
}

func TestSlowReadRetainsHistory(t *testing.T) {
	f := newFixture()
	read := f.BeginRead(ReadOptions{Latest: true})
	f.insertKey(acknowledgeAt(1))
	f.settleAll()
	read.CheckGet([]uint64{0}, nil)
	read.CheckCount(0)
	require.Empty(t, getKinds(f.Checker))
}

func TestRetainedVersionsAreForbiddenToLaterReads(t *testing.T) {
	f := newFixture()
	defer f.BeginRead(ReadOptions{}).End()
	unknown, superseded := f.insertKey(Outcome{UnknownRows: []int{0}}), f.beginInsert()
	var writes []*Write
	for position := range uint64(100) {
		writes = append(writes, f.insertKey(acknowledgeAt(position+1)))
	}
	superseded.End(acknowledgeAt(101))
	f.settleAll()
	for _, write := range writes {
		require.False(t, f.isPermitted(ReadOptions{}, write))
	}
	require.True(t, f.isPermitted(ReadOptions{}, superseded))
	require.True(t, f.isPermitted(ReadOptions{}, unknown))
}

// Concurrent writes read the last sequence before they lock a partition, so they can apply it out of order.
func TestAcknowledgementsAppliedOutOfOrderHideNoVersion(t *testing.T) {
	f := newFixture()
	first, latest, required := f.beginInsert(), f.beginInsert(), f.beginInsert()
	latest.End(acknowledgeAt(3))
	p := &f.partitions[0]
	p.acknowledgeVersion(p.getVersion(first.rows[0].versionIndex), f.now, first.firstSequence)
	required.End(acknowledgeAt(2))
	require.True(t, f.isPermitted(ReadOptions{Latest: true}, latest))
}

// A mutex makes the store linearizable, while the checker's own calls race.
func TestConcurrentClientsOfCorrectStoreCauseNoViolation(t *testing.T) {
	var ticks atomic.Int64
	c := newChecker(Config{Dimension: 4, ShardCount: 1, Clock: func() time.Duration { return time.Duration(ticks.Add(1)) * 10 * time.Millisecond }})
	var mutex sync.Mutex
	var head uint64
	stored := map[uint64][]Row{}
	var clients sync.WaitGroup
	for seed := range uint64(8) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				keys := []uint64{random.Uint64N(4) * keyRunLength, random.Uint64N(200)}
				write := c.BeginWrite(keys, false)
				mutex.Lock()
				for index, key := range keys {
					stored[key] = []Row{{write.Keys[index], c.NewVector(key, write.firstSequence+uint64(index))}}
				}
				head += uint64(len(keys))
				outcome := acknowledgeAt(head)
				mutex.Unlock()
				write.End(outcome)

				read := c.BeginRead(ReadOptions{Latest: true, Monotonic: true})
				mutex.Lock()
				rows, rowCount := stored[keys[0]], len(stored)
				mutex.Unlock()
				read.CheckGet(keys[:1], rows)
				read.CheckCount(uint64(rowCount))
				read.End()
			}
		})
	}
	clients.Wait()
	violations, _ := c.GetViolations()
	require.Empty(t, violations)
}

func TestMemoryFollowsKeysAndNotHistory(t *testing.T) {
	f := newFixture()
	for index := range uint64(100_000) {
		f.now += time.Millisecond
		outcome := acknowledgeAt(index + 1)
		if index%3 == 0 {
			outcome = Outcome{}
		}
		f.BeginWrite([]uint64{index % 50}, false).End(outcome)
	}
	require.Less(t, f.partitions[0].lastIndex+f.partitions[1].lastIndex, uint32(1200))
	require.Empty(t, getKinds(f.Checker))
}

func getKinds(c *Checker) map[Kind]bool {
	kinds := map[Kind]bool{}
	violations, _ := c.GetViolations()
	for _, violation := range violations {
		kinds[violation.Kind] = true
	}
	return kinds
}

// BenchmarkWrite measures recording, vector generation and settling on all processors, at a simulated 1 million rows/s.
func BenchmarkWrite(b *testing.B) {
	const rowCount = 100
	var keyCount atomic.Uint64
	c := newChecker(Config{Dimension: 64, ShardCount: 256, Clock: func() time.Duration { return time.Duration(keyCount.Load()) * time.Microsecond }})
	b.RunParallel(func(iterations *testing.PB) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(1, keyCount.Load())), 1.1, 1, 1<<20)
		keys, vector := make([]uint64, rowCount), make([]float32, 64)
		for iterations.Next() {
			endKey := keyCount.Add(rowCount)
			for index := range keys {
				if keys[index] = endKey - rowCount + uint64(index); index%10 == 0 {
					keys[index] = zipf.Uint64()
				}
			}
			write := c.BeginWrite(keys, false)
			for index := range keys {
				write.FillVector(vector, index)
			}
			write.End(acknowledgeAt(keyCount.Add(1)))
		}
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}

// BenchmarkReadBesideSlowRead checks a key of which a slow read retains 100 s of history.
func BenchmarkReadBesideSlowRead(b *testing.B) {
	f := newFixture()
	defer f.BeginRead(ReadOptions{}).End()
	var last *Write
	for position := range uint64(100_000) {
		f.now += time.Millisecond
		last = f.insertKey(acknowledgeAt(position + 1))
	}
	for b.Loop() {
		require.True(b, f.isPermitted(ReadOptions{}, last))
	}
}

func TestPlantedNeighborsAreNearest(t *testing.T) {
	const rowCount = 20_500
	store := simulatedStore{Checker: newChecker(Config{Seed: 1, Dimension: MinPlantedDimension, ShardCount: 1})}
	set := store.NewPlantedSet(rowCount)
	var rows []Row
	for key := range uint64(rowCount) {
		rows = append(rows, Row{store.FormatKey(key), make([]float32, MinPlantedDimension)})
		set.FillVector(rows[key].Vector, key)
	}
	checkQuery := func(index uint64, rows []Row) {
		set.CheckSearch(index, store.searchRows(rows, Query{Vector: set.GetQueryVector(index), TopK: PlantedNeighborCount}))
	}
	checkQuery(0, rows)
	checkQuery(PlantedQueryCount-1, rows)
	set.CheckGet([]uint64{0, 1}, rows[:2])
	require.Empty(t, getKinds(store.Checker))

	checkQuery(0, rows[1:])
	set.CheckGet([]uint64{0}, []Row{{rows[0].Key, rows[1].Vector}})
	require.Equal(t, map[Kind]bool{MissingRow: true, WrongVersion: true}, getKinds(store.Checker))
}

func TestFilterDecidesWhetherRowIsRequiredOrForbidden(t *testing.T) {
	for _, isFilteredOut := range []bool{false, true} {
		for _, hits := range [][]Hit{nil, {{Key: "k0"}}} {
			f := newFixture()
			sequence := f.insertKey(acknowledgeAt(1)).firstSequence
			query := Query{Vector: f.NewVector(0, sequence), TopK: 1, Filter: Filter{FirstRank: f.computeRank(versionID{0, sequence}), EndRank: RankCount}}
			if isFilteredOut {
				query.Filter.FirstRank++
			}
			read := f.BeginRead(ReadOptions{Latest: true})
			read.CheckSearch(query, Result{Hits: hits})
			read.End()
			_, violationCount := f.GetViolations()
			require.Equal(t, isFilteredOut == (hits == nil), violationCount == 0)
		}
	}
}
