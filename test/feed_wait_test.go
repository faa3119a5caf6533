package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startFeedWait returns once a call with a wait has probably begun to wait. If it has not, its first checks give the same result.
func startFeedWait(t *testing.T, api *client.Client, name string) (result <-chan error) {
	_, cursor := readChanges(t, api, name, client.ChangesQuery{})
	failure := make(chan error, 1)
	go func() {
		_, err := api.Changes(harness.NewContext(t), name, client.ChangesQuery{Cursor: cursor, Wait: time.Minute})
		failure <- err
	}()
	time.Sleep(time.Second)
	return failure
}

func TestFeedWaitEndsWithItsAliasTargetAndItsKey(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	for _, name := range []string{"first", "second"} {
		c.CreateCollection(client.Collection{Name: name, ShardCount: 1, TombstoneRetention: time.Hour})
	}
	_, err := c.Client.SetAlias(t.Context(), "current", "first")
	require.NoError(t, err)
	reader := c.newClient(security.Read)

	result := startFeedWait(t, reader, "current")
	_, err = c.Client.SetAlias(t.Context(), "current", "second")
	require.NoError(t, err)
	writeKeys(t, c.Client, "first", "outside-the-alias")
	require.ErrorIs(t, <-result, client.ErrCursorExpired)

	result = startFeedWait(t, reader, "current")
	require.NoError(t, os.Truncate(filepath.Join(c.bundle.GetNodeDirectory(), "api-keys"), 0))
	require.ErrorIs(t, <-result, client.ErrAccessDenied)
}
