package backend

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// maxFenceWait bounds the delay of a write by a fence whose call has failed.
const maxFenceWait = time.Second

// DescribeUnfinishedSwitch returns "" unless a collection refuses writes until a command that has changed its write state completes.
func DescribeUnfinishedSwitch(state *metastore.CatalogState, collectionID uint64) string {
	source := state.GetCopy(collectionID)
	stored, successor := source.State, state.GetCopy(source.State.GetPeerId())
	switch mode := stored.GetMode(); {
	case mode == writestate.Fenced:
		return fmt.Sprintf("collection %s is fenced for a switch to %s; `veclog collection promote %[1]s` cancels that before its timeout",
			source.Name, stored.Peer)
	case mode == writestate.Retired && (stored.IsSwitching || successor.HasPeer(writestate.Standby, source.ID)):
		return fmt.Sprintf("collection %s is retired, and its successor %s is not known to be promoted; "+
			"if `veclog mirror --switch-alias` has ended, run it again", source.Name, stored.Peer)
	case mode == writestate.Retired && successor.Name != "" && len(state.ListAliases(source.ID)) > 0:
		return fmt.Sprintf("the aliases %q name the retired collection %s; set them to its successor %s",
			state.ListAliases(source.ID), source.Name, successor.Name)
	case mode == writestate.Writable && stored.GetIsPending():
		return fmt.Sprintf("the promotion of collection %s has not finished; if this lasts, run `veclog collection promote %[1]s`", source.Name)
	}
	return ""
}

// CheckNotRetired returns an error if a read of target under name could be taken for one of the current rows, although a
// successor has taken over. Only the retired collection's own name still reads its last rows, unless that was the name of
// the applications: a collection without an alias has moved to another cluster.
func (c *CollectionCache) CheckNotRetired(name string, target *Collection, hasExpectedID bool) error {
	state, schema := c.catalog.GetState(), target.Schema
	stored := state.WriteStates[schema.Id]
	switch {
	case !writestate.IsSuperseded(stored):
		return nil
	case state.ResolveName(name).GetId() != schema.Id && !hasExpectedID:
		return apierror.New(codes.Unavailable, "alias %q was switched during the read, and a retry goes to its new target", name)
	case state.ResolveName(name).GetId() != schema.Id:
		return apierror.New(codes.NotFound, "alias %q no longer names collection %q with ID %s, which is retired; "+
			"start again without its cursor and expected_id", name, schema.Name, target.formattedID)
	}
	// A recovery gives the successor another ID.
	isSuccessorLocal := stored.Peer != schema.Name && state.CollectionsByName[stored.Peer] != nil
	if name == schema.Name && (stored.WasRetired || isSuccessorLocal || len(state.ListAliases(schema.Id)) > 0) {
		return nil
	}
	return NewRetiredError(target)
}

// IsSuperseded reports whether the catalog shows that a successor has taken over from target.
func (c *CollectionCache) IsSuperseded(target *Collection) bool {
	return writestate.IsSuperseded(c.catalog.GetState().WriteStates[target.Schema.Id])
}

// MayMissRetirement reports whether target can be retired without the catalog showing that, so that each read must ask its logs.
//
// Invariant: a successor accepts writes only once the logs of its source have the retirement, and every gateway either has the
// fence that preceded it or has lost its alias lease. Otherwise a gateway without meta nodes would serve the source indefinitely.
func (c *CollectionCache) MayMissRetirement(target *Collection) bool {
	// The state is read second, so it is at least as recent as the one for which the lease was granted.
	return c.readAliasesRevision != nil && !c.hasAliasLease() || c.catalog.GetState().WriteStates[target.Schema.Id].GetMode() == writestate.Fenced
}

// checkFenceIsKnown returns a retryable error if fence, from the logs of target, shows a retirement that is later than stored.
// So it does for a demotion, whose fence may have replaced that of a retirement.
func checkFenceIsKnown(target *Collection, stored *metapb.WriteState, fence record.Fence) error {
	if fence.Epoch <= stored.GetEpoch() {
		return nil
	}
	if mode := writestate.RecoverFromFence(stored, fence).Mode; mode != stored.GetMode() && (mode == writestate.Retired || mode == writestate.Standby) {
		return apierror.New(codes.Unavailable, "the logs of collection %q have the mode %q, which this gateway has not read from the meta nodes yet",
			target.Schema.Name, writestate.FormatMode(mode))
	}
	return nil
}

// NewRetiredError returns the error of a read that only the successor of target can answer.
func NewRetiredError(target *Collection) error {
	return apierror.New(codes.FailedPrecondition, "collection %q is retired, and lacks the writes of its successor, which its description names", target.Schema.Name)
}

// observedEpoch is the time at which this gateway first saw a predecessor with epoch, which is after the switch that retired it.
type observedEpoch struct {
	epoch uint64
	time  time.Time
}

// ListPredecessors returns the predecessors of target in this cluster, oldest first, and those of them that may have committed a write
// within limits.RetryWindow.
func (c *CollectionCache) ListPredecessors(target *Collection) (all, recent []*Collection) {
	state := c.catalog.GetState()
	for _, id := range state.WriteStates[target.Schema.Id].GetPredecessorIds() {
		if state.Collections[id] == nil || state.IsDropped(id) {
			continue
		}
		predecessor, epoch := c.GetState(state.Collections[id]), state.WriteStates[id].GetEpoch()
		observed := predecessor.observedEpoch.Load()
		if observed == nil || observed.epoch != epoch {
			observed = &observedEpoch{epoch, time.Now()}
			predecessor.observedEpoch.Store(observed)
		}
		if all = append(all, predecessor); time.Since(observed.time) < limits.RetryWindow {
			recent = append(recent, predecessor)
		}
	}
	return all, recent
}

// IsWritable reports whether the catalog expects the logs of target to accept the writes of clients.
func (c *CollectionCache) IsWritable(target *Collection) bool {
	return c.catalog.GetState().WriteStates[target.Schema.Id].GetMode() == metapb.WriteState_MODE_WRITABLE
}

// CheckNotClosing returns a retryable error while target is a standby or retired, and its logs may lack that fence. Every gateway
// that knows a collection which was created or recovered in such a state also knows the state, so no client's write is accepted.
func (c *CollectionCache) CheckNotClosing(target *Collection) error {
	stored := c.catalog.GetState().WriteStates[target.Schema.Id]
	if mode := stored.GetMode(); stored.GetIsPending() && (mode == writestate.Standby || mode == writestate.Retired) {
		return apierror.New(codes.Unavailable, "the mode of collection %q is changing to %q, which accepts no writes of clients",
			target.Schema.Name, writestate.FormatMode(mode))
	}
	return nil
}

// WaitForFence delays a write while the log groups of target commit a fence. They do so at slightly different times, and a
// request that commits in only some of them cannot move to the successor. The logs alone decide whether a write is accepted.
func (c *CollectionCache) WaitForFence(ctx context.Context, target *Collection) {
	for state, timeout := c.catalog.GetState(), (<-chan time.Time)(nil); ; state = c.catalog.GetState() {
		if stored := state.WriteStates[target.Schema.Id]; stored.GetMode() != metapb.WriteState_MODE_FENCED || !stored.IsPending {
			return
		}
		if timeout == nil {
			timeout = time.After(maxFenceWait)
		}
		select {
		case <-state.Changed():
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// ExplainFence returns the error of a write to target, under name, that the logs have refused because of their write fence.
// It is retryable unless the catalog shows that every retry would meet that fence.
func (c *CollectionCache) ExplainFence(name string, target *Collection, hasExpectedID bool) *apierror.Error {
	state, schema := c.catalog.GetState(), target.Schema
	stored := state.WriteStates[schema.Id]
	isSwitched := stored.GetMode() != metapb.WriteState_MODE_WRITABLE && state.ResolveName(name).GetId() != schema.Id
	switch mode := stored.GetMode(); {
	case isSwitched && !hasExpectedID:
		return apierror.New(codes.Unavailable, "alias %q was switched during the write, and a retry goes to its new target", name)
	case isSwitched:
		// The clients then resolve the alias again.
		return apierror.New(codes.NotFound, "alias %q no longer names collection %q with ID %s, which is %s; describe the alias, and send the refused rows with its new ID",
			name, schema.Name, target.formattedID, writestate.FormatMode(mode))
	case mode == metapb.WriteState_MODE_STANDBY:
		return apierror.New(codes.FailedPrecondition, "collection %q is a standby, and accepts only the writes of its current mirror until `veclog collection promote`", schema.Name)
	case mode == metapb.WriteState_MODE_RETIRED && (name == schema.Name || state.Collections[stored.PeerId] == nil):
		return apierror.New(codes.FailedPrecondition, "collection %q is retired; write to its successor %q", schema.Name, stored.Peer)
	case mode == metapb.WriteState_MODE_WRITABLE:
		return apierror.New(codes.Unavailable, "the write state of collection %q is changing; if this lasts, repeat `veclog collection promote` or `veclog mirror`", schema.Name)
	default:
		return apierror.New(codes.Unavailable, "collection %q is %s while `veclog mirror --switch-alias` moves it to %q; if that command has ended, run it again",
			schema.Name, writestate.FormatMode(mode), stored.Peer)
	}
}
