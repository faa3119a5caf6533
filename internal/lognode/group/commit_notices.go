package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// After each commit Raft sends its followers an append without entries, which they answer. That is half of
// all messages, although a busy group's next append carries the same commit index. A group therefore holds
// such a commit notice for one to two CommitNoticeDelays, and discards it if another append follows.

// holdCommitNotice reports whether it has taken message. Otherwise it sends or discards the notice that is
// held for the same follower, so messages keep their order.
func (m *messenger) holdCommitNotice(message *raftpb.Message) bool {
	isAppend := message.GetType() == raftpb.MsgApp
	if index := slices.IndexFunc(m.commitNotices, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() }); index >= 0 {
		if !isAppend {
			m.transmitMessage(m.commitNotices[index])
		}
		m.commitNotices = slices.Delete(m.commitNotices, index, index+1)
	}
	delay := m.group.host.config.CommitNoticeDelay
	if !isAppend || len(message.Entries) > 0 || delay == 0 {
		return false
	}
	w := m.group.worker
	if len(m.commitNotices) == 0 {
		m.noticeDeadline = w.now.Add(delay)
	}
	if !m.isInNoticeQueue {
		m.isInNoticeQueue = true
		if w.noticeQueue = append(w.noticeQueue, m); len(w.noticeQueue) == 1 {
			w.startNoticeTimer()
		}
	}
	m.commitNotices = append(m.commitNotices, message)
	return true
}

func (w *Worker) startNoticeTimer() {
	w.host.environment.AfterFunc(w.host.config.CommitNoticeDelay, func() { w.Post(w.sendDueCommitNotices) })
}

// sendDueCommitNotices runs when the worker's notice timer fires, which it does at most once per delay.
func (w *Worker) sendDueCommitNotices() {
	w.noticeQueue = slices.DeleteFunc(w.noticeQueue, func(m *messenger) bool {
		if len(m.commitNotices) > 0 && w.now.Before(m.noticeDeadline) {
			return false
		}
		for _, notice := range m.commitNotices {
			m.transmitMessage(notice)
		}
		m.commitNotices, m.isInNoticeQueue = resetSlice(m.commitNotices), false
		return true
	})
	if len(w.noticeQueue) > 0 {
		w.startNoticeTimer()
	}
}
