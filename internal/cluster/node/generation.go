package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	directGenerationTimeout  = time.Second
	proxiedGenerationTimeout = 5 * time.Second
	// generationMajorityTimeout begins with the first answer, whose log node may have been stopped during a rebuild.
	generationMajorityTimeout = 500 * time.Millisecond
	// generationMinorityTimeout begins with the answers of a majority, because one other log node may have the only later marker.
	generationMinorityTimeout = 50 * time.Millisecond
)

// GetGeneration implements nodepb.MonitorServer.
func (s *monitorService) GetGeneration(ctx context.Context, request *nodepb.GetGenerationRequest) (*nodepb.GetGenerationResponse, error) {
	if request.AsksLogNodes {
		return s.runtime.askLogNodes(ctx, proxiedGenerationTimeout)
	}
	response := &nodepb.GetGenerationResponse{Generation: s.runtime.Meta.GetLatestGeneration()}
	marker := s.runtime.Meta.GetHistoryMarker()
	if marker == nil {
		return response, nil
	}
	encoded, err := marker.MarshalVT()
	response.Markers = [][]byte{encoded}
	return response, err
}

// readLogHistory asks through the meta nodes if no log node answers, because a node without links to those can still restore or describe.
func (r *Runtime) readLogHistory(ctx context.Context) (metastore.LogHistory, error) {
	response, err := r.askLogNodes(ctx, directGenerationTimeout)
	if err != nil {
		var proxied atomic.Pointer[nodepb.GetGenerationResponse]
		if probe.FindFirst(ctx, proxiedGenerationTimeout, r.Catalog.GetState().ListNodeNames(metapb.RoleMeta), func(ctx context.Context, name string) bool {
			response, err := r.callGetGeneration(ctx, name, &nodepb.GetGenerationRequest{AsksLogNodes: true})
			return err == nil && proxied.CompareAndSwap(nil, response)
		}) == "" {
			return metastore.LogHistory{}, err
		}
		response = proxied.Load()
	}
	history := metastore.LogHistory{Generation: response.Generation}
	for _, encoded := range response.Markers {
		marker := &metapb.HistoryMarker{}
		if err := marker.UnmarshalVT(encoded); err != nil {
			return history, err
		}
		history.Markers = append(history.Markers, marker)
	}
	return history, nil
}

// askLogNodes returns the latest generation of the metadata, and the markers, of a majority of the log nodes, or else of those that answer.
// The response is empty for a cluster without log nodes.
func (r *Runtime) askLogNodes(ctx context.Context, timeout time.Duration) (_ *nodepb.GetGenerationResponse, err error) {
	state := r.Catalog.GetState()
	names := slices.DeleteFunc(state.ListNodeNames(metapb.RoleLog), state.IsDrainedAndAbsent)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		response *nodepb.GetGenerationResponse
		err      error
	}
	answers := make(chan answer, len(names))
	for _, name := range names {
		go func() {
			response, err := r.callGetGeneration(ctx, name, &nodepb.GetGenerationRequest{})
			if status.Code(err) == codes.Unimplemented {
				err = nil
			}
			answers <- answer{response, err}
		}()
	}
	merged, successCount := &nodepb.GetGenerationResponse{}, 0
	for range names {
		next := <-answers
		if err = next.err; err != nil {
			continue
		}
		merged.Generation = max(merged.Generation, next.response.GetGeneration())
		merged.Markers = append(merged.Markers, next.response.GetMarkers()...)
		if successCount++; successCount == len(names)/2+1 {
			defer time.AfterFunc(generationMinorityTimeout, cancel).Stop()
		} else if successCount == 1 {
			defer time.AfterFunc(generationMajorityTimeout, cancel).Stop()
		}
	}
	if successCount == 0 && err != nil {
		return nil, err
	}
	return merged, nil
}

func (r *Runtime) callGetGeneration(ctx context.Context, nodeName string, request *nodepb.GetGenerationRequest) (*nodepb.GetGenerationResponse, error) {
	connection, err := r.Connect(nodeName)
	if err != nil {
		return nil, err
	}
	return nodepb.NewMonitorClient(connection).GetGeneration(ctx, request)
}
