package metastore_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

// Each round breaks the watch and changes keys before it resumes. A compaction can end at the first missed change, also at a deletion.
func TestResumedWatchMissesNoChange(t *testing.T) {
	t.Parallel()
	const roundCount, keyCount = 40, 4
	server := metatest.Start(t)
	etcd, random, expected := openEtcdClient(t, server), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for round := range roundCount {
		server.Store.CancelCalls()
		var revision int64
		for range 1 + random.IntN(3) {
			name := fmt.Sprint("node-", random.IntN(keyCount))
			if expected[name] {
				response, err := etcd.Delete(t.Context(), metastore.FormatDrainKey(name))
				require.NoError(t, err)
				revision = response.Header.Revision
				delete(expected, name)
			} else {
				response, err := etcd.Put(t.Context(), metastore.FormatDrainKey(name), "")
				require.NoError(t, err)
				revision, expected[name] = response.Header.Revision, true
			}
			if random.IntN(3) == 0 {
				_, err := etcd.Compact(t.Context(), revision)
				require.NoError(t, err)
			}
		}
		state := waitForCatalog(t, server.Catalog, func(state *metastore.CatalogState) bool { return state.Revision >= revision })
		require.True(t, maps.Equal(expected, state.Draining), "round %d: the catalog has %v, expected %v", round, state.Draining, expected)
	}
}
