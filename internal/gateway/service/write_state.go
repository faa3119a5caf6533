package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// fenceDrainTime lets the writes that have passed CollectionCache.WaitForFence commit before the fence.
	fenceDrainTime = 200 * time.Millisecond
	// maxMirrorCheckpointSize covers the cursors of limits.MaxShardCount shards.
	maxMirrorCheckpointSize = 512 << 10
)

func isMirrorProducerID(id []byte) bool {
	return len(id) == len(record.ProducerID{}) && record.ProducerID(id).IsMirror()
}

// parseWriteState validates request, and returns the state that it asks for.
func parseWriteState(request *veclogv1.SetWriteStateRequest) (*metapb.WriteState, error) {
	mode := metapb.WriteState_Mode(metapb.WriteState_Mode_value["MODE_"+strings.ToUpper(request.Mode)])
	peerID, idErr := backend.ParseExpectedID(request.PeerId)
	hasPeer := request.Peer != "" || request.PeerId != ""
	switch {
	case backend.FormatWriteMode(mode) != request.Mode:
		return nil, apierror.NewInvalid(`mode: value is %.64q, expected "writable", "standby", "fenced" or "retired"`, request.Mode)
	case request.SwitchAlias != "" && mode != metapb.WriteState_MODE_WRITABLE:
		return nil, apierror.NewInvalid(`switch_alias: value is %.64q, which requires the mode "writable"`, request.SwitchAlias)
	case len(request.MirrorProducerId) > 0 && (mode != metapb.WriteState_MODE_STANDBY || !isMirrorProducerID(request.MirrorProducerId)):
		return nil, apierror.NewInvalid(`mirror_producer_id: expected the mode "standby" and 16 bytes that begin with "\xffmirror\xff"`)
	case hasPeer && mode == metapb.WriteState_MODE_WRITABLE:
		return nil, apierror.NewInvalid(`peer, peer_id: values are %.64q and %.64q, expected none with the mode "writable"`, request.Peer, request.PeerId)
	case (hasPeer || mode >= metapb.WriteState_MODE_FENCED) && (idErr != nil || peerID == 0 || validateName("peer", request.Peer) != nil):
		return nil, apierror.NewInvalid("peer, peer_id: values are %.64q and %.64q, expected the name and the ID of a collection", request.Peer, request.PeerId)
	case request.SwitchAlias != "" && validateName("switch_alias", request.SwitchAlias) != nil:
		return nil, validateName("switch_alias", request.SwitchAlias)
	}
	return &metapb.WriteState{Mode: mode, Peer: request.Peer, PeerId: peerID, MirrorProducerId: request.MirrorProducerId}, nil
}

// checkTransition returns ErrConflict unless request may replace current by next.
func checkTransition(request *veclogv1.SetWriteStateRequest, current, next *metapb.WriteState) error {
	isReopened := next.Mode == metapb.WriteState_MODE_WRITABLE || next.Mode == metapb.WriteState_MODE_FENCED
	switch {
	case request.ExpectedEpoch != nil && *request.ExpectedEpoch != current.GetEpoch():
		return fmt.Errorf("%w: collection %q is %s at epoch %d, and expected_epoch is %d",
			metastore.ErrConflict, request.Collection, backend.FormatWriteMode(current.GetMode()), current.GetEpoch(), *request.ExpectedEpoch)
	case current.GetMode() == metapb.WriteState_MODE_RETIRED && isReopened && !request.Force:
		return fmt.Errorf("%w: collection %q is retired, and lacks any write that its successor %q has accepted; "+
			"complete the switch by running `veclog mirror --switch-alias` again, or set force", metastore.ErrConflict, request.Collection, current.Peer)
	}
	return nil
}

func buildFence(state *metapb.WriteState) record.Fence {
	fence := record.Fence{Epoch: state.Epoch, Writer: record.AllProducers}
	if state.Mode != metapb.WriteState_MODE_WRITABLE {
		fence.Writer = record.ProducerID{}
		copy(fence.Writer[:], state.MirrorProducerId)
	}
	return fence
}

// setWriteState stores the state in the catalog, which orders concurrent calls, and then commits its fence in every log group.
func (a *administrator) setWriteState(ctx context.Context, request *veclogv1.SetWriteStateRequest) (*veclogv1.WriteState, error) {
	next, err := parseWriteState(request)
	if err != nil {
		return nil, err
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if err := feature.Require(a.Catalog.GetState().FeatureVersion, feature.Version5); err != nil {
		return nil, apierror.New(codes.FailedPrecondition, "set the write state: %v", err)
	}
	publisher := aliasPublisher{administrator: a}
	next.Epoch, err = a.SnapshotStore.SetWriteState(ctx, metastore.WriteStateChange{
		CollectionID: target.Schema.Id, Next: next, Alias: request.SwitchAlias, Publish: publisher.publishAliases,
		Check: func(current *metapb.WriteState) error { return checkTransition(request, current, next) },
	})
	if err == nil {
		err = a.commitFence(ctx, target, next)
	}
	if err == nil && request.SwitchAlias != "" {
		err = publisher.completeChange(ctx)
	}
	if err != nil {
		return nil, convertWriteStateError(target, err)
	}
	return backend.DescribeWriteState(next), nil
}

func (a *administrator) commitFence(ctx context.Context, target *backend.Collection, next *metapb.WriteState) error {
	// A gateway with an older catalog only chooses a less accurate error, or splits a write at the fence.
	a.syncGateways(ctx, a.Catalog.GetState())
	if next.Mode == metapb.WriteState_MODE_FENCED {
		if err := wait.Sleep(ctx, fenceDrainTime); err != nil {
			return err
		}
	}
	writes := logclient.BuildGroupWrites(target.Schema, record.NewWriteFence(buildFence(next)), clock.Now())
	for groupIndex, result := range a.Log.Append(ctx, target.Schema, writes) {
		if result.Err != nil {
			return apierror.New(apierror.ConvertLogCode(result.Err.Code), "commit the write fence in log group %d: %s", groupIndex, result.Err.Message)
		}
	}
	return cmp.Or(a.Collections.CheckNotFenced(target), a.SnapshotStore.CompleteWriteState(ctx, target.Schema.Id, next.Epoch))
}

func convertWriteStateError(target *backend.Collection, err error) error {
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return apierror.NewCollectionIDNotFound(target.Schema.Name, target.Schema.Id)
	case errors.Is(err, metastore.ErrConflict):
		return apierror.New(codes.AlreadyExists, "%v", err)
	}
	return err
}

func (a *administrator) recordMirrorCheckpoint(ctx context.Context, request *veclogv1.RecordMirrorCheckpointRequest) (*veclogv1.MirrorCheckpoint, error) {
	if size := request.Checkpoint.SizeVT(); size > maxMirrorCheckpointSize {
		return nil, apierror.NewInvalid("checkpoint: value has %d bytes, expected at most %d", size, maxMirrorCheckpointSize)
	}
	encoded, err := request.Checkpoint.MarshalVT()
	if err != nil {
		return nil, err
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if encoded, err = a.SnapshotStore.UpdateMirrorCheckpoint(ctx, target.Schema.Id, request.MirrorProducerId, encoded); err != nil {
		return nil, convertWriteStateError(target, err)
	}
	stored := &veclogv1.MirrorCheckpoint{}
	return stored, stored.UnmarshalVT(encoded)
}

// explainFence gives the error of a write that a write fence has refused the code and the cause that the catalog shows.
func (w *Writer) explainFence(request WriteRequest, target *backend.Collection, err error) error {
	failure := apierror.Convert(err)
	if !failure.IsWriteFenced {
		return err
	}
	explained := w.Collections.ExplainFence(request.GetCollection(), target, request.GetExpectedId() != "")
	failure.Code, failure.Message = explained.Code, explained.Message+"; "+failure.Message
	return failure
}
