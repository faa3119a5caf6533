package lognode

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// After each commit Raft sends its followers an append without entries, which they answer. That is half of
// all messages, although a busy group's next append carries the same commit index. A group therefore holds
// such a commit notice for one to two CommitNoticeDelays, and discards it if another append follows.

// holdCommitNotice reports whether it has taken message. Otherwise it sends or discards the notice that is
// held for the same follower, so messages keep their order.
func (g *group) holdCommitNotice(message *raftpb.Message) bool {
	isAppend := message.GetType() == raftpb.MsgApp
	if index := slices.IndexFunc(g.commitNotices, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() }); index >= 0 {
		if !isAppend {
			g.transmitMessage(g.commitNotices[index])
		}
		g.commitNotices = slices.Delete(g.commitNotices, index, index+1)
	}
	delay := g.node.config.CommitNoticeDelay
	if !isAppend || len(message.Entries) > 0 || delay == 0 {
		return false
	}
	w := g.worker
	if len(g.commitNotices) == 0 {
		w.noticeDeadlines[g] = w.now.Add(delay)
	}
	if !w.isNoticeTimerSet {
		w.isNoticeTimerSet = true
		w.startNoticeTimer()
	}
	g.commitNotices = append(g.commitNotices, message)
	return true
}

func (w *worker) startNoticeTimer() {
	time.AfterFunc(w.node.config.CommitNoticeDelay, func() { w.post(w.sendDueCommitNotices) })
}

// sendDueCommitNotices runs when the worker's notice timer fires, which it does at most once per delay.
func (w *worker) sendDueCommitNotices() {
	for g, deadline := range w.noticeDeadlines {
		if len(g.commitNotices) > 0 && w.now.Before(deadline) {
			continue
		}
		for _, notice := range g.commitNotices {
			g.transmitMessage(notice)
		}
		g.commitNotices = resetSlice(g.commitNotices)
		delete(w.noticeDeadlines, g)
	}
	if w.isNoticeTimerSet = len(w.noticeDeadlines) > 0; w.isNoticeTimerSet {
		w.startNoticeTimer()
	}
}
