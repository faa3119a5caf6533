package service

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	minTombstoneRetention = time.Second
	maxTombstoneRetention = limits.MaxTombstoneRetention
)

// validateTombstoneRetention accepts nil as zero.
func validateTombstoneRetention(fieldName string, requested *durationpb.Duration) error {
	if retention := requested.AsDuration(); retention != 0 && (retention < minTombstoneRetention || retention > maxTombstoneRetention) {
		return apierror.NewInvalid("%s: value is %v, expected %v to %v, or 0s for none", fieldName, retention, minTombstoneRetention, maxTombstoneRetention)
	}
	return nil
}

func newRetentionUnsupportedError(state *metastore.CatalogState) error {
	return apierror.New(codes.FailedPrecondition, "tombstone_retention requires feature version %d, but the cluster has %d; complete the upgrade first",
		feature.Version5, state.FeatureVersion)
}

func (a *administrator) setTombstoneRetention(ctx context.Context, request *veclogv1.SetTombstoneRetentionRequest) (*veclogv1.Collection, error) {
	if request.Retention == nil {
		return nil, apierror.NewInvalid(`retention: value is missing, expected a duration such as "604800s", or "0s" for none`)
	}
	if err := validateTombstoneRetention("retention", request.Retention); err != nil {
		return nil, err
	}
	target, err := a.resolveCurrentCollection(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if state := a.Catalog.GetState(); state.FeatureVersion < feature.Version5 {
		return nil, newRetentionUnsupportedError(state)
	}
	if err := a.SnapshotStore.SetTombstoneRetention(ctx, target.Schema.Id, request.Retention.AsDuration()); err != nil {
		return nil, convertMetadataError(err)
	}
	// Gateways then refuse versions at once if the retention has ended.
	a.syncGateways(ctx, a.Catalog.GetState())
	schema := target.Schema.CloneVT()
	schema.TombstoneRetentionNs = int64(request.Retention.AsDuration())
	described := backend.DescribeSchema(schema)
	stored := a.Catalog.GetState().WriteStates[schema.Id]
	described.WriteState, described.PredecessorIds = writestate.Describe(stored), writestate.FormatPredecessorIDs(stored)
	return described, nil
}
