package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSequenceThatIsReusedForAnotherShardIsRejected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2})
	var keys [2]string
	for index := 0; keys[0] == "" || keys[1] == ""; index++ {
		keys[shard.RouteKey(fmt.Sprint(index), 2)] = fmt.Sprint(index)
	}
	const deletion = `"keys": [%q], "producer": {"id": "AAAAAAAAAAAAAAAAAAAAAQ==", "sequence": 1}`
	address := cluster.GetHTTPAddresses()[0]
	httpStatus, fields := postWrite(t, address, "delete", fmt.Sprintf(deletion, keys[0]))
	require.Equal(t, http.StatusOK, httpStatus, fields)
	httpStatus, _ = postWrite(t, address, "delete", fmt.Sprintf(deletion, keys[1]))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusBadRequest, httpStatus) })
}
