package shardowner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	modelSealSeconds = 10
	emptySegmentSize = 1000
	tombstoneSize    = 52
	// maxModelSegmentCount ends a phase in which compaction cannot keep up.
	maxModelSegmentCount = 400
)

// nodeModel drives the real machines of one flush node in steps of a second. Segments have sizes but no
// content, and a job takes its input size divided by jobBytesPerSecond.
type nodeModel struct {
	rowSize           int64
	jobBytesPerSecond float64
	shards            []*shardModel
	second            int
	// collectionCounts[second] is the number of garbage collections that ran then.
	collectionCounts map[int]int
	random           *rand.Rand
	// due holds the shards that need a poll.
	due []*shardModel
}

type shardModel struct {
	machine *Machine
	jobs    []modelJob
	// hazard is the sum over all overwrites of the chance that one supersedes a given live row.
	hazard, liveRowCount float64
	// deadPrefixEnd is the last position that cyclic overwrites have superseded.
	deadPrefixEnd uint64
	// seals[position] describes the log through a past checkpoint.
	seals map[uint64]sealPrefix
	// The writes after the position skewStart overwrite keyClasses.
	skewStart  uint64
	keyClasses []keyClass
}

// keyClass is a set of keys, each of which is the target of a write with the same probability.
type keyClass struct{ keyCount, probability float64 }

// buildZipfClasses groups keyCount keys by rank. A key's probability is inversely proportional to its rank.
func buildZipfClasses(keyCount float64) (classes []keyClass) {
	for rank := 1.0; rank <= keyCount; rank *= 2 {
		limit := min(2*rank, keyCount+1)
		classes = append(classes, keyClass{limit - rank, math.Log(limit/rank) / math.Log(keyCount+1) / (limit - rank)})
	}
	return classes
}

type sealPrefix struct {
	hazard float64
	// weight sums exp(hazard at its seal) over the rows. Times exp(-h), it is their live count at hazard h.
	weight float64
}

type modelJob struct {
	action    *Action
	endSecond int
	// bytesPerSecond spreads the output over the job's duration.
	bytesPerSecond float64
}

// modelPhase is a period of uniform load.
type modelPhase struct {
	duration     time.Duration
	sealRowCount int64
	// overwriteFraction of the rows replace a uniformly chosen live key.
	overwriteFraction float64
	// isCyclic makes every row replace the oldest live row instead.
	isCyclic bool
	// isSkewed makes every row replace a key from a Zipf distribution instead. Only such phases may follow.
	isSkewed bool
	// isDeleting makes every row the tombstone of a uniformly chosen live key instead. The model's merges drop tombstones.
	isDeleting bool
}

type modelResult struct {
	sealedBytes, mergedBytes float64
	// keyScanCount is the number of jobs that read the keys of the whole shard.
	keyScanCount, jobCount int
	maxErasureDelay        time.Duration
	// peakRatio is the highest rate of merged bytes over a seal interval, relative to the rate of sealed bytes.
	peakRatio       float64
	maxSegmentCount int
	// maxExcessCount is the most by which a shard's segment count exceeded the bound in docs/formats/manifest.md.
	maxExcessCount int
	// spaceRatio is the highest ratio of a shard's stored rows to its live rows.
	spaceRatio float64
}

func (r modelResult) getWriteAmplification() float64 { return 1 + r.mergedBytes/r.sealedBytes }

func (r modelResult) String() string {
	return fmt.Sprintf("write amplification %.2f, peak merge rate %.1fx, at most %d segments and %.2fx the live rows, %.0f GB merged, %d jobs, %d key scans, erasure delay %v",
		r.getWriteAmplification(), r.peakRatio, r.maxSegmentCount, r.spaceRatio, r.mergedBytes/1e9, r.jobCount, r.keyScanCount, r.maxErasureDelay)
}

func newNodeModel(shardCount int, rowSize int64, jobBytesPerSecond float64) *nodeModel {
	n := &nodeModel{rowSize: rowSize, jobBytesPerSecond: jobBytesPerSecond, collectionCounts: map[int]int{}, random: rand.New(rand.NewPCG(1, 2))}
	config := Config{ShardCount: uint32(shardCount), GetFeatureVersion: getLatestFeatureVersion, SealInterval: modelSealSeconds * time.Second, Compaction: CompactionConfig{
		TargetSegmentCount: DefaultTargetSegmentCount, PurgeDelay: 24 * time.Hour, UrgentJobPermits: NewPermits(1),
		SmallJobPermits: NewPermits(DefaultJobPermitCount), LargeJobPermits: NewPermits(DefaultJobPermitCount),
	}, Garbage: GarbageConfig{GracePeriod: time.Minute, IdleInterval: time.Hour}}
	for index := range shardCount {
		config.Shard = shard.ID{Collection: 1, Index: uint32(index)}
		s := &shardModel{seals: map[uint64]sealPrefix{}}
		config.Wake = func() { n.due = append(n.due, s) }
		s.machine, n.shards = New(config, manifest.Manifest{Epoch: 1}, n.getTime()), append(n.shards, s)
	}
	return n
}

func (n *nodeModel) getTime() time.Time { return time.Unix(int64(1000+n.second), 0) }

func (n *nodeModel) runPhase(phase modelPhase) (result modelResult) {
	intervalBytes := float64(int64(len(n.shards)) * phase.sealRowCount * n.rowSize)
	for range int(phase.duration.Seconds()) / modelSealSeconds {
		previousBytes := result.mergedBytes
		for range modelSealSeconds {
			n.runSecond(phase, &result)
		}
		if result.maxSegmentCount > maxModelSegmentCount {
			break
		}
		result.sealedBytes += intervalBytes
		result.peakRatio = max(result.peakRatio, (result.mergedBytes-previousBytes)/intervalBytes)
	}
	return result
}

func (s *shardModel) addSeal(phase modelPhase, rowSize int64, random *rand.Rand) {
	// Keys are hashed, so the row count of a seal is a Poisson variable.
	phase.sealRowCount = max(phase.sealRowCount+int64(random.NormFloat64()*math.Sqrt(float64(phase.sealRowCount))), 1)
	start, rowCount := s.machine.manifest.Checkpoint, float64(phase.sealRowCount)
	liveWeight := rowCount
	switch {
	case phase.isCyclic:
		s.deadPrefixEnd += uint64(phase.sealRowCount)
	case phase.isSkewed:
		if liveWeight = 0; s.keyClasses == nil {
			s.skewStart, s.keyClasses = start, buildZipfClasses(s.liveRowCount)
		}
	case phase.isDeleting:
		s.hazard += rowCount / s.liveRowCount
		s.liveRowCount, liveWeight, rowSize = s.liveRowCount-rowCount, 0, tombstoneSize
	default:
		s.liveRowCount += (1 - phase.overwriteFraction) * rowCount
	}
	s.hazard += phase.overwriteFraction * rowCount / s.liveRowCount
	id := manifest.SegmentID{Start: start, End: start + uint64(phase.sealRowCount)}
	s.seals[id.End] = sealPrefix{s.hazard, s.seals[start].weight + liveWeight*math.Exp(s.hazard)}
	s.machine.sealing.uncommitted = &manifest.Segment{SegmentID: id, RowCount: phase.sealRowCount, Size: phase.sealRowCount * rowSize}
}

// countLiveRows returns how many rows of entry no write through position supersedes.
func (s *shardModel) countLiveRows(entry manifest.Segment, position uint64) int64 {
	if s.deadPrefixEnd > 0 {
		deadEnd := s.deadPrefixEnd - min(s.deadPrefixEnd, s.machine.manifest.Checkpoint-position)
		return min(entry.RowCount, int64(entry.End-min(entry.End, deadEnd)))
	}
	rowCount := (s.seals[entry.End].weight - s.seals[entry.Start].weight) * math.Exp(-s.seals[position].hazard)
	if s.keyClasses != nil && position > s.skewStart {
		rowCount = s.countRowsAfterSkewedWrites(entry, position, rowCount)
	}
	return min(entry.RowCount, int64(math.Round(rowCount)))
}

// countRowsAfterSkewedWrites is countLiveRows for an entry that had earlierRowCount live rows at skewStart.
func (s *shardModel) countRowsAfterSkewedWrites(entry manifest.Segment, position uint64, earlierRowCount float64) (rowCount float64) {
	for _, class := range s.keyClasses {
		getUnwrittenFraction := func(start uint64) float64 {
			return math.Exp(-class.probability * float64(position-max(start, s.skewStart)))
		}
		rowCount += class.keyCount * (getUnwrittenFraction(entry.End) - getUnwrittenFraction(entry.Start) + earlierRowCount/s.liveRowCount*getUnwrittenFraction(s.skewStart))
	}
	return rowCount
}

func (n *nodeModel) runSecond(phase modelPhase, result *modelResult) {
	n.second++
	now := n.getTime()
	for index, s := range n.shards {
		jobCount := len(s.jobs)
		s.jobs = slices.DeleteFunc(s.jobs, func(job modelJob) bool {
			if result.mergedBytes += job.bytesPerSecond; job.endSecond == n.second {
				s.machine.Complete(now, job.action, nil)
			}
			return job.endSecond == n.second
		})
		isSealDue := phase.sealRowCount > 0 && index*modelSealSeconds/len(n.shards) == n.second%modelSealSeconds
		if isSealDue {
			s.addSeal(phase, n.rowSize, n.random)
			result.spaceRatio = max(result.spaceRatio, float64(compaction.SumRowCounts(s.machine.manifest.Segments))/s.liveRowCount)
		}
		if deadline := s.machine.GetDeadline(); isSealDue || len(s.jobs) < jobCount || !deadline.IsZero() && !deadline.After(now) {
			n.due = append(n.due, s)
		}
	}
	for ; len(n.due) > 0; n.due = n.due[1:] {
		s := n.due[0]
		n.pollShard(s, result)
		result.maxExcessCount = max(result.maxExcessCount, len(s.machine.manifest.Segments)-getDocumentedSegmentLimit(s.liveRowCount*float64(n.rowSize)))
		result.maxErasureDelay = max(result.maxErasureDelay, s.machine.GetErasureDelay(now))
		result.maxSegmentCount = max(result.maxSegmentCount, len(s.machine.manifest.Segments))
	}
}

func getDocumentedSegmentLimit(liveSize float64) int {
	return min(max(32, 6+int(liveSize/(32<<20))), 110)
}

func (n *nodeModel) pollShard(s *shardModel, result *modelResult) {
	now := n.getTime()
	for actions := s.machine.Poll(now); len(actions) > 0; actions = s.machine.Poll(now) {
		for _, action := range actions {
			if readBytes, writtenBytes := n.executeAction(s, action); readBytes == 0 {
				s.machine.Complete(now, action, nil)
			} else {
				if result.jobCount++; action.Kind == Estimate || action.operation.(*merge).job.Exhaustive {
					result.keyScanCount++
				}
				seconds := math.Ceil(float64(readBytes) / n.jobBytesPerSecond)
				s.jobs = append(s.jobs, modelJob{action, n.second + int(seconds), float64(writtenBytes) / seconds})
			}
		}
	}
}

func (n *nodeModel) executeAction(s *shardModel, action *Action) (readBytes, writtenBytes int64) {
	current := s.machine.manifest
	switch o := action.operation.(type) {
	case *merge:
		lastKnownPosition := o.id.End
		if o.job.Exhaustive {
			lastKnownPosition, readBytes = current.Checkpoint, s.machine.getKeyScanSize()
		}
		o.result.SegmentID = o.id
		for _, input := range o.job.GetInputs() {
			o.result.RowCount += s.countLiveRows(input, lastKnownPosition)
		}
		if o.skipped = o.isUnneeded(o.result.RowCount); o.skipped {
			return readBytes, 0
		}
		o.result.Size = emptySegmentSize + o.result.RowCount*n.rowSize
		return readBytes + compaction.SumSizes(o.job.GetInputs()), o.result.Size
	case *garbageCollection:
		n.collectionCounts[n.second]++
	case *spaceEstimation:
		var liveSizes []float64
		for _, entry := range current.Segments {
			liveSizes = append(liveSizes, float64(s.countLiveRows(entry, current.Checkpoint)*n.rowSize))
		}
		liveSize := s.liveRowCount * float64(n.rowSize)
		o.result = compaction.SpaceEstimate{
			LiveSize: int64(liveSize), Expiry: current.Checkpoint + uint64(s.liveRowCount/5), Rewrites: compaction.PlanRewrites(current.Segments, liveSizes, liveSize),
		}
		return s.machine.getKeyScanSize(), 0
	}
	return 0, 0
}

// fullShardGrowth fills a shard with 7.8 million rows at the peak rate.
var fullShardGrowth = modelPhase{duration: 834 * time.Minute, sealRowCount: 1560}

// peakOverwrites lasts through the first purge.
var peakOverwrites = modelPhase{duration: 26 * time.Hour, sealRowCount: 1560, overwriteFraction: 1}

// With -v this prints figures like those in journal/segments-of-large-shards.md.
func TestShardsStayWithinTheirBounds(t *testing.T) {
	t.Parallel()
	const float32RowSize, float16RowSize, int8RowSize = 3100, 1590, 824
	for name, test := range map[string]struct {
		shardCount            int
		rowSize               int64
		growth, steady        modelPhase
		maxSegmentCount       int
		maxWriteAmplification float64
	}{
		"1 GB after a bulk load": {15, 130, modelPhase{duration: 780 * time.Second, sealRowCount: 100_000}, peakOverwrites, 32, 7},
		"2 GB after a bulk load": {15, 283, modelPhase{duration: 780 * time.Second, sealRowCount: 100_000}, peakOverwrites, 60, 5},
		"float32":                {14, float32RowSize, fullShardGrowth, peakOverwrites, 110, 4.2},
		"float16":                {14, float16RowSize, fullShardGrowth, peakOverwrites, 110, 4.2},
		"int8":                   {14, int8RowSize, fullShardGrowth, peakOverwrites, 110, 4.2},
		"10% overwrites":         {7, float32RowSize, fullShardGrowth, modelPhase{duration: 26 * time.Hour, sealRowCount: 1560, overwriteFraction: 0.1}, 110, 4.2},
		"skewed overwrites":      {7, float32RowSize, fullShardGrowth, modelPhase{duration: 26 * time.Hour, sealRowCount: 1560, isSkewed: true}, 110, 4.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newNodeModel(test.shardCount, test.rowSize, 21e6)
			growth, steady := node.runPhase(test.growth), node.runPhase(test.steady)
			t.Logf("growth: %v", growth)
			t.Logf("overwrites: %v", steady)
			require.LessOrEqual(t, max(growth.maxSegmentCount, steady.maxSegmentCount), test.maxSegmentCount)
			require.Zero(t, max(growth.maxExcessCount, steady.maxExcessCount))
			require.Less(t, steady.spaceRatio, 2.0)
			require.Less(t, growth.getWriteAmplification(), 3.1)
			require.Less(t, steady.getWriteAmplification(), test.maxWriteAmplification)
		})
	}
}

// One percent of the keys are deleted a day, so the purge rewrites every segment. Each rewrite scans the keys of the whole shard.
func TestPurgeOfAFullShardJoinsAdjacentSegments(t *testing.T) {
	t.Parallel()
	const shardCount, rowSize = 7, 3100
	node := newNodeModel(shardCount, rowSize, 21e6)
	growth := node.runPhase(fullShardGrowth)
	deletes := node.runPhase(modelPhase{duration: 26 * time.Hour, sealRowCount: 9, isDeleting: true})
	t.Logf("deletes: %v", deletes)
	require.Less(t, deletes.mergedBytes, 1.1*growth.sealedBytes)
	require.Less(t, deletes.keyScanCount, 20*shardCount)
	require.Positive(t, deletes.maxErasureDelay)
	require.Less(t, deletes.maxErasureDelay, time.Hour)
}

// The load is that of the production benchmark: 10 million rows in 256 shards, which are then overwritten in order.
func TestMergesAfterABulkLoadAreSpreadEvenly(t *testing.T) {
	t.Parallel()
	node := newNodeModel(46, 3200, 200e6)
	for _, test := range []struct {
		phase                 modelPhase
		maxWriteAmplification float64
	}{
		{modelPhase{duration: 4 * time.Minute, sealRowCount: 1630}, 1.3},
		{modelPhase{duration: time.Minute, sealRowCount: 1400, isCyclic: true}, 2.5},
		{modelPhase{duration: 30 * time.Minute, sealRowCount: 1400, isCyclic: true}, 1.8},
	} {
		result := node.runPhase(test.phase)
		t.Logf("%v: %v", test.phase.duration, result)
		require.Less(t, result.peakRatio, 2.6)
		require.Less(t, result.getWriteAmplification(), test.maxWriteAmplification)
		require.LessOrEqual(t, result.maxSegmentCount, 28)
		require.Less(t, result.spaceRatio, 2.0)
	}
}

func TestGarbageCollectionsAreSpreadOverTheGracePeriod(t *testing.T) {
	t.Parallel()
	node := newNodeModel(60, 3200, 200e6)
	for _, idleSeconds := range []int{0, 300} {
		for range idleSeconds {
			node.runSecond(modelPhase{}, &modelResult{})
		}
		clear(node.collectionCounts)
		node.runPhase(modelPhase{duration: 5 * time.Minute, sealRowCount: 100})
		require.GreaterOrEqual(t, len(node.collectionCounts), 100, "seconds with a collection after %d idle seconds", idleSeconds)
	}
}

// With -v this prints figures like those in journal/erasure-of-replaced-rows.md. Each shard has 3.1 GB, and 86% of its rows are replaced a day.
func TestPurgesAddLittleToTheMergesOfABusyShard(t *testing.T) {
	t.Parallel()
	var mergedBytes []float64
	for _, purgeDelay := range []time.Duration{1000 * time.Hour, 24 * time.Hour} {
		node := newNodeModel(2, 3100, 100e6)
		for _, s := range node.shards {
			s.machine.config.Compaction.PurgeDelay = purgeDelay
		}
		node.runPhase(modelPhase{duration: 4 * time.Minute, sealRowCount: 42_000})
		mergedBytes = append(mergedBytes, node.runPhase(modelPhase{duration: 49 * time.Hour, sealRowCount: 100, overwriteFraction: 1}).mergedBytes)
	}
	t.Logf("merged bytes without and with purges: %.0f", mergedBytes)
	require.Less(t, mergedBytes[1]-mergedBytes[0], 4*3.1e9, "two purges of two shards add less than four rewrites of a shard")
}
