package client

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// WriteMode selects the writers that a collection accepts.
type WriteMode string

const (
	// Writable accepts every client.
	Writable WriteMode = "writable"
	// Standby accepts only the `veclog mirror` process that has started last.
	Standby WriteMode = "standby"
	// Fenced refuses every write retryably, while `veclog mirror --switch-alias` copies the last rows.
	Fenced WriteMode = "fenced"
	// Retired refuses every write, because a switch has moved the collection to a successor.
	Retired WriteMode = "retired"
)

// WriteState describes which writers a collection accepts.
type WriteState struct {
	Mode WriteMode `json:"mode"`
	// Epoch increases with each change. It is 0 before the first.
	Epoch uint64 `json:"epoch"`
	// Peer and PeerID identify the source of a standby, or the successor of a fenced or retired collection.
	Peer   string `json:"peer"`
	PeerID string `json:"peer_id"`
	// IsPending means that the call that has set Mode is running or has failed, so some shards may still have the previous mode.
	IsPending bool `json:"is_pending"`
	// IsSwitching means that a standby's mirror is going to switch to it, or that a retired collection's successor is not known to be promoted.
	IsSwitching bool `json:"is_switching"`
	// IsMirrorStopped means that a standby's mirror has copied nothing for 30 s.
	IsMirrorStopped bool `json:"is_mirror_stopped"`
}

// PromoteCollection makes a standby or fenced collection writable. No write of its mirror commits after the call has returned.
// For a retired collection it returns ErrConflict, unless force is set.
func (c *Client) PromoteCollection(ctx context.Context, name string, force bool) (WriteState, error) {
	return c.replaceWriteState(ctx, &veclogv1.SetWriteStateRequest{Collection: name, Mode: string(Writable), Force: force})
}

// DemoteCollection makes a collection a standby without a mirror. It refuses all writes, and the next mirror into it replaces its rows.
func (c *Client) DemoteCollection(ctx context.Context, name string) (WriteState, error) {
	return c.replaceWriteState(ctx, &veclogv1.SetWriteStateRequest{Collection: name, Mode: string(Standby)})
}

// replaceWriteState sends request with the current ID and epoch, so that a late attempt changes no later collection or write state.
func (c *Client) replaceWriteState(ctx context.Context, request *veclogv1.SetWriteStateRequest) (WriteState, error) {
	current, err := c.DescribeCollection(ctx, request.Collection)
	if err != nil {
		return WriteState{}, err
	}
	for request.ExpectedId = current.ID; ; {
		previous := current.WriteState
		request.ExpectedEpoch = &previous.Epoch
		state, err := c.SetWriteState(ctx, request)
		if !errors.Is(err, ErrConflict) {
			return state, err
		}
		// The restart of a standby's mirror changes only the epoch, and must not make a failover fail.
		var describeErr error
		current, describeErr = c.DescribeCollection(ctx, request.Collection)
		if next := current.WriteState; describeErr != nil || next.Epoch == previous.Epoch || next.Mode != previous.Mode {
			return state, err
		}
	}
}

// CreateStandby is CreateCollection for `veclog mirror`. A new collection refuses every write until a SetWriteState call.
func (c *Client) CreateStandby(ctx context.Context, collection Collection) (Collection, error) {
	return c.createCollection(ctx, collection, true)
}

// SetWriteState is the general form of PromoteCollection and DemoteCollection, which `veclog mirror` uses.
func (c *Client) SetWriteState(ctx context.Context, request *veclogv1.SetWriteStateRequest) (WriteState, error) {
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.SetWriteState, request)
	return decodeWriteState(response), err
}

// RecordMirrorCheckpoint is the call with which `veclog mirror` stores its progress. Applications do not need it.
func (c *Client) RecordMirrorCheckpoint(ctx context.Context, request *veclogv1.RecordMirrorCheckpointRequest) (*veclogv1.MirrorCheckpoint, error) {
	return invokeMethod(ctx, c, veclogv1.VeclogClient.RecordMirrorCheckpoint, request)
}

// CompleteSwitch is the call with which `veclog mirror --switch-alias` promotes its target. Applications do not need it.
func (c *Client) CompleteSwitch(ctx context.Context, request *veclogv1.CompleteSwitchRequest) (*veclogv1.CompleteSwitchResponse, error) {
	if request.ValidateOnly {
		return invokeMethod(ctx, c, veclogv1.VeclogClient.CompleteSwitch, request)
	}
	return invokeChange(ctx, c, veclogv1.VeclogClient.CompleteSwitch, request)
}

func decodeWriteState(state *veclogv1.WriteState) WriteState {
	return WriteState{
		Mode: WriteMode(state.GetMode()), Epoch: state.GetEpoch(), Peer: state.GetPeer(), PeerID: state.GetPeerId(),
		IsPending: state.GetIsPending(), IsSwitching: state.GetIsSwitching(), IsMirrorStopped: state.GetIsMirrorStopped(),
	}
}
