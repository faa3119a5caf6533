package service

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const maxRestoreSourceSize = 256

func (a *administrator) getRestoreState(ctx context.Context, request *veclogv1.GetRestoreStateRequest) (*veclogv1.RestoreState, error) {
	collectionID, err := a.resolveRestoreTarget(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	state, err := a.Store.GetRestoreState(ctx, collectionID)
	return &veclogv1.RestoreState{Source: state.GetSource(), IsComplete: state.GetIsComplete()}, err
}

func (a *administrator) setRestoreState(ctx context.Context, request *veclogv1.SetRestoreStateRequest) (*veclogv1.SetRestoreStateResponse, error) {
	state := &metapb.RestoreState{Source: request.State.GetSource(), IsComplete: request.State.GetIsComplete()}
	if len(state.Source) < 1 || len(state.Source) > maxRestoreSourceSize {
		return nil, apierror.NewInvalid("state.source: value has %d bytes, expected 1 to %d", len(state.Source), maxRestoreSourceSize)
	}
	collectionID, err := a.resolveRestoreTarget(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	if err = a.Catalog.RequireFeatureVersion(ctx, feature.Version2, "a restore"); err == nil {
		err = a.Store.PutRestoreState(ctx, collectionID, state)
	}
	if errors.Is(err, metastore.ErrConflict) {
		return nil, apierror.New(codes.FailedPrecondition, "%v", err)
	}
	return &veclogv1.SetRestoreStateResponse{}, err
}

func (a *administrator) resolveRestoreTarget(ctx context.Context, formattedID string) (uint64, error) {
	collectionID, parseErr := backend.ParseExpectedID(formattedID)
	if parseErr != nil || collectionID == metastore.AnyCollectionID {
		return 0, apierror.NewInvalid("collection_id: value is %.64q, expected a nonzero collection ID of 16 hexadecimal digits", formattedID)
	}
	snapshot, err := a.Collections.SyncCatalog(ctx)
	if err != nil || snapshot.Collections[collectionID] == nil {
		return 0, cmp.Or[error](err, apierror.New(codes.NotFound, "no collection has ID %s", formattedID))
	}
	return collectionID, nil
}
