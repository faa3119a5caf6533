package group

import (
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft answers a lagging follower's append response with more entries, which it reads from storage inside Step.
// A leader therefore controls a catch-up by choosing when to step those responses.

const (
	// catchUpTimePerRound limits the delay that lagging followers add to a round.
	catchUpTimePerRound = 2 * time.Millisecond
	// A follower that is further behind than minPacedLag yields to live writes, unless the quorum needs it.
	minPacedLag = 500 * time.Millisecond
	// catchUpReturnDelay is the time after a node's last catch-up append for which no leadership returns to it.
	catchUpReturnDelay = time.Second
)

// catchUpStep is a lagging follower's append response. Raft's flow control bounds their number.
type catchUpStep struct {
	group    *Group
	response *raftpb.Message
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

// isFarBehind reports whether the first stored entry after index is at least minPacedLag old.
func (m *stateMachine) isFarBehind(index uint64) bool {
	entryIndex := sort.Search(len(m.sparseIndex), func(candidate int) bool { return m.sparseIndex[candidate].index > index })
	return m.getLagAfterEntry(max(entryIndex-1, 0)) >= minPacedLag
}

func (s catchUpStep) isPaced() bool {
	g := s.group
	if !g.isServing() || s.response.GetReject() || !g.state.isFarBehind(s.response.GetIndex()) {
		return false
	}
	voterCount, currentCount := 0, 0
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner {
			voterCount++
			if id == g.replicaID || (id != s.response.GetFrom() && g.messenger.routes[id].IsAvailable() && progress.Match >= g.commitIndex) {
				currentCount++
			}
		}
	})
	return currentCount > voterCount/2
}

// runCatchUpSteps spreads the catch-up over many rounds. After a node's restart, every group would
// otherwise read its follower's backlog in the same round.
func (w *Worker) runCatchUpSteps() {
	if len(w.catchUpSteps) == 0 {
		return
	}
	pacer, start, hasTime := &w.host.ReplayPacer, w.host.Now(), true
	isAdmitted := !slices.ContainsFunc(w.catchUpSteps, catchUpStep.isPaced) || pacer.AdmitRead(start, w.takeCatchUpCredit())
	w.catchUpSteps = slices.DeleteFunc(w.catchUpSteps, func(step catchUpStep) bool {
		if step.group.isClosed() {
			return true
		}
		isPaced := step.isPaced()
		if !hasTime || (isPaced && !isAdmitted) {
			return false
		}
		step.group.stepMessage(step.response)
		if isPaced {
			step.group.processReady() // This charges the pacer.
			isAdmitted = pacer.AdmitRead(start, 0)
		}
		hasTime = w.host.Now().Sub(start) < catchUpTimePerRound
		return true
	})
	if !hasTime && len(w.catchUpSteps) > 0 {
		w.Post(requestRound)
	}
}

// takeCatchUpCredit returns by how many bytes the lagging followers' logs have grown since the previous call.
func (w *Worker) takeCatchUpCredit() (appendedBytes int64) {
	for _, step := range w.catchUpSteps {
		if g, follower := step.group, step.response.GetFrom(); g.isServing() {
			appendedBytes += g.state.appliedBytes - g.leader.creditedBytes[follower]
			g.leader.creditedBytes[follower] = g.state.appliedBytes
		}
	}
	return appendedBytes
}

// chargeCatchUp reports an outgoing append to the pacer if its follower is far behind.
func (m *messenger) chargeCatchUp(message *raftpb.Message) {
	g := m.group
	if len(message.Entries) > 0 && message.GetIndex() < g.state.appliedIndex && g.state.isFarBehind(message.GetIndex()) {
		g.host.ReplayPacer.RecordRead(GetPayloadSize(message))
	}
}

// observeCatchUp notes an incoming append that ends before the leader's commit index. The link that
// carries a backlog would be slow for a group that this node leads.
func (m *messenger) observeCatchUp(message *raftpb.Message) {
	if message.GetIndex()+uint64(len(message.Entries)) < message.GetCommit() {
		m.group.host.catchingUpUntil.Store(int64(m.group.host.GetUptime() + catchUpReturnDelay))
	}
}
