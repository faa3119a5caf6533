package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestReadsMeetTheirRequirementWhileQueryNodesLag(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := createSmallCollection(t, c.Client, "photos", 1)
	setAlias(t, c.Client, "live", "photos")
	keyIndex := 0
	insertIntoShard := func(writer *client.Client, shardIndex int) (key, position string) {
		for key == "" || int(shard.RouteKey(key, uint32(collection.ShardCount))) != shardIndex {
			keyIndex++
			key = fmt.Sprint("key-", keyIndex)
		}
		return key, insertRows(t, writer, "photos", client.Row{Key: key, Vector: []float32{1}}).Position
	}
	for range 3 {
		insertIntoShard(c.Client, 0)
	}
	_, err := c.Client.Count(t.Context(), "photos")
	require.NoError(t, err)
	// The first reads of a new gateway are all strong.
	time.Sleep(fanout.MaxStaleness)
	c.AddFaults("query", faults.Rule{Point: "subscription.deliver", Action: faults.Delay, Delay: 500 * time.Millisecond})

	t.Run("later pages of a scan", func(t *testing.T) {
		for _, isStrong := range []bool{false, true} {
			reader := c.NewClient(client.Config{})
			key, position := insertIntoShard(c.Client, collection.ShardCount-1)
			requirement := client.WithPositions(position)
			if isStrong {
				requirement = client.WithStrongConsistency()
			}
			first, err := reader.Scan(t.Context(), "photos", client.ScanQuery{Limit: 1}, requirement)
			require.NoError(t, err)
			var keys []string
			for page, err := range reader.ScanPages(t.Context(), "photos", client.ScanQuery{Limit: 1, Cursor: first.NextCursor}) {
				require.NoError(t, err)
				for _, row := range page.Rows {
					keys = append(keys, row.Key)
				}
			}
			require.Contains(t, keys, key)
		}
	})
	t.Run("search by key through an alias", func(t *testing.T) {
		writer := c.NewClient(client.Config{})
		key, _ := insertIntoShard(writer, 1)
		require.NotEmpty(t, searchHits(t, writer, "live", client.Query{Key: key}))
		_, err := writer.Search(t.Context(), "live", client.Query{Key: "absent"})
		require.EqualError(t, err, `key "absent" does not exist in collection "photos"`)
	})
}
