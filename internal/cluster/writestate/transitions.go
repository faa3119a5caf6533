// Package writestate is the state machine that decides which copy of a collection accepts writes. It has no I/O: the catalog
// applies a transition as a compare-and-swap on the collection's ID and epoch, and the logs then enforce the resulting fence.
//
//	Transition  From                         To        Made by
//	Demote      any                          standby   an operator
//	Claim       standby, or new and empty    standby   a mirror
//	Promote     any; retired only by force   writable  an operator; for a fenced source also its switch, or the cluster
//	Fence       writable, fenced             fenced    a switch
//	Retire      fenced                       retired   a switch
//	Succeed     standby                      writable  a switch; within one cluster in the same transaction as Retire
//
// Invariants:
//
//   - A mirror replaces rows only with those of the source that the standby records, of a successor of that source, or, after
//     a Demote, of a writable collection.
//   - A source is retired only under the fence that its successor has copied up to, and a switch promotes only the successor
//     of a retired source. So a switch never leaves two writable copies, and its successor has every acknowledged write.
//
// A nil state is that of a collection that has always been writable. A returned state has no epoch yet.
// journal/write-state-machine.md has the histories behind each rule.
package writestate

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// The modes of a metapb.WriteState.
const (
	Writable = metapb.WriteState_MODE_WRITABLE
	Standby  = metapb.WriteState_MODE_STANDBY
	Fenced   = metapb.WriteState_MODE_FENCED
	Retired  = metapb.WriteState_MODE_RETIRED
)

const (
	// DefaultFenceTimeout is below client.DefaultTimeout, so that the writes outlast a switch that fails.
	DefaultFenceTimeout = 20 * time.Second
	// MirrorTimeout is the time without progress after which a mirror counts as stopped.
	MirrorTimeout = 30 * time.Second
	// MaxPredecessorCount predecessors are remembered.
	MaxPredecessorCount = 64
	// DemotionRemedy ends the errors that an operator can overrule with a Demote of the target.
	DemotionRemedy = "the target keeps its rows; to replace all of them, run `veclog collection demote` on it first"
)

// ErrSwitchIsRunning refuses a Claim that can succeed once a switch has failed.
var ErrSwitchIsRunning = errors.New("`veclog mirror --switch-alias` is moving the source to the target")

// Collection is one copy, in any cluster. Its ID is random, and so identifies it among all clusters.
type Collection struct {
	Name  string
	ID    uint64
	State *metapb.WriteState
}

// FormatMode returns the public name of mode.
func FormatMode(mode metapb.WriteState_Mode) string {
	return strings.ToLower(strings.TrimPrefix(mode.String(), "MODE_"))
}

// HasPeer reports whether c has mode with the peer that has peerID.
func (c Collection) HasPeer(mode metapb.WriteState_Mode, peerID uint64) bool {
	return c.State.GetMode() == mode && c.State.GetPeerId() == peerID
}

// IsSuperseded reports whether a successor may have writes that the collection with state lacks and is not going to receive.
func IsSuperseded(state *metapb.WriteState) bool {
	return state.GetMode() == Retired || state.GetWasRetired()
}

// CheckEpoch is the comparison of a compare-and-swap.
func CheckEpoch(c Collection, expectedEpoch uint64) error {
	if c.State.GetEpoch() != expectedEpoch {
		return fmt.Errorf("collection %q is %s at epoch %d, and the expected epoch is %d",
			c.Name, FormatMode(c.State.GetMode()), c.State.GetEpoch(), expectedEpoch)
	}
	return nil
}

// newState returns a state with mode that keeps only the predecessors of c.
func (c Collection) newState(mode metapb.WriteState_Mode) *metapb.WriteState {
	return &metapb.WriteState{Mode: mode, PredecessorIds: c.State.GetPredecessorIds()}
}

// Promote lets c accept the writes of clients.
func Promote(c Collection, isForced bool) (*metapb.WriteState, error) {
	if IsSuperseded(c.State) && !isForced {
		return nil, fmt.Errorf("collection %q is retired, and lacks any write that its successor has accepted; complete the switch by running "+
			"`veclog mirror --switch-alias` again, or demote the successor and then set force", c.Name)
	}
	if IsSuperseded(c.State) {
		return &metapb.WriteState{Mode: Writable}, nil
	}
	return c.newState(Writable), nil
}

// Demote stops the writes of c, and lets the mirror of any writable source replace its rows. Like a forced promotion, it ends c's
// role as a successor, because a predecessor can become writable again and its standbys must then not follow c.
func Demote(c Collection) *metapb.WriteState {
	return &metapb.WriteState{Mode: Standby, WasRetired: IsSuperseded(c.State)}
}

// Mirror describes the mirror that makes a Claim.
type Mirror struct {
	ProducerID  []byte
	IsSwitching bool
	// HasTargetRows is the result of a count at the target's current epoch. It is needed only if NeedsRowCount.
	HasTargetRows bool
}

// NeedsRowCount reports whether a Claim depends on Mirror.HasTargetRows.
func NeedsRowCount(target, source Collection) bool {
	return target.State.GetEpoch() == 0 || target.HasPeer(Standby, 0) && source.State.GetMode() != Writable
}

// Claim makes mirror the only writer of target. The state of source must have been read after that of target.
func Claim(target, source Collection, mirror Mirror) (*metapb.WriteState, error) {
	if err := checkClaimedSource(target, source, mirror); err != nil {
		return nil, err
	}
	current := target.State
	switch mode, sourceID := current.GetMode(), current.GetPeerId(); {
	case mode == Writable && current.GetEpoch() != 0:
		return nil, fmt.Errorf("target %q has been promoted; %s", target.Name, DemotionRemedy)
	case mode == Fenced || mode == Retired:
		return nil, fmt.Errorf("target %q is %s; %s", target.Name, FormatMode(mode), DemotionRemedy)
	case mode == Writable && mirror.HasTargetRows:
		return nil, fmt.Errorf("target %q has rows and is not a standby; %s", target.Name, DemotionRemedy)
	case sourceID == 0 && (source.State.GetMode() == Fenced || source.State.GetMode() == Standby && mirror.HasTargetRows):
		return nil, fmt.Errorf("source %q is %s, and only a writable source replaces the rows of target %q; the target keeps its rows",
			source.Name, FormatMode(source.State.Mode), target.Name)
	case sourceID != 0 && sourceID != source.ID && !slices.Contains(source.State.GetPredecessorIds(), sourceID):
		return nil, fmt.Errorf("target %q is a standby of %q with ID %s, and source %q with ID %s is neither that collection nor its successor; %s",
			target.Name, current.Peer, shard.FormatCollectionID(sourceID), source.Name, shard.FormatCollectionID(source.ID), DemotionRemedy)
	case current.GetIsSwitching() && !current.IsMirrorStopped && !mirror.IsSwitching && !slices.Equal(current.MirrorProducerId, mirror.ProducerID):
		// A supervisor restarts the mirror that the switch has superseded.
		return nil, ErrSwitchIsRunning
	}
	return &metapb.WriteState{
		Mode: Standby, Peer: source.Name, PeerId: source.ID, MirrorProducerId: mirror.ProducerID, IsSwitching: mirror.IsSwitching,
		// Only progress ends this flag. A switch starts without it, because it would otherwise lose its precedence.
		IsMirrorStopped: current.GetIsMirrorStopped() && !mirror.IsSwitching,
	}, nil
}

func checkClaimedSource(target, source Collection, mirror Mirror) error {
	switch {
	case source.ID == target.ID:
		return fmt.Errorf("source %q and target %q are the same collection", source.Name, target.Name)
	case source.HasPeer(Standby, target.ID):
		return fmt.Errorf("source %q is a standby of target %q, and so may lack its latest writes; the target keeps its rows", source.Name, target.Name)
	case source.State.GetMode() == Retired:
		return fmt.Errorf("source %q is retired, and lacks the writes of its successor %q; the target keeps its rows", source.Name, source.State.Peer)
	case source.HasPeer(Fenced, target.ID) && !mirror.IsSwitching:
		return ErrSwitchIsRunning
	}
	return nil
}

// Fence stops the writes of source until it is retired or promoted. The cluster promotes it after timeout.
func Fence(source, successor Collection, timeout time.Duration) (*metapb.WriteState, error) {
	if source.State.GetMode() != Writable && !source.HasPeer(Fenced, successor.ID) {
		return nil, fmt.Errorf("source %q is %s with the peer %q; a switch to %q needs `veclog collection promote` on the source first",
			source.Name, FormatMode(source.State.Mode), source.State.Peer, successor.Name)
	}
	next := source.newState(Fenced)
	next.Peer, next.PeerId, next.FenceTimeoutNs = successor.Name, successor.ID, int64(timeout)
	return next, nil
}

// Retire is the commit point of a switch. The caller must compare the epoch of the fence up to which successor has copied.
// isSwitching means that successor is not promoted yet. Retiring a retired source again changes only that flag.
func Retire(source, successor Collection, isSwitching bool) (*metapb.WriteState, error) {
	if !source.HasPeer(Retired, successor.ID) && (!source.HasPeer(Fenced, successor.ID) || source.State.IsPending) {
		return nil, fmt.Errorf("source %q is %s, expected a completed fence for a switch to %q",
			source.Name, FormatMode(source.State.GetMode()), successor.Name)
	}
	next := source.newState(Retired)
	next.Peer, next.PeerId, next.IsSwitching = successor.Name, successor.ID, isSwitching
	return next, nil
}

// Succeed promotes the successor of a retired source. It can be repeated while target is writable.
func Succeed(target, source Collection) (*metapb.WriteState, error) {
	switch {
	case !source.HasPeer(Retired, target.ID) || source.State.IsPending:
		return nil, fmt.Errorf("source %q is %s, expected a completed retirement in favor of %q",
			source.Name, FormatMode(source.State.GetMode()), target.Name)
	case !target.HasPeer(Standby, source.ID) && target.State.GetMode() != Writable:
		return nil, fmt.Errorf("target %q is %s, and no longer follows the retired source %q; the target keeps its rows",
			target.Name, FormatMode(target.State.Mode), source.Name)
	}
	// After a switch back, target is among the predecessors of source.
	ids := slices.DeleteFunc(slices.Clone(source.State.PredecessorIds), func(id uint64) bool { return id == target.ID })
	ids = append(ids, source.ID)
	return &metapb.WriteState{Mode: Writable, PredecessorIds: ids[max(0, len(ids)-MaxPredecessorCount):]}, nil
}

// Switch is Retire and Succeed for two collections of one cluster.
func Switch(target, source Collection) (nextTarget, nextSource *metapb.WriteState, err error) {
	if source.State.GetMode() == Fenced && !target.HasPeer(Standby, source.ID) {
		return nil, nil, fmt.Errorf("target %q is %s, expected a standby of %q", target.Name, FormatMode(target.State.GetMode()), source.Name)
	}
	if source.State, err = Retire(source, target, false); err != nil {
		return nil, nil, err
	}
	nextTarget, err = Succeed(target, source)
	return nextTarget, source.State, err
}

// Replace returns the state of the collection that `veclog recover` puts in the place of the one with state, or nil for none.
// The new ID ends every running mirror and switch, so a fenced source becomes writable.
func Replace(state *metapb.WriteState) *metapb.WriteState {
	switch {
	case state == nil:
		return nil
	case state.Mode == Fenced:
		return Collection{State: state}.newState(Writable)
	}
	next := state.CloneVT()
	next.Epoch, next.IsPending, next.MirrorProducerId, next.IsSwitching = 0, false, nil, state.IsSwitching && state.Mode == Retired
	return next
}
