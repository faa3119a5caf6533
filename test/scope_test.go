package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestScopedKeyListsSnapshotsOnlyByName(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "admin", "--collections", "photos")
	require.NoError(t, err)
	ctx, scoped := harness.NewContext(t), c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
	createSmallCollection(t, c.Client, "photos", 1)
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		_, err := scoped.ListSnapshots(ctx, "photos")
		return err == nil
	})
	_, err = scoped.ListSnapshots(ctx, "")
	require.ErrorContains(t, err, "this call concerns the whole cluster")
}

// Only query nodes hold the stored rows, so an answer without them cannot depend on a row.
func TestWriteOutsideTheKeyScopeReadsNoStoredRow(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "write", "--collections", "photos")
	require.NoError(t, err)
	ctx, scoped := harness.NewContext(t), c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
	pinned := client.WithExpectedID(createSmallCollection(t, c.Client, "former", 1).ID)
	createSmallCollection(t, c.Client, "current", 1)
	setAlias(t, c.Client, "photos", "former")
	rows := []client.Row{{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"price": 7}}}
	insertRows(t, c.Client, "former", rows...)
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		_, err := scoped.ListCollections(ctx)
		return err == nil
	})
	condition := client.WithCondition("attributes.price > 10")
	_, err = scoped.Delete(ctx, "photos", []string{"a"}, pinned, condition, client.WithRequestID("recorded"))
	require.NoError(t, err)
	setAlias(t, c.Client, "photos", "current")
	c.KillNodes("query")

	_, err = scoped.Delete(ctx, "photos", []string{"a"}, pinned, condition, client.WithRequestID("delete"))
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
	_, err = scoped.Insert(ctx, "photos", rows, pinned, condition, client.WithRequestID("insert"))
	require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
	repeated, err := scoped.Delete(ctx, "photos", []string{"a"}, pinned, condition, client.WithRequestID("recorded"))
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, repeated.SkippedKeys)
}
