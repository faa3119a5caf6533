package logcluster

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	// productionBytesPerSecond is 40,000 packed rows of 768 dimensions.
	productionBytesPerSecond = 108e6
	// Each row is sent to two followers, two query replicas and a flush node, and received by three replicas.
	sendsPerRow, receptionsPerRow = 5, 3
	groupsPerNode                 = 4
	onsetTime                     = 5 * time.Second
	slowDuration                  = 7 * time.Second
	settlingTime                  = 5 * time.Second
	requestTimeout                = 10 * time.Second
	// normalLag bounds the findable lag of a healthy cluster, and recoveryLag that of one whose replicas catch up.
	normalLag, recoveryLag = 55 * time.Millisecond, 150 * time.Millisecond
	// pauseRecoveryTime allows for the backlog of a 3 s pause, which lasts 24 s at 80% utilization and 90% goodput.
	pauseRecoveryTime = 27*time.Second + settlingTime
)

// StabilityScenario is one fault under a load that the cluster can carry.
type StabilityScenario struct {
	Name string
	// nodeCounts and utilization determine the links, or the cores if isCPUBound.
	nodeCounts  []int
	utilization float64
	isCPUBound  bool
	inject      func(*stabilityRun)
	// The findable lag must never exceed maxLag, nor finalLag from recoveryTime after the onset until duration after it.
	maxLag, finalLag, recoveryTime, duration time.Duration
}

// StabilityScenarios lists the faults.
var StabilityScenarios = []StabilityScenario{
	{"pause on full links", []int{3, 6}, 0.8, false, (*stabilityRun).pauseAll, requestTimeout, recoveryLag, pauseRecoveryTime, 40 * time.Second},
	{"pause on full cores", []int{3, 6}, 0.8, true, (*stabilityRun).pauseAll, requestTimeout, recoveryLag, pauseRecoveryTime, 40 * time.Second},
	{"zone cut", []int{6}, 0.77, false, (*stabilityRun).cutZone, time.Second, recoveryLag, 50 * time.Second, time.Minute},
	{"slow link", []int{3, 6}, 0.4, false, (*stabilityRun).limitLink, time.Second, recoveryLag, settlingTime, 18 * time.Second},
	{"late node", []int{3, 6}, 0.4, false, (*stabilityRun).delayNode, time.Second, normalLag, time.Second, 12 * time.Second},
	{"stalling node", []int{3, 6}, 0.4, false, (*stabilityRun).stallNode, time.Second, normalLag, time.Second, 12 * time.Second},
	{"late follower", []int{3}, 0.4, false, (*stabilityRun).stallFollower, normalLag, normalLag, 0, 5 * time.Second},
}

// stabilityRun is a cluster with finite links and cores, under a steady load.
type stabilityRun struct {
	*cluster
	writer    *loadWriter
	consumers []*loadConsumer
}

// Run simulates the scenario at scale times the production load, and returns the longest findable lag.
func (s StabilityScenario) Run(scale float64, seed uint64, trace func(line string)) (maxLag time.Duration, err error) {
	r := &stabilityRun{cluster: &cluster{World: harness.NewWorld(seed, trace), metrics: group.NewMetrics(promauto.With(nil))}}
	defer r.RecoverViolation(seed, &err)
	r.startNodes(s, scale)
	r.startClients(scale)
	r.AdvanceClock(onsetTime)
	s.inject(r)
	for elapsed := time.Duration(0); elapsed < s.duration; elapsed += time.Second {
		lag := r.measureOneSecond()
		r.TraceEvent("findable lag %s; led groups %v", lag.Round(time.Millisecond), r.countLedGroups())
		limit := s.maxLag
		if elapsed >= s.recoveryTime {
			limit = s.finalLag
		}
		if maxLag = max(maxLag, lag); lag > limit && err == nil {
			err = fmt.Errorf("seed %d: the findable lag is %s at %s after the onset, expected at most %s", seed, lag, elapsed, limit)
		}
	}
	if counts := r.countLedGroups(); err == nil && slices.Min(counts) != groupsPerNode {
		err = fmt.Errorf("seed %d: the nodes lead %v groups at the end, expected %d each", seed, counts, groupsPerNode)
	}
	return maxLag, err
}

func (r *stabilityRun) measureOneSecond() (maxLag time.Duration) {
	for range time.Second / clientInterval {
		r.AdvanceClock(clientInterval)
		maxLag = max(maxLag, r.writer.getFindableLag())
	}
	return maxLag
}

func (r *stabilityRun) countLedGroups() []int {
	counts := make([]int, len(r.machines))
	for _, current := range r.writer.announcements {
		counts[current.leader.endpoint]++
	}
	return counts
}

func (r *stabilityRun) startNodes(s StabilityScenario, scale float64) {
	const unlimited = 1 << 40
	nodeCount := harness.DrawChoice(r.Random, s.nodeCounts...)
	capacity := scale * productionBytesPerSecond / float64(nodeCount) / s.utilization
	r.parameters = parameters{
		host: group.Config{WorkerCount: 1, Logger: slog.New(slog.DiscardHandler), RetentionBytes: unlimited, RetentionTime: 10 * time.Second, CommitNoticeDelay: 20 * time.Millisecond},
		limits: admission.Limits{
			BacklogBytes: unlimited, ShardBacklogBytes: unlimited, StoredEntryCount: unlimited, RetryEntryCount: unlimited,
			QueuedBytes: int64(scale * (128 << 20)), QueryLag: time.Second,
		},
		maxLatency: 3 * time.Millisecond, maxSyncDuration: time.Millisecond, sealInterval: 10 * time.Second,
	}
	r.bandwidth = &bandwidthModel{maxQueueDelay: harness.DrawChoice(r.Random, 10*time.Millisecond, 50*time.Millisecond)}
	r.repeatEvent(bandwidthStep, r.bandwidth.advance)
	groupCount := uint32(groupsPerNode * nodeCount)
	r.schema = &metapb.Collection{Id: collectionID, Dimension: uint32(loadFormat.Dimension), LogGroupCount: groupCount, ShardCount: groupCount, SealIntervalNs: int64(r.parameters.sealInterval)}
	state := placement.State{Collections: map[uint64]*metapb.Collection{collectionID: r.schema}}
	for index := range nodeCount {
		m := &machine{cluster: r.cluster, name: fmt.Sprintf("log-%d", index), endpoint: r.addEndpoint(), volume: r.createVolume()}
		m.volume.pageEnds = []int32{}
		r.machines, state.LogNodes = append(r.machines, m), append(state.LogNodes, placement.Node{Name: m.name, Zone: fmt.Sprint(m.getZone())})
		if s.isCPUBound {
			r.parameters.processedBytesPerSecond = receptionsPerRow * capacity
		} else {
			r.setLinkRate(m, sendsPerRow*capacity)
		}
	}
	for index := range groupCount {
		r.shards = append(r.shards, newShardModel(index))
	}
	state.QueryNodes, state.FlushNodes = state.LogNodes, state.LogNodes
	r.metadata.placement = placement.Plan(state, placement.Policy{LogReplicaCount: 3, QueryReplicaCount: 2})[collectionID]
	r.publishCatalog()
	for _, m := range r.machines {
		m.start()
	}
}

func (r *stabilityRun) startClients(scale float64) {
	groupCount := len(r.shards)
	requestBytes := float64(groupCount * rowBytes)
	windowBytes := scale * harness.DrawChoice[float64](r.Random, 16<<20, 64<<20, 256<<20)
	r.writer = &loadWriter{
		process: process{cluster: r.cluster, endpoint: r.addEndpoint()}, calls: map[*machine]*appendCall{}, announcements: make([]announcement, groupCount),
		requestInterval: time.Duration(requestBytes / (scale * productionBytesPerSecond) * float64(time.Second)), maxRequestCount: int(windowBytes / requestBytes),
		requiredReplicaCount: 1,
	}
	// The load starts after the first elections.
	r.writer.startedCount = int(time.Second / r.writer.requestInterval)
	r.TraceEvent("%d log nodes, a window of %.0f bytes, link queues of %s", len(r.machines), windowBytes, r.bandwidth.maxQueueDelay)
	r.writer.repeatHandler(clientInterval, r.writer.advance)
	for index := range 2 * zoneCount {
		c := &loadConsumer{
			process: process{cluster: r.cluster, endpoint: r.addEndpoint()}, writer: r.writer, zone: index % zoneCount, isQueryNode: index < zoneCount,
			subscriptions: make([]loadSubscription, groupCount), calls: map[*machine]*subscribeCall{},
		}
		r.consumers = append(r.consumers, c)
		if c.repeatHandler(clientInterval, c.reconcile); c.isQueryNode {
			c.repeatHandler(group.TickInterval, c.reportPositions)
		} else {
			c.repeatHandler(r.parameters.sealInterval, c.seal)
		}
	}
	r.writer.queryNodes = r.consumers[:zoneCount]
}

func (r *stabilityRun) repeatEvent(interval time.Duration, run func()) {
	r.ScheduleEvent(interval, func() {
		run()
		r.repeatEvent(interval, run)
	})
}

func (r *stabilityRun) setLinkRate(m *machine, bytesPerSecond float64) {
	r.bandwidth.egress[m.endpoint].bytesPerSecond, r.bandwidth.ingress[m.endpoint].bytesPerSecond = bytesPerSecond, bytesPerSecond
}

func (r *stabilityRun) pauseAll() {
	for _, m := range r.machines {
		m.node.pause(3 * time.Second)
	}
	for _, c := range r.consumers {
		c.pause(3 * time.Second)
	}
}

func (r *stabilityRun) cutZone() {
	var isInZone [maxEndpointCount]bool
	zone := r.Random.IntN(zoneCount)
	for _, m := range r.machines {
		isInZone[m.endpoint] = m.getZone() == zone
	}
	for _, c := range r.consumers {
		isInZone[c.endpoint] = c.zone == zone
	}
	for client := range r.cutUntil {
		for server := range r.cutUntil {
			if isInZone[client] != isInZone[server] {
				r.cutUntil[client][server] = r.Now + 7*time.Second
			}
		}
	}
}

// limitLink leaves a node about a quarter of what it sends.
func (r *stabilityRun) limitLink() {
	m := harness.DrawChoice(r.Random, r.machines...)
	bytesPerSecond := r.bandwidth.egress[m.endpoint].bytesPerSecond
	r.setLinkRate(m, bytesPerSecond/9)
	r.ScheduleEvent(slowDuration, func() { r.setLinkRate(m, bytesPerSecond) })
}

func (r *stabilityRun) delayNode() {
	egress := &r.bandwidth.egress[harness.DrawChoice(r.Random, r.machines...).endpoint]
	egress.extraDelay = 60 * time.Millisecond
	r.ScheduleEvent(slowDuration, func() { egress.extraDelay = 0 })
}

func (r *stabilityRun) stallNode() {
	n := harness.DrawChoice(r.Random, r.machines...).node
	for delay := time.Duration(0); delay < slowDuration; delay += 400 * time.Millisecond {
		r.ScheduleEvent(delay, func() { n.pause(100 * time.Millisecond) })
	}
}

// stallFollower holds one leader's messages to one follower for 250 ms of every 600. No query replica may notice.
func (r *stabilityRun) stallFollower() {
	r.writer.requiredReplicaCount = 2
	for delay := time.Duration(0); delay < slowDuration; delay += 600 * time.Millisecond {
		r.ScheduleEvent(delay, func() { r.bandwidth.stalledPath = [2]*port{&r.bandwidth.egress[0], &r.bandwidth.ingress[2]} })
		r.ScheduleEvent(delay+250*time.Millisecond, func() { r.bandwidth.stalledPath = [2]*port{} })
	}
}
