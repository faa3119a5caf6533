package node

import (
	"context"
	"slices"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// monitorService gives gateways the metrics and observations for the cluster status.
type monitorService struct {
	nodepb.UnimplementedMonitorServer
	runtime *Runtime
}

func (s *monitorService) GetMetrics(_ context.Context, request *nodepb.GetMetricsRequest) (*nodepb.GetMetricsResponse, error) {
	families, err := s.runtime.Registry.Gather()
	if err != nil {
		return nil, err
	}
	response := &nodepb.GetMetricsResponse{AnonymousMemoryBytes: readAnonymousMemory()}
	for _, family := range families {
		if slices.Contains(request.FamilyNames, family.GetName()) {
			encoded, err := proto.Marshal(family)
			if err != nil {
				return nil, err
			}
			response.Families = append(response.Families, encoded)
		}
	}
	return response, nil
}

func readAnonymousMemory() uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, err := process.NewStatus()
	if err != nil {
		return 0
	}
	return status.RssAnon
}

// GetAliasesRevision implements nodepb.MonitorServer.
func (s *monitorService) GetAliasesRevision(_ context.Context, request *nodepb.GetAliasesRevisionRequest) (*nodepb.GetAliasesRevisionResponse, error) {
	state := s.runtime.Catalog.GetState()
	return &nodepb.GetAliasesRevisionResponse{
		Revision: state.AliasesRevision, IsGatewayRetired: !state.AdmitsGateway(request.GatewayProcessId, request.GatewayRevision),
		RefusesOldDisk: s.runtime.Meta.RefusesOldDisk(),
	}, nil
}

// FindStartProbe implements nodepb.MonitorServer.
func (s *monitorService) FindStartProbe(ctx context.Context, request *nodepb.FindStartProbeRequest) (*nodepb.FindStartProbeResponse, error) {
	if s.runtime.HasStartProbe == nil {
		return s.UnimplementedMonitorServer.FindStartProbe(ctx, request)
	}
	isFound, err := s.runtime.HasStartProbe(ctx, request.Id)
	return &nodepb.FindStartProbeResponse{IsFound: isFound}, err
}
