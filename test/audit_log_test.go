package test

import (
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestEveryAdministrativeCallIsLoggedWithItsRequest(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	ctx, gateway, transfer := harness.NewContext(t), c.SelectNodes("gateway-0")[0], c.Client.GetObjectTransfer()
	_, err := c.Client.CreateCollection(ctx, client.Collection{Name: "photos", Dimension: 1, Metric: client.L2, ShardCount: 1, AttributeTypes: map[string]string{"licence": "string"}})
	require.NoError(t, err)
	require.NoError(t, c.Client.SetSnapshotSchedule(ctx, "photos", client.SnapshotSchedule{Interval: time.Hour, Retention: 2 * time.Hour}))
	_, err = c.Client.CreateTextIndex(ctx, "photos", client.TextIndexOptions{Attributes: []string{"licence"}})
	require.NoError(t, err)
	require.Error(t, transfer.WriteRestoreObject(ctx, 1, "written-key", func(io.Writer) error { return nil }))
	_, err = transfer.ReadSnapshotObject(ctx, &veclogv1.ReadSnapshotObjectRequest{Key: "read-key"})
	require.Error(t, err)
	settings, err := (&metapb.CollectionSettings{Schema: &metapb.Collection{Name: "restored"}}).MarshalVT()
	require.NoError(t, err)
	_, err = transfer.BeginRestore(ctx, &veclogv1.BeginRestoreRequest{Settings: settings})
	require.Error(t, err)
	require.Equal(t, http.StatusForbidden, c.getHTTPStatus(t, security.Write, "localhost", http.MethodDelete, gateway.HTTPAddress+"/v1/collections/photos", ""))
	require.ErrorIs(t, c.newClient(security.Write).GetObjectTransfer().CommitRestoreShard(ctx, &veclogv1.CommitRestoreShardRequest{}), client.ErrAccessDenied)

	log, err := os.ReadFile(gateway.LogFile)
	require.NoError(t, err)
	for method, expected := range map[string]string{
		"CreateCollection": "licence.*string", "SetSnapshotSchedule": "3600s.*7200s", "WriteRestoreObject": "written-key", "ReadSnapshotObject": "read-key",
		"CreateTextIndex": `attributes\.0\W+licence`, "BeginRestore": "restored", "DropCollection": "PermissionDenied", "CommitRestoreShard": "PermissionDenied",
	} {
		assert.Regexp(t, `administrative call.*`+method+`.*key_id\W+[0-9a-f]{12}.*`+expected, string(log), method)
	}
}
