package snapshots

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestDrainedNodeGetsTasksOnlyIfNoOtherIsUsable(t *testing.T) {
	catalog := &metastore.CatalogState{
		FeatureVersion: feature.Version4,
		Nodes:          map[string]*metapb.Node{"flush-0": {Role: metapb.RoleFlush}, "flush-1": {Role: metapb.RoleFlush}},
		LiveNodes:      map[string]bool{"flush-0": true, "flush-1": true},
		Draining:       map[string]bool{"flush-0": true},
		Collections:    map[uint64]*metapb.Collection{1: {Id: 1}},
		Schedules:      map[uint64]*metapb.SnapshotSchedule{1: {IntervalMs: 1}},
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
	catalog.FeatureVersion = feature.Version3
	require.Equal(t, []string{"flush-0"}, listSchedulingNodes(), "a flush-1 of an earlier release leaves the task to flush-0")
	catalog.FeatureVersion, catalog.LiveNodes["flush-1"] = feature.Version4, false
	require.Equal(t, []string{"flush-0"}, listSchedulingNodes())
}
