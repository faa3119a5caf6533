// Package simulation runs the real flush state machine, compaction, garbage collection, segment format,
// query replica and inverted lists of one shard against a simulated clock, log, metadata store, object store and
// network. A seed determines the whole run. docs/simulation.md describes the faults and checks.
package simulation

import (
	"fmt"
	"math/rand/v2"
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
	BranchCounts                                      map[Branch]int64
}

// Add accumulates other into r.
func (r *Result) Add(other Result) {
	r.HandoffCount += other.HandoffCount
	r.CommitCount += other.CommitCount
	r.ViewCount += other.ViewCount
	r.SearchCount += other.SearchCount
	if r.BranchCounts == nil {
		r.BranchCounts = make(map[Branch]int64)
	}
	for branch, count := range other.BranchCounts {
		r.BranchCounts[branch] += count
	}
}

// parameters vary between runs, so that some runs are dominated by one kind of fault and others lack it.
type parameters struct {
	owner                                                        shardowner.Config
	keyCount, maxAttributeSize                                   int
	deleteRate, requestFailureRate, slowMessageRate, bitFlipRate float64
	maxLatency, processFaultInterval                             time.Duration
}

// cluster is the whole state of a run.
type cluster struct {
	scheduler
	random     *rand.Rand
	parameters parameters
	isHealed   bool
	result     Result
	trace      func(string)

	log replicatest.Log
	// acknowledgeTimes[i] is when position i+1 was committed.
	acknowledgeTimes  []time.Duration
	truncatedPosition uint64

	epoch     uint64
	committed manifest.Manifest
	// flushedPosition is the highest position for which an owner would have answered a flush call.
	flushedPosition uint64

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
		random:            rand.New(rand.NewPCG(seed, 0)),
		result:            Result{BranchCounts: make(map[Branch]int64)},
		trace:             trace,
		log:               replicatest.Log{ShardID: shardID, Dimension: space.Dimension},
		objects:           objectstore.NewMemory(),
		uploadedPositions: make(map[manifest.SegmentID][]uint64),
	}
	// A failed check and a failed assertion in the code under test both panic.
	defer func() {
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("seed %d at %s: %v", seed, c.now, recovered)
		}
	}()
	c.parameters = c.drawParameters()
	c.runPhases()
	return c.result, nil
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (c *cluster) drawParameters() parameters {
	// A third of the runs raise the feature version while faults are injected, so that shards mix formats.
	upgradeTime := drawChoice(c.random, 0, 0, faultPhaseDuration/2)
	return parameters{
		owner: shardowner.Config{
			Shard: shardID, ShardCount: 1, Dimension: space.Dimension, SealInterval: sealInterval,
			SealSize: drawChoice[int64](c.random, 1, 1<<20, 1<<20),
			GetFeatureVersion: func() feature.Version {
				if c.now < upgradeTime {
					return feature.Version1
				}
				return feature.Latest
			},
			Compaction: shardowner.CompactionConfig{
				TargetSegmentCount: drawChoice(c.random, 2, 4, 8),
				PurgeDelay:         drawChoice(c.random, 20*time.Second, 2*time.Minute),
				KeyDisk:            &compaction.KeyDisk{MaxSize: drawChoice[int64](c.random, 0, 8<<10, 1<<30), MaxFileCount: 1000, CreateFile: c.createKeyFile},
				MemoryLimit:        drawChoice[int64](c.random, 2<<10, 1<<20, 1<<20),
			},
			Garbage: shardowner.GarbageConfig{GracePeriod: drawChoice(c.random, 0, 20*time.Second), IdleInterval: time.Minute},
		},
		keyCount:             drawChoice(c.random, 2, 8, 64),
		maxAttributeSize:     drawChoice(c.random, 0, 0, 8, 8, 8, 200, 200, 16<<10),
		deleteRate:           drawChoice(c.random, 0, 0.1, 0.5),
		requestFailureRate:   drawChoice(c.random, 0, 0.01, 0.1),
		slowMessageRate:      drawChoice(c.random, 0, 0.002, 0.02),
		bitFlipRate:          drawChoice(c.random, 0, 0, 0.03),
		maxLatency:           drawChoice(c.random, 10*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
		processFaultInterval: drawChoice(c.random, 20*time.Second, time.Minute, 5*time.Minute),
	}
}

func (c *cluster) runPhases() {
	for index := range c.queryNodes {
		c.queryNodes[index] = c.startQueryNode(index)
	}
	const writeDuration = faultPhaseDuration + healedPhaseDuration
	c.repeatEvent(writeDuration, sealInterval*3/4, c.appendRecord)
	c.repeatEvent(writeDuration, 6*sealInterval, c.requestFlush)
	c.repeatEvent(writeDuration, sealInterval, c.replaceMissingOwner)
	c.repeatEvent(faultPhaseDuration, c.parameters.processFaultInterval, c.injectProcessFault)
	c.advanceClock(faultPhaseDuration)

	c.isHealed = true
	handoffCount := c.result.HandoffCount
	c.advanceClock(healedPhaseDuration + idlePhaseDuration)
	checkCondition(c.result.HandoffCount > handoffCount, "no handoff happened after the faults ended")
	c.checkConvergence()

	c.crashAllProcesses()
	for len(c.events) > 0 {
		c.runNextEvent()
	}
	checkCondition(c.allocator.BufferCount == 0, "%d chunks or segments were never freed", c.allocator.BufferCount)
}

// repeatEvent runs an event at random intervals of at most maxInterval, until endTime.
func (c *cluster) repeatEvent(endTime, maxInterval time.Duration, run func()) {
	if delay := c.drawDuration(maxInterval); c.now+delay < endTime {
		c.scheduleEvent(delay, func() {
			run()
			c.repeatEvent(endTime, maxInterval, run)
		})
	}
}

func (c *cluster) injectProcessFault() {
	queryIndex := c.random.IntN(queryNodeCount)
	switch choice := c.random.IntN(6); {
	case choice == 0:
		c.queryNodes[queryIndex].crash()
		c.queryNodes[queryIndex] = c.startQueryNode(queryIndex)
	case choice == 1:
		c.queryNodes[queryIndex].resumeTime = c.now + c.drawDuration(maxFaultDuration)
	case choice == 2 || len(c.owners) == 0:
		c.startOwner()
	case choice == 3:
		drawChoice(c.random, c.owners...).crash()
	default:
		drawChoice(c.random, c.owners...).resumeTime = c.now + c.drawDuration(maxFaultDuration)
		c.startOwner()
	}
}

func (c *cluster) crashAllProcesses() {
	for _, o := range slices.Clone(c.owners) {
		o.crash()
	}
	for _, q := range c.queryNodes {
		q.crash()
	}
}

func (c *cluster) drawFault(rate float64) bool { return !c.isHealed && c.random.Float64() < rate }

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) drawLatency() time.Duration {
	if c.drawFault(c.parameters.slowMessageRate) {
		return c.drawDuration(maxFaultDuration / 2)
	}
	if c.isHealed {
		return c.drawDuration(time.Millisecond)
	}
	return c.drawDuration(c.parameters.maxLatency)
}

func (c *cluster) recordBranch(branch Branch) {
	c.result.BranchCounts[branch]++
	c.traceEvent("%s", branch)
}

func (c *cluster) recordBranchIf(isReached bool, branch Branch) {
	if isReached {
		c.recordBranch(branch)
	}
}

func (c *cluster) traceEvent(format string, arguments ...any) {
	if c.trace != nil {
		c.trace(fmt.Sprintf("%9.3f ", c.now.Seconds()) + fmt.Sprintf(format, arguments...))
	}
}
