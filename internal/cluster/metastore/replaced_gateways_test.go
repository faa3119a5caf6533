package metastore_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestRegistrationKeepsAPredecessorThatMayStillRun(t *testing.T) {
	t.Parallel()
	type process struct{ directoryID, address string }
	server := metatest.Start(t)
	for name, test := range map[string]struct {
		role           string
		previous, next process
		isKept         bool
	}{
		"replaced-log":         {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.2:1"}, true},
		"restarted-log":        {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.1:2"}, false},
		"erased-log":           {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.1:1"}, false},
		"copied-gateway":       {metapb.RoleGateway, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"restarted-gateway":    {metapb.RoleGateway, process{"a", "localhost:1"}, process{"a", "localhost:2"}, false},
		"replaced-old-gateway": {metapb.RoleGateway, process{"", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"upgraded-gateway":     {metapb.RoleGateway, process{"", "localhost:1"}, process{"a", "localhost:1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, process := range []process{test.previous, test.next, test.next} {
				node := &metapb.Node{Name: name, Role: test.role, DirectoryId: process.directoryID, Address: process.address}
				require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), node))
			}
			state, isKept := syncCatalog(t, server), false
			for otherName, node := range state.Nodes {
				isKept = isKept || strings.HasPrefix(otherName, name+"~") && node.Address == test.previous.address && state.Draining[otherName]
			}
			require.Equal(t, test.isKept, isKept)
		})
	}
}

// These predecessors look like a log node that has ended and returns at another address, as each does after a restart of all pods.
func TestRegistrationKeepsACopiedOrEarlierLogNode(t *testing.T) {
	t.Parallel()
	for _, previousDirectoryID := range []string{"a", ""} {
		server := metatest.Start(t)
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			for _, node := range []*metapb.Node{
				{Name: name, Role: metapb.RoleLog, DirectoryId: previousDirectoryID, Address: "127.0.0.1:1"},
				{Name: name, Role: metapb.RoleLog, DirectoryId: "a", Address: "127.0.0.2:1"},
			} {
				require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), node))
			}
		}
		state := syncCatalog(t, server)
		require.Len(t, state.ListNodeNames(metapb.RoleLog), 6)
		require.True(t, state.CanGrantAliasLease(map[string]bool{"log-0": true, "log-1": true}), "log-2 and a predecessor may still grant leases")
		require.False(t, state.CanGrantAliasLease(map[string]bool{"log-0": true, "log-1": true, "log-2": true}))
	}
}

func TestGatewayRecordsItsExitAfterAFailureOfTheSelectedEndpoint(t *testing.T) {
	t.Parallel()
	for name, isHung := range map[string]bool{"hung endpoint": true, "election": false} {
		t.Run(name, func(t *testing.T) {
			server := metatest.Start(t)
			var isStopping atomic.Bool
			var failed atomic.Pointer[grpc.ClientConn]
			var callCount atomic.Int64
			injectFault := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				// A probe has no condition on a liveness key, so only the exit selects the endpoint that fails.
				if txn, ok := request.(*etcdserverpb.TxnRequest); ok && isStopping.Load() && strings.Contains(txn.String(), "gateway-0") && len(txn.Compare) > 0 {
					failed.CompareAndSwap(nil, connection)
					if isHung && failed.Load() == connection {
						<-ctx.Done()
						return ctx.Err()
					}
					if !isHung && callCount.Add(1) <= 4 {
						return rpctypes.ErrGRPCNoLeader
					}
				}
				return invoke(ctx, method, request, reply, connection, options...)
			}
			store, err := metastore.Open(t.Context(), metastore.Config{
				Endpoints: slices.Repeat(server.Endpoints, 2), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(injectFault)},
			})
			require.NoError(t, err)
			defer store.Close()
			_, err = store.OpenCatalog(t.Context())
			require.NoError(t, err)
			registration := store.RegisterNode(t.Context(), &metapb.Node{Name: "gateway-0", Role: metapb.RoleGateway})
			require.NoError(t, registration.WaitUntilStored(t.Context()))

			isStopping.Store(true)
			store.Close()
			require.NotNil(t, failed.Load())
			require.True(t, syncCatalog(t, server).Nodes["gateway-0"].HasStopped)
		})
	}
}
