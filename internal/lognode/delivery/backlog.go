package delivery

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

const (
	// replayRetryDelay is the time after which a stream asks the pacer again.
	replayRetryDelay        = 2 * time.Millisecond
	minBacklogResponseBytes = 128 << 10
)

// AddLagging implements group.Stream.
func (s *Stream) AddLagging(sub *group.Subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lagging = append(s.lagging, sub)
	s.wakeup.Notify()
}

// IsReplaying reports whether a lagging subscription is subject to the replay pacer.
func (s *Stream) IsReplaying() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.lagging, (*group.Subscription).IsReplaying)
}

// admitReplayLocked reports whether the stream's replaying subscriptions may read. If not, it schedules a wakeup.
func (s *Stream) admitReplayLocked() bool {
	hasReplay, appendedBytes := false, int64(0)
	for _, sub := range s.lagging {
		if sub.IsReplaying() {
			hasReplay = true
			appendedBytes += sub.TakeReplayCredit()
		}
	}
	if !hasReplay || s.host.ReplayPacer.AdmitRead(s.host.Now(), admission.Subscriber, appendedBytes) {
		return true
	}
	s.scheduleWakeup(replayRetryDelay)
	return false
}

// takeLagging removes the first lagging subscription that may read, and all others that can share its read.
func (s *Stream) takeLagging() (taken []*group.Subscription) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A subscription that is almost live, as after a change of its source, precedes every replay.
	isReplayAdmitted := !slices.ContainsFunc(s.lagging, func(sub *group.Subscription) bool { return !sub.IsReplaying() && !sub.IsCanceled() }) && s.admitReplayLocked()
	s.lagging = slices.DeleteFunc(s.lagging, func(sub *group.Subscription) bool {
		switch {
		case sub.IsCanceled():
			return true
		case sub.IsReplaying() && !isReplayAdmitted:
			return false
		case len(taken) > 0 && (sub.GetGroup() != taken[0].GetGroup() || sub.IsReplaying() != taken[0].IsReplaying()):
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

// AdvanceLagging reads backlogs for one response. The short ones of a consumer that has changed its source share it.
func (s *Stream) AdvanceLagging() error {
	for totalBytes := 0; totalBytes < minBacklogResponseBytes; {
		sentBytes, err := s.readBacklog()
		if err != nil || sentBytes == 0 {
			return err
		}
		totalBytes += sentBytes
	}
	return nil
}

// readBacklog makes one storage read, and returns the subscriptions that have caught up, or whose
// entries were truncated, to their worker.
func (s *Stream) readBacklog() (int, error) {
	subscriptions := s.takeLagging()
	if len(subscriptions) == 0 {
		return 0, nil
	}
	sentBytes, err := group.ReadBacklog(subscriptions)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		return 0, err
	}
	if subscriptions[0].IsReplaying() {
		s.host.ReplayPacer.RecordRead(sentBytes)
		s.host.GetMetrics().ReplayedBytes.Add(float64(sentBytes))
	}
	for _, sub := range subscriptions {
		if err != nil || !sub.HasBacklog() {
			sub.GetGroup().GetWorker().Post(sub.Attach)
		} else {
			s.AddLagging(sub)
		}
	}
	return sentBytes, nil
}
