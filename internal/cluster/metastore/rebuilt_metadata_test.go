package metastore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

// `veclog recover` uses such a Store, which has no OnRecovery, and its calls have no deadline.
func TestCallOfACommandEndsAfterARebuildOfTheMetadata(t *testing.T) {
	t.Parallel()
	const clusterKey = "/veclog/catalog/cluster"
	server := metatest.Start(t)
	store, err := metastore.Open(t.Context(), metastore.Config{Endpoints: server.Endpoints})
	require.NoError(t, err)
	defer store.Close()
	_, _, err = store.GetLogDisk(t.Context(), "log-0")
	require.NoError(t, err)

	// The generation is the revision that has created the cluster's key.
	client := openEtcdClient(t, server)
	stored, err := client.Get(t.Context(), clusterKey)
	require.NoError(t, err)
	require.Len(t, stored.Kvs, 1)
	_, err = client.Delete(t.Context(), clusterKey)
	require.NoError(t, err)
	_, err = client.Put(t.Context(), clusterKey, string(stored.Kvs[0].Value))
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, _, err = store.GetLogDisk(ctx, "log-0")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, ctx.Err(), "the call has returned %v", err) })
}
