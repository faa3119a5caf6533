package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func TestUnverifiedLogIsNotTruncated(t *testing.T) {
	c := startTestCluster(t, 1, disableRetention)
	collection := c.createCollection(2, 2)
	id, checkpoint := shard.ID{Collection: collection.Id}, c.appendWrite(collection, newLargeWrite(0, "a"))
	current, err := c.meta.Store.FenceShard(c.newContext(), id, "flush-0")
	require.NoError(t, err)
	current = current.AppendSeal(manifest.Segment{SegmentID: manifest.SegmentID{End: checkpoint}, RowCount: 1, Size: 1})
	current.IsLogUnverified = true
	require.NoError(t, c.meta.Store.CommitManifest(c.newContext(), id, current))

	// The node observes the manifests in the order of their commits.
	c.advanceCheckpoint(collection, 1, c.appendWrite(collection, newLargeWrite(1, "b")))
	c.waitForTruncation(c.nodes[0], collection, 1)
	c.requireKeys(c.subscribe(collection, 0, 0), "a")

	current.Version, current.IsLogUnverified = current.Version+1, false
	require.NoError(t, c.meta.Store.CommitManifest(c.newContext(), id, current))
	c.waitForTruncation(c.nodes[0], collection, 0)
	_, err = c.waitForKeys(c.subscribe(collection, 0, 0), 1)
	require.Equal(t, &logclient.TruncatedError{Position: checkpoint}, err)
}
