package lognode

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// leadership is an immutable description of a serving leader's term and configuration.
type leadership struct {
	term        uint64
	otherVoters []remoteReplica
}

type remoteReplica struct {
	peer      *peer
	replicaID uint64
}

// isServing reports whether the replica leads and has applied every entry of earlier terms.
func (g *group) isServing() bool { return g.leadership.Load() != nil }

// beginLeadership runs when a leader applies the first entry of its term, which is then its last entry.
func (g *group) beginLeadership() {
	g.proposals.lastIndex, g.election.expectedMatch = g.appliedIndex, g.appliedIndex
	g.transfer = transferState{backoffTicks: initialBackoffTicks}
	g.creditedBytes = map[uint64]int64{}
	for _, s := range g.shards {
		s.committedHead.Store(s.head)
	}
	g.collection.headVersion.Add(1)
	g.publishLeadership()
	g.node.metrics.elections.Inc()
	g.node.leaderLoad.ledGroupCount.Add(1)
	g.node.leaderWatchers.announce(g.id, g.term.Load())
}

func (g *group) publishLeadership() {
	current := &leadership{term: g.term.Load()}
	for _, member := range g.membership.Members {
		if !member.Learner && member.ReplicaId != g.replicaID {
			current.otherVoters = append(current.otherVoters, remoteReplica{peer: g.routes[member.ReplicaId], replicaID: member.ReplicaId})
		}
	}
	g.leadership.Store(current)
}

func (g *group) endLeadership() {
	if g.leadership.Swap(nil) != nil {
		g.abandonBatches()
		g.node.leaderLoad.ledGroupCount.Add(-1)
	}
}

// leaderWatchers holds the unsent announcements of every WatchLeaders call, at most one per group and call.
type leaderWatchers struct {
	mutex sync.Mutex
	terms map[wait.Signal]map[logstore.GroupID]uint64
}

func (w *leaderWatchers) announce(id logstore.GroupID, term uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for wakeup, terms := range w.terms {
		terms[id] = term
		wakeup.Notify()
	}
}

func (w *leaderWatchers) register() wait.Signal {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wakeup := wait.NewSignal()
	w.terms[wakeup] = map[logstore.GroupID]uint64{}
	return wakeup
}

func (w *leaderWatchers) unregister(wakeup wait.Signal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.terms, wakeup)
}

func (w *leaderWatchers) takeAnnouncements(wakeup wait.Signal) []*logpb.Leadership {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var announcements []*logpb.Leadership
	for id, term := range w.terms[wakeup] {
		announcements = append(announcements, &logpb.Leadership{CollectionId: id.Collection, Group: id.Index, Term: term})
	}
	clear(w.terms[wakeup])
	return announcements
}

// WatchLeaders implements logpb.LogServer.
func (s *logServer) WatchLeaders(_ *logpb.WatchLeadersRequest, call logpb.Log_WatchLeadersServer) error {
	watchers := &s.node.leaderWatchers
	wakeup := watchers.register()
	defer watchers.unregister(wakeup)
	var announcements []*logpb.Leadership
	for g := range s.node.listGroups() {
		if current := g.leadership.Load(); current != nil {
			announcements = append(announcements, &logpb.Leadership{CollectionId: g.id.Collection, Group: g.id.Index, Term: current.term})
		}
	}
	for {
		if err := call.Send(&logpb.WatchLeadersResponse{Leaderships: announcements}); err != nil {
			return err
		}
		select {
		case <-wakeup:
			announcements = watchers.takeAnnouncements(wakeup)
		case <-call.Context().Done():
			return call.Context().Err()
		case <-s.node.ctx.Done():
			return errStopped
		}
	}
}
