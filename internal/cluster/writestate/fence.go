package writestate

import (
	"encoding/binary"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// The writer of a fence that admits no producer is zero for a standby, and otherwise one of these prefixes and the successor's ID.
// The logs thus keep the mode for a rebuild of the metadata.
const (
	fencedPrefix  = "\xfffenced\xff"
	retiredPrefix = "\xffretire\xff"
)

// BuildFence returns the fence that enforces state.
func BuildFence(state *metapb.WriteState) record.Fence {
	fence := record.Fence{Epoch: state.Epoch}
	switch state.Mode {
	case Writable:
		fence.Writer = record.AllProducers
	case Standby:
		copy(fence.Writer[:], state.MirrorProducerId)
	case Fenced:
		fence.Writer = record.ProducerID(binary.BigEndian.AppendUint64([]byte(fencedPrefix), state.PeerId))
	case Retired:
		fence.Writer = record.ProducerID(binary.BigEndian.AppendUint64([]byte(retiredPrefix), state.PeerId))
	}
	return fence
}

// RecoverFromFence returns the pending state of a collection whose logs have a later fence than stored, which may be nil.
func RecoverFromFence(stored *metapb.WriteState, fence record.Fence) *metapb.WriteState {
	next := Collection{State: stored}.newState(Standby)
	prefix, successorID := string(fence.Writer[:len(fencedPrefix)]), binary.BigEndian.Uint64(fence.Writer[len(fencedPrefix):])
	switch {
	case fence.Writer == record.AllProducers:
		next.Mode = Writable
	case fence.Writer.IsMirror():
		// The fence does not name the mirror's source. If that has changed, keeping the stored one only costs another demotion.
		if next.MirrorProducerId = fence.Writer[:]; stored.GetMode() == Standby {
			next.PeerId = stored.PeerId
		}
	case prefix == fencedPrefix:
		next.Mode, next.PeerId = Fenced, successorID
	case prefix == retiredPrefix:
		next.Mode, next.PeerId, next.IsSwitching = Retired, successorID, true
	default:
		next.WasRetired = IsSuperseded(stored)
	}
	if next.Mode == Standby {
		next.PredecessorIds = nil
	}
	if next.PeerId == stored.GetPeerId() {
		next.Peer = stored.GetPeer()
	}
	next.Epoch, next.IsPending = fence.Epoch, true
	return next
}
