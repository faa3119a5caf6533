package gateway

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// peerService answers syncGateways on the internal listener.
type peerService struct {
	gatewaypb.UnimplementedGatewayServer
	catalog backend.Catalog
}

func (p *peerService) SyncCatalog(ctx context.Context, _ *gatewaypb.SyncCatalogRequest) (*gatewaypb.SyncCatalogResponse, error) {
	_, err := p.catalog.Sync(ctx)
	return &gatewaypb.SyncCatalogResponse{}, err
}
