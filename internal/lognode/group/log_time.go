package group

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

// logTimeInterval is how long a group with nearly full retry tables goes without an entry before recordLogTime proposes one.
const logTimeInterval = 5 * time.Second

// recordLogTime proposes an entry without records. A restarted replica resumes the log time of its last entry, and a full
// retry table admits no write, so each restart would otherwise begin that table's expiry again.
func (l *leader) recordLogTime() {
	g := l.group
	if g.state.retryEntryCount == 0 || g.state.isLogClosed() || !slices.ContainsFunc(g.state.shards, func(s *shardLog) bool { return g.host.admission.isRetryTableHalfFull(g, s) }) {
		return
	}
	if g.activate(); g.worker.now.Sub(l.timeCheckTime) < logTimeInterval {
		return
	}
	isIdle := l.proposals.lastIndex == l.timeCheckIndex && l.proposals.lastIndex == g.state.appliedIndex
	if isIdle && g.raft.Propose(logentry.Append(nil, g.state.getLogTime(), 0, nil)) == nil {
		l.proposals.lastIndex++
		g.markDirty()
	}
	l.timeCheckIndex, l.timeCheckTime = l.proposals.lastIndex, g.worker.now
}
