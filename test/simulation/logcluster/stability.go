package logcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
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
	slowDuration                  = 12 * time.Second
	settlingTime                  = 5 * time.Second
	// normalLag bounds the findable lag of a healthy cluster, and recoveryLag that of one whose replicas catch up.
	normalLag, recoveryLag = 55 * time.Millisecond, 150 * time.Millisecond
	// maxFaultLag bounds the findable lag during any fault other than a pause of all nodes.
	maxFaultLag = time.Second

	pauseCount, pauseDuration, maxPauseLag = 3, 3 * time.Second, 5 * time.Second
	requestTimeout                         = 10 * time.Second
	// minGoodputFraction is the fraction of the capacity at which the backlog of a pause must become findable.
	minGoodputFraction = 0.9
)

// errMissedTarget distinguishes an exceeded limit from a violated invariant.
var errMissedTarget = errors.New("missed target")

// StabilityScenario is one fault under a load that the cluster can carry.
type StabilityScenario struct {
	Name string
	// nodeCounts and utilization determine the links, or the cores if isCPUBound.
	nodeCounts  []int
	utilization float64
	isCPUBound  bool
	// run injects the fault, and checks the findable lag.
	run func(*stabilityRun)
}

// StabilityScenarios lists the faults.
var StabilityScenarios = []StabilityScenario{
	{"pauses on full links", []int{3, 6}, 0.8, false, (*stabilityRun).runPauses},
	{"pauses on full cores", []int{3, 6}, 0.8, true, (*stabilityRun).runPauses},
	{"pause on full links", []int{3, 6}, 0.8, false, (*stabilityRun).runPause},
	{"pause on full cores", []int{3, 6}, 0.8, true, (*stabilityRun).runPause},
	{"pause beside a slow follower", []int{3}, 0.4, false, (*stabilityRun).runPauseBesideSlowFollower},
	{"twofold overload", []int{3, 6}, 0.8, false, buildOverloadRun(2, minGoodputFraction)},
	{"tenfold overload", []int{3, 6}, 0.8, false, buildOverloadRun(10, 0.7)},
	{"zone cut", []int{6}, 0.77, false, buildFaultRun((*stabilityRun).cutZone, recoveryLag, 50*time.Second, time.Minute)},
	{"slow link", []int{3, 6}, 0.4, false, buildSlowNodeRun((*stabilityRun).limitLink)},
	{"slow incoming link", []int{3, 6}, 0.4, false, buildSlowNodeRun((*stabilityRun).limitIncomingLink)},
	{"slow link with lost packets", []int{3, 6}, 0.4, false, buildSlowNodeRun((*stabilityRun).limitLinkWithLoss)},
	{"slow link after a shared stall", []int{3, 6}, 0.4, false, buildSlowNodeRun((*stabilityRun).limitLinkAfterStall)},
	{"paused node", []int{3, 6}, 0.4, false, buildSlowNodeRun((*stabilityRun).pauseNode)},
	{"late node", []int{3, 6}, 0.4, false, buildFaultRun((*stabilityRun).delayNode, normalLag, time.Second, 20*time.Second)},
	{"stalling node", []int{3, 6}, 0.4, false, buildFaultRun((*stabilityRun).stallNode, normalLag, time.Second, 20*time.Second)},
	{"slow disks", []int{3}, 0.4, false, buildFaultRun((*stabilityRun).delaySyncs, normalLag, slowDuration+settlingTime, 20*time.Second)},
	{"late follower", []int{3}, 0.4, false, buildFaultRun((*stabilityRun).stallFollower, normalLag, 0, slowDuration)},
}

// stabilityRun is a cluster with finite links and cores, under a steady load.
type stabilityRun struct {
	*cluster
	utilization float64
	writer      *loadWriter
	consumers   []*loadConsumer
	maxLag      time.Duration
	// missedTarget describes the first limit that the run has exceeded.
	missedTarget error
}

// Run simulates the scenario at scale times the production load, and returns the longest findable lag.
func (s StabilityScenario) Run(scale float64, seed uint64, trace func(line string)) (maxLag time.Duration, err error) {
	r := &stabilityRun{cluster: &cluster{World: harness.NewWorld(seed, trace), metrics: group.NewMetrics(promauto.With(nil))}, utilization: s.utilization}
	defer r.RecoverViolation(seed, &err)
	r.startNodes(s, scale)
	r.startClients(scale)
	r.AdvanceClock(onsetTime)
	s.run(r)
	counts := r.countLedGroups()
	r.checkTarget(slices.Min(counts) == groupsPerNode, "the nodes lead %v groups at the end, expected %d each", counts, groupsPerNode)
	if r.missedTarget != nil {
		return r.maxLag, fmt.Errorf("seed %d: %w: %w", seed, errMissedTarget, r.missedTarget)
	}
	return r.maxLag, nil
}

// checkTarget lets the run continue after a miss, so that its trace is complete.
func (r *stabilityRun) checkTarget(isMet bool, format string, arguments ...any) {
	if !isMet && r.missedTarget == nil {
		r.missedTarget = fmt.Errorf(format, arguments...)
	}
}

// checkLag advances the clock by duration, in whole seconds, during which the findable lag must not exceed limit.
func (r *stabilityRun) checkLag(duration, limit time.Duration) {
	for range duration / time.Second {
		var lag time.Duration
		for range time.Second / clientInterval {
			r.AdvanceClock(clientInterval)
			lag = max(lag, r.writer.getFindableLag())
		}
		r.TraceEvent("findable lag %s; led groups %v", lag.Round(time.Millisecond), r.countLedGroups())
		r.maxLag = max(r.maxLag, lag)
		r.checkTarget(lag <= limit, "the findable lag is %s at %s after the onset, expected at most %s", lag, r.Now-onsetTime, limit)
	}
}

// buildFaultRun expects a findable lag of at most finalLag from recoveryTime after the onset until duration after it.
func buildFaultRun(inject func(*stabilityRun), finalLag, recoveryTime, duration time.Duration) func(*stabilityRun) {
	return func(r *stabilityRun) {
		inject(r)
		r.checkLag(recoveryTime, maxFaultLag)
		r.checkLag(duration-recoveryTime, finalLag)
		r.checkNoRefusal()
	}
}

// buildSlowNodeRun is for a fault that lasts slowDuration, and leaves one node's replicas with a backlog.
func buildSlowNodeRun(inject func(*stabilityRun)) func(*stabilityRun) {
	return buildFaultRun(inject, recoveryLag, settlingTime, 25*time.Second)
}

// buildOverloadRun offers factor times the capacity of the links as plain gRPC calls, and expects a goodput of minFraction of it.
func buildOverloadRun(factor, minFraction float64) func(*stabilityRun) {
	const duration = 30 * time.Second
	return func(r *stabilityRun) {
		w := r.writer
		normalInterval := w.requestInterval
		capacity := 1 / (r.utilization * normalInterval.Seconds())
		w.requestInterval, w.maxRequestCount = time.Duration(float64(time.Second)/(factor*capacity)), math.MaxInt
		w.callTimeout, w.successCount = 2*time.Second, 0
		r.checkLag(duration, requestTimeout)
		fraction := float64(w.successCount) / duration.Seconds() / capacity
		r.TraceEvent("the goodput is %.2f of the capacity", fraction)
		r.checkTarget(fraction >= minFraction, "the goodput is %.2f of the capacity, expected at least %.2f", fraction, minFraction)
		w.requestInterval = normalInterval
		r.checkLag(settlingTime, requestTimeout)
		w.refusalCount = 0
		r.checkLag(settlingTime, recoveryLag)
		r.checkNoRefusal()
	}
}

func (r *stabilityRun) checkNoRefusal() {
	r.checkTarget(r.writer.refusalCount == 0, "the gateway has refused %d times, expected 0", r.writer.refusalCount)
}

// runPause also observes the time after the backlog, in which a replay could cause a relapse.
func (r *stabilityRun) runPause() {
	r.pauseAll(pauseDuration)
	r.checkLag(pauseDuration+r.getMaxDrainTime(), maxPauseLag)
	r.checkLag(13*time.Second, recoveryLag)
}

// runPauseBesideSlowFollower leaves one node 80% of what it receives. The leaders must not keep its pace, or the backlog would never end.
func (r *stabilityRun) runPauseBesideSlowFollower() {
	ingress := &r.bandwidth.ingress[harness.DrawChoice(r.Random, r.machines...).endpoint]
	bytesPerSecond := ingress.bytesPerSecond
	ingress.bytesPerSecond *= 0.8 * r.utilization * receptionsPerRow / sendsPerRow
	r.pauseAll(pauseDuration)
	// The nodes' memory of the overload may delay the slow node's resignation by 30 s.
	r.checkLag(pauseDuration+30*time.Second+settlingTime, requestTimeout)
	r.checkLag(settlingTime, maxFaultLag)
	ingress.bytesPerSecond = bytesPerSecond
	r.checkLag(3*settlingTime, maxFaultLag)
}

// getMaxDrainTime returns for how long the backlog of a pause lasts at minGoodputFraction: 24 s at 80% utilization.
func (r *stabilityRun) getMaxDrainTime() time.Duration {
	return time.Duration(float64(pauseDuration) * r.utilization / (minGoodputFraction - r.utilization)).Round(time.Second)
}

// runPauses starts each pause as soon as the previous one's latency has been normal for settlingTime.
func (r *stabilityRun) runPauses() {
	maxDrainTime := r.getMaxDrainTime()
	for range pauseCount {
		r.pauseAll(pauseDuration)
		r.checkLag(pauseDuration, maxPauseLag)
		var drainTime time.Duration
		for ; r.writer.getFindableLag() > recoveryLag && drainTime <= maxDrainTime; drainTime += time.Second {
			r.checkLag(time.Second, maxPauseLag)
		}
		r.TraceEvent("the backlog has lasted %s", drainTime)
		r.checkTarget(drainTime <= maxDrainTime, "the backlog lasts over %s, so goodput is under %.2f of the capacity", maxDrainTime, minGoodputFraction)
		r.checkLag(settlingTime, maxFaultLag)
		r.checkLag(settlingTime, recoveryLag)
	}
	// A relapse would follow the end of a replay or of a remembered overload.
	r.checkLag(2*settlingTime, recoveryLag)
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
	r.writer.nextRequestTime = time.Second.Truncate(r.writer.requestInterval)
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

func (r *stabilityRun) pauseAll(duration time.Duration) {
	for _, m := range r.machines {
		m.node.pause(duration)
	}
	for _, c := range r.consumers {
		c.pause(duration)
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

// limitPort leaves a port about a quarter of what its node sends.
func (r *stabilityRun) limitPort(p *port) {
	bytesPerSecond := p.bytesPerSecond
	p.bytesPerSecond /= 9
	r.ScheduleEvent(slowDuration, func() { p.bytesPerSecond = bytesPerSecond })
}

func (r *stabilityRun) limitLinkOf(m *machine) {
	r.limitPort(&r.bandwidth.egress[m.endpoint])
	r.limitPort(&r.bandwidth.ingress[m.endpoint])
}

func (r *stabilityRun) limitLink() { r.limitLinkOf(harness.DrawChoice(r.Random, r.machines...)) }

// limitIncomingLink makes writes wait before their admission, which the node's commit latency does not show.
func (r *stabilityRun) limitIncomingLink() {
	r.limitPort(&r.bandwidth.ingress[harness.DrawChoice(r.Random, r.machines...).endpoint])
}

// limitLinkWithLoss also holds the node's votes and resignations, and its probes of one peer, for three retransmission timeouts.
func (r *stabilityRun) limitLinkWithLoss() {
	m := harness.DrawChoice(r.Random, r.machines...)
	r.limitLinkOf(m)
	retransmissionTime := r.Now + (200+400+800)*time.Millisecond
	for _, l := range m.node.links {
		if l.control != nil {
			l.control.requests.arrivalTime = retransmissionTime
		}
	}
	harness.DrawChoice(r.Random, m.node.links...).minProbeArrivalTime = retransmissionTime
}

// limitLinkAfterStall lets the nodes remember an overload at the onset.
func (r *stabilityRun) limitLinkAfterStall() {
	r.pauseAll(350 * time.Millisecond)
	r.checkLag(2*time.Second, maxFaultLag)
	r.limitLink()
}

func (r *stabilityRun) pauseNode() {
	harness.DrawChoice(r.Random, r.machines...).node.pause(slowDuration)
}

func (r *stabilityRun) delayNode() {
	egress := &r.bandwidth.egress[harness.DrawChoice(r.Random, r.machines...).endpoint]
	egress.extraDelay = 60 * time.Millisecond
	r.ScheduleEvent(slowDuration, func() { egress.extraDelay = 0 })
}

// delaySyncs slows the disks of all nodes, as a busy shared volume does. That needs more bytes in flight, not fewer.
func (r *stabilityRun) delaySyncs() {
	// A fixed window below the commit latency would itself limit the throughput.
	r.writer.maxRequestCount = int(requestTimeout / r.writer.requestInterval)
	maxSyncDuration := r.parameters.maxSyncDuration
	r.parameters.maxSyncDuration = 200 * time.Millisecond
	r.ScheduleEvent(slowDuration, func() { r.parameters.maxSyncDuration = maxSyncDuration })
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
