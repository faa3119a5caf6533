package group

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

// logTimeInterval is how long a group that needs its log time goes without an entry before recordLogTime proposes one.
const logTimeInterval = 5 * time.Second

// needsLogTime reports whether a restart, which resumes the log time of the last entry, would make the group refuse writes for longer.
// A full retry table would begin its expiry again, and precedesReplacement would take a new write for an old one.
func (g *Group) needsLogTime() bool {
	if g.state.replacementTime != 0 && g.state.clock.logTime < g.state.replacementTime+limits.MaxRetryAge {
		return true
	}
	return g.state.retryEntryCount > 0 && slices.ContainsFunc(g.state.shards, func(s *shardLog) bool { return g.host.admission.isRetryTableHalfFull(g, s) })
}

// recordLogTime proposes an entry without records while needsLogTime holds.
func (l *leader) recordLogTime() {
	g := l.group
	if g.state.isLogClosed() || !g.needsLogTime() {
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
