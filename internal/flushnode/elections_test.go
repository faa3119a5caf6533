package flushnode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestFirstFencesWaitForMostElectionsOrATimeout(t *testing.T) {
	for _, test := range []struct {
		groupCount int
		// Group i has a leader after i times electionInterval.
		electionInterval, expectedDelay time.Duration
	}{
		{groupCount: 8000, expectedDelay: 0},
		{groupCount: 8000, electionInterval: time.Millisecond, expectedDelay: 7200 * time.Millisecond},
		{groupCount: 8000, electionInterval: time.Hour, expectedDelay: maxElectionWait},
		{groupCount: 8, electionInterval: time.Hour, expectedDelay: 8 * electionWaitPerGroup},
	} {
		synctest.Test(t, func(t *testing.T) {
			state := &metastore.CatalogState{Placements: map[uint64]*metapb.Placement{1: {Groups: make([]*metapb.GroupPlacement, test.groupCount)}}}
			startTime := time.Now()
			waitForElections(t.Context(), state, func(id shard.GroupID) (leadership logclient.Leadership) {
				if time.Since(startTime) >= time.Duration(id.Index)*test.electionInterval {
					leadership.NodeName = "log-0"
				}
				return leadership
			})
			require.Equal(t, test.expectedDelay, time.Since(startTime))
		})
	}
}
