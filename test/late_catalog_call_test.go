package test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startFirstAttemptProxy returns a client whose first attempt of methodName fails with UNAVAILABLE. handleFirstAttempt receives
// a function that sends that attempt to the gateway.
func startFirstAttemptProxy(t *testing.T, cluster *harness.Cluster, methodName string, handleFirstAttempt func(send func())) *client.Client {
	connection, err := grpc.NewClient(cluster.GetGRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var isIntercepted atomic.Bool
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		headers, _ := metadata.FromIncomingContext(ctx)
		// An empty message keeps the fields of any response.
		response := &emptypb.Empty{}
		send := func() error {
			return connection.Invoke(metadata.NewOutgoingContext(t.Context(), headers), info.FullMethod, request, response)
		}
		if path.Base(info.FullMethod) != methodName || isIntercepted.Swap(true) {
			return response, send()
		}
		handleFirstAttempt(func() { t.Logf("the first attempt returned error %v", send()) })
		return nil, status.Error(codes.Unavailable, "the attempt was abandoned")
	}))
	veclogv1.RegisterVeclogServer(server, veclogv1.UnimplementedVeclogServer{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return cluster.NewClient(client.Config{Addresses: []string{listener.Addr().String()}})
}

// describeCatalog lists everything that an administrative call can change.
func describeCatalog(t *testing.T, catalog *metastore.Catalog) (lines []string) {
	state, err := catalog.Sync(harness.NewContext(t))
	require.NoError(t, err)
	for name, schema := range state.CollectionsByName {
		lines = append(lines, fmt.Sprintln("collection", name, schema.Id, state.Indexes[schema.Id].GetId(), state.Schedules[schema.Id].GetIntervalMs()))
	}
	for name, alias := range state.Aliases {
		lines = append(lines, fmt.Sprintln("alias", name, alias.Collection))
	}
	for id, snapshot := range state.CollectionSnapshots {
		if snapshot.Name == "daily" || id == snapshot.GetSchema().Id {
			lines = append(lines, fmt.Sprintln("snapshot", snapshot.Name, id))
		}
	}
	lines = append(lines, fmt.Sprintln("restores", slices.Sorted(maps.Keys(state.Restores))), fmt.Sprintln("draining", state.Draining))
	slices.Sort(lines)
	return lines
}

// catalogCall changes the collection with the given name, or something that belongs to it.
type catalogCall func(ctx context.Context, c *client.Client, name string) (any, error)

func TestLateAttemptOfACatalogCallChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	_, catalog := cluster.OpenMetadata()
	createSmallCollection(t, cluster.Client, "other", 1)
	calls := map[string]catalogCall{
		"CreateCollection": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.CreateCollection(ctx, client.Collection{Name: name, Dimension: 1, Metric: client.L2, ShardCount: 1})
		},
		"DropCollection": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.DropCollection(ctx, name)
		},
		"DropCollection with purge": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.PurgeCollection(ctx, name, "")
		},
		"UndropCollection": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.UndropCollection(ctx, name, "", client.RestoreOptions{})
		},
		"SetAlias": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.SetAlias(ctx, "live", name)
		},
		"SetAlias to another collection": func(ctx context.Context, c *client.Client, _ string) (any, error) {
			return c.SetAlias(ctx, "live", "other")
		},
		"DeleteAlias": func(ctx context.Context, c *client.Client, _ string) (any, error) {
			return nil, c.DeleteAlias(ctx, "live")
		},
		"CreateIndex": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.CreateIndex(ctx, name, client.IndexOptions{})
		},
		"DropIndex": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.DropIndex(ctx, name)
		},
		"CreateSnapshot": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.CreateSnapshot(ctx, name, client.SnapshotOptions{Name: "daily"})
		},
		"DeleteSnapshot": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.DeleteSnapshot(ctx, name, "daily")
		},
		"RestoreSnapshot": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return c.RestoreSnapshot(ctx, name, "daily", client.RestoreOptions{})
		},
		"SetSnapshotSchedule": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.SetSnapshotSchedule(ctx, name, client.SnapshotSchedule{Interval: time.Hour, Retention: time.Hour})
		},
		"SetSnapshotSchedule to none": func(ctx context.Context, c *client.Client, name string) (any, error) {
			return nil, c.SetSnapshotSchedule(ctx, name, client.SnapshotSchedule{})
		},
		"DrainNode": func(ctx context.Context, c *client.Client, _ string) (any, error) { return c.DrainNode(ctx, "flush-1") },
		"DrainNode with cancel": func(ctx context.Context, c *client.Client, _ string) (any, error) {
			return nil, c.CancelDrain(ctx, "flush-1")
		},
	}
	// The first attempt of the last call but one arrives after the last call.
	for index, steps := range [][]string{
		{"CreateCollection", "DropCollection"},
		{"CreateCollection", "DropCollection", "CreateCollection"},
		{"CreateCollection", "DropCollection", "UndropCollection", "DropCollection"},
		{"CreateCollection", "SetAlias", "SetAlias to another collection"},
		{"CreateCollection", "DeleteAlias", "SetAlias"},
		{"CreateCollection", "CreateIndex", "DropIndex"},
		{"CreateCollection", "DropIndex", "CreateIndex"},
		{"CreateCollection", "CreateSnapshot", "DeleteSnapshot"},
		{"CreateCollection", "CreateSnapshot", "DeleteSnapshot", "CreateSnapshot"},
		{"CreateCollection", "CreateSnapshot", "DropCollection", "RestoreSnapshot", "DropCollection"},
		{"CreateCollection", "SetSnapshotSchedule", "SetSnapshotSchedule to none"},
		{"CreateCollection", "DropCollection", "DropCollection with purge", "CreateCollection+DropCollection"},
		{"DrainNode", "DrainNode with cancel"},
		{"DrainNode with cancel", "DrainNode"},
	} {
		delayed, name := steps[len(steps)-2], fmt.Sprint("photos-", index)
		t.Run(delayed, func(t *testing.T) {
			firstAttempts := make(chan func(), 1)
			proxied := startFirstAttemptProxy(t, cluster, strings.Fields(delayed)[0], func(send func()) { firstAttempts <- send })
			for stepIndex, step := range steps {
				caller := cluster.Client
				if stepIndex == len(steps)-2 {
					caller = proxied
				}
				for callName := range strings.SplitSeq(step, "+") {
					_, err := calls[callName](harness.NewContext(t), caller, name)
					require.NoError(t, err, callName)
				}
			}
			expected := describeCatalog(t, catalog)
			require.Len(t, firstAttempts, 1)
			(<-firstAttempts)()
			require.Equal(t, expected, describeCatalog(t, catalog))
		})
	}

	t.Run("HTTP", func(t *testing.T) {
		begun, err := connectStub(t, cluster).BeginCall(t.Context(), &veclogv1.BeginCallRequest{})
		require.NoError(t, err)
		for _, expectedAliasCount := range []int{0, 1} {
			setAlias(t, cluster.Client, "live", "other")
			request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, "http://"+cluster.SelectNodes("gateway-0")[0].HTTPAddress+"/v1/aliases/live", nil)
			require.NoError(t, err)
			request.Header.Set("Veclog-Call-Id", begun.CallId)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			aliases, err := cluster.Client.ListAliases(t.Context())
			require.NoError(t, err)
			require.Len(t, aliases, expectedAliasCount)
		}
	})
}

func TestRetriedDeletionReportsItsTrueOutcome(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	ctx, collection := harness.NewContext(t), createSmallCollection(t, cluster.Client, "photos", 1)
	connect := func(methodName string) *client.Client {
		return startFirstAttemptProxy(t, cluster, methodName, func(send func()) { send() })
	}
	require.ErrorIs(t, connect("DropCollection").PurgeCollection(ctx, "photos", "00000000000000ab"), client.ErrNotFound)

	firstAttempts := make(chan func(), 1)
	delayed := startFirstAttemptProxy(t, cluster, "DeleteSnapshot", func(send func()) { firstAttempts <- send })
	require.ErrorIs(t, delayed.DeleteSnapshot(ctx, "photos", "daily"), client.ErrNotFound)
	_, err := connect("CreateSnapshot").CreateSnapshot(ctx, "photos", client.SnapshotOptions{Name: "daily"})
	require.NoError(t, err)
	(<-firstAttempts)()

	require.NoError(t, connect("DeleteSnapshot").DeleteSnapshot(ctx, "photos", "daily"))
	require.NoError(t, connect("DropCollection").DropCollectionWithID(ctx, "photos", collection.ID))
	require.NoError(t, connect("DropCollection").PurgeCollection(ctx, "photos", ""))
	require.ErrorIs(t, connect("DropCollection").PurgeCollection(ctx, "photos", ""), client.ErrNotFound)
}

func TestWaitingClientDoesNotRestartACanceledRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	ctx := harness.NewContext(t)
	createSmallCollection(t, cluster.Client, "photos", 1)
	insertRows(t, cluster.Client, "photos", client.Row{Key: "a", Vector: []float32{1}})
	_, err := cluster.Client.CreateSnapshot(ctx, "photos", client.SnapshotOptions{Name: "daily"})
	require.NoError(t, err)
	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.get", Action: faults.Hang})
	_, err = cluster.Client.RestoreSnapshot(ctx, "photos", "daily", client.RestoreOptions{TargetName: "copy", OnProgress: func(int, int) {
		require.NoError(t, cluster.Client.DropCollection(ctx, "copy"))
		cluster.ClearFaults()
	}})
	require.ErrorIs(t, err, client.ErrNotFound)
}
