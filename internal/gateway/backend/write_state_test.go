package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// switchedCatalog has moved the alias "live" from the collection with ID 2, which has state, to the one with ID 1.
type switchedCatalog struct {
	disconnectedCatalog
	state *metapb.WriteState
}

func (c switchedCatalog) GetState() *metastore.CatalogState {
	state := c.disconnectedCatalog.GetState()
	state.WriteStates = map[uint64]*metapb.WriteState{2: c.state}
	return state
}

func TestWriteThatASwitchOvertakesIsRetryableWithoutAnExpectedID(t *testing.T) {
	cache := NewCollectionCache(switchedCatalog{state: &metapb.WriteState{Mode: metapb.WriteState_MODE_RETIRED, PeerId: 1}}, nil)
	source := NewCollection(&metapb.Collection{Id: 2, Name: "former"})
	require.Equal(t, codes.Unavailable, cache.ExplainFence("live", source, false).Code)
	require.Equal(t, codes.NotFound, cache.ExplainFence("live", source, true).Code)
}

func TestOnlyAPendingFenceDelaysAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for state, expected := range map[*metapb.WriteState]time.Duration{
			nil: 0, {Mode: metapb.WriteState_MODE_FENCED}: 0, {Mode: metapb.WriteState_MODE_FENCED, IsPending: true}: maxFenceWait,
		} {
			startTime := time.Now()
			NewCollectionCache(switchedCatalog{state: state}, nil).WaitForFence(t.Context(), NewCollection(&metapb.Collection{Id: 2}))
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}
