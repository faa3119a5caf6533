package backend

import (
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// maxFenceWait bounds the delay of a write by a fence whose call has failed.
const maxFenceWait = time.Second

// FormatWriteMode returns the public name of mode.
func FormatWriteMode(mode metapb.WriteState_Mode) string {
	return strings.ToLower(strings.TrimPrefix(mode.String(), "MODE_"))
}

// DescribeWriteState returns the public form of state, which may be nil.
func DescribeWriteState(state *metapb.WriteState) *veclogv1.WriteState {
	described := &veclogv1.WriteState{Mode: FormatWriteMode(state.GetMode()), Epoch: state.GetEpoch(), Peer: state.GetPeer(), IsPending: state.GetIsPending()}
	if state.GetPeerId() != 0 {
		described.PeerId = shard.FormatCollectionID(state.PeerId)
	}
	return described
}

// DescribeUnfinishedSwitch returns "" unless a collection refuses writes until a command that has changed its write state completes.
func DescribeUnfinishedSwitch(state *metastore.CatalogState, collectionID uint64) string {
	stored, name := state.WriteStates[collectionID], state.Collections[collectionID].GetName()
	switch mode := stored.GetMode(); {
	case mode == metapb.WriteState_MODE_FENCED:
		return fmt.Sprintf("collection %s is fenced for a switch to %s; if `veclog mirror --switch-alias` has ended, run it again, or run `veclog collection promote %[1]s`", name, stored.Peer)
	case mode == metapb.WriteState_MODE_RETIRED && state.WriteStates[stored.PeerId].GetMode() == metapb.WriteState_MODE_STANDBY:
		return fmt.Sprintf("collection %s is retired, and its successor %s is not promoted; if `veclog mirror --switch-alias` has ended, run it again", name, stored.Peer)
	case mode == metapb.WriteState_MODE_WRITABLE && stored.GetIsPending():
		return fmt.Sprintf("the promotion of collection %s has not finished; if this lasts, run `veclog collection promote %[1]s`", name)
	}
	return ""
}

// IsWritable reports whether the catalog expects the logs of target to accept the writes of clients.
func (c *CollectionCache) IsWritable(target *Collection) bool {
	return c.catalog.GetState().WriteStates[target.Schema.Id].GetMode() == metapb.WriteState_MODE_WRITABLE
}

// CheckNotPendingStandby returns a retryable error while target is a standby whose logs may lack their fence. Every gateway that
// knows a collection which was created as a standby also knows that state, so the collection never accepts a client's write.
func (c *CollectionCache) CheckNotPendingStandby(target *Collection) error {
	if stored := c.catalog.GetState().WriteStates[target.Schema.Id]; stored.GetMode() == metapb.WriteState_MODE_STANDBY && stored.IsPending {
		return apierror.New(codes.Unavailable, "collection %q is becoming a standby, which accepts only the writes of its mirror", target.Schema.Name)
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
			name, schema.Name, target.formattedID, FormatWriteMode(mode))
	case mode == metapb.WriteState_MODE_STANDBY:
		return apierror.New(codes.FailedPrecondition, "collection %q is a standby, and accepts only the writes of its current mirror until `veclog collection promote`", schema.Name)
	case mode == metapb.WriteState_MODE_RETIRED && (name == schema.Name || state.Collections[stored.PeerId] == nil):
		return apierror.New(codes.FailedPrecondition, "collection %q is retired; write to its successor %q", schema.Name, stored.Peer)
	case mode == metapb.WriteState_MODE_WRITABLE:
		return apierror.New(codes.Unavailable, "the write state of collection %q is changing; if this lasts, repeat `veclog collection promote` or `veclog mirror`", schema.Name)
	default:
		return apierror.New(codes.Unavailable, "collection %q is %s while `veclog mirror --switch-alias` moves it to %q; if that command has ended, run it again",
			schema.Name, FormatWriteMode(mode), stored.Peer)
	}
}
