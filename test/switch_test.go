package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func isSwitchCommit(request any) bool {
	commit, isCommit := request.(*veclogv1.CompleteSwitchRequest)
	return isCommit && !commit.ValidateOnly
}

// startAliasedSource returns a cluster whose alias "photos" names the collection "v1".
func startAliasedSource(t *testing.T) (*harness.Cluster, client.Collection) {
	c := harness.StartCluster(t, smallClusterConfig)
	source := createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	return c, source
}

func switchAlias(t *testing.T, c *harness.Cluster, source, target string, flags ...string) {
	require.NoError(t, startMirror(t, c, append(flags, source, target, "--switch-alias", "photos")...).waitForExit())
}

func TestSwitchMovesEveryAliasAndEndsTheReadsOfItsSource(t *testing.T) {
	t.Parallel()
	c, source := startAliasedSource(t)
	ctx := harness.NewContext(t)
	setAlias(t, c.Client, "catalog", "v1")
	insertRows(t, c.Client, "photos", buildNumberedRows("key-", 20)...)
	firstPage, err := c.Client.Scan(ctx, "photos", client.ScanQuery{Limit: 1})
	require.NoError(t, err)
	require.ErrorContains(t, startMirror(t, c, "v1", "v2", "--switch-alias", "photo").waitForExit(), `expected one of the source's aliases ["catalog" "photos"]`)
	require.Zero(t, describeCollection(t, c.Client, "v1").WriteState.Epoch, "the source was fenced before the refusal")

	switchAlias(t, c, "v1", "v2")
	successor := describeCollection(t, c.Client, "catalog")
	require.Equal(t, []any{"v2", []string{source.ID}}, []any{successor.Name, successor.PredecessorIDs})
	require.Equal(t, successor.WriteState.Epoch, describeCollection(t, c.Client, "v1").WriteState.Epoch, "one transaction changes both")
	_, err = c.Client.Scan(ctx, "photos", client.ScanQuery{Cursor: firstPage.NextCursor})
	require.ErrorIs(t, err, client.ErrNotFound)
	_, err = c.Client.Count(ctx, "photos", client.WithExpectedID(source.ID))
	require.ErrorIs(t, err, client.ErrNotFound)

	page, err := c.Client.Changes(ctx, "v1", client.ChangesQuery{}, client.WithStrongConsistency())
	require.NoError(t, err)
	require.Equal(t, []any{20, false}, []any{len(page.Changes), page.IsCaughtUp})
	_, err = c.Client.Changes(ctx, "v1", client.ChangesQuery{Cursor: page.NextCursor})
	require.ErrorContains(t, err, "is retired")
}

func TestSwitchFlushesItsTargetBeforeItCommits(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	_, err := c.Client.CreateCollection(t.Context(), client.Collection{
		Name: "v1", Dimension: 2, Metric: client.L2, ShardCount: 2, SealInterval: time.Hour, TombstoneRetention: time.Hour,
	})
	require.NoError(t, err)
	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		change, isChange := request.(*veclogv1.SetWriteStateRequest)
		return isChange && change.Mode == string(client.Fenced)
	})
	switching := startMirrorAt(t, proxy.address, "v1", "v2", "--switch-alias", "photos")
	proxy.waitForHeldCall()
	insertRows(t, c.Client, "v1", buildNumberedRows("key-", 20)...)
	requireCommand(t, c, "flush", "v1")
	releaseFence := <-proxy.held
	proxy.holdNextCall(isSwitchCommit)
	require.NoError(t, releaseFence())
	proxy.waitForHeldCall()
	shards, err := c.Client.ListShards(t.Context(), "v2")
	require.NoError(t, err)
	require.Equal(t, uint64(20), shards[0].Checkpoint+shards[1].Checkpoint)
	require.NoError(t, cmp.Or(proxy.releaseHeldCall(), switching.waitForExit()))
}

func TestClusterEndsTheFenceOfAKilledSwitch(t *testing.T) {
	t.Parallel()
	c, source := startAliasedSource(t)
	target := setWriteMode(t, c.Client, createMirrorSource(t, c.Client, "v2").Name, client.Standby, source)
	var err error
	source.WriteState, err = c.Client.SetWriteState(t.Context(), &veclogv1.SetWriteStateRequest{
		Collection: "v1", Mode: string(client.Fenced), Peer: target.Name, PeerId: target.ID, FenceTimeout: durationpb.New(3 * time.Second),
	})
	require.NoError(t, err)
	insertRows(t, c.Client, "photos", buildNumberedRows("key-", 1)...)
	_, err = c.Client.CompleteSwitch(t.Context(), buildSwitchRequest(source, target, "photos"))
	require.ErrorIs(t, err, client.ErrConflict)
	require.Equal(t, source.ID, describeCollection(t, c.Client, "photos").ID)
}

func TestCanceledSwitchKeepsTheDemotionOfItsSource(t *testing.T) {
	t.Parallel()
	c, _ := startAliasedSource(t)
	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		change, _ := request.(*veclogv1.SetWriteStateRequest)
		return change.GetMode() == string(client.Fenced)
	})
	command := startMirrorAt(t, proxy.address, "v1", "v2", "--switch-alias", "photos")
	proxy.waitForHeldCall()
	requireCommand(t, c, "collection", "demote", "v1")
	require.Error(t, proxy.releaseHeldCall())
	require.Error(t, command.waitForExit())
	require.Equal(t, client.Standby, describeCollection(t, c.Client, "v1").WriteState.Mode)
}

func TestMoveCompletesBesideARestartedMirrorButNotAfterAForcedPromotion(t *testing.T) {
	t.Parallel()
	old, next := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	proxy := startCallGate(t, next)
	// startMove returns between the retirement of the source and the promotion of the target.
	startMove := func(name string) (move, restarted *mirrorProcess) {
		createMirrorSource(t, old.Client, name)
		proxy.holdNextCall(isSwitchCommit)
		move = startMirror(t, old, name, name, "--target-address", proxy.address, "--switch-alias", name)
		proxy.waitForHeldCall()
		return move, startMirror(t, old, name, name, "--target-address", joinAddresses(next))
	}
	move, restarted := startMove("first")
	require.ErrorContains(t, restarted.waitForExit(), "is retired")
	require.Contains(t, listProblems(t, old.Client), "collection first is retired, and its successor first is not known to be promoted")
	require.NoError(t, cmp.Or(proxy.releaseHeldCall(), move.waitForExit()))
	insertRows(t, next.Client, "first", buildNumberedRows("key-", 1)...)
	require.NotContains(t, listProblems(t, old.Client), "retired")
	_, err := old.Client.Count(t.Context(), "first")
	require.ErrorContains(t, err, "is retired", "this was the name of the applications")

	move, _ = startMove("second")
	requireCommand(t, old, "collection", "promote", "second", "--force")
	// The held attempt is refused for its epoch, so the command reads both states again.
	setWriteMode(t, next.Client, "second", client.Standby, client.Collection{})
	require.Error(t, proxy.releaseHeldCall())
	require.ErrorContains(t, move.waitForExit(), "which cancels the switch")
	require.Equal(t, client.Standby, describeCollection(t, next.Client, "second").WriteState.Mode)
}

func TestLateChangeOfAWriteStateLeavesTheNextTargetOfItsAlias(t *testing.T) {
	t.Parallel()
	c, _ := startAliasedSource(t)
	createMirrorSource(t, c.Client, "v2")
	stub := dialGateway(t, c)
	begun, err := stub.BeginCall(t.Context(), &veclogv1.BeginCallRequest{})
	require.NoError(t, err)
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), veclogv1.CallIDKey, begun.CallId)
	request := &veclogv1.SetWriteStateRequest{Collection: "photos", Mode: string(client.Standby)}
	first, err := stub.SetWriteState(ctx, request)
	require.NoError(t, err)
	setAlias(t, c.Client, "photos", "v2")
	late, err := stub.SetWriteState(ctx, request)
	require.NoError(t, err)
	require.Equal(t, first.Epoch, late.Epoch)
	_, err = c.Client.Insert(t.Context(), "photos", buildNumberedRows("key-", 20), client.WithoutRetries())
	require.NoError(t, err)

	// This attempt has not taken effect when its command is killed.
	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		_, isChange := request.(*veclogv1.SetWriteStateRequest)
		return isChange
	})
	abandonedCtx, cancel := context.WithCancel(t.Context())
	api := c.NewClient(client.Config{Addresses: []string{proxy.address}})
	go func() { _, _ = api.PromoteCollection(abandonedCtx, "v1", false) }()
	proxy.waitForHeldCall()
	cancel()
	requireCommand(t, c, "collection", "demote", "v1")
	require.Equal(t, codes.AlreadyExists, status.Code(proxy.releaseHeldCall()))
}

func dialGateway(t *testing.T, c *harness.Cluster) veclogv1.VeclogClient {
	return veclogv1.NewVeclogClient(startCallGate(t, c).gateway)
}

func TestResendAppliesOnceAcrossSwitches(t *testing.T) {
	t.Parallel()
	c, _ := startAliasedSource(t)
	ctx := harness.NewContext(t)
	insertRows(t, c.Client, "photos", client.Row{Key: "updated", Vector: []float32{1, 1}})
	sendMessages := func() {
		_, insertErr := c.Client.Insert(ctx, "photos", buildNumberedRows("removed-", 20), client.WithRequestID("insert"))
		_, updateErr := c.Client.Update(ctx, "photos", []client.RowUpdate{{Key: "updated", Set: map[string]any{"a": 1}}}, client.WithRequestID("update"))
		_, deleteErr := c.Client.Delete(ctx, "photos", []string{"uploaded"}, client.WithRequestID("delete"))
		_, filterErr := c.Client.DeleteByFilter(ctx, "photos", `key == "uploaded"`, client.WithRequestID("filter"))
		require.NoError(t, cmp.Or(insertErr, updateErr, deleteErr, filterErr))
	}
	sendMessages()
	_, err := c.Client.DeleteByFilter(ctx, "photos", `key != ""`)
	require.NoError(t, err)
	insertRows(t, c.Client, "photos", client.Row{Key: "uploaded", Vector: []float32{1, 1}}, client.Row{Key: "updated", Vector: []float32{2, 2}})
	expected := scanRowsByKey(t, c.Client, "photos")
	for index := 1; index <= 2; index++ {
		switchAlias(t, c, fmt.Sprint("v", index), fmt.Sprint("v", index+1), "--shard-count", fmt.Sprint(2+index))
		sendMessages()
		require.Equal(t, expected, scanRowsByKey(t, c.Client, "photos"))
	}
	_, err = c.Client.Insert(ctx, "photos", buildNumberedRows("new-", 20), client.WithRequestID("new"))
	require.NoError(t, err)
	require.Len(t, scanRowsByKey(t, c.Client, "photos"), 22)
}

func TestResendAppliesOnceAfterThePurgeOfItsSource(t *testing.T) {
	t.Parallel()
	c, _ := startAliasedSource(t)
	send := func() {
		_, err := c.Client.Insert(t.Context(), "photos", buildNumberedRows("key-", 1), client.WithRequestID("insert"))
		require.NoError(t, err)
	}
	send()
	requireCommand(t, c, "delete", "photos", "key-0")
	switchAlias(t, c, "v1", "v2")
	requireCommand(t, c, "collection", "drop", "v1", "--purge")
	send()
	rows := scanRowsByKey(t, c.Client, "photos")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, rows) })
}

func TestLateWriteUndoesNoTakedownAfterASwitchBack(t *testing.T) {
	t.Parallel()
	c, source := startAliasedSource(t)
	ctx, stub := harness.NewContext(t), dialGateway(t, c)
	issued, err := stub.GetWriteTicket(ctx, &veclogv1.GetWriteTicketRequest{})
	require.NoError(t, err)
	switchAlias(t, c, "v1", "v2")
	requireCommand(t, c, "collection", "demote", "v1")
	switchAlias(t, c, "v2", "v1")
	insertRows(t, c.Client, "photos", client.Row{Key: "later", Vector: []float32{1, 1}})
	c.RestartNodes("log-0")

	insert := &veclogv1.InsertRequest{
		Collection: "photos", ExpectedId: source.ID, WriteTicket: issued.WriteTicket, Rows: []*veclogv1.Row{{Key: "late", Vector: []float32{1, 1}}},
		Producer: &veclogv1.Producer{Id: []byte("0123456789abcdef"), Sequence: 1},
	}
	_, err = stub.Insert(ctx, insert)
	require.ErrorContains(t, err, "a mirror has replaced the collection's rows")
	require.ErrorContains(t, err, "write_ticket has expired", "a caller that is still running gets a new ticket")
	_, err = stub.Delete(ctx, &veclogv1.DeleteRequest{Collection: "photos", ExpectedId: source.ID, WriteTicket: issued.WriteTicket, RequestId: "a", Filter: "true"})
	require.ErrorContains(t, err, "a mirror has replaced the collection's rows")
	require.Equal(t, []string{"later"}, slices.Collect(maps.Keys(scanRowsByKey(t, c.Client, "photos"))))
}

func TestSwitchBesideALostZoneIsRefusedBeforeItsFence(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 5, GatewayCount: 2, QueryNodeCount: 1, FlushNodeCount: 1})
	c.KillNodes("log-3", "log-4", "gateway-1")
	api := c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]})
	harness.WaitUntil(t, "the nodes have lost their leases", func() bool { return c.SumMetric("meta", "veclog_cluster_node_live") == 7 })
	source, target := createMirrorSource(t, api, "v1"), createMirrorSource(t, api, "v2")
	// The alias is stored, although its call cannot complete.
	aliasCtx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = api.SetAlias(aliasCtx, "photos", "v1") }()
	harness.WaitUntil(t, "the alias exists", func() bool {
		aliases, _ := api.ListAliases(t.Context())
		return len(aliases) > 0
	})
	require.ErrorContains(t, startMirrorAt(t, c.GetGRPCAddresses()[0], source.Name, target.Name, "--switch-alias", "photos").waitForExit(), "no alias can be switched")
	require.Zero(t, describeCollection(t, api, "v1").WriteState.Epoch)
}

func TestSwitchNeedsTheScopeOfEveryNameThatItChanges(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	source, target := createMirrorSource(t, c.Client, "v1"), createMirrorSource(t, c.Client, "team_v2")
	setAlias(t, c.Client, "photos", "v1")
	key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "admin", "--collections", "photos,team*")
	require.NoError(t, err)
	scoped := c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		_, err := scoped.ListCollections(t.Context())
		return err == nil
	})
	_, err = scoped.SetWriteState(t.Context(), &veclogv1.SetWriteStateRequest{Collection: "photos", Mode: "writable", SwitchAlias: "team_copy"})
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = scoped.CompleteSwitch(t.Context(), buildSwitchRequest(target, client.Collection{Name: "photos"}, "team_copy"))
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = scoped.CompleteSwitch(t.Context(), buildSwitchRequest(source, target, "photos"))
	require.ErrorIs(t, err, client.ErrAccessDenied)
}

func TestResendWritesOnlyTheRowsThatTheSourceHasNotCommitted(t *testing.T) {
	t.Parallel()
	config := smallClusterConfig
	config.LogNodeCount, config.ExtraFlags = 2, map[string][]string{"meta": {"--log-replicas=1"}}
	c := harness.StartCluster(t, config)
	createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	c.KillNodes("log-1")
	rows, requestID, attemptCount := buildNumberedRows("key-", 50), "", 0
	api := c.NewClient(client.Config{Timeout: time.Second})
	// An ID whose binding belongs to the stopped node writes no row.
	harness.WaitUntil(t, "a write commits in only some shards", func() bool {
		attemptCount++
		requestID = fmt.Sprint("call-", attemptCount)
		_, err := api.Insert(t.Context(), "photos", rows, client.WithRequestID(requestID), client.WithoutRetries())
		failure, _ := errors.AsType[*client.Error](err)
		return failure != nil && failure.Position != "" && len(failure.RefusedRows)+len(failure.UnknownRows) < len(rows)
	})
	c.StartNodes("log-1")
	committed := scanRowsByKey(t, c.Client, "photos")
	require.True(t, len(committed) > 0 && len(committed) < len(rows), "%d rows have committed", len(committed))
	_, err := c.Client.Delete(t.Context(), "photos", slices.Collect(maps.Keys(committed)))
	require.NoError(t, err)

	switchAlias(t, c, "v1", "v2", "--shard-count", "3")
	_, err = c.Client.Insert(t.Context(), "photos", rows, client.WithRequestID(requestID))
	require.NoError(t, err)
	expected := map[string]client.Row{}
	for _, row := range rows {
		if _, isCommitted := committed[row.Key]; !isCommitted {
			expected[row.Key] = row
		}
	}
	require.True(t, maps.EqualFunc(expected, scanRowsByKey(t, c.Client, "photos"), func(a, b client.Row) bool { return slices.Equal(a.Vector, b.Vector) }))
}
