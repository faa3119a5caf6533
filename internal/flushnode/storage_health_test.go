package flushnode

import (
	"fmt"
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

// Only a usable flush node deletes expired snapshots, which is what frees a full store.
func TestExhaustedS3QuotaIsAFullStoreThatPassesTheProbe(t *testing.T) {
	for code, status := range map[string]int{
		"QuotaExceeded": http.StatusForbidden, "XMinioAdminBucketQuotaExceeded": http.StatusBadRequest, "XMinioStorageFull": http.StatusInsufficientStorage,
	} {
		store, err := objectstore.OpenWithOptions(s3test.CreateMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
			code, status := code, status
			if request.Method != http.MethodPut {
				code, status = "NoSuchKey", http.StatusNotFound
			}
			response.WriteHeader(status)
			_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
		}), objectstore.Options{})
		require.NoError(t, err)
		err = objectstore.CreateFromBytes(t.Context(), store, "catalog", []byte("{}"))
		require.True(t, objectstore.IsFull(err), "%s: %v", code, err)
		require.NoError(t, (&storageMonitor{store: store}).probeAccess(t.Context()), code)
	}
}
