package snapshots

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestDrainedNodeGetsTasksOnlyIfNoOtherIsUsable(t *testing.T) {
	catalog := &metastore.CatalogState{
		Nodes:       map[string]*metapb.Node{"flush-0": {Role: metapb.RoleFlush}, "flush-1": {Role: metapb.RoleFlush}},
		LiveNodes:   map[string]bool{"flush-0": true, "flush-1": true},
		Draining:    map[string]bool{"flush-0": true},
		Collections: map[uint64]*metapb.Collection{1: {Id: 1}},
		Schedules:   map[uint64]*metapb.SnapshotSchedule{1: {IntervalMs: 1}},
	}
	listSchedulingNodes := func() (names []string) {
		for _, name := range slices.Sorted(maps.Keys(catalog.Nodes)) {
			if NewManager(Config{NodeName: name}).planTasks(catalog, time.Now())[taskKey{"scheduled_snapshot", "0000000000000001"}] != nil {
				names = append(names, name)
			}
		}
		return names
	}
	require.Equal(t, []string{"flush-1"}, listSchedulingNodes())
	catalog.LiveNodes["flush-1"] = false
	require.Equal(t, []string{"flush-0"}, listSchedulingNodes())
}

// registerNodesWithExpiryWork registers flush-1 before flush-0.
func registerNodesWithExpiryWork(t *testing.T, server *metatest.Server) *metastore.CatalogState {
	for _, name := range []string{"flush-1", "flush-0"} {
		server.Store.RegisterNode(t.Context(), &metapb.Node{Name: name, Role: metapb.RoleFlush})
		_, err := server.Catalog.WaitUntil(t.Context(), func(state *metastore.CatalogState) bool { return state.LiveNodes[name] })
		require.NoError(t, err)
	}
	catalog := *server.Catalog.GetState()
	catalog.CollectionSnapshots = map[uint64]*metapb.CollectionSnapshot{1: {Id: 1, ExpireUnixMs: 1}}
	return &catalog
}

func TestOnlyTheEarliestRegisteredNodeRunsExpiry(t *testing.T) {
	catalog, key := registerNodesWithExpiryWork(t, metatest.Start(t)), taskKey{"expire_snapshots", ""}
	require.Contains(t, NewManager(Config{NodeName: "flush-1"}).planTasks(catalog, time.Now()), key)
	require.NotContains(t, NewManager(Config{NodeName: "flush-0"}).planTasks(catalog, time.Now()), key)
}

func TestFirstNodeAlsoRunsExpiryBesideNodesOfFeatureVersion4(t *testing.T) {
	server := metatest.StartAtFeatureVersion(t, feature.Version4)
	catalog := registerNodesWithExpiryWork(t, server)
	for _, name := range []string{"flush-0", "flush-1"} {
		require.Contains(t, NewManager(Config{NodeName: name}).planTasks(catalog, time.Now()), taskKey{"expire_snapshots", ""})
	}
}
