package flushnode

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func startStorageMonitor(t *testing.T, isRefused func(*http.Request) bool) (*storageMonitor, *s3test.FaultyServer) {
	server := s3test.StartFaultyServer(t)
	store, err := objectstore.OpenWithOptions(server.URL, objectstore.Options{})
	require.NoError(t, err)
	server.SetFaults(func(request *http.Request) s3test.Fault {
		if isRefused(request) {
			return s3test.AccessDenied
		}
		return s3test.NoFault
	})
	return &storageMonitor{store: store}, server
}

func TestStorageProbeFailsWithoutReads(t *testing.T) {
	monitor, _ := startStorageMonitor(t, func(request *http.Request) bool { return request.Method != http.MethodPut })
	require.Error(t, monitor.probeAccess(t.Context()))
}
