package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func TestNodesBecomeDeadAfterTheirDelayAndOutsideAGracePeriod(t *testing.T) {
	state := &metastore.CatalogState{Nodes: map[string]*metapb.Node{
		"flush-0": {Name: "flush-0", Role: metapb.RoleFlush},
		"log-0":   {Name: "log-0", Role: metapb.RoleLog},
	}}
	tracker := newLivenessTracker(time.Unix(0, 0), 10*time.Second)
	requireLiveness := func(second int64, expectedFlush, expectedLog placement.Liveness) {
		t.Helper()
		nodes := tracker.classifyNodes(state, time.Unix(second, 0))
		require.Equal(t, expectedFlush, nodes[metapb.RoleFlush][0].Liveness)
		require.Equal(t, expectedLog, nodes[metapb.RoleLog][0].Liveness)
	}
	requireLiveness(0, placement.Suspect, placement.Suspect)
	requireLiveness(2, placement.Suspect, placement.Suspect)
	requireLiveness(3, placement.Dead, placement.Suspect)
	tracker.startGracePeriod(time.Unix(9, 0))
	requireLiveness(11, placement.Dead, placement.Suspect)
	requireLiveness(12, placement.Dead, placement.Dead)

	state.LiveNodes = map[string]bool{"flush-0": true, "log-0": true}
	requireLiveness(13, placement.Live, placement.Live)
	state.LiveNodes = nil
	requireLiveness(14, placement.Suspect, placement.Suspect)
	requireLiveness(23, placement.Dead, placement.Suspect)
}

func TestReplacementDelayOfAQueryNodeFollowsTheSizeOfItsSegments(t *testing.T) {
	state := &metastore.CatalogState{Nodes: map[string]*metapb.Node{}, Placements: map[uint64]*metapb.Placement{1: {}}}
	manifests := map[uint32]manifest.Manifest{}
	for index, size := range []int64{1e6, 20e9, 289e9} {
		name := string(rune('a' + index))
		state.Nodes[name] = &metapb.Node{Name: name, Role: metapb.RoleQuery}
		state.Placements[1].Shards = append(state.Placements[1].Shards, &metapb.ShardPlacement{QueryNodes: []string{name, "mirror"}})
		manifests[uint32(index)] = manifest.Manifest{Segments: []manifest.Segment{{Size: size / 2}, {Size: size / 2}}}
	}
	tracker, readCount := newLivenessTracker(time.Unix(0, 0), DefaultConfig().ReplacementDelay), 0
	downSeconds, deadSeconds := map[string]int64{}, map[string]int64{}
	for second := range int64(700) {
		require.NoError(t, tracker.measureAbsentQueryNodes(t.Context(), state, time.Unix(second, 0), func(_ context.Context, onManifest func(shard.ID, manifest.Manifest)) error {
			readCount++
			for index, current := range manifests {
				onManifest(shard.ID{Collection: 1, Index: index}, current)
				onManifest(shard.ID{Collection: 2, Index: index}, current) // This collection has no placement.
			}
			return nil
		}))
		for _, node := range tracker.classifyNodes(state, time.Unix(second, 0))[metapb.RoleQuery] {
			if !node.IsDown {
				downSeconds[node.Name] = second + 1
			}
			if node.Liveness != placement.Dead {
				deadSeconds[node.Name] = second + 1
			}
		}
	}
	require.Equal(t, map[string]int64{"a": 3, "b": 3, "c": 3}, downSeconds)
	require.Equal(t, map[string]int64{"a": 10, "b": 100, "c": 600}, deadSeconds)
	require.Equal(t, 1, readCount)
}

func TestDropNeedsAMajorityBeforeAndAfterAMove(t *testing.T) {
	group := &metapb.GroupPlacement{Nodes: []string{"b", "c", "d"}}
	current := &metapb.Placement{Groups: []*metapb.GroupPlacement{group}}
	require.True(t, hasConfirmedMajorities(nil, nil))
	require.False(t, hasConfirmedMajorities(current, map[string]bool{"a": true, "b": true}))
	require.True(t, hasConfirmedMajorities(current, map[string]bool{"b": true, "d": true}))

	group.Move = &metapb.Move{Source: "a", Target: "d"}
	require.False(t, hasConfirmedMajorities(current, map[string]bool{"b": true, "d": true}), "a and c can still commit")
	require.True(t, hasConfirmedMajorities(current, map[string]bool{"a": true, "b": true, "d": true}))
	require.True(t, hasConfirmedMajorities(current, map[string]bool{"b": true, "c": true}))
}

func TestResolveAddressAdvertisesAWildcardAsTheNodeHost(t *testing.T) {
	listenAddress, advertisedAddress, err := resolveAddress(":7410", "meta-0.example:7402")
	require.NoError(t, err)
	require.Equal(t, "0.0.0.0:7410", listenAddress)
	require.Equal(t, "meta-0.example:7410", advertisedAddress)

	_, _, err = resolveAddress("0.0.0.0:7410", "0.0.0.0:7402")
	require.ErrorContains(t, err, "--advertise-address")
	_, _, err = resolveAddress("127.0.0.1:0", "127.0.0.1:7402")
	require.ErrorContains(t, err, "port is 0")
}

func TestUnreachableStorageCountsOnlyWhileAnotherFlushNodeReachesIt(t *testing.T) {
	first := &metapb.Node{Name: "flush-0", Role: metapb.RoleFlush, StorageUnreachable: true}
	second := &metapb.Node{Name: "flush-1", Role: metapb.RoleFlush}
	state := &metastore.CatalogState{
		Nodes:     map[string]*metapb.Node{first.Name: first, second.Name: second},
		LiveNodes: map[string]bool{first.Name: true, second.Name: true},
	}
	tracker := newLivenessTracker(time.Unix(0, 0), 10*time.Second)
	for _, step := range []struct {
		unixTime            int64
		isSecondUnreachable bool
		expected            placement.Liveness
	}{
		{0, false, placement.Suspect}, {9, true, placement.Live}, {60, true, placement.Live},
		{61, false, placement.Suspect}, {70, false, placement.Suspect}, {71, false, placement.Dead},
	} {
		second.StorageUnreachable = step.isSecondUnreachable
		nodes := tracker.classifyNodes(state, time.Unix(step.unixTime, 0))
		require.Equal(t, step.expected, nodes[metapb.RoleFlush][0].Liveness, "at %d s", step.unixTime)
	}
}

func TestDropCountsNoTargetOfARedirectedMoveAsAVoter(t *testing.T) {
	group := &metapb.GroupPlacement{Nodes: []string{"b", "d", "e"}}
	current := &metapb.Placement{Groups: []*metapb.GroupPlacement{group}}
	group.Move = &metapb.Move{Source: "a", OtherSources: []string{"c"}, Target: "e", OtherTargets: []string{"d"}}
	require.False(t, hasConfirmedMajorities(current, map[string]bool{"b": true, "d": true, "e": true}), "a and c can still commit")
	require.True(t, hasConfirmedMajorities(current, map[string]bool{"a": true, "b": true, "d": true, "e": true}))

	// Here c was a target that failed, and b and d have been voters throughout.
	group.Move.OtherTargets = nil
	require.True(t, hasConfirmedMajorities(current, map[string]bool{"b": true, "d": true, "e": true}))
}

func TestDropCountsARemovedNodeAfterItsDrainIsCanceled(t *testing.T) {
	state := &metastore.CatalogState{Nodes: map[string]*metapb.Node{"a": {}, "b": {}}}
	placement, confirmed := &metapb.Placement{Groups: []*metapb.GroupPlacement{{Nodes: []string{"a", "b", "removed"}}}}, map[string]bool{"a": true}
	confirmRemovedNodes(state, placement, confirmed)
	require.Equal(t, map[string]bool{"a": true, "b": false, "removed": true}, confirmed)
}

func TestFlushNodeWithFailingShardsIsUsedIfNoBetterOneRemains(t *testing.T) {
	failing := &metapb.Node{Name: "flush-0", Role: metapb.RoleFlush, HasFailingShards: true}
	other := &metapb.Node{Name: "flush-1", Role: metapb.RoleFlush}
	state := &metastore.CatalogState{
		Nodes:     map[string]*metapb.Node{failing.Name: failing, other.Name: other},
		LiveNodes: map[string]bool{failing.Name: true, other.Name: true},
	}
	require.Equal(t, []string{other.Name}, state.ListUsableFlushNodes())
	other.UnreachableLogNodeCount = 3
	require.Equal(t, []string{failing.Name}, state.ListUsableFlushNodes(), "its failure may have ended")
	other.UnreachableLogNodeCount, state.Draining = 0, map[string]bool{other.Name: true}
	require.Contains(t, state.ListUsableFlushNodes(), failing.Name, "the drain of the other node needs a target")
	other.HasFailingShards, state.Draining = true, nil
	require.Len(t, state.ListUsableFlushNodes(), 2)
}

func TestNodeIsNewOnlyAfterItsFirstRegistration(t *testing.T) {
	tracker := newLivenessTracker(time.Unix(0, 0), time.Minute)
	state := &metastore.CatalogState{Nodes: map[string]*metapb.Node{"query": {Role: metapb.RoleQuery}}, LiveNodes: map[string]bool{}}
	for _, step := range []struct {
		unixTime      int64
		isLive, isNew bool
	}{{10, true, true}, {12, true, true}, {13, true, false}, {14, false, false}, {15, true, false}} {
		state.LiveNodes["query"] = step.isLive
		require.Equal(t, step.isNew, tracker.classifyNodes(state, time.Unix(step.unixTime, 0))[metapb.RoleQuery][0].IsNew, step.unixTime)
	}
}

func TestRecoveryDelayFollowsEachAbsenceAndGrowsWithTheShards(t *testing.T) {
	for shardCount, expectedDelay := range map[uint32]time.Duration{8: 40 * time.Millisecond, 8000: 40 * time.Second, 100_000: time.Minute} {
		state := &metastore.CatalogState{
			Nodes:       map[string]*metapb.Node{"flush-0": {Name: "flush-0", Role: metapb.RoleFlush}},
			Collections: map[uint64]*metapb.Collection{1: {ShardCount: shardCount}},
		}
		tracker := newLivenessTracker(time.Unix(0, 0), time.Second)
		isRecovering := func(now time.Time, isLive bool) bool {
			state.LiveNodes = map[string]bool{"flush-0": isLive}
			return tracker.classifyNodes(state, now)[metapb.RoleFlush][0].IsRecovering
		}
		for index, startTime := range []time.Time{time.Unix(0, 0), time.Unix(1000, 0)} {
			require.True(t, isRecovering(startTime, index == 0))
			require.True(t, isRecovering(startTime.Add(expectedDelay-1), true))
			require.False(t, isRecovering(startTime.Add(expectedDelay), true))
		}
	}
}
