package leadership

import (
	"maps"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// Watchers holds the unsent announcements of every WatchLeaders call, at most one per group and call.
// The zero value is ready.
type Watchers struct {
	mutex  sync.Mutex
	unsent map[wait.Signal]map[shard.GroupID]*logpb.Leadership
}

// Announce passes a leadership of this node to every registered call. The caller must not modify it afterwards.
func (w *Watchers) Announce(announcement *logpb.Leadership) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for wakeup, unsent := range w.unsent {
		unsent[shard.GroupID{Collection: announcement.CollectionId, Index: announcement.Group}] = announcement
		wakeup.Notify()
	}
}

// Register returns the signal that identifies a new call and is notified after each announcement.
func (w *Watchers) Register() wait.Signal {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unsent == nil {
		w.unsent = map[wait.Signal]map[shard.GroupID]*logpb.Leadership{}
	}
	wakeup := wait.NewSignal()
	w.unsent[wakeup] = map[shard.GroupID]*logpb.Leadership{}
	return wakeup
}

// Unregister ends a call.
func (w *Watchers) Unregister(wakeup wait.Signal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.unsent, wakeup)
}

// TakeAnnouncements returns and clears a call's unsent announcements.
func (w *Watchers) TakeAnnouncements(wakeup wait.Signal) []*logpb.Leadership {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	announcements := slices.Collect(maps.Values(w.unsent[wakeup]))
	clear(w.unsent[wakeup])
	return announcements
}
