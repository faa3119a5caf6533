package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestClientOutlivesDropAndCreateOfCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	administrator := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	application := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	// The application's gateway learns of metadata changes late.
	for _, node := range cluster.SelectNodes("meta") {
		cluster.AddFaults("gateway-1", faults.Rule{Point: faults.NetworkReceive, Subject: node.EtcdClientAddress, Action: faults.Delay, Delay: 300 * time.Millisecond})
	}
	for generation := range 4 {
		schema := client.Collection{Name: "photos", Dimension: 1 + generation/2, Metric: client.L2, ShardCount: 2}
		_, err := administrator.CreateCollection(t.Context(), schema)
		require.NoError(t, err)
		row := client.Row{Key: fmt.Sprint(generation), Vector: make([]float32, schema.Dimension)}
		if generation%2 == 1 {
			require.Empty(t, searchHits(t, application, schema.Name, client.Query{Vector: row.Vector}, client.WithStrongConsistency()))
		}
		insertRows(t, application, schema.Name, row)
		require.Equal(t, []client.Hit{{Key: row.Key}}, searchHits(t, application, schema.Name, client.Query{Vector: row.Vector}))
		require.NoError(t, administrator.DropCollection(t.Context(), schema.Name))
	}
	_, err := application.Delete(t.Context(), "photos", []string{"a"})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestRepeatedDropKeepsSuccessorOfSameName(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	api := newHTTPAPI(t, cluster)
	first := cluster.CreateCollection(client.Collection{})
	body := fmt.Sprintf(`{"expected_id": %q}`, first.ID)
	api.post("/test/drop", body, http.StatusOK)
	successor := cluster.CreateCollection(client.Collection{})
	successor.InsertKeys(0, 100)

	api.requireRejection("/test/drop", body, http.StatusNotFound, first.ID)
	require.ErrorIs(t, cluster.Client.DropCollectionWithID(t.Context(), first.Name, first.ID), client.ErrNotFound)
	api.send(http.MethodDelete, "/test", body, http.StatusBadRequest)
	for _, invalidID := range []string{"0000000000000000", "12", "photos"} {
		api.requireRejection("/test/drop", fmt.Sprintf(`{"expected_id": %q}`, invalidID), http.StatusBadRequest, invalidID)
	}
	successor.VerifyHistory()
}
