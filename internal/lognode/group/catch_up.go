package group

import (
	"slices"
	"sort"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
)

// Raft answers a lagging follower's append response with more entries, which it reads from storage inside Step.
// A leader therefore controls a catch-up by choosing when to step those responses.
//
// A node sends each peer the backlog of one group at a time, at the rate that the replay pacer allows. The other
// groups cost nothing meanwhile, and each restored replica takes over sends (journal/recovery-order.md).

const (
	// catchUpTimePerRound limits the delay that lagging followers add to a round.
	catchUpTimePerRound = 2 * time.Millisecond
	// A follower that is further behind than minPacedLag yields to live writes, unless the quorum needs it.
	minPacedLag = 500 * time.Millisecond
	// catchUpTimeout ends the catch-up of a follower that does not answer. Its next response starts another.
	catchUpTimeout = time.Second
	// Among many groups, a backlog of up to maxSmallBacklogBytes does not wait for the turn. A turn takes at least a round trip
	// and an fsync, and a successor's a tick, which adds up to minutes for thousands of groups (journal/many-elections.md).
	maxSmallBacklogBytes = 64 << 10
)

// catchUp is one lagging follower of one group.
type catchUp struct {
	group    *Group
	follower uint64
	peer     *Peer
	// isPreferredLeader is set if the follower will lead the group once it is current.
	isPreferredLeader bool

	// responses have not been stepped. Raft's flow control bounds their number.
	responses []*raftpb.Message
	// expiry ends the catch-up if it has no responses by then.
	expiry time.Time
	// transferDeadline is catchUpTimeout after both the last paced response and the time from which the follower may lead.
	transferDeadline time.Time
	creditedBytes    admission.CreditedBytes
}

// catchUpQueue orders the catch-ups of one peer. The first has the turn. It is safe for concurrent use.
type catchUpQueue struct {
	mutex    sync.Mutex
	catchUps []*catchUp
}

// add puts preferred leaders first, because they take over more sends than their replication costs.
func (q *catchUpQueue) add(c *catchUp) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := len(q.catchUps)
	for c.isPreferredLeader && index > 0 && !q.catchUps[index-1].isPreferredLeader {
		index--
	}
	q.catchUps = slices.Insert(q.catchUps, index, c)
}

func (q *catchUpQueue) remove(c *catchUp) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.catchUps = slices.DeleteFunc(q.catchUps, func(other *catchUp) bool { return other == c })
}

// getFirst returns nil if the queue is empty.
func (q *catchUpQueue) getFirst() *catchUp {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.catchUps) == 0 {
		return nil
	}
	return q.catchUps[0]
}

// getFollowerIndex returns the index after which Raft would continue in answer to an append response.
func getFollowerIndex(response *raftpb.Message) uint64 {
	if response.GetReject() {
		return response.GetRejectHint()
	}
	return response.GetIndex()
}

// isFromLaggingFollower reports whether Raft would answer an append response with entries that precede the
// last two index entries, and so may have to be read from disk.
func (m *stateMachine) isFromLaggingFollower(response *raftpb.Message) bool {
	return len(m.sparseIndex) > 2 && getFollowerIndex(response) < m.sparseIndex[len(m.sparseIndex)-2].index
}

// findIndexEntry returns the offset of the last entry of the sparse index at or before a Raft index, or 0 if there is none.
func (m *stateMachine) findIndexEntry(index uint64) int {
	return max(sort.Search(len(m.sparseIndex), func(candidate int) bool { return m.sparseIndex[candidate].index > index })-1, 0)
}

// isFarBehind reports whether the first stored entry after index is at least minPacedLag old.
func (m *stateMachine) isFarBehind(index uint64) bool {
	return m.getLagAfterEntry(m.findIndexEntry(index)) >= minPacedLag
}

// findCatchUp returns nil unless the follower is catching up.
func (m *messageRouter) findCatchUp(follower uint64) *catchUp {
	if index := slices.IndexFunc(m.catchUps, func(c *catchUp) bool { return c.follower == follower }); index >= 0 {
		return m.catchUps[index]
	}
	return nil
}

// holdCatchUpResponse reports whether it has taken an append response for runCatchUps.
func (m *messageRouter) holdCatchUpResponse(sender *Peer, response *raftpb.Message) bool {
	g := m.group
	c := m.findCatchUp(response.GetFrom())
	if c == nil {
		if !g.state.isFromLaggingFollower(response) {
			return false
		}
		c = &catchUp{
			group: g, follower: response.GetFrom(), peer: sender, creditedBytes: admission.CreditedBytes(g.state.appliedBytes),
			isPreferredLeader: slices.Index(g.GetPlacement().Nodes, sender.name) == 0,
		}
		m.catchUps, g.worker.catchUps = append(m.catchUps, c), append(g.worker.catchUps, c)
		sender.catchUps.add(c)
		g.host.metrics.LaggingFollowers.Inc()
	}
	c.responses = append(c.responses, response)
	return true
}

// holdsResponses is false for nil.
func (c *catchUp) holdsResponses() bool { return c != nil && len(c.responses) > 0 }

// isNeededForQuorum reports whether commits wait for the follower.
func (c *catchUp) isNeededForQuorum() bool {
	g := c.group
	voterCount, currentCount := 0, 0
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner {
			voterCount++
			if id == g.replicaID || (id != c.follower && g.router.routes[id].IsAvailable() && progress.Match >= g.commitIndex) {
				currentCount++
			}
		}
	})
	return currentCount <= voterCount/2
}

// isSuccessor reports whether the follower takes over the group once it is current.
func (c *catchUp) isSuccessor() bool {
	return c.isPreferredLeader && !c.peer.leaderLoad.Load().GetDelaysReturn()
}

// needsTurn reports whether a follower at index must wait for the catch-ups that precede it.
func (g *Group) needsTurn(index uint64) bool {
	return !g.worker.hasManyGroups() || g.state.appliedBytes-g.state.sparseIndex[g.state.findIndexEntry(index)].appliedBytes > maxSmallBacklogBytes
}

// admitRead reports whether the catch-up of a follower at index has the pacer's permission, and the turn if it needs that.
func (c *catchUp) admitRead(index uint64) bool {
	g := c.group
	appendedBytes := c.creditedBytes.TakeCredit(g.state.appliedBytes)
	reader := admission.Follower
	if c.isSuccessor() {
		reader = admission.Successor
	}
	return (c.peer.catchUps.getFirst() == c || !g.needsTurn(index)) && g.host.ReplayPacer.AdmitRead(g.worker.now, reader, appendedBytes)
}

// stepResponse passes the oldest response to Raft, unless it must wait.
func (c *catchUp) stepResponse() (isStepped bool) {
	g, response := c.group, c.responses[0]
	isFarBehind := g.isServing() && g.state.isFarBehind(getFollowerIndex(response))
	if isFarBehind && !response.GetReject() && !c.isNeededForQuorum() && !c.admitRead(getFollowerIndex(response)) {
		return false
	}
	c.responses, c.expiry = slices.Delete(c.responses, 0, 1), g.worker.now
	if isFarBehind {
		c.expiry = c.expiry.Add(catchUpTimeout)
		c.transferDeadline = c.expiry.Add(max(leadership.MinEligibleDuration-c.peer.getEligibleDuration(), 0))
	}
	if !g.router.precedesSnapshot(response) {
		g.stepMessage(response)
		g.processReady() // This charges the pacer.
	}
	return true
}

// endIfComplete reports whether it has ended the catch-up and passed the turn on.
func (c *catchUp) endIfComplete() bool {
	g := c.group
	if !g.isClosed() && (c.holdsResponses() || g.worker.now.Before(c.expiry)) {
		return false
	}
	// The transfer of the leadership would time out behind the next group's backlog.
	if c.isSuccessor() && g.isServing() && g.worker.now.Before(c.transferDeadline) {
		return false
	}
	g.router.catchUps = slices.DeleteFunc(g.router.catchUps, func(other *catchUp) bool { return other == c })
	g.host.metrics.LaggingFollowers.Dec()
	c.peer.catchUps.remove(c)
	if next := c.peer.catchUps.getFirst(); next != nil {
		next.group.worker.Post(requestRound)
	}
	return true
}

// runCatchUps spreads the storage reads over many rounds.
func (w *Worker) runCatchUps() {
	if len(w.catchUps) == 0 {
		return
	}
	start, hasTime := w.host.Now(), true
	for _, c := range w.catchUps {
		for hasTime && c.holdsResponses() && !c.group.isClosed() && c.stepResponse() {
			hasTime = w.host.Now().Sub(start) < catchUpTimePerRound
		}
	}
	w.catchUps = slices.DeleteFunc(w.catchUps, (*catchUp).endIfComplete)
	if !hasTime {
		w.Post(requestRound)
	}
}

// chargeCatchUp reports an outgoing append to the pacer if its follower is far behind. It removes the entries of a
// probe, which every group sends at once to a node that returns, whether or not it has the turn.
func (m *messageRouter) chargeCatchUp(message *raftpb.Message) {
	g := m.group
	if len(message.Entries) > 0 && message.GetIndex() < g.state.appliedIndex && g.state.isFarBehind(message.GetIndex()) {
		if m.isProbing(message.GetTo()) {
			message.Entries = nil
		}
		g.host.ReplayPacer.RecordRead(GetPayloadSize(message))
	}
}
