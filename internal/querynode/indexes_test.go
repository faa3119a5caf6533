package querynode

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// recordingIndex is a ShardIndex that reports each call, with the position that searches of its shard can see then.
type recordingIndex struct {
	shard *servedShard
	calls chan string
}

func (r recordingIndex) recordCall(name string) {
	if view := r.shard.publishedView.Load(); view != nil {
		name = fmt.Sprint(name, " with a view at ", view.Applied())
	}
	r.calls <- name
}

func (r recordingIndex) BeginRecord(firstPosition uint64, _ record.Record) {
	r.recordCall(fmt.Sprint("BeginRecord ", firstPosition))
}

func (r recordingIndex) AddRebuiltRows(_ context.Context, view *replica.View) {
	r.recordCall(fmt.Sprint("AddRebuiltRows ", view.Applied()))
}

func (r recordingIndex) EndRecord() { r.recordCall("EndRecord") }
func (r recordingIndex) Reset()     { r.recordCall("Reset") }
func (r recordingIndex) Close()     { r.recordCall("Close") }

func TestEveryIndexGetsARowBeforeSearchesCanSeeIt(t *testing.T) {
	f := newFixture(t)
	f.placeShards(&metapb.ShardPlacement{}, &metapb.ShardPlacement{QueryNodes: []string{testNodeName}})
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.insertRow(makeKey(0, 1), 2)
	f.startNode().waitUntil("the node is ready", f.isReady.Load)

	loader := newShardLoader(f.node.dependencies, f.node.getAssignment()[f.schema.Id], 0)
	index := recordingIndex{loader.shard, make(chan string, 100)}
	loader.shard.indexes.all = append(loader.shard.indexes.all, index)
	loader.start(t.Context())
	f.waitUntil("the growing row is applied", func() bool { return len(index.calls) >= 3 })
	loader.cancel()
	<-loader.done

	close(index.calls)
	var calls []string
	for call := range index.calls {
		calls = append(calls, call)
	}
	require.Equal(t, []string{"AddRebuiltRows 1", "BeginRecord 2 with a view at 1", "EndRecord with a view at 2", "Reset", "Close"}, calls)
}
