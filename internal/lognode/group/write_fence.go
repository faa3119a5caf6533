package group

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A write fence selects the producers that may write rows to a log group: all of them, one mirror, or none. It protects the
// target of a mirror from other writers, and stops the writes of its source during a switch.
//
// Invariant: the producer of every row in the log is admitted by the fence with the highest epoch that precedes the row.
// A check in the gateways would not ensure that:
//
//  1. Mirror A sends the row k=1, which waits in a paused gateway.
//  2. The source changes the row to k=2. Mirror B takes over from A, and writes k=2.
//  3. The gateway resumes with a catalog that still names A, and appends k=1.
//
// B commits its fence before its first row, so the leader refuses step 3. The retry table is consulted first, so a retry of a
// write that precedes the fence still gets its position. Unlike an entry of that table, a fence never expires.

var (
	failureFenced   = &failure{code: logpb.Code_CODE_FENCED, message: "the write fence does not admit this producer"}
	failureReplaced = &failure{code: logpb.Code_CODE_EXPIRED, message: "a mirror has replaced the collection's rows since the first attempt"}
)

// proposeFence makes the fence of header apply to all later proposals and returns true. If a fence with at least that epoch is
// already in the log, it answers sender instead and returns false.
func (l *leader) proposeFence(header *record.WriteHeader, sender waiter) (isNew bool) {
	fence := header.GetFence()
	if fence.Epoch <= l.fence.Epoch {
		l.acknowledgeWhenApplied(sender, l.fence == l.group.state.fence)
		return false
	}
	l.fence = fence
	return true
}

// applyFence ignores an earlier epoch, because the fence of a snapshot can be newer than the entries that follow its index.
func (m *stateMachine) applyFence(fence record.Fence, logTime time.Duration) {
	if fence.Epoch > m.fence.Epoch {
		// The first fence of a new standby replaces no rows.
		if fence.Writer.IsMirror() && !m.fence.Writer.IsMirror() && m.fence.Epoch != 0 {
			m.replacementTime = logTime
		}
		m.fence = fence
		m.publishedFence.Store(&fence)
	}
}

// precedesReplacement reports whether the write of a client was first sent before a mirror began to replace the group's rows.
// The group has then missed the fences of its producer:
//
//  1. A client sends k to collection A, and abandons that write.
//  2. The alias is switched to B, where the client deletes k. That fences the first write only in B.
//  3. A mirror replaces the rows of A by those of B, and the alias is switched back.
//  4. The first write arrives in A.
//
// A delete by filter renews its lease with a SequenceFence, which resets the age of its batches. The header had its
// retry age at ageTime.
func (m *stateMachine) precedesReplacement(header *record.WriteHeader, ageTime time.Time) bool {
	if m.replacementTime == 0 || header.Kind != record.RowWrite && header.Kind != record.SequenceFence || header.Producer.IsMirror() {
		return false
	}
	return time.Duration(header.RetryAgeMillis)*time.Millisecond+m.worker.now.Sub(ageTime) > m.getLogTime()-m.replacementTime
}
