package coordinator

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
)

const nodeCallTimeout = time.Second

// callNodes calls the named nodes concurrently and returns the results of those that succeeded in time.
func callNodes[T any](ctx context.Context, runtime *node.Runtime, names []string, call func(context.Context, *grpc.ClientConn) (T, error)) map[string]T {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	results := map[string]T{}
	for _, name := range names {
		calls.Go(func() {
			var result T
			connection, err := runtime.Connect(name)
			if err == nil {
				result, err = call(ctx, connection)
			}
			if err != nil {
				runtime.Logger.Debug("node did not answer the coordinator", "peer", name, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			results[name] = result
		})
	}
	calls.Wait()
	return results
}

func listLiveNodes(state *metastore.CatalogState, role string) []string {
	var names []string
	for name := range state.LiveNodes {
		if state.Nodes[name].GetRole() == role {
			names = append(names, name)
		}
	}
	return names
}
