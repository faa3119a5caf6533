package group

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// Admission control sees only the writes that a leader takes. Two more rules keep replication from filling a disk, on which the
// node could neither start nor release a file: a leader sends a learner nothing while that is at its disk reserve, and
// no replica takes records that could reach the end of the last file for which its WAL has space.

// walSpace is the space that the WAL has for records. It is safe for concurrent use.
type walSpace struct {
	// limitBytes excludes half a file, which is kept for votes, small snapshots and the frames that release files.
	// fileSize is 0 for a log that has no files.
	limitBytes, fileSize atomic.Int64
	// acceptedBytes counts the records that followers have taken and not stored yet.
	acceptedBytes atomic.Int64
	// droppingUntil is the uptime until which the last refused append counts as recent.
	droppingUntil atomic.Int64
}

// droppedAppendLifetime exceeds the interval at which a leader repeats a refused append.
const droppedAppendLifetime = 5 * time.Second

// IsDroppingAppends reports whether a replica falls behind its leader for lack of space.
func (h *Host) IsDroppingAppends() bool {
	return h.GetUptime() < time.Duration(h.Usage.walSpace.droppingUntil.Load())
}

// hasRecordSpace reports whether size more bytes of records leave space for the snapshots that will truncate them. Those hold
// the retry tables, and no file is released until every group has written one (journal/bugs/log-large-snapshot-on-full-disk.md).
func (u *NodeUsage) hasRecordSpace(size int64) bool {
	return u.hasWALSpace(size + u.RetryEntryCount.Load()*retrytable.EncodedEntrySize)
}

// hasWALSpace reports whether size more bytes fit in the WAL, after those that are not stored yet.
func (u *NodeUsage) hasWALSpace(size int64) bool {
	size += u.walSpace.acceptedBytes.Load() + u.QueuedBytes.Load()
	fileSize := u.walSpace.fileSize.Load()
	switch limitBytes := u.walSpace.limitBytes.Load(); {
	case fileSize == 0:
		return true
	case size <= fileSize:
		return size <= limitBytes
	default:
		// A frame that does not fit in the rest of a file leaves that unused. One that exceeds a file extends it into the
		// free space, from which the next spare file is also taken.
		return 2*size <= limitBytes && size+fileSize <= u.FreeDiskBytes.Load()
	}
}

// acceptRecords reports whether the WAL has space for an append, and reserves it. The leader repeats a refused append.
func (g *Group) acceptRecords(message *raftpb.Message) bool {
	if !slices.ContainsFunc(message.Entries, logentry.HoldsRecords) {
		return true
	}
	size := int64(GetPayloadSize(message))
	return g.reserveWALSpace(size, g.host.Usage.hasRecordSpace(size))
}

// acceptSnapshot is acceptRecords for a leader's snapshot, whose retry tables can be far larger than this replica's.
// One that fits in the half file outside limitBytes needs no reservation.
func (g *Group) acceptSnapshot(message *raftpb.Message) bool {
	size, usage := int64(GetPayloadSize(message)), &g.host.Usage
	return size <= usage.walSpace.fileSize.Load()/2 || g.reserveWALSpace(size, usage.hasWALSpace(size))
}

func (g *Group) reserveWALSpace(size int64, hasSpace bool) bool {
	if !hasSpace {
		g.host.Usage.walSpace.droppingUntil.Store(int64(g.host.GetUptime() + droppedAppendLifetime))
		return false
	}
	g.host.Usage.walSpace.acceptedBytes.Add(size)
	g.worker.output.acceptedBytes += size
	return true
}

// isLearnerWithoutSpace reports whether the leader must ignore a replica's responses, which Raft would answer with more entries.
func (g *Group) isLearnerWithoutSpace(sender *Peer, replicaID uint64) bool {
	return sender.diskHeadroom.Load() <= 0 && g.isServing() && membership.FindMember(g.state.membership, replicaID).GetLearner()
}
