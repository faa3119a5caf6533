package group

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
)

// A quorum hides a late follower from writers, but not from the query nodes that read from it. A leader therefore times
// its followers' acknowledgements, and announces a late one at once (journal/subscription-sources.md). The same
// times tell a node whether it is slow.

const (
	// A follower is late if it lacks an entry for maxFollowerDelay after its commit, or for as long as the commit took.
	maxFollowerDelay = 10 * time.Millisecond
	// lateDuration is the time for which it then counts as late.
	lateDuration = time.Second
)

// timedEntry is an entry that the leader has applied.
type timedEntry struct {
	index                   uint64
	admittedAt, committedAt time.Time
}

func (e timedEntry) getDeadline() time.Time {
	return e.committedAt.Add(max(maxFollowerDelay, e.committedAt.Sub(e.admittedAt)))
}

// followerDelay times one entry at a time for one in-sync follower.
type followerDelay struct {
	remoteReplica
	matchIndex uint64
	// awaited is outstanding if its index exceeds matchIndex.
	awaited timedEntry
	// lateUntil is zero unless the follower is announced as late.
	lateUntil time.Time
}

// followerDelays is a leader's timing of its in-sync followers.
type followerDelays struct {
	followers      []*followerDelay
	lastApplied    timedEntry
	isTimerRunning bool
}

// updateTimedFollowers follows the in-sync set and the membership.
func (l *leader) updateTimedFollowers(voters []remoteReplica) {
	previous := l.delays.followers
	l.delays.followers = nil
	for _, voter := range voters {
		if !slices.Contains(l.inSync.nodes, voter.peer.name) {
			continue
		}
		follower := &followerDelay{remoteReplica: voter, matchIndex: l.delays.lastApplied.index}
		if index := slices.IndexFunc(previous, func(other *followerDelay) bool { return other.remoteReplica == voter }); index >= 0 {
			follower = previous[index]
		}
		l.delays.followers = append(l.delays.followers, follower)
	}
}

func (l *leader) timeAppliedEntry(admittedAt time.Time) {
	l.delays.lastApplied = timedEntry{index: l.group.state.appliedIndex, admittedAt: admittedAt, committedAt: l.group.worker.now}
	for _, follower := range l.delays.followers {
		if follower.awaited.index <= follower.matchIndex {
			follower.awaited = l.delays.lastApplied
			follower.peer.followerSamples.add(leadership.FollowerSample{MaxLatency: l.group.worker.now.Sub(admittedAt)})
		}
	}
	l.checkFollowerDelays()
}

func (l *leader) timeAppendResponse(response *raftpb.Message) {
	if response.GetReject() || response.GetTerm() != l.group.term.Load() {
		return
	}
	for _, follower := range l.delays.followers {
		if follower.replicaID == response.GetFrom() {
			follower.sampleLatency(l.group.worker.now)
			if follower.matchIndex = max(follower.matchIndex, response.GetIndex()); follower.awaited.index <= follower.matchIndex {
				follower.awaited = l.delays.lastApplied
			}
		}
	}
}

func (f *followerDelay) sampleLatency(now time.Time) {
	if f.awaited.index > f.matchIndex {
		f.peer.followerSamples.add(leadership.FollowerSample{MaxLatency: now.Sub(f.awaited.admittedAt)})
	}
}

// sampleFollowers runs on each tick. An entry that is still awaited counts with its age.
func (l *leader) sampleFollowers() {
	for _, voter := range l.group.servingTerm.Load().otherVoters {
		if !slices.Contains(l.inSync.nodes, voter.peer.name) {
			voter.peer.followerSamples.add(leadership.FollowerSample{HasBacklog: true})
		}
	}
	for _, follower := range l.delays.followers {
		follower.sampleLatency(l.group.worker.now)
	}
	l.checkFollowerDelays()
}

// checkFollowerDelays announces the changes of the late followers, and starts a timer for the next deadline.
// It ignores a follower that nobody reads from, so a cluster without zones has neither timers nor announcements.
func (l *leader) checkFollowerDelays() {
	g, isChanged := l.group, false
	for _, follower := range l.delays.followers {
		wasLate := !follower.lateUntil.IsZero()
		if follower.awaited.index > follower.matchIndex && (wasLate || slices.Contains(g.router.subscribedFollowers, follower.replicaID)) {
			if remainingTime := follower.awaited.getDeadline().Sub(g.worker.now); remainingTime > 0 {
				l.startDelayTimer(remainingTime)
			} else if !g.host.slowness.IsBusy() {
				// A busy leader has no spare capacity for the follower's subscribers (journal/pause-recovery.md).
				follower.lateUntil = g.worker.now.Add(lateDuration)
			}
		}
		if g.worker.now.After(follower.lateUntil) {
			follower.lateUntil = time.Time{}
		}
		isChanged = isChanged || wasLate == follower.lateUntil.IsZero()
	}
	if isChanged {
		l.publishLeadership()
	}
}

func (l *leader) startDelayTimer(delay time.Duration) {
	if l.delays.isTimerRunning {
		return
	}
	l.delays.isTimerRunning = true
	g := l.group
	g.host.environment.AfterFunc(min(delay, maxFollowerDelay), func() {
		g.worker.Post(func() {
			if l.delays.isTimerRunning = false; g.leader == l {
				l.checkFollowerDelays()
			}
		})
	})
}

// followerSamples holds what this node's leaders observe of one peer. It is safe for concurrent use.
type followerSamples struct {
	mutex         sync.Mutex
	current, last leadership.FollowerSample
}

func (s *followerSamples) add(sample leadership.FollowerSample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = leadership.FollowerSample{MaxLatency: max(s.current.MaxLatency, sample.MaxLatency), HasBacklog: s.current.HasBacklog || sample.HasBacklog}
}

func (s *followerSamples) closeSample() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current, s.last = leadership.FollowerSample{}, s.current
}

func (s *followerSamples) getLast() leadership.FollowerSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.last
}
