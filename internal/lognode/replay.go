package lognode

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A subscription that is further behind than minReplayLag yields to live writes until it reaches the
	// head. A smaller lag, as after an election, delays searches and is served at once.
	minReplayLag = 2 * time.Second
	// replayRetryDelay is the time after which a stream asks the pacer again.
	replayRetryDelay = 2 * time.Millisecond
)

// getLagAfterMark returns a lower bound for the age of the oldest record that follows a position between
// the mark at markIndex and the next.
func (g *group) getLagAfterMark(markIndex int) time.Duration {
	if markIndex+1 == len(g.marks) {
		return 0
	}
	return g.getLogTime() - g.marks[markIndex+1].logTime
}

// addLagging passes the ownership of sub to the call's goroutine.
func (s *subscribeStream) addLagging(sub *subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lagging = append(s.lagging, sub)
	s.wakeup.Notify()
}

func (s *subscribeStream) isReplaying() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.lagging, func(sub *subscription) bool { return sub.isReplaying })
}

// admitReplayLocked reports whether the stream's replaying subscriptions may read. If not, it schedules a wakeup.
func (s *subscribeStream) admitReplayLocked() bool {
	hasReplay, appendedBytes := false, int64(0)
	for _, sub := range s.lagging {
		if sub.isReplaying {
			publishedBytes := sub.shard.publishedBytes.Load()
			appendedBytes += publishedBytes - sub.creditedBytes
			hasReplay, sub.creditedBytes = true, publishedBytes
		}
	}
	if !hasReplay || s.node.replayPacer.AdmitRead(time.Now(), appendedBytes) {
		return true
	}
	s.replayTimer.Reset(replayRetryDelay)
	return false
}

// takeLagging removes the first lagging subscription that may read, and all others that can share its read.
func (s *subscribeStream) takeLagging() (taken []*subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isReplayAdmitted := s.admitReplayLocked()
	s.lagging = slices.DeleteFunc(s.lagging, func(sub *subscription) bool {
		switch {
		case sub.canceled.Load():
			return true
		case sub.isReplaying && !isReplayAdmitted:
			return false
		case len(taken) > 0 && (sub.group != taken[0].group || sub.isReplaying != taken[0].isReplaying):
			return false
		}
		taken = append(taken, sub)
		return true
	})
	if len(taken) > 0 && len(s.lagging) > 0 {
		s.wakeup.Notify()
	}
	return taken
}

// advanceLagging makes one storage read, and returns the subscriptions that have caught up, or whose
// entries were truncated, to their worker.
func (s *subscribeStream) advanceLagging() error {
	subscriptions := s.takeLagging()
	if len(subscriptions) == 0 {
		return nil
	}
	sentBytes, err := readBacklog(subscriptions)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	if subscriptions[0].isReplaying {
		s.node.replayPacer.RecordRead(sentBytes)
		s.node.metrics.replayedBytes.Add(float64(sentBytes))
	}
	for _, sub := range subscriptions {
		if err != nil || sub.nextIndex > sub.endIndex {
			sub.group.worker.post(func() { sub.group.attachSubscription(sub) })
		} else {
			s.addLagging(sub)
		}
	}
	return nil
}
