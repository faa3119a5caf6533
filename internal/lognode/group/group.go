package group

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

const (
	maxAppendMessageBytes = 512 << 10
	maxInflightMessages   = 256
	// A collection's groups share collectionInflightBytes of unacknowledged entries per follower.
	collectionInflightBytes = 128 << 20
	// maxGroupInflightBytes also bounds the queue that a catch-up puts ahead of live messages. It exceeds
	// maxProposedBytes, so that a lagging follower gains on the head at any round trip time.
	maxGroupInflightBytes = 4 << 20
	maxApplyBytes         = 4 << 20
)

// Group is this node's replica of one Raft group. Apart from the immutable and atomic fields, it belongs
// to its worker's rounds.
type Group struct {
	host       *Host
	worker     *Worker
	collection *Collection
	id         shard.GroupID
	replicaID  uint64
	storage    *logstore.Group

	// term is stored before any message of that term is sent.
	term atomic.Uint64
	// servingTerm is set whenever leader is.
	servingTerm atomic.Pointer[servingTerm]
	// requirement is nil unless the replica may lack entries that an earlier process acknowledged.
	requirement atomic.Pointer[peerpb.ReplicaRequirement]
	// ignoredSender has sent the last message that did not meet requirement.
	ignoredSender atomic.Pointer[Peer]

	raft        *raft.RawNode
	role        raft.StateType
	leaderID    uint64
	commitIndex uint64
	// initialCommitIndex is the stored commit index at the replica's opening.
	initialCommitIndex uint64
	// lastQueuedEntry is the last entry that this process has passed to the storage.
	lastQueuedEntry entryID
	// maxMembershipIndex is at least the index of the last membership change in the log.
	maxMembershipIndex uint64
	state              stateMachine
	// leader is nil unless this replica leads and has applied an entry of its own term.
	leader    *leader
	election  election
	router    messageRouter
	activity  activityState
	isolation isolationState
	erasure   erasureDeadline
	expiry    requestExpiry
	// waitingSubscriptions have consumed an entry that the replica has not applied yet.
	waitingSubscriptions []*Subscription
	// pendingWriteCount is the number of storage appends whose responses are outstanding.
	pendingWriteCount int
	dirty             bool
	// closeCode is the answer to every request once the replica is closed.
	closeCode logpb.Code
}

// GetID may be called from any goroutine.
func (g *Group) GetID() shard.GroupID { return g.id }

// GetWorker may be called from any goroutine.
func (g *Group) GetWorker() *Worker { return g.worker }

// GetStorage may be called from any goroutine.
func (g *Group) GetStorage() *logstore.Group { return g.storage }

// GetPlacement may be called from any goroutine.
func (g *Group) GetPlacement() *metapb.GroupPlacement {
	return g.collection.placement.Load().Groups[g.id.Index]
}

func (g *Group) buildRaftConfig() *raft.Config {
	inflightBytes := uint64(collectionInflightBytes / g.collection.schema.LogGroupCount)
	return &raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{g.storage, g},
		Applied:                   g.state.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          min(max(inflightBytes, maxAppendMessageBytes), maxGroupInflightBytes),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.host.config.Logger, g.id),
	}
}

// close stops the replica and answers its outstanding requests. It leaves the storage to the caller.
func (g *Group) close(code logpb.Code) {
	g.closeCode = code
	g.endLeadership()
	for _, s := range g.state.shards {
		s.reattachSubscriptions()
		g.state.addBacklogBytes(-s.backlogBytes)
	}
	g.reattachWaitingSubscriptions()
	g.collection.storedEntryCount.Add(-g.state.storedEntryCount)
	g.state.addRetryEntries(-g.state.retryEntryCount)
	g.host.Usage.addPinnedLog(admission.LogSize{}, g.state.pinned)
	g.collection.groups[g.id.Index].Store(nil)
	g.worker.removeGroup(g)
	g.host.metrics.Replicas.Dec()
	g.host.Catalog.replicaCount.Add(-1)
}

func (g *Group) isClosed() bool { return g.closeCode != logpb.Code_CODE_UNSPECIFIED }

// abort stops the node after an error that leaves the replica's state undefined.
func (g *Group) abort(err error) {
	g.close(logpb.Code_CODE_NOT_LEADER)
	g.host.environment.Abort(fmt.Errorf("group %s: %w", g.id, err))
}

// markDirty schedules processReady for the end of the worker's round.
func (g *Group) markDirty() {
	if !g.dirty {
		g.dirty = true
		g.worker.dirtyGroups = append(g.worker.dirtyGroups, g)
	}
}

// processReady proposes the queued records and passes Raft's output to the worker. A long replay yields
// after maxApplyBytes, so that it does not delay the worker's other groups.
func (g *Group) processReady() {
	for limit := g.state.appliedBytes + maxApplyBytes/2; !g.isClosed(); {
		if g.isServing() {
			g.leader.proposeBatches()
		}
		if !g.raft.HasReady() {
			return
		}
		if g.state.appliedBytes > limit {
			g.worker.Post(g.markDirty)
			return
		}
		ready := g.raft.Ready()
		g.observeState(ready.SoftState, ready.HardState)
		for _, message := range ready.Messages {
			if err := g.routeMessage(message); err != nil {
				g.abort(err)
				return
			}
		}
	}
}

// observeState publishes a change of role, term or commit index. Either argument is nil if unchanged.
func (g *Group) observeState(softState *raft.SoftState, hardState *raftpb.HardState) {
	if softState != nil {
		g.role, g.leaderID = softState.RaftState, softState.Lead
		g.isolation.lastLeaderID = cmp.Or(g.leaderID, g.isolation.lastLeaderID)
		if g.role != raft.StateLeader {
			g.endLeadership()
		}
	}
	if hardState == nil {
		return
	}
	if term := hardState.GetTerm(); term != g.term.Load() {
		g.term.Store(term)
		g.election.awaitElectionResult()
	}
	g.commitIndex = hardState.GetCommit()
	if g.isServing() {
		g.leader.publishCommittedHeads()
	}
}

func (g *Group) routeMessage(message *raftpb.Message) error {
	switch message.GetTo() {
	case raft.LocalAppendThread:
		return g.queueStorageUpdate(message)
	case raft.LocalApplyThread:
		for _, entry := range message.Entries {
			if err := g.applyEntry(entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
		g.state.countStoredEntries()
		g.reattachWaitingSubscriptions()
		for _, response := range message.Responses {
			g.stepMessage(response)
		}
	default:
		if message.GetType() == raftpb.MsgVote {
			// The other voters alone can elect a candidate. If its new term were not yet durable, it could win that term
			// again after a crash and write other entries. The same Ready holds the term's storage update.
			g.pendingWriteCount++
			g.worker.output.responses = append(g.worker.output.responses, storageResponses{group: g, messages: []*raftpb.Message{message}})
		} else {
			g.router.sendMessage(message)
		}
	}
	return nil
}

func (g *Group) queueStorageUpdate(message *raftpb.Message) error {
	// A snapshot holds only committed state, so it can take effect before it is durable.
	if message.Snapshot != nil {
		if err := g.restoreSnapshot(message.Snapshot); err != nil {
			return err
		}
		g.host.metrics.Snapshots.Inc()
	}
	if count := len(message.Entries); count > 0 {
		g.lastQueuedEntry = entryID{term: message.Entries[count-1].GetTerm(), index: message.Entries[count-1].GetIndex()}
	}
	for _, entry := range message.Entries {
		if membership.IsChange(entry) {
			g.maxMembershipIndex = entry.GetIndex()
		}
	}
	output := g.worker.output
	output.updates = append(output.updates, logstore.NewUpdate(g.storage, message))
	if len(message.Responses) > 0 {
		g.pendingWriteCount++
		output.responses = append(output.responses, storageResponses{group: g, messages: message.Responses})
	}
	return nil
}

// stepMessage ignores Step's errors, which only report a message from a replica that is not a member.
func (g *Group) stepMessage(message *raftpb.Message) {
	_ = g.raft.Step(message)
	g.markDirty()
}

func (g *Group) handleStorageResponses(messages []*raftpb.Message) {
	if g.isClosed() {
		return
	}
	g.pendingWriteCount--
	for _, message := range messages {
		if message.GetTo() == g.replicaID {
			g.stepMessage(message)
		} else {
			g.router.sendMessage(message)
		}
	}
	g.router.retryConditionalResponses()
}

func (g *Group) tick(slow bool) {
	g.updateIsolation()
	if g.leaderID == raft.None {
		g.election.tickWithoutLeader()
		return
	}
	g.election.leaderlessTicks = 0
	if g.isServing() {
		if err := g.leader.tick(); err != nil {
			g.abort(err)
		}
		if g.isClosed() || g.skipsTick(slow) {
			return
		}
	}
	if (g.role == raft.StateLeader && g.election.needsHeartbeat()) || slow {
		g.raft.Tick()
		g.markDirty()
	}
	g.election.replaceUnavailableLeader()
}
