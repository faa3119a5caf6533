// Package logcluster runs the real replicas, stores, disk checks and subscription streams of three to six log nodes,
// with the real state machines of their consumers, against a simulated clock, network, WAL and metadata store.
// A seed determines the whole run. docs/testing.md describes the faults and checks.
package logcluster

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	// maxFaultDuration bounds pauses, partitions, downtimes and delays.
	maxFaultDuration = 3 * time.Second
	// convergenceTimeout is the time after the last fault within which the cluster must have converged.
	convergenceTimeout = time.Minute
	collectionID       = 1
	clusterID          = "simulation"
)

var space = vector.Space{Dimension: 2, Metric: vector.L2}

// constantReader replaces crypto/rand.Reader, from which Raft draws its election timeouts. Equal timeouts
// make a seed repeatable, also beside other seeds, and are the worst case for an election.
type constantReader struct{}

func (constantReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func init() { cryptorand.Reader = constantReader{} }

// Result summarizes a run.
type Result struct {
	AcknowledgedCount, HeadCount, FaultCount, FencedCount int64
	// MaxConvergenceTime is the longest time from the last fault until convergence.
	MaxConvergenceTime time.Duration
	BranchCounts       harness.BranchCounts
}

// Add accumulates other into r.
func (r *Result) Add(other Result) {
	r.AcknowledgedCount += other.AcknowledgedCount
	r.HeadCount += other.HeadCount
	r.FaultCount += other.FaultCount
	r.FencedCount += other.FencedCount
	r.MaxConvergenceTime = max(r.MaxConvergenceTime, other.MaxConvergenceTime)
	r.BranchCounts.Add(other.BranchCounts)
}

// parameters vary between runs, so that some runs are dominated by one kind of fault and others lack it.
type parameters struct {
	host                                    group.Config
	limits                                  admission.Limits
	faults                                  []func(*cluster)
	faultPhaseDuration, faultInterval       time.Duration
	writeInterval, sealInterval             time.Duration
	maxLatency, maxSyncDuration             time.Duration
	conditionRate                           float64
	lossRate, slowMessageRate, slowSyncRate float64
	// processedBytesPerSecond limits what the rounds of one node receive, unless it is 0.
	processedBytesPerSecond float64
	// trustsDisks gives every node --trust-disk, and a disk that loses no frame.
	trustsDisks bool
}

// cluster is the whole state of a run.
type cluster struct {
	harness.World
	parameters parameters
	result     Result
	metrics    *group.Metrics

	schema   *metapb.Collection
	metadata metadata
	machines []*machine
	// endpointCount is the number of machines and clients.
	endpointCount int
	// cutUntil[client][server] is the time until which the connections from client to server carry nothing.
	cutUntil [maxEndpointCount][maxEndpointCount]time.Duration
	// bandwidth is nil if the links are unlimited.
	bandwidth *bandwidthModel
	// hasLostDisk is set from a disk's loss until the groups are seen to be repaired, and isDiskDetached while a
	// volume that will return is not mounted. No other disk is lost meanwhile.
	hasLostDisk, isDiskDetached bool
	// isDiskLossPending is set from the choice of a disk until its loss, if that is delayed.
	isDiskLossPending bool
	lastStoreID       uint64
	// runningStepCount counts the tasks of repeatStep, which starts none once hasEnded is set.
	runningStepCount int
	hasEnded         bool

	shards   []*shardModel
	objects  objectstore.Store
	gateways []*gateway
	readers  []*reader
	owners   []*owner
	operator *operator
	// fences is nil except in RunWithFences.
	fences *fenceModel
}

var metricsPool = sync.Pool{New: func() any { return group.NewMetrics(promauto.With(nil)) }}

// Run implements harness.Simulation.
func Run(seed uint64, trace func(line string)) (Result, error) {
	return runSchedule(seed, trace, func(*cluster) {})
}

func runSchedule(seed uint64, trace func(line string), configure func(*cluster)) (result Result, err error) {
	c := &cluster{World: harness.NewWorld(seed, trace), objects: objectstore.NewMemory(), metrics: metricsPool.Get().(*group.Metrics)}
	defer metricsPool.Put(c.metrics)
	defer c.RecoverViolation(seed, &err)
	c.result.BranchCounts = c.BranchCounts
	c.parameters = c.drawParameters()
	configure(c)
	c.startProcesses()
	if c.fences != nil {
		c.startFences()
	}
	c.RepeatEvent(c.parameters.faultPhaseDuration, c.parameters.faultInterval, c.injectFault)
	c.AdvanceClock(c.parameters.faultPhaseDuration)
	c.IsHealed = true
	for _, g := range c.gateways {
		c.AdvanceClock(max(g.resumeTime-c.Now, 0))
	}
	c.awaitConvergence()
	c.finishSteps()
	return c.result, nil
}

func (c *cluster) drawParameters() parameters {
	const unlimited = 1 << 40
	return parameters{
		host: group.Config{
			WorkerCount: 1 + c.Random.IntN(2), Logger: slog.New(slog.DiscardHandler), RetentionBytes: unlimited,
			CommitNoticeDelay: harness.DrawChoice(c.Random, 0, 20*time.Millisecond, 20*time.Millisecond),
			RetentionTime:     harness.DrawChoice(c.Random, 0, 0, time.Second, time.Hour),
		},
		limits: admission.Limits{
			BacklogBytes: unlimited, ShardBacklogBytes: unlimited, StoredEntryCount: unlimited, RetryEntryCount: unlimited,
			QueuedBytes: harness.DrawChoice[int64](c.Random, 1<<10, unlimited, unlimited), QueryLag: time.Hour,
		},
		faults:             c.drawFaultKinds(),
		faultPhaseDuration: harness.DrawChoice(c.Random, 3*time.Second, 6*time.Second, 12*time.Second),
		faultInterval:      harness.DrawChoice(c.Random, 500*time.Millisecond, 1500*time.Millisecond, 3*time.Second),
		writeInterval:      harness.DrawChoice(c.Random, 200*time.Millisecond, time.Second, 4*time.Second),
		sealInterval:       harness.DrawChoice(c.Random, time.Second, 3*time.Second, time.Hour),
		maxLatency:         harness.DrawChoice(c.Random, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond),
		maxSyncDuration:    harness.DrawChoice(c.Random, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond),
		conditionRate:      harness.DrawChoice(c.Random, 0, 0, 0.1, 0.5),
		lossRate:           harness.DrawChoice(c.Random, 0, 0.003, 0.03),
		slowMessageRate:    harness.DrawChoice(c.Random, 0, 0.002, 0.01),
		slowSyncRate:       harness.DrawChoice(c.Random, 0, 0.01, 0.05),
	}
}

func (c *cluster) startProcesses() {
	groupCount := harness.DrawChoice[uint32](c.Random, 1, 1, 2)
	c.schema = &metapb.Collection{
		Id: collectionID, Dimension: uint32(space.Dimension), LogGroupCount: groupCount, ShardCount: groupCount + c.Random.Uint32N(2),
		SealIntervalNs: int64(c.parameters.sealInterval),
	}
	for index := range harness.DrawChoice(c.Random, 3, 3, 4, 4, 5, 6) {
		c.machines = append(c.machines, &machine{cluster: c, name: fmt.Sprintf("log-%d", index), endpoint: c.addEndpoint(), volume: c.createVolume()})
	}
	for index := range c.schema.ShardCount {
		c.shards = append(c.shards, newShardModel(index))
	}
	c.operator = &operator{cluster: c}
	c.placeCollection()
	for _, m := range c.machines {
		m.scheduleStart(c.DrawDuration(100 * time.Millisecond))
	}
	for index := range 2 {
		c.gateways = append(c.gateways, c.startGateway(byte(index)))
	}
	for _, s := range c.shards {
		c.readers, c.owners = append(c.readers, c.startReader(s)), append(c.owners, c.startOwner(s))
	}
}

// awaitConvergence requires that the healed cluster accepts a write to every shard, and then settles.
func (c *cluster) awaitConvergence() {
	for index := range c.schema.ShardCount {
		c.gateways[0].startWrite(index)
	}
	for healTime := c.Now; ; c.AdvanceClock(group.TickInterval) {
		err := c.findUnfinishedWork()
		if err == nil {
			c.result.MaxConvergenceTime = c.Now - healTime
			return
		}
		harness.CheckCondition(c.Now < healTime+convergenceTimeout, "no progress after healing: %v", err)
	}
}

func (c *cluster) findUnfinishedWork() error {
	if c.operator.isRunning {
		return errors.New("the recovery does not end")
	}
	if c.operator.hasReplaced {
		return nil
	}
	for _, g := range c.gateways {
		if len(g.pending) > 0 {
			return fmt.Errorf("write %d to shard %d is not acknowledged", g.pending[0].id, g.pending[0].shard.index)
		}
	}
	for index, s := range c.shards {
		c.owners[index].requestSeal(s.committedHead)
	}
	for index, s := range c.shards {
		switch applied := c.readers[index].replica.Applied(); {
		case applied < s.committedHead:
			return fmt.Errorf("the reader of shard %d stays at position %d of %d", index, applied, s.committedHead)
		case s.manifest.Checkpoint < s.committedHead:
			return fmt.Errorf("the checkpoint of shard %d stays at position %d of %d", index, s.manifest.Checkpoint, s.committedHead)
		case c.readers[index].confirmedHead < s.committedHead:
			return fmt.Errorf("the confirmed head of shard %d stays at position %d of %d", index, c.readers[index].confirmedHead, s.committedHead)
		}
	}
	for groupIndex := range c.schema.LogGroupCount {
		if err := c.checkPlacementReached(groupIndex); err != nil {
			return err
		}
	}
	return nil
}

// checkPlacementReached requires that exactly the placed nodes hold replicas, which vote and have applied every row.
func (c *cluster) checkPlacementReached(groupIndex uint32) error {
	nodes := c.metadata.placement.Groups[groupIndex].Nodes
	for _, m := range c.machines {
		replica, isPlaced := m.describeReplica(groupIndex), slices.Contains(nodes, m.name)
		switch {
		case m.node == nil:
			return fmt.Errorf("%s is down", m.name)
		case isPlaced != (replica != nil):
			return fmt.Errorf("group %d is placed on %v, and the replica of %s is %v", groupIndex, nodes, m.name, replica)
		case !isPlaced:
		case len(replica.Membership.GetMembers()) != len(nodes) || !c.areVotersIntact(groupIndex, replica.Membership):
			return fmt.Errorf("group %d is placed on %v, and its membership on %s is %v", groupIndex, nodes, m.name, replica.Membership)
		case replica.AppliedPositions[0] < c.shards[groupIndex].committedHead:
			return fmt.Errorf("shard %d on %s stays at position %d", groupIndex, m.name, replica.AppliedPositions[0])
		}
	}
	return nil
}

// areVotersIntact reports whether members has at least three voters and no learner, and all of them run and have applied it.
func (c *cluster) areVotersIntact(groupIndex uint32, members *peerpb.Membership) bool {
	return len(members.GetMembers()) >= 3 && !slices.ContainsFunc(members.Members, func(member *peerpb.Member) bool {
		replica := c.getMachine(member.Node).describeReplica(groupIndex)
		return member.Learner || replica.GetReplicaId() != member.ReplicaId || !replica.Membership.EqualVT(members)
	})
}

func (c *cluster) getMachine(name string) *machine {
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.name == name })]
}
