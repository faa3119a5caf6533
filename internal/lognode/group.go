package lognode

import (
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

const (
	maxAppendMessageBytes = 512 << 10
	maxInflightMessages   = 256
	// A collection's groups share collectionInflightBytes of unacknowledged entries per follower.
	collectionInflightBytes = 128 << 20
	maxGroupInflightBytes   = 16 << 20
	maxApplyBytes           = 4 << 20
)

// group is this node's replica of one Raft group. Apart from the immutable and atomic fields, it belongs
// to its worker's goroutine.
type group struct {
	node       *logNode
	worker     *worker
	collection *collection
	id         logstore.GroupID
	replicaID  uint64
	storage    *logstore.Group
	// shards[i] is the shard with index id.Index + i*LogGroupCount.
	shards []*shardLog

	// term is stored before any message of that term is sent.
	term atomic.Uint64
	// leadership is set while this replica leads and has applied an entry of its own term.
	leadership atomic.Pointer[leadership]

	raft     *raft.RawNode
	role     raft.StateType
	leaderID uint64
	// membership is as of appliedIndex. Values are immutable.
	membership *peerpb.Membership
	// routes locates other replicas, including senders that membership does not list yet.
	routes       map[uint64]*peer
	appliedIndex uint64
	commitIndex  uint64
	// firstLeaderCommit is the commit index in the first append that this process received.
	firstLeaderCommit uint64
	// appliedBytes counts the record bytes applied since the replica was opened.
	appliedBytes int64
	clock        logClock
	// marks is never empty. marks[0] is at the index through which the log is truncated.
	marks     []mark
	proposals proposalQueue
	election  electionState
	transfer  transferState
	activity  activityState
	// queuedBytes is the size of the records that have positions and are not applied.
	queuedBytes int64
	// pinned is the log after the last flushed mark, as of the last maintenance.
	pinned admission.LogSize
	// creditedBytes maps a lagging follower to the part of appliedBytes that the replay pacer has credited.
	creditedBytes map[uint64]int64
	// commitNotices holds at most one unsent append without entries per follower.
	commitNotices []*raftpb.Message
	// pendingWriteCount is the number of storage appends whose responses are outstanding.
	pendingWriteCount int
	// retryEntryCount is the sum of shardLog.retryEntryCount.
	retryEntryCount int64
	dirty           bool
	// closeCode is the answer to every request once the replica is closed.
	closeCode logpb.Code
}

// shardLog is the state of one shard within its group.
type shardLog struct {
	id shard.ID
	// committedHead is the last position known to be committed. A leader advances it before any other
	// node can learn of the commit.
	committedHead atomic.Uint64
	// publishedBytes counts the record bytes offered to subscriptions, for streams to read.
	publishedBytes atomic.Int64
	// head is the last applied position.
	head       uint64
	checkpoint uint64
	// appliedBytes counts the record bytes applied since the replica was opened.
	appliedBytes int64
	// backlogBytes estimates the record bytes in (checkpoint, head].
	backlogBytes int64
	// refusedSize is the size of the last refused record, until one as large is admitted.
	refusedSize int64
	stall       admission.StallDetector
	queryLag    admission.LagTracker
	// retries also holds a leader's unapplied writes, so its last position is the last one assigned.
	retries *retrytable.Table
	// retryEntryCount is the size of retries as of the last takeRetryEntryChange.
	retryEntryCount int64
	subscriptions   []*subscription
}

// logClock derives the log time from the last applied timestamp and the local monotonic clock. Log time
// never runs faster than real time, whatever the wall clocks of the nodes say.
type logClock struct {
	logTime    time.Duration
	observedAt time.Time
}

func (g *group) getLogTime() time.Duration {
	return g.clock.logTime + g.worker.now.Sub(g.clock.observedAt)
}

// openGroup starts the replica that storage holds, or registers its tombstone.
func (w *worker) openGroup(c *collection, storage *logstore.Group) error {
	g := &group{node: w.node, worker: w, collection: c, id: storage.ID(), replicaID: storage.ReplicaID(), storage: storage}
	for index := g.id.Index; index < c.schema.ShardCount; index += c.schema.LogGroupCount {
		g.shards = append(g.shards, &shardLog{id: shard.ID{Collection: g.id.Collection, Index: index}})
	}
	snapshot, err := storage.Snapshot()
	if err != nil {
		return err
	}
	state, err := decodeState(snapshot.Data)
	if err != nil {
		return err
	}
	if state.Removed {
		w.tombstones[g.id] = storage
		return nil
	}
	if err := g.restoreState(state, snapshot.GetMetadata().GetIndex()); err != nil {
		return err
	}
	if g.raft, err = raft.NewRawNode(g.buildRaftConfig()); err != nil {
		return err
	}
	g.term.Store(g.raft.BasicStatus().GetTerm())
	w.groups[g.id] = g
	c.groups[g.id.Index].Store(g)
	w.node.metrics.replicas.Inc()
	g.scheduleFirstCampaign()
	g.markDirty()
	return nil
}

func (g *group) buildRaftConfig() *raft.Config {
	inflightBytes := uint64(collectionInflightBytes / g.collection.schema.LogGroupCount)
	return &raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{g.storage, g},
		Applied:                   g.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          min(max(inflightBytes, maxAppendMessageBytes), maxGroupInflightBytes),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(g.node.logger, g.id),
	}
}

// close stops the replica and answers its outstanding requests. It leaves the storage to the caller.
func (g *group) close(code logpb.Code) {
	g.closeCode = code
	g.endLeadership()
	for _, s := range g.shards {
		g.reattachSubscriptions(s)
		g.addBacklogBytes(-s.backlogBytes)
	}
	g.addRetryEntries(-g.retryEntryCount)
	g.node.usage.addPinnedLog(admission.LogSize{}, g.pinned)
	g.collection.groups[g.id.Index].Store(nil)
	delete(g.worker.groups, g.id)
	g.node.metrics.replicas.Dec()
}

func (g *group) isClosed() bool { return g.closeCode != logpb.Code_CODE_UNSPECIFIED }

// abort stops the node after an error that leaves the replica's state undefined.
func (g *group) abort(err error) {
	g.close(logpb.Code_CODE_NOT_LEADER)
	g.node.abort(fmt.Errorf("group %s: %w", formatGroupID(g.id), err))
}

func formatGroupID(id logstore.GroupID) string {
	return fmt.Sprintf("%s/%d", shard.FormatCollectionID(id.Collection), id.Index)
}

// getShardSlot returns the index in g.shards of the shard with the given index in the collection.
func (g *group) getShardSlot(shardIndex uint32) int {
	return int(shardIndex / g.collection.schema.LogGroupCount)
}

func (g *group) getShard(shardIndex uint32) *shardLog { return g.shards[g.getShardSlot(shardIndex)] }

// markDirty schedules processReady for the end of the worker's round.
func (g *group) markDirty() {
	if !g.dirty {
		g.dirty = true
		g.worker.dirtyGroups = append(g.worker.dirtyGroups, g)
	}
}

// processReady proposes the queued records and passes Raft's output to the worker. A long replay yields
// after maxApplyBytes, so that it does not delay the worker's other groups.
func (g *group) processReady() {
	for limit := g.appliedBytes + maxApplyBytes/2; !g.isClosed(); {
		g.proposeBatches()
		if !g.raft.HasReady() {
			return
		}
		if g.appliedBytes > limit {
			g.worker.post(g.markDirty)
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
func (g *group) observeState(softState *raft.SoftState, hardState *raftpb.HardState) {
	if softState != nil {
		g.role, g.leaderID = softState.RaftState, softState.Lead
		if g.role != raft.StateLeader {
			g.endLeadership()
		}
	}
	if hardState == nil {
		return
	}
	if term := hardState.GetTerm(); term != g.term.Load() {
		g.term.Store(term)
		g.awaitElectionResult()
	}
	g.commitIndex = hardState.GetCommit()
	g.publishCommittedHeads()
}

func (g *group) routeMessage(message *raftpb.Message) error {
	switch message.GetTo() {
	case raft.LocalAppendThread:
		return g.queueStorageUpdate(message)
	case raft.LocalApplyThread:
		for _, entry := range message.Entries {
			if err := g.applyEntry(entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
		for _, response := range message.Responses {
			g.stepMessage(response)
		}
	default:
		g.sendMessage(message)
	}
	return nil
}

func (g *group) queueStorageUpdate(message *raftpb.Message) error {
	// A snapshot holds only committed state, so it can take effect before it is durable.
	if message.Snapshot != nil {
		if err := g.restoreSnapshot(message.Snapshot); err != nil {
			return err
		}
		g.node.metrics.snapshots.Inc()
	}
	output := g.worker.output
	output.updates = append(output.updates, logstore.NewUpdate(g.storage, message))
	if len(message.Responses) > 0 {
		g.pendingWriteCount++
		output.responses = append(output.responses, storageResponses{group: g, messages: message.Responses})
	}
	return nil
}
