package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	directGenerationTimeout  = time.Second
	proxiedGenerationTimeout = 5 * time.Second
	// generationMajorityTimeout begins with the first answer, whose log node may have been stopped during a rebuild.
	generationMajorityTimeout = 500 * time.Millisecond
)

// GetGeneration implements nodepb.MonitorServer.
func (s *monitorService) GetGeneration(ctx context.Context, request *nodepb.GetGenerationRequest) (*nodepb.GetGenerationResponse, error) {
	if request.AsksLogNodes {
		generation, err := s.runtime.askLogNodes(ctx, proxiedGenerationTimeout)
		return &nodepb.GetGenerationResponse{Generation: generation}, err
	}
	if s.runtime.Meta.RefusesOldDisk() {
		return nil, status.Errorf(codes.FailedPrecondition, "log node %s has later metadata than the meta nodes; run `veclog status --meta-endpoints`", s.runtime.Name)
	}
	return &nodepb.GetGenerationResponse{Generation: s.runtime.Meta.GetLatestGeneration()}, nil
}

// readLogGeneration asks through the meta nodes if no log node answers, because a node without links to those can still restore or describe.
func (r *Runtime) readLogGeneration(ctx context.Context) (int64, error) {
	generation, err := r.askLogNodes(ctx, directGenerationTimeout)
	if err == nil {
		return generation, nil
	}
	var proxied atomic.Pointer[nodepb.GetGenerationResponse]
	if probe.FindFirst(ctx, proxiedGenerationTimeout, r.Catalog.GetState().ListNodeNames(metapb.RoleMeta), func(ctx context.Context, name string) bool {
		response, err := r.callGetGeneration(ctx, name, &nodepb.GetGenerationRequest{AsksLogNodes: true})
		return err == nil && proxied.CompareAndSwap(nil, response)
	}) == "" {
		return 0, err
	}
	return proxied.Load().Generation, nil
}

// askLogNodes returns the latest generation of the metadata that a majority of the log nodes knows, or else those that answer.
// It returns zero for a cluster without log nodes.
func (r *Runtime) askLogNodes(ctx context.Context, timeout time.Duration) (latestGeneration int64, err error) {
	state := r.Catalog.GetState()
	names := slices.DeleteFunc(state.ListNodeNames(metapb.RoleLog), state.IsDrainedAndAbsent)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		generation int64
		err        error
	}
	answers := make(chan answer, len(names))
	for _, name := range names {
		go func() {
			response, err := r.callGetGeneration(ctx, name, &nodepb.GetGenerationRequest{})
			if status.Code(err) == codes.Unimplemented {
				err = nil
			}
			answers <- answer{response.GetGeneration(), err}
		}()
	}
	successCount := 0
	for range names {
		next := <-answers
		if err = next.err; err != nil {
			continue
		}
		latestGeneration = max(latestGeneration, next.generation)
		if successCount++; successCount > len(names)/2 {
			break
		} else if successCount == 1 {
			defer time.AfterFunc(generationMajorityTimeout, cancel).Stop()
		}
	}
	if successCount == 0 {
		return 0, err
	}
	return latestGeneration, nil
}

func (r *Runtime) callGetGeneration(ctx context.Context, nodeName string, request *nodepb.GetGenerationRequest) (*nodepb.GetGenerationResponse, error) {
	connection, err := r.Connect(nodeName)
	if err != nil {
		return nil, err
	}
	return nodepb.NewMonitorClient(connection).GetGeneration(ctx, request)
}
