package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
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

// parsePeer validates request, and returns its mode and peer. The peer's State is nil unless the request has a source.
func parsePeer(request *veclogv1.SetWriteStateRequest) (mode metapb.WriteState_Mode, peer writestate.Collection, err error) {
	mode, modeErr := writestate.ParseMode(request.Mode)
	peerID, idErr := backend.ParseExpectedID(request.PeerId)
	hasPeer := request.Peer != "" || request.PeerId != ""
	switch timeout := request.FenceTimeout.AsDuration(); {
	case modeErr != nil:
		err = apierror.NewInvalid("%v", modeErr)
	case request.SwitchAlias != "" && mode != writestate.Writable:
		err = apierror.NewInvalid(`switch_alias: value is %.64q, which requires the mode "writable"`, request.SwitchAlias)
	case len(request.MirrorProducerId) > 0 && (mode != writestate.Standby || !isMirrorProducerID(request.MirrorProducerId)):
		err = apierror.NewInvalid(`mirror_producer_id: expected the mode "standby" and 16 bytes that begin with "\xffmirror\xff"`)
	case hasPeer && mode == writestate.Writable:
		err = apierror.NewInvalid(`peer, peer_id: values are %.64q and %.64q, expected none with the mode "writable"`, request.Peer, request.PeerId)
	case (hasPeer || mode >= writestate.Fenced) && (idErr != nil || peerID == 0 || validateName("peer", request.Peer) != nil):
		err = apierror.NewInvalid("peer, peer_id: values are %.64q and %.64q, expected the name and the ID of a collection", request.Peer, request.PeerId)
	case mode == writestate.Retired && request.ExpectedEpoch == nil:
		err = apierror.NewInvalid(`expected_epoch: value is absent, expected the epoch of the fence with the mode "retired"`)
	case timeout < 0:
		err = apierror.NewInvalid("fence_timeout: value is %s, expected a positive duration", timeout)
	case request.SwitchAlias != "":
		err = validateName("switch_alias", request.SwitchAlias)
	case request.Source != nil:
		peer, err = parseSource(request.Source)
	}
	peer.Name, peer.ID = request.Peer, peerID
	return mode, peer, err
}

func parseSource(described *veclogv1.Collection) (writestate.Collection, error) {
	source, err := writestate.ParseCollection(described)
	if err != nil {
		return source, apierror.NewInvalid("source: %v", err)
	}
	return source, validateName("source.name", source.Name)
}

// applyTransition returns the state that request gives to current. mode and peer are the results of parsePeer.
func applyTransition(request *veclogv1.SetWriteStateRequest, mode metapb.WriteState_Mode, peer writestate.Collection,
	catalog *metastore.CatalogState, current writestate.Collection,
) (*metapb.WriteState, error) {
	hasVersion6, isPeerLocal := catalog.FeatureVersion >= feature.Version6, catalog.Collections[peer.ID] != nil
	if isPeerLocal {
		peer.State = catalog.WriteStates[peer.ID]
	}
	isSwitching := request.IsSwitching && hasVersion6
	switch {
	case mode == writestate.Writable:
		return writestate.Promote(current, request.Force)
	case mode == writestate.Fenced:
		return writestate.Fence(current, peer, request.FenceTimeout.AsDuration())
	case mode == writestate.Retired && isPeerLocal && hasVersion6:
		return nil, fmt.Errorf("successor %q is in this cluster, so only CompleteSwitch retires its source; upgrade the `veclog` command", peer.Name)
	case mode == writestate.Retired:
		return writestate.Retire(current, peer, isSwitching)
	case peer.ID == 0:
		next := writestate.Demote(current)
		next.MirrorProducerId = request.MirrorProducerId
		return next, nil
	}
	return writestate.Claim(current, peer, writestate.Mirror{ProducerID: request.MirrorProducerId, IsSwitching: isSwitching, HasTargetRows: request.HasRows})
}

// setWriteState stores the state in the catalog, which orders concurrent calls, and then commits its fence in every log group.
func (a *administrator) setWriteState(ctx context.Context, request *veclogv1.SetWriteStateRequest) (*veclogv1.WriteState, error) {
	mode, peer, err := parsePeer(request)
	if err != nil {
		return nil, err
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if request.SwitchAlias != "" {
		// request.Collection may be an alias, which gives no lasting access to its target.
		if err := checkAliasScope(ctx, []string{target.Schema.Name}); err != nil {
			return nil, err
		}
	}
	if err := feature.Require(a.Catalog.GetState().FeatureVersion, feature.Version5); err != nil {
		return nil, apierror.New(codes.FailedPrecondition, "set the write state: %v", err)
	}
	publisher := aliasPublisher{administrator: a}
	epoch, err := a.SnapshotStore.SetWriteState(ctx, metastore.WriteStateChange{
		CollectionID: target.Schema.Id, ExpectedEpoch: request.ExpectedEpoch, Alias: request.SwitchAlias, Publish: publisher.publishAliases,
		Transition: func(catalog *metastore.CatalogState, current writestate.Collection) (*metapb.WriteState, error) {
			return applyTransition(request, mode, peer, catalog, current)
		},
	})
	var stored *metapb.WriteState
	if err == nil {
		// A gateway with an older catalog only chooses a less accurate error, or splits a write at the fence. For a move, commitFence syncs them.
		if state := a.Catalog.GetState(); !state.IsFencedForMove(state.WriteStates[target.Schema.Id]) {
			a.syncGateways(ctx, state)
		}
		stored, err = a.commitFences(ctx, epoch)
	}
	if err == nil && request.SwitchAlias != "" {
		err = publisher.completeChange(ctx)
	}
	if err != nil {
		return nil, convertWriteStateError(target, err)
	}
	return writestate.Describe(stored), nil
}

// checkAliasScope requires that the caller's API key covers names, which a change of aliases affects although its request may not list them.
func checkAliasScope(ctx context.Context, names []string) error {
	grant := security.GetGrant(ctx)
	if slices.ContainsFunc(names, func(name string) bool { return !grant.CoversName(name) }) {
		return apierror.New(codes.PermissionDenied, "API key %s is limited to %q, and this call needs the own names of the collections "+
			"and all aliases that it changes", grant.KeyID, grant.Collections)
	}
	return nil
}

// commitFences makes the logs enforce the stored write states with epoch, and returns the last of them. It does not take the
// collection from a request, whose name may have passed to another collection since the call has taken effect.
func (a *administrator) commitFences(ctx context.Context, epoch uint64) (stored *metapb.WriteState, _ error) {
	state := a.Catalog.GetState()
	// A switch gives two collections one epoch. If the logs of its target opened first, a rebuild of the metadata could reopen its source.
	for _, isWritable := range []bool{false, true} {
		for id, candidate := range state.WriteStates {
			if candidate.Epoch != epoch || (candidate.Mode == writestate.Writable) != isWritable || state.Collections[id] == nil {
				continue
			}
			if err := a.commitFence(ctx, a.Collections.GetState(state.Collections[id]), candidate); err != nil {
				return nil, err
			}
			stored = candidate.CloneVT()
		}
	}
	if stored == nil {
		return nil, fmt.Errorf("%w: a later call has replaced the write state of epoch %d", metastore.ErrConflict, epoch)
	}
	stored.IsPending = false
	return stored, nil
}

func (a *administrator) commitFence(ctx context.Context, target *backend.Collection, stored *metapb.WriteState) error {
	if !stored.IsPending {
		return nil
	}
	if a.Catalog.GetState().IsFencedForMove(stored) {
		// Only a completed fence allows the retirement, which no gateway may miss (CollectionCache.MayMissRetirement).
		if err := (&aliasPublisher{administrator: a}).publishAliases(ctx); err != nil {
			return err
		}
	}
	if stored.Mode == writestate.Fenced {
		if err := wait.Sleep(ctx, fenceDrainTime); err != nil {
			return err
		}
	}
	writes := logclient.BuildGroupWrites(target.Schema, record.NewWriteFence(writestate.BuildFence(stored)), clock.Now())
	for groupIndex, result := range a.Log.Append(ctx, target.Schema, writes) {
		if result.Err != nil {
			return apierror.New(apierror.ConvertLogCode(result.Err.Code), "commit the write fence in log group %d: %s", groupIndex, result.Err.Message)
		}
	}
	if err := a.Collections.CheckNotFenced(target); err != nil {
		return err
	}
	return a.SnapshotStore.CompleteWriteState(ctx, target.Schema.Id, stored.Epoch)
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
	state := a.Catalog.GetState()
	if current := state.WriteStates[target.Schema.Id]; request.Checkpoint != nil && current.GetIsMirrorStopped() != request.IsStalled &&
		state.FeatureVersion >= feature.Version6 && bytes.Equal(current.GetMirrorProducerId(), request.MirrorProducerId) {
		if err := a.SnapshotStore.SetMirrorStopped(ctx, target.Schema.Id, current.Epoch, request.IsStalled); err != nil {
			return nil, convertWriteStateError(target, err)
		}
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
