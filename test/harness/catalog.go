package harness

import (
	"log/slog"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// OpenMetadata returns a client of the cluster's meta nodes and its catalog.
func (c *Cluster) OpenMetadata() (*metastore.Store, *metastore.Catalog) {
	c.t.Helper()
	store, err := metastore.Open(c.t.Context(), metastore.Config{Endpoints: c.GetMetaEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(c.t, err)
	c.t.Cleanup(store.Close)
	catalog, err := store.OpenCatalog(NewContext(c.t))
	require.NoError(c.t, err)
	return store, catalog
}
