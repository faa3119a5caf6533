package gateway

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/callstats"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// peerService answers other gateways on the internal listener.
type peerService struct {
	gatewaypb.UnimplementedGatewayServer
	collections *backend.CollectionCache
	calls       *callstats.Table
	recallMeter *recallmeter.Meter
}

func (p *peerService) SyncCatalog(ctx context.Context, _ *gatewaypb.SyncCatalogRequest) (*gatewaypb.SyncCatalogResponse, error) {
	_, err := p.collections.SyncCatalog(metastore.SkipConfirmation(ctx))
	return &gatewaypb.SyncCatalogResponse{}, err
}

func (p *peerService) GetCounters(context.Context, *gatewaypb.GetCountersRequest) (*veclogv1.GatewayCounters, error) {
	return p.calls.BuildReport(time.Now()), nil
}

func (p *peerService) ListRecallTallies(_ context.Context, request *gatewaypb.ListRecallTalliesRequest) (*gatewaypb.ListRecallTalliesResponse, error) {
	return &gatewaypb.ListRecallTalliesResponse{Tallies: p.recallMeter.ListTallies(request.CollectionId)}, nil
}
