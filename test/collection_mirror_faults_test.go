package test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// smallClusterConfig is for the tests that run two clusters.
var smallClusterConfig = devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1}

func TestReshardingUnderLoadAndFaultsLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	_, err := c.Client.CreateIndex(t.Context(), "v1", client.IndexOptions{TargetRecall: 0.9})
	require.NoError(t, err)
	_, err = c.Client.CreateTextIndex(t.Context(), "v1", client.TextIndexOptions{Attributes: []string{"title"}, Language: "none"})
	require.NoError(t, err)
	load := startRevisionLoad(t, c.NewClient(client.Config{}), "photos")
	load.waitForWrites()

	follow := []string{"photos", "v2", "--shard-count", "256"}
	killed := startMirror(t, c, follow...)
	killed.waitUntilCaughtUp()
	stopTargetWatch, stopAliasWatch := watchRevisions(t, c.NewClient(client.Config{}), "v2"), watchRevisions(t, c.NewClient(client.Config{}), "photos")
	load.waitForWrites()
	killed.kill()

	paused := startMirror(t, c, follow...)
	paused.waitUntilCaughtUp()
	c.RestartNodes("log-0", "query-0")
	c.PauseNodes("gateway-1")
	load.waitForWrites()
	paused.sendSignal(syscall.SIGSTOP)
	second := startMirror(t, c, follow...)
	second.waitUntilCaughtUp()
	c.ResumeNodes("gateway-1")
	paused.sendSignal(syscall.SIGCONT)
	require.ErrorContains(t, paused.waitForExit(), "another mirror has taken it over")
	c.IsolateNode("log-1")
	load.waitForWrites()
	second.waitUntilCaughtUp()
	c.ClearFaults()

	switching := append(follow, "--switch-alias", "photos")
	interrupted := startMirror(t, c, switching...)
	harness.WaitUntil(t, "the source is fenced", func() bool { return describeCollection(t, c.Client, "v1").WriteState.Mode != client.Writable })
	interrupted.kill()
	c.RestartNodes("log-2")
	require.NoError(t, startMirror(t, c, switching...).waitForExit())
	require.Error(t, second.waitForExit())
	load.waitForWrites()

	expected := load.stop()
	stopTargetWatch()
	stopAliasWatch()
	require.Equal(t, expected, scanRowsByKey(t, c.Client, "photos"))
	target := describeCollection(t, c.Client, "photos")
	require.Equal(t, []any{"v2", 256, client.Writable}, []any{target.Name, target.ShardCount, target.WriteState.Mode})
	require.Equal(t, client.Retired, describeCollection(t, c.Client, "v1").WriteState.Mode)
	index, err := c.Client.DescribeIndex(t.Context(), "v2")
	require.NoError(t, err)
	require.Equal(t, 0.9, index.TargetRecall)
	textIndex, err := c.Client.DescribeTextIndex(t.Context(), "v2")
	require.NoError(t, err)
	require.Equal(t, client.TextIndex{State: client.IndexReady, Attributes: []string{"title"}, Language: "none", Progress: 1}, textIndex)
	require.NoError(t, startMirror(t, c, switching...).waitForExit(), "a repeated switch succeeds")
	require.NoError(t, startMirror(t, c, "v1", "v2", "--switch-alias", "photos").waitForExit())
	require.Equal(t, expected, scanRowsByKey(t, c.Client, "photos"))
}

// Unlike the clients, a plain caller sends no expected_id, and relies on the status alone.
func TestPlainWritersGetOnlyRetryableErrorsDuringSwitches(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "v0")
	setAlias(t, c.Client, "photos", "v0")
	connection, err := grpc.NewClient(c.GetGRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	var writers errgroup.Group
	var keyCount atomic.Int64
	var isStopping atomic.Bool
	defer isStopping.Store(true)
	for range 8 {
		writers.Go(func() error {
			for !isStopping.Load() {
				key := fmt.Sprint("key-", keyCount.Add(1))
				request := &veclogv1.InsertRequest{Collection: "photos", RequestId: key, Rows: []*veclogv1.Row{{Key: key, Vector: []float32{1, 1}}}}
				for code := codes.Unavailable; code != codes.OK; time.Sleep(2 * time.Millisecond) {
					_, err := veclogv1.NewVeclogClient(connection).Insert(t.Context(), request)
					if code = status.Code(err); !slices.Contains([]codes.Code{codes.OK, codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted}, code) {
						return err
					}
				}
			}
			return nil
		})
	}
	for _, target := range []string{"v1", "v2", "v3"} {
		require.NoError(t, startMirror(t, c, "photos", target, "--switch-alias", "photos").waitForExit())
	}
	isStopping.Store(true)
	require.NoError(t, writers.Wait())
	require.Len(t, scanRowsByKey(t, c.Client, "photos"), int(keyCount.Load()))
}

func TestFailoverLosesOnlyWritesWithinTheLag(t *testing.T) {
	t.Parallel()
	primary, standby := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, primary.Client, "photos")
	load := startRevisionLoad(t, primary.NewClient(client.Config{}), "photos")
	mirror := startMirror(t, primary, "photos", "photos", "--target-address", joinAddresses(standby))
	mirror.waitUntilCaughtUp()
	stopWatch := watchRevisions(t, standby.NewClient(client.Config{}), "photos")
	for _, cluster := range []*harness.Cluster{standby, primary} {
		cluster.RestartNodes()
		load.waitForWrites()
		mirror.waitUntilCaughtUp()
	}

	primary.KillNodes()
	load.abort()
	copiedTime := mirror.readCopiedTime()
	mirror.sendSignal(syscall.SIGSTOP)
	_, err := standby.RunCommand("collection", "promote", "photos")
	require.NoError(t, err)
	stopWatch()
	expected := scanRowsByKey(t, standby.Client, "photos")
	load.requireRecentRows(expected, copiedTime)

	// The former primary returns, and accepts a write from a client that has missed the failover.
	expected["after-failover"] = client.Row{Key: "after-failover", Vector: []float32{1, 2}, Attributes: map[string]any{"a": true}}
	insertRows(t, standby.Client, "photos", expected["after-failover"])
	primary.StartNodes()
	insertRows(t, primary.Client, "photos", client.Row{Key: "lost", Vector: []float32{3, 4}})
	mirror.sendSignal(syscall.SIGCONT)
	require.ErrorContains(t, mirror.waitForExit(), "was promoted")
	require.ErrorContains(t, startMirror(t, primary, "photos", "photos", "--target-address", joinAddresses(standby)).waitForExit(), "has been promoted")
	require.Equal(t, expected, scanRowsByKey(t, standby.Client, "photos"))

	failback := []string{"photos", "photos", "--target-address", joinAddresses(primary), "--switch-alias", "live"}
	require.ErrorContains(t, startMirror(t, standby, failback...).waitForExit(), "veclog collection demote")
	_, err = primary.RunCommand("collection", "demote", "photos")
	require.NoError(t, err)
	require.NoError(t, startMirror(t, standby, failback...).waitForExit())
	require.Equal(t, expected, scanRowsByKey(t, primary.Client, "live"))
	_, err = standby.Client.Delete(t.Context(), "photos", []string{"after-failover"})
	require.ErrorContains(t, err, "is retired")
	insertRows(t, primary.Client, "live", client.Row{Key: "after-failback", Vector: []float32{5, 6}})
}

func TestSwitchThatCannotFinishIsCanceled(t *testing.T) {
	t.Parallel()
	source, target := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, source.Client, "photos")
	load := startRevisionLoad(t, source.NewClient(client.Config{}), "photos")
	switching := []string{"photos", "copy", "--target-address", joinAddresses(target), "--switch-alias", "live"}
	proxy := startCallGate(t, source)
	startBlockedSwitch := func() *mirrorProcess {
		proxy.holdNextCall(func(request any) bool {
			change, isChange := request.(*veclogv1.SetWriteStateRequest)
			return isChange && change.Mode == string(client.Retired)
		})
		process := startMirrorAt(t, proxy.address, switching...)
		proxy.waitForHeldCall()
		require.Equal(t, client.Fenced, describeCollection(t, source.Client, "photos").WriteState.Mode)
		return process
	}

	interrupted := startBlockedSwitch()
	interrupted.sendSignal(syscall.SIGINT)
	require.ErrorContains(t, interrupted.waitForExit(), "the switch is canceled")
	load.waitForWrites()
	require.Error(t, proxy.releaseHeldCall(), "the delayed retirement is refused")

	overruled := startBlockedSwitch()
	output, err := source.RunCommand("collection", "promote", "photos")
	require.NoError(t, err)
	require.Contains(t, output, "is writable")
	load.waitForWrites()
	require.Error(t, proxy.releaseHeldCall(), "the retirement is refused")
	require.Error(t, overruled.waitForExit())

	// One part of the feed stalls under the fence, so the target may lack its last writes.
	stalling := startCallGate(t, source)
	var isFenced atomic.Bool
	stalling.holdNextCall(func(request any) bool {
		if _, isChange := request.(*veclogv1.SetWriteStateRequest); isChange {
			isFenced.Store(true)
		}
		_, isRead := request.(*veclogv1.ChangesRequest)
		return isRead && isFenced.Load()
	})
	require.ErrorContains(t, startMirrorAt(t, stalling.address, append(switching, "--fence-timeout", "3s")...).waitForExit(), "within --fence-timeout 3s")
	load.waitForWrites()
	_, err = target.Client.DescribeCollection(t.Context(), "live")
	require.ErrorIs(t, err, client.ErrNotFound)

	expected := load.stop()
	killed := startBlockedSwitch()
	killed.kill()
	require.NoError(t, proxy.releaseHeldCall())
	_, err = source.RunCommand("collection", "promote", "photos")
	require.ErrorContains(t, err, "is retired")
	require.NoError(t, startMirror(t, source, switching...).waitForExit())
	require.Equal(t, expected, scanRowsByKey(t, target.Client, "live"))
}

func TestDelayedWriteOfAnEarlierMirrorUndoesNothing(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	proxy := startCallGate(t, c)
	delayRow := func(value float32) {
		proxy.holdNextCall(func(request any) bool {
			_, isInsert := request.(*veclogv1.InsertRequest)
			return isInsert
		})
		// The large attribute keeps the write off the client's write stream.
		padding := map[string]any{"padding": strings.Repeat("x", 15_000)}
		insertRows(t, c.Client, "source", client.Row{Key: "a", Vector: []float32{value, 0}, Attributes: padding}, client.Row{Key: "b", Vector: []float32{value, 0}, Attributes: padding})
		mirror := startMirror(t, c, "source", "target", "--target-address", proxy.address, "--parallel", "1")
		proxy.waitForHeldCall()
		mirror.kill()
	}

	delayRow(1)
	insertRows(t, c.Client, "source", client.Row{Key: "a", Vector: []float32{2, 0}})
	_, err := c.Client.Delete(t.Context(), "source", []string{"b"})
	require.NoError(t, err)
	require.NoError(t, startMirror(t, c, "source", "target", "--until-caught-up").waitForExit())
	require.ErrorContains(t, proxy.releaseHeldCall(), "write fence")
	expected := scanRowsByKey(t, c.Client, "source")
	require.Equal(t, expected, scanRowsByKey(t, c.Client, "target"))

	delayRow(3)
	_, err = c.Client.PromoteCollection(t.Context(), "target", false)
	require.NoError(t, err)
	require.ErrorContains(t, proxy.releaseHeldCall(), "write fence")
	require.Equal(t, expected, scanRowsByKey(t, c.Client, "target"))
}
