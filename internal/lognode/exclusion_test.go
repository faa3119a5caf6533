package lognode

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// On a slow disk, the first attempt ends after its timeout, so only a retry can confirm the exclusion.
func TestRetryOfAStoredExclusionNeedsNoSync(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	witness := c.nodes[0]
	connection, err := c.clientRuntime.Connections.Get(c.clientRuntime.GetIdentity(witness.name), c.getAddress(witness))
	require.NoError(t, err)
	storeExclusion := func(version uint64, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request := &peerpb.StoreExclusionRequest{Key: "log-1/log-2", Version: version, Sender: "log-1", SyncCounter: &peerpb.SyncCounter{StoreId: 1, Value: version}}
		_, err := peerpb.NewPeerClient(connection).StoreExclusion(ctx, request)
		return err
	}
	require.NoError(t, storeExclusion(1, testTimeout))

	witness.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
	defer witness.runtime.Faults.SetRules()
	require.NoError(t, storeExclusion(1, testTimeout))
	for range 2 {
		require.Error(t, storeExclusion(2, 100*time.Millisecond), "version 2 is confirmed before its sync")
	}
}
