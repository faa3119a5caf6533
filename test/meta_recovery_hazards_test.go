package test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/metarecovery"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// stopFirstMetaNode leaves meta-0 with a disk that lacks every later change.
func (c metaCluster) stopFirstMetaNode() {
	c.StopNodes("meta-0")
	c.waitForRecordedAbsence("meta-1", "meta-0")
	c.waitForRecordedAbsence("meta-2", "meta-0")
}

func (c metaCluster) recoverOnFirstMetaNode() {
	c.KillNodes("meta-1", "meta-2")
	c.launchNodes("meta-0")
	c.declareLost("meta-1", "meta-2", "--object-store", c.GetObjectStoreURL())
	c.waitForRecoveredNodes()
}

// The disk of meta-0 records the call as pending, whereas the catalog of the log nodes has its effect.
func TestCallTakesEffectOnceAcrossAMetadataRecovery(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.createUnflushedCollection("reused")
	begun, err := connectStub(t, cluster.Cluster).BeginCall(t.Context(), &veclogv1.BeginCallRequest{})
	require.NoError(t, err)
	sendPurge := func() error {
		ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "veclog-call-id", begun.CallId)
		_, err := connectStub(t, cluster.Cluster).DropCollection(ctx, &veclogv1.DropCollectionRequest{Name: "reused", Purge: true})
		return err
	}
	cluster.putIntactValue()
	cluster.requireIntactValue("meta-0")
	cluster.stopFirstMetaNode()
	harness.WaitUntil(t, "the purge succeeds", func() bool { return sendPurge() == nil })
	successor := cluster.createUnflushedCollection("reused")

	cluster.recoverOnFirstMetaNode()
	require.Equal(t, codes.FailedPrecondition, status.Code(sendPurge()))
	successor.VerifyHistory()
}

// To the command, these nodes look like the side of a partition that still seals, compacts and truncates.
func TestMetadataIsRebuiltOnlyIfEachLogNodeLacksAQuorumOrIsDeclaredLost(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("log-1", "log-2", "meta-1", "meta-2")
	arguments := []string{"meta-1", "meta-2", "log-1", "--object-store", cluster.GetObjectStoreURL()}
	harness.WaitUntil(t, "the offers from before the bootstrap have expired", func() bool {
		_, err := cluster.runDeclareLost(arguments...)
		require.Error(t, err)
		return strings.Contains(err.Error(), "log-2 have not reported")
	})
	_, err := cluster.runDeclareLost(append(arguments, "--accept-data-loss")...)
	require.ErrorContains(t, err, "log-2 have not reported")

	require.Contains(t, cluster.declareLost(append(arguments, "log-2")...), "log-2 have offered no copy")
	cluster.StartNodes("log-1", "log-2")
	cluster.waitForRecoveredNodes()
	unflushed.VerifyHistory()
}

// openRecoveryWithoutResponses returns a recovery whose call of InstallMetadata takes effect, and then fails.
func (c metaCluster) openRecoveryWithoutResponses(onLostResponse func()) *metarecovery.Cluster {
	objects, err := objectstore.Open(c.GetObjectStoreURL(), nil)
	require.NoError(c.t, err)
	loseResponse := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, connection, options...)
		if !strings.HasSuffix(method, "/InstallMetadata") {
			return err
		}
		onLostResponse()
		return status.Error(codes.Unavailable, "lost response")
	}
	return &metarecovery.Cluster{
		Meta: metastore.Config{Endpoints: c.GetMetaEndpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(loseResponse)}}, Objects: objects,
	}
}

// The meta node restarts after the installation, which can close the connection before the response.
func TestMetadataRecoveryContinuesWithoutTheResponseToItsInstallation(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]bool{"in the same command": false, "in a repeat of the command": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
			unflushed := cluster.createUnflushedCollection("unflushed")
			cluster.KillNodes("meta-1", "meta-2")
			ctx, cancel := context.WithCancel(harness.NewContext(t))
			defer cancel()
			recovery := cluster.openRecoveryWithoutResponses(func() {
				if isInterrupted {
					cancel()
				}
			})
			plan, err := recovery.PlanRecovery(ctx, []string{"meta-1", "meta-2"})
			require.NoError(t, err)
			if err = recovery.Execute(ctx, plan); isInterrupted {
				require.Error(t, err)
				cluster.waitForLogMessage("meta-0", "starting a new etcd cluster with the recovered metadata")
				cluster.declareLost("meta-1", "meta-2", "--object-store", cluster.GetObjectStoreURL())
			} else {
				require.NoError(t, err)
			}
			cluster.waitForRecoveredNodes()
			unflushed.VerifyHistory()
		})
	}
}

// abandonRecovery kills meta-0 once it has the recovered metadata, of which no other node has heard. The other meta nodes are stopped.
func (c metaCluster) abandonRecovery() {
	c.KillNodes("meta-1", "meta-2")
	ctx, cancel := context.WithCancel(harness.NewContext(c.t))
	defer cancel()
	recovery := c.openRecoveryWithoutResponses(cancel)
	var plan *metarecovery.Plan
	harness.WaitUntil(c.t, "the recovery has a plan", func() bool {
		var err error
		plan, err = recovery.PlanRecovery(ctx, []string{"meta-1", "meta-2"})
		return err == nil
	})
	require.Error(c.t, recovery.Execute(ctx, plan))
	c.waitForLogMessage("meta-0", "starting a new etcd cluster with the recovered metadata")
	c.KillNodes("meta-0")
}

func TestAbandonedMetadataRecoveryYieldsToALaterOne(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	cluster.abandonRecovery()
	cluster.DeleteNodeData("meta-1", "meta-2")
	cluster.launchNodes("meta-1", "meta-2")
	cluster.declareLost(cluster.GetMetaEndpoints()[0], "--object-store", cluster.GetObjectStoreURL())
	cluster.waitForRecoveredNodes()
	unflushed := cluster.createUnflushedCollection("unflushed")

	cluster.StartNodes("meta-0")
	list, err := cluster.connectEtcd("meta-0").MemberList(harness.NewContext(t))
	require.NoError(t, err)
	require.Len(t, list.Members, 3, "meta-0 serves an etcd cluster of its own")
	cluster.verifyAllRows(unflushed)
}

// The former members serve between the recovery's reading of the manifests and the return of meta-0, as they do behind a partition.
func TestOutdatedMetadataRecoveryDeletesNoSegment(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.stopFirstMetaNode()
	cluster.KillNodes("meta-1", "meta-2")
	cluster.launchNodes("meta-0")
	cluster.abandonRecovery()
	cluster.StartNodes("meta-1", "meta-2")
	store, catalog := cluster.OpenMetadata()
	firstShard := shard.ID{Collection: catalog.GetState().CollectionsByName["test"].Id}
	cluster.load.WaitForProgress()
	cluster.loaded.Flush()
	later, err := store.GetManifest(harness.NewContext(t), firstShard)
	require.NoError(t, err)
	cluster.waitForSegmentDeletion(firstShard, later.Segments[len(later.Segments)-1:])
	cluster.createUnflushedCollection("created")

	cluster.launchNodes("meta-0")
	for _, node := range cluster.SelectNodes("flush") {
		cluster.WaitForCrash(node.Name)
		cluster.waitForLogMessage(node.Name, "has changed since the metadata was rebuilt")
	}
	keyCount := cluster.runOperation("meta-0", clientv3.OpGet("/veclog/catalog/collections/created")).Get().Count
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotZero(t, keyCount, "a committed collection is lost") })

	for _, node := range cluster.SelectNodes("log") {
		harness.WaitUntil(t, node.Name+" has registered", func() bool {
			return cluster.runOperation("meta-0", clientv3.OpGet("/veclog/catalog/live/"+node.Name)).Get().Count == 1
		})
	}
	cluster.KillNodes("meta")
	cluster.DeleteNodeData("meta")
	cluster.launchNodes("meta-0", "meta-1", "meta-2")
	cluster.declareLost("--object-store", cluster.GetObjectStoreURL())
	cluster.StartNodes("flush")
	cluster.waitForRecoveredNodes()
	cluster.verifyAllRows(unflushed)
}

// startFormerMetaNodesAlone stops every node after a recovery and a creation, and starts the two former meta nodes.
func startFormerMetaNodesAlone(t *testing.T) (_ metaCluster, created *harness.Collection) {
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.stopFirstMetaNode()
	cluster.recoverOnFirstMetaNode()
	created = cluster.createUnflushedCollection("created")
	cluster.KillNodes()
	cluster.StartNodes("meta-1", "meta-2")
	return cluster, created
}

func TestLogNodeEndsTheQuorumOfFormerMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, created := startFormerMetaNodesAlone(t)
	cluster.launchNodes("log-0", "log-1", "log-2")
	for _, name := range []string{"meta-1", "meta-2"} {
		cluster.waitForLogMessage(name, "a recovery has replaced the etcd cluster of this disk")
	}
	cluster.launchNodes("meta-0")
	cluster.StartNodes("query", "flush", "gateway")
	cluster.waitForRecoveredNodes()
	created.VerifyHistory()
}

func TestGatewayUsesNoQuorumOfFormerMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, _ := startFormerMetaNodesAlone(t)
	cluster.launchNodes("gateway-0")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout/2)
	defer cancel()
	_, err := cluster.Client.DescribeCollection(ctx, "created")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotErrorIs(t, err, client.ErrNotFound) })
}
