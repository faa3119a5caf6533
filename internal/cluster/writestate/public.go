package writestate

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Describe returns the public form of state, which may be nil.
func Describe(state *metapb.WriteState) *veclogv1.WriteState {
	described := &veclogv1.WriteState{
		Mode: FormatMode(state.GetMode()), Epoch: state.GetEpoch(), Peer: state.GetPeer(),
		IsPending: state.GetIsPending(), IsSwitching: state.GetIsSwitching(), IsMirrorStopped: state.GetIsMirrorStopped(),
	}
	if state.GetPeerId() != 0 {
		described.PeerId = shard.FormatCollectionID(state.PeerId)
	}
	return described
}

// FormatPredecessorIDs returns the public form of the predecessors in state, which may be nil.
func FormatPredecessorIDs(state *metapb.WriteState) (ids []string) {
	for _, id := range state.GetPredecessorIds() {
		ids = append(ids, shard.FormatCollectionID(id))
	}
	return ids
}

// ParseMode inverts FormatMode.
func ParseMode(text string) (metapb.WriteState_Mode, error) {
	mode := metapb.WriteState_Mode(metapb.WriteState_Mode_value["MODE_"+strings.ToUpper(text)])
	if FormatMode(mode) != text {
		return mode, fmt.Errorf(`mode: value is %.64q, expected "writable", "standby", "fenced" or "retired"`, text)
	}
	return mode, nil
}

// ParseCollection reads the name, ID, write state and predecessors of a description, which may come from another cluster.
func ParseCollection(described *veclogv1.Collection) (Collection, error) {
	if count := len(described.GetPredecessorIds()); count > MaxPredecessorCount {
		return Collection{}, fmt.Errorf("predecessor_ids: list has %d IDs, expected at most %d", count, MaxPredecessorCount)
	}
	public := described.GetWriteState()
	mode, err := ParseMode(public.GetMode())
	parseID := func(field, text string) uint64 {
		id, parseErr := strconv.ParseUint(text, 16, 64)
		if parseErr != nil || id == 0 {
			err = errors.Join(err, fmt.Errorf("%s: value is %.64q, expected a collection ID", field, text))
		}
		return id
	}
	c := Collection{Name: described.GetName(), ID: parseID("id", described.GetId()), State: &metapb.WriteState{
		Mode: mode, Epoch: public.GetEpoch(), Peer: public.GetPeer(),
		IsPending: public.GetIsPending(), IsSwitching: public.GetIsSwitching(), IsMirrorStopped: public.GetIsMirrorStopped(),
	}}
	if public.GetPeerId() != "" {
		c.State.PeerId = parseID("peer_id", public.PeerId)
	}
	for _, text := range described.GetPredecessorIds() {
		c.State.PredecessorIds = append(c.State.PredecessorIds, parseID("predecessor_ids", text))
	}
	return c, err
}
