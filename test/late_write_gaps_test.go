package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestLateAttemptOfAResendChangesNothing(t *testing.T) {
	t.Parallel()
	const retryWindow = 15 * time.Second
	binary := harness.BuildBinaryWithRetryWindow(t, retryWindow)
	cluster := harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	address := cluster.GetHTTPAddresses()[0]
	var changedKeys []string
	for startTime := time.Now(); len(changedKeys) == 0 && time.Since(startTime) < harness.Timeout; {
		resend := `"keys": ["a"], "request_id": "a", ` + fetchTicketField(t, address)
		if httpStatus, _ := postWrite(t, address, "delete", resend); httpStatus != http.StatusOK {
			continue
		}
		// The first call's entry expires during one of these periods.
		for successTime := time.Now(); len(changedKeys) == 0 && time.Since(successTime) < retryWindow/2; time.Sleep(100 * time.Millisecond) {
			insertNewerRow(t, cluster, "a")
			postWrite(t, address, "delete", resend)
			changedKeys = listChangedKeys(t, cluster, "a")
		}
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
}

func TestLateDeleteByFilterOfAPlainCallerChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	api := newHTTPAPI(t, cluster)
	const producerID, withoutTicket = `"AQIDBAUGBwgJCgsMDQ4PEA=="`, `"filter": "true", "request_id": "a"`
	abandoned := `"filter": "true", "producer": {"id": ` + producerID + `, "sequence": 1, "lowest_pending_sequence": 1}, ` + fetchTicketField(t, api.address)
	api.post("/test/close-producer", `{"producer_id": `+producerID+`}`, http.StatusOK)
	api.post("/test/delete", "{"+withoutTicket+"}", http.StatusOK)

	for name, attempt := range map[string]string{"after its producer's close": abandoned, "without a ticket": withoutTicket} {
		t.Run(name, func(t *testing.T) {
			insertNewerRow(t, cluster, "a")
			postWrite(t, api.address, "delete", attempt)
			changedKeys := listChangedKeys(t, cluster, "a")
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
		})
	}
}

func TestLateAttemptAfterAnAliasRollbackChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	for _, name := range []string{"v1", "v2"} {
		createSmallCollection(t, cluster.Client, name, 1)
	}
	address := cluster.GetHTTPAddresses()[0]
	const insert = `"rows": [{"key": "a", "vector": [1]}], "request_id": "a", `
	setAlias(t, cluster.Client, "test", "v1")
	lateAttempt := insert + fetchTicketField(t, address)
	setAlias(t, cluster.Client, "test", "v2")
	httpStatus, _ := postWrite(t, address, "insert", insert+fetchTicketField(t, address))
	require.Equal(t, http.StatusOK, httpStatus)
	setAlias(t, cluster.Client, "test", "v1")

	postWrite(t, address, "insert", lateAttempt)
	rows := getRows(t, cluster.Client, "v1", "a")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, rows) })
}
