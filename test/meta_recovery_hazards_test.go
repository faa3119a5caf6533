package test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/metarecovery"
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
			plan, err := recovery.PlanRecovery(ctx, []string{"meta-1", "meta-2"}, nil)
			require.NoError(t, err)
			if _, err = recovery.Execute(ctx, plan); isInterrupted {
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

// abandonRecovery kills meta-0 once it has the recovered metadata, which no other node has used. The other meta nodes must not answer.
func (c metaCluster) abandonRecovery(stoppedLogNodes ...string) {
	ctx, cancel := context.WithCancel(harness.NewContext(c.t))
	defer cancel()
	recovery := c.openRecoveryWithoutResponses(cancel)
	var plan *metarecovery.Plan
	harness.WaitUntil(c.t, "the recovery has a plan", func() bool {
		var err error
		plan, err = recovery.PlanRecovery(ctx, append(stoppedLogNodes, "meta-1", "meta-2"), nil)
		return err == nil
	})
	_, err := recovery.Execute(ctx, plan)
	require.Error(c.t, err)
	c.waitForLogMessage("meta-0", "starting a new etcd cluster with the recovered metadata")
	c.KillNodes("meta-0")
}

func TestAbandonedMetadataRecoveryYieldsToALaterOne(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	cluster.KillNodes("meta-1", "meta-2")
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

// waitUntilFormerMetaNodesAreSuperseded returns once both have restarted, so that they answer no client.
func (c metaCluster) waitUntilFormerMetaNodesAreSuperseded() {
	c.t.Helper()
	for _, name := range []string{"meta-1", "meta-2"} {
		c.waitForLogMessage(name, `under a new member ID" node=`+name+` reason="a recovery has replaced the etcd cluster of this disk"`)
	}
}

// requireUnconfirmedCatalog sends single attempts to a gateway whose meta nodes have a quorum that no log node has confirmed.
func (c metaCluster) requireUnconfirmedCatalog(collectionName string) {
	c.t.Helper()
	stub := connectStub(c.t, c.Cluster)
	harness.WaitUntil(c.t, "the gateway has a quorum", func() bool {
		_, err := stub.BeginCall(newExpiringContext(c.t), &veclogv1.BeginCallRequest{})
		return err == nil
	})
	_, err := stub.SetAlias(harness.NewContext(c.t), &veclogv1.SetAliasRequest{Alias: "unconfirmed", Collection: collectionName})
	require.Equal(c.t, codes.Unavailable, status.Code(err), "%v", err)
	_, err = stub.DescribeCollection(harness.NewContext(c.t), &veclogv1.DescribeCollectionRequest{Name: collectionName})
	require.Equal(c.t, codes.Unavailable, status.Code(err), "%v", err)
}

// The former members return after an abandoned rebuild, beside a gateway and flush nodes that have not heard of it.
func TestOutdatedMetadataRecoveryDeletesNoSegment(t *testing.T) {
	t.Parallel()
	for name, restartsLogNodes := range map[string]bool{"with running log nodes": false, "with restarted log nodes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startMetaRecoveryCluster(t, 3)
			unflushed := cluster.createUnflushedCollection("unflushed")
			cluster.stopFirstMetaNode()
			cluster.KillNodes("meta-1", "meta-2")
			cluster.launchNodes("meta-0")
			cluster.abandonRecovery()

			// The former quorum lasts until a log node reaches it.
			cluster.PauseNodes("log")
			cluster.StartNodes("meta-1", "meta-2")
			cluster.requireUnconfirmedCatalog("unflushed")
			if restartsLogNodes {
				cluster.KillNodes("log")
				cluster.launchNodes("log-0", "log-1", "log-2")
			} else {
				cluster.ResumeNodes("log")
			}
			cluster.waitUntilFormerMetaNodesAreSuperseded()

			cluster.launchNodes("meta-0")
			cluster.waitForRecoveredNodes()
			cluster.verifyAllRows(unflushed)
		})
	}
}

// Paused members can continue in their Raft term.
func TestGatewayUsesNoQuorumOfResumedFormerMetaNodes(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.stopFirstMetaNode()
	_, err := cluster.Client.DescribeCollection(harness.NewContext(t), "unflushed")
	require.NoError(t, err)
	cluster.PauseNodes("meta-1", "meta-2")
	cluster.launchNodes("meta-0")
	cluster.abandonRecovery()

	cluster.PauseNodes("log")
	cluster.ResumeNodes("meta-1", "meta-2")
	cluster.requireUnconfirmedCatalog("unflushed")
	cluster.ResumeNodes("log")
	cluster.waitUntilFormerMetaNodesAreSuperseded()
	cluster.launchNodes("meta-0")
	cluster.waitForRecoveredNodes()
	unflushed.VerifyHistory()
}

func TestFormerMetaNodesNeedARepeatOfAnAbandonedRecovery(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("meta-1", "meta-2")
	cluster.abandonRecovery()
	cluster.launchNodes("meta-1", "meta-2")
	cluster.waitUntilFormerMetaNodesAreSuperseded()
	require.Contains(t, cluster.declareLost("meta-0", "--object-store", cluster.GetObjectStoreURL()), "must be rebuilt")
	cluster.waitForRecoveredNodes()
	unflushed.VerifyHistory()
}

func TestCatalogNeedsOnlyOneLogNodeAndDrainsNeedNone(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("log")
	cluster.RestartNodes("gateway", "flush")
	cluster.requireUnconfirmedCatalog("unflushed")
	stub := connectStub(t, cluster.Cluster)
	_, err := stub.GetStatus(harness.NewContext(t), &veclogv1.GetStatusRequest{})
	require.NoError(t, err)
	for _, isCanceled := range []bool{false, true} {
		_, err = stub.DrainNode(harness.NewContext(t), &veclogv1.DrainNodeRequest{Node: "flush-1", Cancel: isCanceled})
		require.NoError(t, err)
	}

	cluster.launchNodes("log-0")
	harness.WaitUntil(t, "the gateway sets an alias", func() bool {
		_, err := stub.SetAlias(harness.NewContext(t), &veclogv1.SetAliasRequest{Alias: "current", Collection: "unflushed"})
		return err == nil
	})
}

func TestGatewayWithoutLogLinksGetsItsConfirmationThroughTheMetaNodes(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.createUnflushedCollection("unflushed")
	cluster.PartitionNodes("gateway", "log")
	cluster.RestartNodes("meta")
	stub := connectStub(t, cluster.Cluster)
	harness.WaitUntil(t, "the gateway describes the collection", func() bool {
		_, err := stub.DescribeCollection(harness.NewContext(t), &veclogv1.DescribeCollectionRequest{Name: "unflushed"})
		return err == nil
	})
}

// The declaration is false for all log nodes, so that they and the former members serve on, as they do behind a partition.
func TestFlushNodesRefuseManifestsThatAFalseDeclarationHasOutdated(t *testing.T) {
	t.Parallel()
	cluster := startMetaRecoveryCluster(t, 3)
	unflushed := cluster.createUnflushedCollection("unflushed")
	cluster.stopFirstMetaNode()
	cluster.PauseNodes("log")
	cluster.KillNodes("meta-1", "meta-2")
	cluster.launchNodes("meta-0")
	cluster.abandonRecovery("log-0", "log-1", "log-2")
	cluster.ResumeNodes("log")
	cluster.StartNodes("meta-1", "meta-2")
	store, catalog := cluster.OpenMetadata()
	firstShard := shard.ID{Collection: catalog.GetState().CollectionsByName["test"].Id}
	cluster.load.WaitForProgress()
	cluster.loaded.Flush()
	later, err := store.GetManifest(harness.NewContext(t), firstShard)
	require.NoError(t, err)
	cluster.waitForSegmentDeletion(firstShard, later.Segments[len(later.Segments)-1:])

	cluster.launchNodes("meta-0")
	for _, node := range cluster.SelectNodes("flush") {
		cluster.WaitForCrash(node.Name)
		cluster.waitForLogMessage(node.Name, "has changed since the metadata was rebuilt")
	}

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

// Without a rebuild, no later meta nodes exist for which it could wait.
func TestFlushNodeExitsBesideTheOldDiskOfTheOnlyMetaNode(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), t}
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	cluster.StopNodes("meta")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	cluster.StartNodes("meta")
	// The restart on the old disk takes a few revisions itself.
	for range 100 {
		cluster.runOperation("meta-0", clientv3.OpPut(probeKey, intactValue))
	}
	cluster.createUnflushedCollection("flushed").Flush()
	cluster.KillNodes()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldCopy, directory))

	cluster.StartNodes("meta")
	cluster.launchNodes("flush-0")
	cluster.WaitForCrash("flush-0")
	cluster.waitForLogMessage("flush-0", "so the meta nodes are outdated")
}

// startFormerMetaNodesAlone stops every node after a recovery and a creation, and starts the two former meta nodes.
func startFormerMetaNodesAlone(t *testing.T) (_ metaCluster, created *harness.Collection) {
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.stopFirstMetaNode()
	cluster.recoverOnFirstMetaNode()
	created = cluster.createUnflushedCollection("created")
	// The object store then has a catalog of the new generation.
	cluster.createUnflushedCollection("flushed").Flush()
	cluster.KillNodes()
	// They start without meta-0 only before their leases of its absence expire, however long the steps above have taken.
	for _, name := range []string{"meta-1", "meta-2"} {
		if leases := cluster.readMemberState(name)["absence_leases"]; leases != nil {
			cluster.setMemberStateField(name, "absence_leases", regexp.MustCompile(`("expiry_time_ns":\s*)\d+`).ReplaceAll(leases, []byte("${1}9000000000000000000")))
		}
	}
	cluster.StartNodes("meta-1", "meta-2")
	return cluster, created
}

func TestLogNodeEndsTheQuorumOfFormerMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, created := startFormerMetaNodesAlone(t)
	cluster.launchNodes("log-0", "log-1", "log-2")
	cluster.waitUntilFormerMetaNodesAreSuperseded()
	cluster.launchNodes("meta-0")
	cluster.StartNodes("query", "flush", "gateway")
	cluster.waitForRecoveredNodes()
	created.VerifyHistory()
}

func TestGatewayUsesNoQuorumOfFormerMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, created := startFormerMetaNodesAlone(t)
	cluster.launchNodes("gateway-0")
	cluster.requireUnconfirmedCatalog("created")
	cluster.launchNodes("flush-0", "flush-1")
	cluster.waitForLogMessage("flush-0", "waiting for those of a rebuild")

	cluster.launchNodes("meta-0")
	cluster.waitUntilFormerMetaNodesAreSuperseded()
	cluster.StartNodes("log", "query")
	cluster.waitForRecoveredNodes()
	created.VerifyHistory()
}

// A mistyped name or zone would otherwise let the other log nodes vote without the only copy of a write.
func TestRebuildRefusesToDeclareARunningLogNodeLost(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{}), t}
	cluster.createUnflushedCollection("unflushed")
	cluster.KillNodes("meta-1", "meta-2")
	arguments := []string{"meta-1", "meta-2", "--object-store", cluster.GetObjectStoreURL()}
	harness.WaitUntil(t, "the declaration is refused", func() bool {
		_, err := cluster.runDeclareLost(append(arguments, "log-0")...)
		return err != nil && strings.Contains(err.Error(), "log node log-0 answers, so it is not lost")
	})
}
