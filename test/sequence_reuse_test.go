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
	api := newHTTPAPI(t, cluster)
	ticketFields := fetchTicketFields(t, api.address)
	buildDelete := func(sequence int, keys ...string) string {
		const members = `"keys": %s, "producer": {"id": "AAAAAAAAAAAAAAAAAAAAAQ==", "sequence": %d}, %s`
		return fmt.Sprintf(members, encodeJSON(t, keys), sequence, ticketFields)
	}
	api.post("/test/delete", "{"+buildDelete(1, keys[0])+"}", http.StatusOK)
	insertNewerRow(t, cluster, keys[0])
	insertNewerRow(t, cluster, keys[1])

	refusal := api.post("/test/delete", "{"+buildDelete(1, keys[:]...)+"}", http.StatusBadRequest)
	require.Equal(t, []any{0.0}, refusal.fields["refused_rows"])
	require.Equal(t, keys[1:], listChangedKeys(t, cluster, keys[:]...), "exactly the refused rows are unchanged")

	api.post("/test/delete", "{"+buildDelete(2, keys[0])+"}", http.StatusOK)
	httpStatus, _ := postWrite(t, api.address, "delete", buildDelete(2, keys[1]))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, http.StatusBadRequest, httpStatus) })
}
