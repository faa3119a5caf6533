package flushnode

import (
	"context"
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
	return &storageMonitor{nodeName: "flush-0", store: store}, server
}

func TestUploadProbeHasTheSizeOfTheFailedSeal(t *testing.T) {
	const bodyLimit = 4 * minUploadProbeSize
	monitor, server := startStorageMonitor(t, func(request *http.Request) bool { return request.ContentLength > bodyLimit })
	monitor.recordUpload(bodyLimit+1, context.DeadlineExceeded)
	monitor.recordUpload(bodyLimit, nil)
	require.NoError(t, monitor.probeAccess(t.Context()))
	for range 2 {
		require.Error(t, monitor.probeUpload(t.Context()))
	}
	server.SetFaults(nil)
	require.NoError(t, monitor.probeUpload(t.Context()))
	require.Zero(t, monitor.failedUploadSize)
}

func TestStorageProbeFailsWithoutReads(t *testing.T) {
	monitor, _ := startStorageMonitor(t, func(request *http.Request) bool { return request.Method != http.MethodPut })
	require.Error(t, monitor.probeAccess(t.Context()))
}
