package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func FuzzDecodeCatalogEntry(f *testing.F) {
	placement, err := encodePlacement(&metapb.Placement{Shards: []*metapb.ShardPlacement{{FlushNode: "flush-0"}}})
	require.NoError(f, err)
	f.Add("placements/0000000000000001", placement)
	f.Add("collections/photos", []byte("\x12\x06photos"))
	f.Add("nodes/log-0", []byte("\x0a\x05log-0"))
	f.Add("dropped/zz", []byte{})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		entry, err := decodeCatalogEntry(catalogPrefix+key, value, 1, 1)
		if err != nil {
			return
		}
		state := buildState(map[string]catalogEntry{key: entry}, 1)
		require.Len(t, state.CollectionsByName, len(state.Collections))
		for _, placement := range state.Placements {
			require.NotNil(t, placement)
		}
	})
}
