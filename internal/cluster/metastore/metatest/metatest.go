// Package metatest starts a bootstrapped single-member etcd for tests. No coordinator runs, so tests
// choose placements themselves.
package metatest

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// Server is an etcd member on loopback, with a client. Both stop when the test ends.
type Server struct {
	Endpoints []string
	Store     *metastore.Store
	Catalog   *metastore.Catalog
}

// StartEtcd starts a member that is not bootstrapped, and returns its endpoints.
func StartEtcd(t testing.TB) []string {
	t.Helper()
	member, err := etcdserver.Start(etcdserver.Config{
		Name:                "meta",
		Directory:           t.TempDir(),
		ClientListenAddress: "127.0.0.1:0",
		ClientAddress:       "127.0.0.1:0",
		PeerListenAddress:   "127.0.0.1:0",
		PeerAddress:         "127.0.0.1:0",
		NewCluster:          true,
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	require.NoError(t, member.WaitUntilReady(t.Context()))
	require.NoError(t, member.ConfirmDatabase(t.Context(), func() error { return nil }))
	return []string{member.ClientAddress}
}

// Start starts a Server with the latest feature version.
func Start(t testing.TB) *Server {
	t.Helper()
	return StartAtFeatureVersion(t, feature.Latest)
}

// StartAtFeatureVersion starts a Server whose cluster has the given feature version.
func StartAtFeatureVersion(t testing.TB, version feature.Version) *Server {
	t.Helper()
	server := &Server{Endpoints: StartEtcd(t)}
	server.Store = server.OpenStore(t)
	_, err := server.Store.InitializeCluster(t.Context(), version)
	require.NoError(t, err)
	server.Catalog, err = server.Store.OpenCatalog(t.Context())
	require.NoError(t, err)
	return server
}

// OpenStore returns another client, which is closed when the test ends.
func (s *Server) OpenStore(t testing.TB) *metastore.Store {
	t.Helper()
	store, err := metastore.Open(t.Context(), metastore.Config{Endpoints: s.Endpoints})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// PutPlacement stores a placement, as the coordinator would. Like the coordinator it repeats the write after
// metastore.ErrConflict, which is the result if an attempt that timed out was applied.
func (s *Server) PutPlacement(t testing.TB, collectionID uint64, placement *metapb.Placement) {
	t.Helper()
	const maxAttemptCount = 5
	for attemptCount := 1; ; attemptCount++ {
		state, err := s.Catalog.Sync(t.Context())
		require.NoError(t, err)
		_, err = s.Store.PutPlacements(t.Context(), state, map[uint64]*metapb.Placement{collectionID: placement})
		if !errors.Is(err, metastore.ErrConflict) || attemptCount == maxAttemptCount {
			require.NoError(t, err)
			return
		}
	}
}

// PurgeCollection drops the named collection without retention.
func (s *Server) PurgeCollection(ctx context.Context, name string, expectedID uint64) error {
	return metastore.SnapshotStore{Catalog: s.Catalog}.PurgeCollection(ctx, metastore.DropRequest{Name: name, ExpectedID: expectedID})
}
