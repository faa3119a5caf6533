package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func createSmallCollection(t *testing.T, c *client.Client, name string, dimension int) client.Collection {
	collection, err := c.CreateCollection(harness.NewContext(t), client.Collection{Name: name, Dimension: dimension, Metric: client.L2, ShardCount: 4})
	require.NoError(t, err)
	return collection
}

func setAlias(t *testing.T, c *client.Client, alias, collection string) {
	_, err := c.SetAlias(harness.NewContext(t), alias, collection)
	require.NoError(t, err)
}

func TestAliasSwitchesUnderLoad(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	names := []string{"v0", "v1"}
	for _, name := range names {
		createSmallCollection(t, c.Client, name, 1)
	}
	setAlias(t, c.Client, "live", names[0])

	var writers errgroup.Group
	var writeCount atomic.Int64
	var isStopped atomic.Bool
	for range 4 {
		writer := c.NewClient(client.Config{})
		writers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				if _, err = writer.Insert(t.Context(), "live", []client.Row{{Key: fmt.Sprint(writeCount.Add(1)), Vector: []float32{1}}}); err == nil {
					_, err = writer.Search(t.Context(), "live", client.Query{Vector: []float32{0}})
				}
			}
			isStopped.Store(true)
			return err
		})
	}
	const switchCount = 6
	other := c.NewClient(client.Config{})
	for index := 1; index <= switchCount; index++ {
		target, key := names[index%2], fmt.Sprint("switch-", index)
		setAlias(t, c.Client, "live", target)
		insertRows(t, other, "live", client.Row{Key: key, Vector: []float32{2}})
		require.Len(t, getRows(t, other, target, key), 1, "a write after the switch reaches %s", target)
		// Killing a gateway makes the clients retry writes that may have committed.
		c.RestartNodes(fmt.Sprint("gateway-", index%2))
		startCount := writeCount.Load()
		harness.WaitUntil(t, "more writes", func() bool { return isStopped.Load() || writeCount.Load() > startCount+20 })
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())

	var positionCount, rowCount uint64
	for _, name := range names {
		shards, err := c.Client.ListShards(harness.NewContext(t), name)
		require.NoError(t, err)
		for _, shard := range shards {
			positionCount += shard.Head
		}
		count, err := c.Client.Count(harness.NewContext(t), name, client.WithStrongConsistency())
		require.NoError(t, err)
		rowCount += count.RowCount
	}
	require.EqualValues(t, writeCount.Load()+switchCount, rowCount)
	require.Equal(t, rowCount, positionCount, "no write is applied twice")
}

func TestGatewayWithoutMetaNodesDoesNotServeAnEarlierTarget(t *testing.T) {
	t.Parallel()
	// The lease on the aliases ends if the log nodes know of the switch, and also if they are unreachable.
	for _, unreachable := range []string{"gateway-0", "log"} {
		t.Run("without "+unreachable, func(t *testing.T) { checkPartitionedGatewayRefusesAlias(t, unreachable) })
	}
}

func checkPartitionedGatewayRefusesAlias(t *testing.T, unreachable string) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	connected, partitioned := c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]}), c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[1:]})
	createSmallCollection(t, connected, "v1", 1)
	createSmallCollection(t, connected, "v2", 1)
	insertRows(t, connected, "v2", client.Row{Key: "new", Vector: []float32{1}})
	setAlias(t, connected, "live", "v1")
	_, catalog := c.OpenMetadata()
	c.PartitionNodes("gateway-1", "meta")
	harness.WaitUntil(t, "the gateway has lost its lease", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
	require.Empty(t, getRows(t, partitioned, "live", "new"))

	c.PartitionNodes("gateway-1", unreachable)
	setAlias(t, connected, "live", "v2")
	_, err := partitioned.Get(harness.NewContext(t), "live", []string{"new"}, client.WithoutRetries())
	requireRetryable(t, err)
	require.ErrorContains(t, err, "the meta nodes are unavailable")
	if unreachable != "log" {
		require.Empty(t, getRows(t, partitioned, "v1", "new"))
	}
	c.ClearFaults()
	require.Len(t, getRows(t, partitioned, "live", "new"), 1)
}

func TestAliasSwitchFailsWhileAPartitionServesTheEarlierTarget(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	connected, partitioned := c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]}), c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[1:]})
	createSmallCollection(t, connected, "v1", 1)
	createSmallCollection(t, connected, "v2", 1)
	insertRows(t, connected, "v2", client.Row{Key: "new", Vector: []float32{1}})
	setAlias(t, connected, "live", "v1")
	c.PartitionNodes("gateway-1", "gateway-0")
	for _, node := range []string{"gateway-1", "log-0", "log-1", "log-2"} {
		c.PartitionNodes(node, "meta")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	_, err := connected.SetAlias(ctx, "live", "v2")
	require.Error(t, err)
	require.Empty(t, getRows(t, partitioned, "live", "new"), "the partition keeps serving")

	c.ClearFaults()
	setAlias(t, connected, "live", "v2")
	require.Len(t, getRows(t, partitioned, "live", "new"), 1)
}

func TestAliasResolvesThroughARelayWithoutMetaNodes(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 1})
	api := c.NewClient(client.Config{})
	createSmallCollection(t, api, "v1", 1)
	insertRows(t, api, "v1", client.Row{Key: "a", Vector: []float32{1}})
	setAlias(t, api, "live", "v1")
	for _, node := range []string{"meta", "log-1", "log-2"} {
		c.PartitionNodes("gateway-0", node)
	}
	// The lease from before the partition expires meanwhile.
	time.Sleep(3 * time.Second)
	require.Len(t, getRows(t, api, "live", "a"), 1)
}

func TestAliasRules(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{})
	ctx := harness.NewContext(t)
	first, second := createSmallCollection(t, c.Client, "v1", 1), createSmallCollection(t, c.Client, "v2", 2)
	unrelated := createSmallCollection(t, c.Client, "unrelated", 1)
	setAlias(t, c.Client, "live", "v1")
	oldWrite := insertRows(t, c.Client, "live", client.Row{Key: "old", Vector: []float32{1}})
	unrelatedWrite := insertRows(t, c.Client, "unrelated", client.Row{Key: "other", Vector: []float32{1}})

	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+c.GetHTTPAddresses()[0]+"/v1/aliases/live", strings.NewReader(`{"collection": "v2"}`))
	require.NoError(t, err)
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	aliases, err := c.Client.ListAliases(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Alias{{Alias: "live", Collection: "v2", CollectionID: second.ID}}, aliases)

	require.Empty(t, searchHits(t, c.Client, "live", client.Query{Vector: []float32{0, 0}}, client.WithPositions(oldWrite.Position)))
	require.Len(t, searchHits(t, c.Client, "live", client.Query{Vector: []float32{0}}, client.WithExpectedID(first.ID)), 1)
	_, err = c.Client.Count(ctx, "live", client.WithPositions(unrelatedWrite.Position))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = c.Client.Delete(ctx, "live", []string{"other"}, client.WithExpectedID(unrelated.ID))
	require.ErrorIs(t, err, client.ErrNotFound)

	_, err = c.Client.SetAlias(ctx, "v1", "v2")
	require.ErrorIs(t, err, client.ErrConflict)
	_, err = c.Client.SetAlias(ctx, "chained", "live")
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = c.Client.CreateCollection(ctx, client.Collection{Name: "live", Dimension: 2, Metric: client.L2})
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, c.Client.DropCollection(ctx, "v2"), `target of alias "live"`)
	require.ErrorContains(t, c.Client.DropCollection(ctx, "live"), "is an alias")

	require.NoError(t, c.Client.DropCollection(ctx, "v1"))
	require.Empty(t, searchHits(t, c.Client, "live", client.Query{Vector: []float32{0, 0}}, client.WithPositions(oldWrite.Position)))
	_, err = c.Client.Count(ctx, "live", client.WithExpectedID(first.ID))
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NoError(t, c.Client.DeleteAlias(ctx, "live"))
	_, err = c.Client.Delete(ctx, "live", []string{"old"})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func (c *secureCluster) testScopedKeys(t *testing.T) {
	ctx := harness.NewContext(t)
	authorityPath, offlinePath := filepath.Join(string(c.bundle), "ca.pem"), filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.Rename(authorityPath, offlinePath))
	output, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "admin", "--collections", "own,team-*")
	require.NoError(t, err)
	require.NoError(t, os.Rename(offlinePath, authorityPath))
	config := client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(output)}
	scoped := c.NewClient(config)
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		_, err := scoped.ListCollections(ctx)
		return err == nil
	})
	foreign, own := createSmallCollection(t, c.Client, "owner", 1), createSmallCollection(t, scoped, "team-a", 1)
	setAlias(t, scoped, "own", "team-a")
	setAlias(t, c.Client, "foreign", "owner")
	rows := []client.Row{{Key: "k", Vector: []float32{1}}}
	insertRows(t, scoped, "own", rows...)

	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"insert":      getError(scoped.Insert(ctx, "owner", rows, client.WithExpectedID(foreign.ID))),
		"get":         getError(scoped.Get(ctx, "foreign", []string{"k"})),
		"describe":    getError(scoped.DescribeCollection(ctx, "owner")),
		"absent":      getError(scoped.Count(ctx, "absent")),
		"alias to it": getError(scoped.SetAlias(ctx, "own", "owner")),
		"its alias":   getError(scoped.SetAlias(ctx, "foreign", "team-a")),
		"snapshots":   getError(scoped.ListSnapshots(ctx, "")),
		"undrop it":   getError(scoped.UndropCollection(ctx, "owner", "", client.RestoreOptions{TargetName: "team-b"})),
		"restore as":  getError(scoped.RestoreSnapshot(ctx, "team-a", "any", client.RestoreOptions{TargetName: "other"})),
		"read object": getError(scoped.GetObjectTransfer().ReadSnapshotObject(ctx, &veclogv1.ReadSnapshotObjectRequest{})),
		"upload":      scoped.GetObjectTransfer().WriteRestoreObject(ctx, 1, "key", func(io.Writer) error { return nil }),
		"status":      getError(scoped.GetStatus(ctx)),
		"export":      scoped.ExportShard(ctx, "owner", 0, func([]client.Row) error { return nil }),
		"drop":        scoped.DropCollectionWithID(ctx, "owner", foreign.ID),
	} {
		require.Equal(t, codes.PermissionDenied, status.Code(err), name)
	}
	require.ErrorIs(t, getError(scoped.Insert(ctx, "own", rows, client.WithExpectedID(foreign.ID))), client.ErrNotFound)
	require.Equal(t, codes.PermissionDenied, c.streamDelete(t, config.APIKey, "owner"))
	require.Equal(t, codes.OK, c.streamDelete(t, config.APIKey, "own"))
	collections, err := scoped.ListCollections(ctx)
	require.NoError(t, err)
	require.Equal(t, []client.Collection{own}, collections)
	aliases, err := scoped.ListAliases(ctx)
	require.NoError(t, err)
	require.Len(t, aliases, 1)

	c.testEarlierTargetIsOutOfScope(t, config)

	scopedCluster := secureCluster{tlsConfig: c.tlsConfig, keys: map[security.Permission]string{security.Admin: config.APIKey}}
	gateway := c.SelectNodes("gateway-0")[0]
	require.Equal(t, http.StatusForbidden, scopedCluster.getHTTPStatus(t, security.Admin, "", "POST", c.GetHTTPAddresses()[0]+"/v1/collections/owner/count", "{}"))
	require.Equal(t, http.StatusForbidden, scopedCluster.getHTTPStatus(t, security.Admin, security.NodeName, "GET", gateway.AdminAddress+"/metrics", ""))
	log, err := os.ReadFile(gateway.LogFile)
	require.NoError(t, err)
	require.Regexp(t, `administrative call.*DropCollection.*key_id\W+[0-9a-f]{12}.*PermissionDenied.*owner`, string(log))
	require.NotContains(t, string(log), config.APIKey)
}

// testEarlierTargetIsOutOfScope needs a key that covers the alias "own" and the collection "team-a", its target.
func (c *secureCluster) testEarlierTargetIsOutOfScope(t *testing.T, config client.Config) {
	ctx, scoped := harness.NewContext(t), c.NewClient(config)
	inScope, err := scoped.DescribeCollection(ctx, "own")
	require.NoError(t, err)
	earlier := createSmallCollection(t, c.Client, "earlier", 1)
	pinned, rows := client.WithExpectedID(earlier.ID), []client.Row{{Key: "a", Vector: []float32{1}}, {Key: "b", Vector: []float32{2}}}
	setAlias(t, c.Client, "own", "earlier")
	recordedWrites := []func() (client.WriteResult, error){
		func() (client.WriteResult, error) {
			return scoped.Insert(ctx, "own", rows, pinned, client.WithRequestID("insert"))
		},
		func() (client.WriteResult, error) {
			return scoped.Delete(ctx, "own", []string{"a"}, pinned, client.WithRequestID("delete"), client.WithCondition("false"))
		},
	}
	var outcomes []client.WriteResult
	for _, write := range recordedWrites {
		outcome, err := write()
		require.NoError(t, err)
		outcomes = append(outcomes, outcome)
	}
	page, err := scoped.Scan(ctx, "own", client.ScanQuery{Limit: 1})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	for _, command := range []string{"export", "import"} {
		output, err := c.RunCommand(command, "own", path, "--tls-ca", filepath.Join(string(c.bundle), "client", "ca.crt"), "--api-key", config.APIKey)
		require.NoError(t, err)
		require.Contains(t, output, "2 rows")
	}
	setAlias(t, c.Client, "own", "team-a")
	shardsBefore, err := c.Client.ListShards(ctx, "earlier")
	require.NoError(t, err)

	for index, write := range recordedWrites {
		outcome, err := write()
		require.NoError(t, err)
		require.Equal(t, outcomes[index].SkippedKeys, outcome.SkippedKeys)
	}
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"get":              getError(scoped.Get(ctx, "own", []string{"a"}, pinned)),
		"search":           getError(scoped.Search(ctx, "own", client.Query{Vector: []float32{0}}, pinned)),
		"scan by cursor":   getError(scoped.Scan(ctx, "own", client.ScanQuery{Cursor: page.NextCursor})),
		"export":           scoped.ExportShard(ctx, "own", 0, func([]client.Row) error { return nil }, pinned),
		"delete by filter": getError(scoped.DeleteByFilter(ctx, "own", "true", pinned)),
		"delete":           getError(scoped.Delete(ctx, "own", []string{"a"}, pinned, client.WithRequestID("new"))),
		"reused ID":        getError(scoped.Delete(ctx, "own", []string{"b"}, pinned, client.WithRequestID("insert"))),
		"skipped delete":   getError(scoped.Delete(ctx, "own", []string{"a"}, pinned, client.WithRequestID("new"), client.WithCondition("false"))),
	} {
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%s: %v", name, err)
	}
	require.ErrorIs(t, getError(scoped.Insert(ctx, "own", rows, pinned)), client.ErrNotFound)
	shardsAfter, err := c.Client.ListShards(ctx, "earlier")
	require.NoError(t, err)
	for index, shard := range shardsAfter {
		require.Equal(t, shardsBefore[index].Head, shard.Head)
	}

	// Writers follow a switch, although an attempt can arrive after its target has left the scope.
	setAlias(t, c.Client, "own", "earlier")
	var writers errgroup.Group
	var isStopped atomic.Bool
	for range 4 {
		writers.Go(func() (err error) {
			for isLast := false; err == nil && !isLast; {
				isLast = isStopped.Load()
				_, err = scoped.Insert(ctx, "own", rows[:1])
			}
			return err
		})
	}
	setAlias(t, c.Client, "own", "team-a")
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	require.Len(t, getRows(t, scoped, "team-a", "a"), 1)
	setAlias(t, c.Client, "own", "earlier")
	require.NoError(t, getError(scoped.Count(ctx, "own", client.WithExpectedID(inScope.ID))), "the key covers this earlier target")
}

// streamDelete returns the code of one delete on a write stream.
func (c *secureCluster) streamDelete(t *testing.T, apiKey, collection string) codes.Code {
	connection, err := grpc.NewClient(c.GetGRPCAddresses()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := veclogv1.NewVeclogClient(connection).WriteStream(metadata.AppendToOutgoingContext(harness.NewContext(t), "authorization", "Bearer "+apiKey))
	require.NoError(t, err)
	request, err := (&veclogv1.DeleteRequest{Collection: collection, Keys: []string{"k"}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, stream.Send(&veclogv1.WriteStreamRequest{Writes: []*veclogv1.StreamedWrite{{Id: 1, DeleteRequest: request}}}))
	for {
		response, err := stream.Recv()
		require.NoError(t, err)
		if len(response.Results) > 0 {
			return codes.Code(response.Results[0].Code)
		}
	}
}
