package test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestCreateThatDoesNotFitIsRefused(t *testing.T) {
	t.Parallel()
	// The query node has room for 512 shards.
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {"--memory-limit=16MiB"}},
	})
	create := func(index int) error {
		schema := client.Collection{Name: fmt.Sprint("c", index), Dimension: 1, Metric: client.L2, ShardCount: 257}
		_, err := cluster.Client.CreateCollection(t.Context(), schema)
		return err
	}
	errs := make([]error, 4)
	var creates sync.WaitGroup
	for index := range errs {
		creates.Go(func() { errs[index] = create(index) })
	}
	creates.Wait()
	var created []int
	for index, err := range errs {
		if err == nil {
			created = append(created, index)
		} else {
			require.ErrorContains(t, err, "query node query-0, over half of its --memory-limit")
		}
	}
	require.Len(t, created, 1)
	require.NoError(t, create(created[0]), "a repeated create takes no memory")
	require.NoError(t, cluster.Client.DropCollection(t.Context(), fmt.Sprint("c", created[0])))
	require.NoError(t, create(len(errs)))
}
