package audit

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// changesAudit moves an alias along a chain of mirrored collections, under faults.
type changesAudit struct {
	t        *testing.T
	cluster  *harness.Cluster
	random   *rand.Rand
	recorder *keyRecorder
	// loadFailed is closed at the first error of a writer.
	loadFailed <-chan struct{}
	// retirements holds the feedFollower.mayBeRetired of each collection that is passed to startFeeds.
	retirements map[string]*atomic.Bool
}

// TestVersionsFeedAndMirrorUnderFaults requires that the calls through an alias are linearizable for each key across all switches,
// that no feed and no mirror undoes a change, and that each feed ends with the rows and tombstones of its collection.
func TestVersionsFeedAndMirrorUnderFaults(t *testing.T) {
	duration, seed := getRunParameters(t)
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2, ExtraFlags: map[string][]string{
		"flush": {"--target-segment-count=3", "--purge-delay=1s", "--gc-grace-period=1s"}, "log": {"--retention-time=1s"},
	}})
	schema := client.Collection{Name: "copy0", Dimension: 2, Metric: client.L2, ShardCount: 4, SealInterval: 300 * time.Millisecond, TombstoneRetention: time.Hour}
	_, err := cluster.Client.CreateCollection(t.Context(), schema)
	require.NoError(t, err)
	_, err = cluster.Client.SetAlias(t.Context(), "live", schema.Name)
	require.NoError(t, err)

	recorder := &keyRecorder{alias: "live", startTime: time.Now(), histories: map[string][]porcupine.Operation{}}
	writers, ctx := errgroup.WithContext(t.Context())
	var isStopping atomic.Bool
	defer isStopping.Store(true)
	for index := range uint64(6) {
		// Half of the clients abandon the calls that a fault delays.
		api := cluster.NewClient(client.Config{Timeout: []time.Duration{harness.Timeout, 2 * time.Second}[index%2]})
		writers.Go(func() error { return recorder.runCalls(ctx, api, rand.New(rand.NewPCG(seed, index+1)), &isStopping) })
	}
	audit := &changesAudit{t, cluster, rand.New(rand.NewPCG(seed, 0)), recorder, ctx.Done(), map[string]*atomic.Bool{}}
	finishFeeds, switchCount := audit.startFeeds(schema.Name), 0
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && ctx.Err() == nil; switchCount++ {
		finishSourceFeeds := finishFeeds
		finishFeeds = audit.switchAlias(fmt.Sprint("copy", switchCount), fmt.Sprint("copy", switchCount+1))
		finishSourceFeeds()
		require.NoError(t, cluster.Client.DropCollection(t.Context(), fmt.Sprint("copy", switchCount)))
	}
	audit.waitForCalls()
	isStopping.Store(true)
	require.NoError(t, writers.Wait())
	// This fences the abandoned writes, which could otherwise commit between two of the final reads.
	_, err = cluster.Client.DemoteCollection(t.Context(), fmt.Sprint("copy", switchCount))
	require.NoError(t, err)

	states, endTime := finishFeeds(), recorder.readClock()
	require.Subset(t, slices.Collect(maps.Keys(recorder.histories)), slices.Collect(maps.Keys(states)))
	for key, history := range recorder.histories {
		history = append(history, porcupine.Operation{Input: keyCall{operation: readKeyChange, observed: states[key]}, Call: endTime, Return: endTime})
		require.Equal(t, porcupine.Ok, porcupine.CheckOperationsTimeout(keyModel, history, harness.Timeout), "history of %s: %+v", key, history)
	}
	t.Logf("seed %d; %d switches; %d keys; %d calls succeeded and %d failed", seed, switchCount, len(states), recorder.successCount.Load(), recorder.failureCount.Load())
}

// startFeeds follows a collection in two parts. finishFeeds requires that it accepts no more writes, and returns its states.
func (a *changesAudit) startFeeds(name string) (finishFeeds func() map[string]keyState) {
	var followers errgroup.Group
	var isStopping, mayBeRetired atomic.Bool
	a.retirements[name] = &mayBeRetired
	replicas := []*feedReplica{newFeedReplica(), newFeedReplica()}
	for part, replica := range replicas {
		query := client.ChangesQuery{Part: part, PartCount: 2, Wait: 100 * time.Millisecond}
		follower := feedFollower{name: name, query: query, replica: replica, mayBeRetired: &mayBeRetired}
		api, random := a.cluster.NewClient(client.Config{}), rand.New(rand.NewPCG(a.random.Uint64(), 0))
		followers.Go(func() error { return follower.followFeed(a.t.Context(), api, random, &isStopping) })
	}
	return func() map[string]keyState {
		isStopping.Store(true)
		require.NoError(a.t, followers.Wait())
		states, complete := replicas[0].states, feedFollower{name: name, replica: newFeedReplica(), mayBeRetired: &mayBeRetired}
		maps.Copy(states, replicas[1].states)
		require.NoError(a.t, complete.followFeed(a.t.Context(), a.cluster.Client, a.random, &isStopping))
		require.Equal(a.t, complete.replica.states, states, "the followers of %s differ from a new consumer", name)
		scanned := maps.Clone(states)
		maps.DeleteFunc(scanned, func(_ string, state keyState) bool { return state.isLive() })
		for page, err := range a.cluster.Client.ScanPages(a.t.Context(), name, client.ScanQuery{IncludeVector: true}, client.WithStrongConsistency()) {
			require.NoError(a.t, err)
			for _, row := range page.Rows {
				scanned[row.Key] = parseKeyState(row)
			}
		}
		require.Equal(a.t, scanned, states, "the followers of %s differ from a scan", name)
		return states
	}
}

// switchAlias mirrors source, with mirrors that are killed or paused, and ends with a switch. It returns the result of startFeeds for target.
func (a *changesAudit) switchAlias(source, target string) (finishFeeds func() map[string]keyState) {
	arguments := []string{"mirror", source, target, "--shard-count", fmt.Sprint(2 + a.random.IntN(7)), "--address", strings.Join(a.cluster.GetGRPCAddresses(), ",")}
	var mirrors []*exec.Cmd
	startMirror := func(flags ...string) {
		command := exec.CommandContext(a.t.Context(), harness.GetBinary(a.t), append(slices.Clip(arguments), flags...)...)
		require.NoError(a.t, command.Start())
		mirrors = append(mirrors, command)
	}
	// An earlier mirror may have exited, because a later one has taken over.
	signalMirrors := func(signal syscall.Signal) {
		for _, command := range mirrors {
			_ = command.Process.Signal(signal)
		}
	}
	interruptMirrors := func() { signalMirrors([]syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[a.random.IntN(2)]) }

	startMirror()
	harness.WaitUntil(a.t, "the target exists", func() bool {
		_, err := a.cluster.Client.DescribeCollection(a.t.Context(), target)
		return err == nil
	})
	finishFeeds = a.startFeeds(target)
	// The source is writable until the switch below, so a strong page of it is a linearizable read.
	var isSwitching atomic.Bool
	var reader errgroup.Group
	strong, random := feedFollower{name: source, recorder: a.recorder, replica: newFeedReplica()}, rand.New(rand.NewPCG(a.random.Uint64(), 0))
	reader.Go(func() error { return strong.followFeed(a.t.Context(), a.cluster.Client, random, &isSwitching) })
	a.injectFault(func() {})
	interruptMirrors()
	startMirror()
	a.injectFault(func() { signalMirrors(syscall.SIGCONT) })
	signalMirrors(syscall.SIGKILL)
	isSwitching.Store(true)
	require.NoError(a.t, reader.Wait())

	a.retirements[source].Store(true)
	a.injectFault(func() {
		startMirror("--switch-alias", "live")
		awaitedMode := []client.WriteMode{client.Fenced, client.Retired}[a.random.IntN(2)]
		for deadline := time.Now().Add(maxFaultDuration); time.Now().Before(deadline); time.Sleep(keyCallInterval) {
			if described, _ := a.cluster.Client.DescribeCollection(a.t.Context(), source); slices.Contains([]client.WriteMode{awaitedMode, client.Retired}, described.WriteState.Mode) {
				break
			}
		}
		interruptMirrors()
	})
	output, err := harness.RunCommand(a.t, append(arguments, "--switch-alias", "live", "--fence-timeout", harness.Timeout.String())...)
	require.NoError(a.t, err, output)
	signalMirrors(syscall.SIGCONT)
	a.waitForCalls()
	for _, command := range mirrors {
		_ = errors.Join(command.Process.Kill(), command.Wait())
	}
	return finishFeeds
}

func (a *changesAudit) waitForCalls() {
	expectedCount := a.recorder.successCount.Load() + 100
	harness.WaitUntil(a.t, "100 more calls succeed", func() bool {
		select {
		case <-a.loadFailed:
			return true
		default:
			return a.recorder.successCount.Load() >= expectedCount
		}
	})
}

// injectFault runs duringFault while one random fault lasts.
func (a *changesAudit) injectFault(duringFault func()) {
	injectNodeFault(a.t, a.cluster, a.random, a.cluster.Nodes(), duringFault)
}
