package test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// buildKibibyteRows returns rows of dimension 256.
func buildKibibyteRows(count int) []client.Row {
	rows := make([]client.Row, count)
	for index := range rows {
		rows[index] = client.Row{Key: strconv.Itoa(index), Vector: make([]float32, 256)}
		for component := range rows[index].Vector {
			rows[index].Vector[component] = 1 / float32(3+index+component)
		}
	}
	return rows
}

func TestShardAtItsBacklogLimitIsSealedEarly(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{"log": {"--max-shard-backlog", "128KiB"}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 256, ShardCount: 1, SealInterval: manualSealInterval})
	insertRows(t, cluster.Client, collection.Name, buildKibibyteRows(100)...)
	collection.WaitUntilSealed()
	// The backlog is far below the limit when the second batch is refused.
	insertRows(t, cluster.Client, collection.Name, buildKibibyteRows(20)...)
	insertRows(t, cluster.Client, collection.Name, buildKibibyteRows(200)...)
}

func TestRefusalOfALargeBatchEndsAsAProblemWhileSmallOnesSucceed(t *testing.T) {
	t.Parallel()
	cluster, collection := startStalledCluster(t, client.Collection{Dimension: 256, ShardCount: 1, SealInterval: manualSealInterval})
	insertRows(t, cluster.Client, collection.Name, buildKibibyteRows(1)...)
	_, err := cluster.Client.Insert(t.Context(), collection.Name, buildKibibyteRows(200), client.WithoutRetries())
	require.ErrorIs(t, err, client.ErrOverloaded)
	reportsRefusal := func() bool {
		status, err := cluster.Client.GetStatus(harness.NewContext(t))
		require.NoError(t, err)
		return strings.Contains(strings.Join(status.Problems, "\n"), "inserts are refused")
	}
	require.True(t, reportsRefusal())
	// The shard has space for more than 100 of these rows.
	for insertCount := 0; reportsRefusal(); insertCount++ {
		require.Less(t, insertCount, 40, "status still reports refused inserts")
		time.Sleep(250 * time.Millisecond)
		insertRows(t, cluster.Client, collection.Name, buildKibibyteRows(1)...)
	}
}
