package logcluster

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// metadata is the part of the metadata store that is not per shard or per machine.
type metadata struct {
	placement *metapb.Placement
	isFrozen  bool
	revision  int64
	// snapshot is the current catalog.
	catalogState *metastore.CatalogState
}

func (c *cluster) drawNodes() (names []string) {
	for _, index := range c.Random.Perm(len(c.machines))[:3] {
		names = append(names, c.machines[index].name)
	}
	return names
}

func (c *cluster) placeCollection() {
	placement := &metapb.Placement{}
	for range c.schema.LogGroupCount {
		nodes := c.drawNodes()
		placement.Groups = append(placement.Groups, &metapb.GroupPlacement{InitialNodes: nodes, Nodes: nodes})
	}
	c.metadata.placement = placement
	c.publishCatalog()
}

// moveGroup does not wait for an earlier move, as the coordinator would.
func (c *cluster) moveGroup() {
	c.metadata.placement = c.metadata.placement.CloneVT()
	harness.DrawChoice(c.Random, c.metadata.placement.Groups...).Nodes = c.drawNodes()
	c.publishCatalog()
}

func (c *cluster) publishCatalog() {
	for index, placement := range c.metadata.placement.Groups {
		c.TraceEvent("metadata: group %d is placed on %v", index, placement.Nodes)
	}
	c.metadata.revision++
	c.metadata.catalogState = &metastore.CatalogState{
		FeatureVersion:     feature.Latest,
		Collections:        map[uint64]*metapb.Collection{collectionID: c.schema},
		Placements:         map[uint64]*metapb.Placement{collectionID: c.metadata.placement},
		PlacementRevisions: map[uint64]int64{collectionID: c.metadata.revision},
		Fenced:             map[uint64]bool{collectionID: c.metadata.isFrozen},
	}
	c.notifyNodes(func(n *logNode) { n.host.Catalog.Apply(c.metadata.catalogState) })
}

// notifyNodes runs handle on each running node, after the delay of its watch.
func (c *cluster) notifyNodes(handle func(*logNode)) {
	for _, m := range c.machines {
		if n := m.node; n != nil {
			n.scheduleHandler(c.drawLatency(), func() { handle(n) })
		}
	}
}

// raiseSyncCounter has the contract of metastore.Store.RaiseSyncCounter.
func (m *machine) raiseSyncCounter(counter *peerpb.SyncCounter) {
	if m.registered.GetStoreId() == counter.StoreId {
		m.registeredCounter = max(m.registeredCounter, counter.Value)
	}
}
