package metastore_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

// redirectingDialer lets a test replace the server behind a meta endpoint.
type redirectingDialer struct {
	mutex       sync.Mutex
	address     string
	connections []net.Conn
}

func (d *redirectingDialer) dial(ctx context.Context, _ string) (net.Conn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", d.address)
	if err == nil {
		d.connections = append(d.connections, connection)
	}
	return connection, err
}

func (d *redirectingDialer) redirectTo(server *metatest.Server) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.address = server.Endpoints[0]
	for _, connection := range d.connections {
		connection.Close()
	}
}

func openRedirectableStore(t *testing.T, server *metatest.Server) (*metastore.Store, *metastore.Catalog, *redirectingDialer) {
	t.Helper()
	dialer := &redirectingDialer{address: server.Endpoints[0]}
	store, err := metastore.Open(t.Context(), metastore.Config{Endpoints: server.Endpoints, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dialer.dial)}})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	catalog, err := store.OpenCatalog(t.Context())
	require.NoError(t, err)
	return store, catalog, dialer
}

func waitForHealth(t *testing.T, store *metastore.Store, expected metastore.Health) {
	t.Helper()
	require.Eventually(t, func() bool { return store.GetHealth() == expected }, time.Minute, 10*time.Millisecond)
}

// requireIgnored advances other past the original's revision, and checks that nothing passes either way.
func requireIgnored(t *testing.T, store *metastore.Store, catalog *metastore.Catalog, other *metatest.Server) {
	t.Helper()
	client := openEtcdClient(t, other)
	for _, name := range []string{"a", "b", "c", "d"} {
		_, err := client.Put(t.Context(), "/veclog/catalog/live/"+name, "")
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, store.ElectCoordinator(ctx, catalog.GetState(), "written"), context.DeadlineExceeded)
	written, err := client.Get(t.Context(), "/veclog/catalog/coordinator")
	require.NoError(t, err)
	require.Zero(t, written.Count)
	require.Empty(t, catalog.GetState().LiveNodes)
	require.Contains(t, catalog.GetState().CollectionsByName, "photos")
}

func TestStoreIgnoresAnotherClusterUntilItsOwnReturns(t *testing.T) {
	t.Parallel()
	original, other := metatest.Start(t), metatest.Start(t)
	createCollection(t, original, "photos")
	store, catalog, dialer := openRedirectableStore(t, original)

	dialer.redirectTo(other)
	requireIgnored(t, store, catalog, other)
	waitForHealth(t, store, metastore.Health{ForeignCluster: true})

	// The missed change is also compacted away, so only a new listing can deliver it.
	createCollection(t, original, "videos")
	client := openEtcdClient(t, original)
	latest, err := client.Put(t.Context(), "/outside-the-catalog", "")
	require.NoError(t, err)
	_, err = client.Compact(t.Context(), latest.Header.Revision)
	require.NoError(t, err)
	dialer.redirectTo(original)
	waitForHealth(t, store, metastore.Health{Reachable: true})
	waitForCatalog(t, catalog, func(s *metastore.CatalogState) bool { return s.CollectionsByName["videos"] != nil })
}

func TestStoreIgnoresARegressedClusterEvenAfterItsRevisionCatchesUp(t *testing.T) {
	t.Parallel()
	const clusterKey = "/veclog/catalog/cluster"
	original, restored := metatest.Start(t), metatest.Start(t)
	identity, err := openEtcdClient(t, original).Get(t.Context(), clusterKey)
	require.NoError(t, err)
	_, err = openEtcdClient(t, restored).Put(t.Context(), clusterKey, string(identity.Kvs[0].Value))
	require.NoError(t, err)
	createCollection(t, original, "photos")
	createCollection(t, original, "videos")
	store, catalog, dialer := openRedirectableStore(t, original)

	dialer.redirectTo(restored)
	waitForHealth(t, store, metastore.Health{RevisionRegressed: true})
	requireIgnored(t, store, catalog, restored)
}
