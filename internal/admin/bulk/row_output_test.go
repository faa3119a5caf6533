package bulk

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func TestPartSizeIncludesAttributes(t *testing.T) {
	const partSize = 1000
	directory, collection := t.TempDir(), testCollection
	collection.ShardCount = 4
	source := &singleRowExporter{row: client.Row{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"text": strings.Repeat("x", partSize/2)}}}
	_, err := Export(t.Context(), source, collection, directory, ExportOptions{Format: "jsonl", MaxPartSize: partSize, ReportProgress: func(Progress) {}})
	require.NoError(t, err)
	parts, err := filepath.Glob(directory + "/part-*")
	require.NoError(t, err)
	require.Len(t, parts, 2)
}

func TestFileAboveTheUploadLimitFailsWithARemedy(t *testing.T) {
	target, err := openDestination(s3test.StartFaultyServer(t).GetURL("rows.jsonl"))
	require.NoError(t, err)
	require.EqualValues(t, maxS3UploadSize, target.maxFileSize)
	target.maxFileSize = 10
	err = rowOutput{destination: target, dimension: 1}.writeRows(t.Context(), func(_ context.Context, handleRows rowsHandler) error {
		return handleRows([]client.Row{{Key: "a", Vector: []float32{1}}})
	})
	require.ErrorContains(t, err, "exceeds the 10 bytes")
	require.NoError(t, target.checkAbsent(t.Context()))
}

func TestExportReplacesNoObjectInAStoreThatIgnoresIfNoneMatch(t *testing.T) {
	for name, isCreatedFirst := range map[string]bool{"created before the export": true, "created during the export": false} {
		server := s3test.StartFaultyServer(t)
		server.SetFaults(func(request *http.Request) s3test.Fault {
			request.Header.Del("If-None-Match")
			return s3test.NoFault
		})
		location := server.GetURL("rows.jsonl")
		bucket, key, err := objectstore.OpenS3Location(location)
		require.NoError(t, err)
		createObject := sync.OnceFunc(func() { require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, key, []byte("earlier"))) })
		if isCreatedFirst {
			createObject()
		}
		require.ErrorContains(t, exportRows(t, &batchExporter{batchCount: 1}, location, func(Progress) { createObject() }), "does not replace objects", name)
		body, err := bucket.Get(t.Context(), key)
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, "earlier", string(content), name)
	}
}
