package gateway

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// A read with the call's position must not return a match that the call left to a concurrent delete, such as its own earlier attempt.
func TestDeleteByFilterCoversTheWritesThatItsScanSaw(t *testing.T) {
	g := startGateway(t, 1<<30)
	g.insertRows(1)
	var concurrent *veclogv1.WriteResponse
	deleteRow := sync.OnceFunc(func() {
		var err error
		concurrent, err = g.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Keys: []string{"key-000"}})
		assert.NoError(t, err)
	})
	g.setFaults(fakeFaults{interceptCall: func(context.Context, string, any) error {
		deleteRow()
		return nil
	}})
	response, err := g.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Filter: "true"})
	require.NoError(t, err)
	deleteRow()
	require.Equal(t, concurrent.Position, response.Position)
	require.Empty(t, response.ShardPositions)
	require.Zero(t, response.DeletedCount)
}
