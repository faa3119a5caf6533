package logcluster

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// logNode is one process of a machine. It implements group.Environment.
type logNode struct {
	process
	machine  *machine
	wal      *simulatedWAL
	store    *logstore.Store
	counters diskcheck.Counters
	start    *startup.Machine
	host     *group.Host
	// tasks is parallel to host.Workers.
	tasks            [][]func()
	isRoundScheduled bool
	// unprocessedBytes has arrived since the last round began.
	unprocessedBytes int
	// busyUntil is the end of the CPU time of the last round.
	busyUntil time.Duration
	output    group.Output
	links     []*link
	// connections holds the incoming connections, and calls the clients' calls on them.
	connections []*connection
	calls       []call
}

// call is a streaming call of a client. serve sends whatever is ready.
type call struct {
	connection *connection
	serve      func()
}

func (m *machine) start() {
	if m.lostFrameCount > 0 && !m.parameters.trustsDisks {
		m.rollBackVolume(m.lostFrameCount)
		m.lostFrameCount = 0
	}
	n := &logNode{process: process{cluster: m.cluster, endpoint: m.endpoint}, machine: m}
	config := startup.Config{ClusterID: clusterID, Counters: &n.counters, Operations: verificationOperations{n}, TrustsDisk: m.parameters.trustsDisks}
	n.start = startup.NewMachine(config, startEnvironment{n})
	harness.CheckNoError(n.start.RunUntilVerifying())
	m.TraceEvent("%s: start on store %d, generation %d", m.name, m.volume.storeID, m.registered.Generation)
	m.RecordBranchIf(m.volume.hasLostFrames, branchUndetectedLoss)
	m.node = n
	n.repeatStep(n.start.VerifyReplicas)
	n.repeatStep(n.start.Excluder.RunStep)
	n.host.Start(n.store, n.machine.registered, n.parameters.limits, n.metrics)
	n.host.Catalog.Apply(n.metadata.catalogState)
	for _, s := range n.shards {
		n.scheduleHandler(n.drawLatency(), func() { n.host.Catalog.ObserveManifest(s.log.ShardID, s.manifest) })
	}
	n.repeatHandler(group.TickInterval, n.tick)
	n.repeatHandler(500*time.Millisecond, n.publishSyncCounters)
	n.repeatHandler(time.Second, n.deleteRemovedReplicas)
}

func (n *logNode) tick() {
	n.host.Tick()
	for g := range n.host.Catalog.ListGroups() {
		n.RecordBranchIf(n.wal.volume.hasLostFrames && len(group.ListAwaitedNodes(g)) > 0, branchAwaitedWitness)
	}
	for _, l := range n.links {
		l.tick()
	}
	n.connections = slices.DeleteFunc(n.connections, func(c *connection) bool { return c.isBroken })
}

// environment implements group.Environment.
type environment struct{ node *logNode }

func (e environment) Now() time.Time { return e.node.GetTime() }

func (e environment) AfterFunc(delay time.Duration, f func()) { e.node.scheduleHandler(delay, f) }

func (e environment) Abort(cause error) {
	harness.CheckCondition(errors.Is(cause, diskcheck.ErrOldDisk), "%s aborts: %v", e.node.machine.name, cause)
	e.node.exitWithOldDisk(cause)
}

func (e environment) QueueTask(w *group.Worker, task func()) {
	e.node.tasks[w.GetIndex()] = append(e.node.tasks[w.GetIndex()], task)
}

// StartRounds waits for about one sync, so that a round often has several tasks.
func (e environment) StartRounds() {
	if n := e.node; !n.isRoundScheduled {
		n.isRoundScheduled = true
		n.scheduleHandler(max(n.DrawDuration(n.parameters.maxSyncDuration/4), n.busyUntil-n.Now), n.runRound)
	}
}

func (e environment) Connect(p *group.Peer) group.Link {
	l := &link{node: e.node, peer: p}
	e.node.links = append(e.node.links, l)
	return l
}

func (n *logNode) runRound() {
	if rate := n.parameters.processedBytesPerSecond; rate > 0 {
		n.busyUntil = n.Now + time.Duration(float64(n.unprocessedBytes)/rate*float64(time.Second))
	}
	n.isRoundScheduled, n.unprocessedBytes = false, 0
	for index, w := range n.host.Workers {
		if tasks := n.tasks[index]; len(tasks) > 0 {
			n.tasks[index] = nil
			w.RunRound(n.GetTime(), tasks, &n.output)
		}
	}
	n.output.Flush(n.host)
	n.serveCalls()
}

func (n *logNode) serveCalls() {
	n.calls = slices.DeleteFunc(n.calls, func(c call) bool { return c.connection.isBroken })
	for _, c := range n.calls {
		c.serve()
	}
}

func (n *logNode) addCall(c *connection, serve func()) {
	n.calls = append(n.calls, call{c, serve})
	serve()
}

func takeWakeup(wakeup wait.Signal) bool {
	select {
	case <-wakeup:
		return true
	default:
		return false
	}
}

func (n *logNode) receiveMessages(senderName string, counter *peerpb.SyncCounter, revocations map[string]uint64, messages []group.Message) {
	sender := n.host.Peers.Get(senderName)
	n.counters.Record(senderName, counter)
	n.counters.RecordRevocations(revocations)
	for _, message := range messages {
		if m := message.Raft; n.IsTracing() && n.bandwidth == nil {
			n.TraceEvent("%s > %s: group %d: %s", senderName, n.machine.name, message.GroupID.Index, raft.DescribeMessage(m, func([]byte) string { return "" }))
		}
		n.RecordBranchIf(message.Raft.GetType() == raftpb.MsgSnap, branchSnapshot)
		n.RecordBranchIf(message.Raft.GetType() == raftpb.MsgTimeoutNow, branchTransfer)
		n.RecordBranchIf(message.Raft.GetType() == raftpb.MsgHeartbeatResp && len(message.Raft.Context) > 0, branchResignation)
		if n.fences != nil {
			n.fences.observeEntries(message.GroupID.Index, message.Raft)
		}
		if task, isKnown := n.host.RouteMessage(sender, message); isKnown {
			task.GetWorker().Post(task.Run)
		}
	}
}

// publishSyncCounters sometimes fails to reach the meta nodes.
func (n *logNode) publishSyncCounters() {
	if n.DrawFault(0.3) || n.Now < n.machine.metadataCutUntil {
		return
	}
	n.machine.raiseSyncCounter(diskcheck.GetOwnCounter(n.store))
	for _, l := range n.links {
		if !l.peer.IsAvailable() {
			n.getMachine(l.peer.GetName()).raiseSyncCounter(n.counters.Get(l.peer.GetName()))
		}
	}
}

func (n *logNode) deleteRemovedReplicas() {
	for g := range n.host.Catalog.ListGroups() {
		nodes := g.GetPlacement().Nodes
		if slices.Contains(nodes, n.machine.name) {
			continue
		}
		var remotes []*peerpb.ReplicaDescription
		for _, other := range n.machine.listWitnesses() {
			if remote := other.machine.describeReplica(g.GetID().Index); remote != nil && slices.Contains(nodes, other.machine.name) {
				remotes = append(remotes, remote)
			}
		}
		if membership.IsRemovalComplete(g.GetStorage().ReplicaID(), remotes) {
			n.TraceEvent("%s: delete the replica of group %d", n.machine.name, g.GetID().Index)
			n.RecordBranch(branchDeletedReplica)
			n.scheduleHandler(n.drawLatency(), func() { g.GetWorker().Post(g.ReplaceWithTombstone) })
			// The voters must not depend on the deleted replica, also after the loss of one of them.
			if n.DrawFault(0.5) && !n.operator.isStarted {
				n.ScheduleEvent(0, n.eraseDisk)
			}
		}
	}
}
