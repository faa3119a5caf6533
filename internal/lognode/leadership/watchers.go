package leadership

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// Watchers holds the unsent announcements of every WatchLeaders call, at most one per group and call.
// The zero value is ready.
type Watchers struct {
	mutex sync.Mutex
	terms map[wait.Signal]map[shard.GroupID]uint64
}

// Announce notifies every registered call that this node leads the group in term.
func (w *Watchers) Announce(id shard.GroupID, term uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for wakeup, terms := range w.terms {
		terms[id] = term
		wakeup.Notify()
	}
}

// Register returns the signal that identifies a new call and is notified after each announcement.
func (w *Watchers) Register() wait.Signal {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.terms == nil {
		w.terms = map[wait.Signal]map[shard.GroupID]uint64{}
	}
	wakeup := wait.NewSignal()
	w.terms[wakeup] = map[shard.GroupID]uint64{}
	return wakeup
}

// Unregister ends a call.
func (w *Watchers) Unregister(wakeup wait.Signal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.terms, wakeup)
}

// TakeAnnouncements returns and clears a call's unsent announcements.
func (w *Watchers) TakeAnnouncements(wakeup wait.Signal) []*logpb.Leadership {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var announcements []*logpb.Leadership
	for id, term := range w.terms[wakeup] {
		announcements = append(announcements, &logpb.Leadership{CollectionId: id.Collection, Group: id.Index, Term: term})
	}
	clear(w.terms[wakeup])
	return announcements
}
