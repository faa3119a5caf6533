package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func TestNodeIsNotReadyDuringALongReplay(t *testing.T) {
	f := newFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
	f.startNode().waitUntil("catchUpTimeout has passed", f.isReady.Load)
	served := f.getShard(0)
	served.accessReplica(func(*replica.Replica) { served.attachTime = served.attachTime.Add(-catchUpTimeout) })
	require.False(t, f.getShardStatus(0).IsFresh)
	require.Error(t, f.node.checkShardsLoaded(t.Context()))
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = false })
	f.waitUntil("the node is ready", func() bool { return f.node.checkShardsLoaded(t.Context()) == nil })
}

func TestNodeLoadsNewShardsOrIsNotReadyWhileALoaderHangs(t *testing.T) {
	f := newFixture(t)
	serving, unassigned := &metapb.ShardPlacement{QueryNodes: []string{testNodeName}}, &metapb.ShardPlacement{}
	f.placeShards(unassigned, serving)
	f.startNode().waitUntil("the node is ready", f.isReady.Load)
	// A loader that waits for a hung cache disk does not stop either.
	loader := f.node.getAssignment().getLoader(f.getShard(1).id)
	cancel, canceled := loader.cancel, make(chan struct{}, 1)
	loader.cancel = func() {
		canceled <- struct{}{}
		<-t.Context().Done()
		cancel()
	}
	f.placeShards(unassigned, unassigned)
	f.waitUntil("the node waits for the loader", func() bool { return len(canceled) > 0 })
	f.placeShards(serving, unassigned)
	f.waitUntil("the node loads the shard or is not ready", func() bool {
		return f.node.getAssignment()[f.schema.Id] != nil || f.node.checkShardsLoaded(t.Context()) != nil
	})
}
