package querynode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestWaitForChangesEndsAtTheFirstWriteToASelectedShard(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	selection, responses := f.selectHeads(time.Hour), make(chan *querypb.WaitForChangesResponse)
	for index := range selection.MinimumPositions {
		selection.MinimumPositions[index]++
	}
	countWaiters := func() int {
		served := f.getShard(1)
		served.mutex.Lock()
		defer served.mutex.Unlock()
		return len(served.changeWaiters)
	}
	go func() {
		response, _ := f.node.WaitForChanges(t.Context(), &querypb.WaitForChangesRequest{Selection: selection})
		responses <- response
	}()
	f.waitUntil("the call waits", func() bool { return countWaiters() == 1 })
	f.deleteRow(makeKey(1, 0))
	select {
	case response := <-responses:
		require.Equal(t, []uint32{1}, response.GetCoverage().GetShards())
	case <-time.After(testTimeout):
		require.Fail(t, "the write did not end the call")
	}
	require.Zero(t, countWaiters())
}
