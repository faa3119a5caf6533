// Package simulation runs the real flush state machine, compaction, garbage collection, segment format,
// query replica and inverted lists of one shard against a simulated clock, log, metadata store, object store and
// network. A seed determines the whole run. docs/testing.md describes the faults and checks.
package simulation

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	sealInterval   = 10 * time.Second
	queryNodeCount = 2
	// A run has faults, then writes without faults, then neither.
	faultPhaseDuration  = 5 * time.Minute
	healedPhaseDuration = maxFaultDuration + 3*sealInterval
	idlePhaseDuration   = 5 * time.Minute
)

var (
	shardID = shard.ID{Collection: 1}
	space   = vector.Space{Dimension: 2, Metric: vector.L2}
)

// Result summarizes a run.
type Result struct {
	// HandoffCount counts installs that advance a checkpoint, over all query replicas.
	HandoffCount, CommitCount, ViewCount, SearchCount int64
	BranchCounts                                      harness.BranchCounts
}

// Add accumulates other into r.
func (r *Result) Add(other Result) {
	r.HandoffCount += other.HandoffCount
	r.CommitCount += other.CommitCount
	r.ViewCount += other.ViewCount
	r.SearchCount += other.SearchCount
	r.BranchCounts.Add(other.BranchCounts)
}

// parameters vary between runs, so that some runs are dominated by one kind of fault and others lack it.
type parameters struct {
	retentionParameters
	owner                                                        shardowner.Config
	keyCount, maxAttributeSize                                   int
	deleteRate, requestFailureRate, slowMessageRate, bitFlipRate float64
	maxLatency, processFaultInterval, snapshotInterval           time.Duration
}

// cluster is the whole state of a run.
type cluster struct {
	harness.World
	parameters parameters
	result     Result

	log replicatest.Log
	// acknowledgeTimes[i] is when position i+1 was committed.
	acknowledgeTimes  []time.Duration
	truncatedPosition uint64

	epoch     uint64
	committed manifest.Manifest
	// diskImages has the state after each commit.
	diskImages []diskImage
	// flushedPosition is the highest position for which an owner would have answered a flush call.
	flushedPosition uint64

	snapshotState
	feed feedConsumer

	objects objectstore.Store
	// uploadedPositions holds the positions of every segment that was ever stored.
	uploadedPositions map[manifest.SegmentID][]uint64

	// owners holds the live flush processes, deposed ones included.
	owners     []*owner
	queryNodes [queryNodeCount]*queryNode
	allocator  replicatest.Allocator
}

// Run simulates one seed and returns the first violation. trace, if not nil, receives a line per event.
func Run(seed uint64, trace func(line string)) (result Result, err error) {
	c := &cluster{
		World:             harness.NewWorld(seed, trace),
		log:               replicatest.Log{ShardID: shardID, Dimension: space.Dimension},
		snapshotState:     snapshotState{pinned: map[uint64]manifest.Manifest{}},
		objects:           objectstore.NewMemory(),
		uploadedPositions: make(map[manifest.SegmentID][]uint64),
	}
	defer c.RecoverViolation(seed, &err)
	c.result.BranchCounts = c.BranchCounts
	c.parameters = c.drawParameters(seed)
	c.runPhases()
	return c.result, nil
}

func (c *cluster) drawParameters(seed uint64) parameters {
	// A third of the runs raise the feature version while faults are injected, so that shards mix formats.
	upgradeTime := harness.DrawChoice(c.Random, 0, 0, faultPhaseDuration/2)
	return parameters{
		retentionParameters: c.drawRetention(seed, upgradeTime),
		owner: shardowner.Config{
			Shard: shardID, ShardCount: 1, Dimension: space.Dimension, SealInterval: sealInterval,
			SealSize: harness.DrawChoice[int64](c.Random, 1, 1<<20, 1<<20),
			GetFeatureVersion: func() feature.Version {
				if c.Now < upgradeTime {
					return feature.Version1
				}
				return feature.Latest
			},
			Compaction: shardowner.CompactionConfig{
				TargetSegmentCount: harness.DrawChoice(c.Random, 2, 4, 8),
				PurgeDelay:         harness.DrawChoice(c.Random, 20*time.Second, 2*time.Minute),
				KeyDisk:            &compaction.KeyDisk{MaxSize: harness.DrawChoice[int64](c.Random, 0, 8<<10, 1<<30), MaxFileCount: 1000, CreateFile: c.createKeyFile},
				MemoryLimit:        harness.DrawChoice[int64](c.Random, 2<<10, 1<<20, 1<<20),
			},
			Garbage: shardowner.GarbageConfig{GracePeriod: harness.DrawChoice(c.Random, 0, 20*time.Second), IdleInterval: time.Minute},
		},
		keyCount:             harness.DrawChoice(c.Random, 2, 8, 64),
		maxAttributeSize:     harness.DrawChoice(c.Random, 0, 0, 8, 8, 8, 200, 200, 16<<10),
		deleteRate:           harness.DrawChoice(c.Random, 0, 0.1, 0.5),
		requestFailureRate:   harness.DrawChoice(c.Random, 0, 0.01, 0.1),
		slowMessageRate:      harness.DrawChoice(c.Random, 0, 0.002, 0.02),
		bitFlipRate:          harness.DrawChoice(c.Random, 0, 0, 0.03),
		maxLatency:           harness.DrawChoice(c.Random, 10*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
		snapshotInterval:     harness.DrawChoice(c.Random, time.Minute, 3*time.Minute, time.Hour),
		processFaultInterval: harness.DrawChoice(c.Random, 20*time.Second, time.Minute, 5*time.Minute),
	}
}

func (c *cluster) runPhases() {
	for index := range c.queryNodes {
		c.queryNodes[index] = c.startQueryNode(index)
	}
	const writeDuration = faultPhaseDuration + healedPhaseDuration
	c.RepeatEvent(writeDuration, sealInterval*3/4, c.appendRecord)
	c.RepeatEvent(writeDuration, 6*sealInterval, c.requestFlush)
	c.RepeatEvent(writeDuration, sealInterval, c.replaceMissingOwner)
	c.RepeatEvent(faultPhaseDuration, c.parameters.processFaultInterval, c.injectProcessFault)
	c.RepeatEvent(faultPhaseDuration, c.parameters.snapshotInterval, c.requestSnapshot)
	c.AdvanceClock(faultPhaseDuration)

	c.IsHealed = true
	handoffCount := c.result.HandoffCount
	c.AdvanceClock(healedPhaseDuration + idlePhaseDuration)
	harness.CheckCondition(c.result.HandoffCount > handoffCount, "no handoff happened after the faults ended")
	c.checkConvergence()
	isDropped := c.Random.IntN(3) == 0
	if isDropped {
		c.runDropPhase()
	}

	c.crashAllProcesses()
	c.DrainEvents()
	harness.CheckCondition(c.allocator.BufferCount == 0, "%d chunks or segments were never freed", c.allocator.BufferCount)
	if !isDropped {
		c.runRollbackPhase()
	}
}

func (c *cluster) injectProcessFault() {
	queryIndex := c.Random.IntN(queryNodeCount)
	switch choice := c.Random.IntN(6); {
	case choice == 0:
		c.queryNodes[queryIndex].crash()
		c.queryNodes[queryIndex] = c.startQueryNode(queryIndex)
	case choice == 1:
		c.queryNodes[queryIndex].resumeTime = c.Now + c.DrawDuration(maxFaultDuration)
	case choice == 2 || len(c.owners) == 0:
		c.startOwner()
	case choice == 3:
		harness.DrawChoice(c.Random, c.owners...).crash()
	default:
		c.deposeOwner()
	}
}

func (c *cluster) deposeOwner() {
	if len(c.owners) > 0 {
		harness.DrawChoice(c.Random, c.owners...).resumeTime = c.Now + c.DrawDuration(maxFaultDuration)
	}
	c.startOwner()
}

func (c *cluster) crashAllProcesses() {
	for _, o := range slices.Clone(c.owners) {
		o.crash()
	}
	for _, q := range c.queryNodes {
		if !q.isCrashed {
			q.crash()
		}
	}
}

func (c *cluster) drawLatency() time.Duration {
	if c.DrawFault(c.parameters.slowMessageRate) {
		return c.DrawDuration(maxFaultDuration / 2)
	}
	if c.IsHealed {
		return c.DrawDuration(time.Millisecond)
	}
	return c.DrawDuration(c.parameters.maxLatency)
}
