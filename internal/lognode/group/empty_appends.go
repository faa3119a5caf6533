package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// After each commit Raft sends its followers an append without entries, which they answer. That is half of
// all messages, although a busy group's next append carries the same commit index. A group therefore holds
// such a commit notice for one to two CommitNoticeDelays, and discards it if another append follows.
//
// A follower's subscribers wait for the commit index. Their notice is held only while a later entry is in flight,
// whose commit supersedes it within a round trip.

// hasSubscribersContext marks the append responses of a replica with live subscriptions. Raft ignores their Context.
var hasSubscribersContext = []byte{1}

func (m *messageRouter) reportSubscribers(response *raftpb.Message) {
	if slices.ContainsFunc(m.group.state.shards, func(s *shardLog) bool { return len(s.subscriptions) > 0 }) {
		response.Context = hasSubscribersContext
	}
}

func (m *messageRouter) observeSubscribers(response *raftpb.Message) {
	m.subscribedFollowers = slices.DeleteFunc(m.subscribedFollowers, func(id uint64) bool { return id == response.GetFrom() })
	if len(response.Context) > 0 {
		m.subscribedFollowers = append(m.subscribedFollowers, response.GetFrom())
	}
}

// isNoticeUrgent reports whether subscribers would wait for a held notice until its deadline.
func (m *messageRouter) isNoticeUrgent(notice *raftpb.Message) bool {
	return notice.GetCommit() >= notice.GetIndex() && slices.Contains(m.subscribedFollowers, notice.GetTo())
}

// holdEmptyAppend reports whether it has taken message. Otherwise it sends or discards the notice that is
// held for the same follower, so messages keep their order.
func (m *messageRouter) holdEmptyAppend(message *raftpb.Message) bool {
	isAppend := message.GetType() == raftpb.MsgApp
	if index := slices.IndexFunc(m.emptyAppends, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() }); index >= 0 {
		if !isAppend {
			m.transmitMessage(m.emptyAppends[index])
		}
		m.emptyAppends = slices.Delete(m.emptyAppends, index, index+1)
	}
	delay := m.group.host.config.CommitNoticeDelay
	if !isAppend || len(message.Entries) > 0 || delay == 0 || m.isNoticeUrgent(message) {
		return false
	}
	w := m.group.worker
	if len(m.emptyAppends) == 0 {
		m.noticeDeadline = w.now.Add(delay)
	}
	if !m.isInNoticeQueue {
		m.isInNoticeQueue = true
		if w.noticeQueue = append(w.noticeQueue, m); len(w.noticeQueue) == 1 {
			w.startNoticeTimer()
		}
	}
	m.emptyAppends = append(m.emptyAppends, message)
	return true
}

func (w *Worker) startNoticeTimer() {
	w.host.environment.AfterFunc(w.host.config.CommitNoticeDelay, func() { w.Post(w.sendDueEmptyAppends) })
}

// sendDueEmptyAppends runs when the worker's notice timer fires, which it does at most once per delay.
func (w *Worker) sendDueEmptyAppends() {
	w.noticeQueue = slices.DeleteFunc(w.noticeQueue, func(m *messageRouter) bool {
		if len(m.emptyAppends) > 0 && w.now.Before(m.noticeDeadline) {
			return false
		}
		for _, notice := range m.emptyAppends {
			m.transmitMessage(notice)
		}
		m.emptyAppends, m.isInNoticeQueue = resetSlice(m.emptyAppends), false
		return true
	})
	if len(w.noticeQueue) > 0 {
		w.startNoticeTimer()
	}
}
