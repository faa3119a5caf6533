package service

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func (a *administrator) completeSwitch(ctx context.Context, request *veclogv1.CompleteSwitchRequest) (*veclogv1.CompleteSwitchResponse, error) {
	source, err := parseSource(request.Source)
	if err == nil {
		err = validateName("alias", request.Alias)
	}
	if err != nil {
		return nil, err
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	state := a.Catalog.GetState()
	if err := feature.Require(state.FeatureVersion, feature.Version6); err != nil {
		return nil, apierror.New(codes.FailedPrecondition, "switch to %q: %v", target.Schema.Name, err)
	}
	publisher := aliasPublisher{administrator: a}
	change := metastore.Switch{
		TargetID: target.Schema.Id, TargetEpoch: request.ExpectedEpoch, Source: source, Alias: request.Alias, Publish: publisher.publishAliases,
		CheckNames: func(names []string) error { return checkAliasScope(ctx, names) },
	}
	response := &veclogv1.CompleteSwitchResponse{IsSourceLocal: state.Collections[source.ID] != nil}
	if request.ValidateOnly {
		return response, convertWriteStateError(target, a.validateSwitch(ctx, state, change))
	}
	epoch, err := a.SnapshotStore.CompleteSwitch(ctx, change)
	if err == nil {
		// No write is accepted until the fences have committed, so they precede the wait for the other gateways. Those ask the
		// meta nodes for an announced alias, and the retired source refuses a client that has cached its ID.
		_, err = a.commitFences(ctx, epoch)
	}
	if err != nil {
		return nil, convertWriteStateError(target, err)
	}
	a.syncGateways(ctx, a.Catalog.GetState())
	return response, nil
}

func (a *administrator) validateSwitch(ctx context.Context, state *metastore.CatalogState, change metastore.Switch) error {
	if err := state.ValidateSwitch(change); err != nil {
		return err
	}
	if len(state.ListAliases(change.Source.ID)) > 0 && state.CanGrantAliasLease(state.LiveNodes) && !a.syncGateways(ctx, state) {
		return apierror.New(codes.FailedPrecondition, "no alias can be switched while a gateway and %d log nodes are unreachable; "+
			"`veclog status` names them", metastore.AliasGrantorCount)
	}
	return nil
}
