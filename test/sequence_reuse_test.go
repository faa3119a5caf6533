package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestReuseOfASequenceIsDetectedPerShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 2})
	var keys [2]string
	for index := 0; keys[0] == "" || keys[1] == ""; index++ {
		keys[shard.RouteKey(fmt.Sprint(index), 2)] = fmt.Sprint(index)
	}
	api := newHTTPAPI(t, cluster)
	ticketFields := fetchTicketFields(t, api.address)
	buildDelete := func(keys ...string) string {
		return fmt.Sprintf(`{"keys": %s, "producer": {"id": "AAAAAAAAAAAAAAAAAAAAAQ==", "sequence": 1}, %s}`, encodeJSON(t, keys), ticketFields)
	}
	api.post("/test/delete", buildDelete(keys[0]), http.StatusOK)
	insertNewerRow(t, cluster, keys[0])
	insertNewerRow(t, cluster, keys[1])

	require.Equal(t, []any{0.0}, api.post("/test/delete", buildDelete(keys[:]...), http.StatusBadRequest).fields["refused_rows"])
	require.Equal(t, keys[1:], listChangedKeys(t, cluster, keys[:]...), "only the shard that has recorded the sequence rejects its reuse")
}
