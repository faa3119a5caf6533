package diskcache

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// slowStore returns endless objects at bytesPerSecond.
type slowStore struct {
	objectstore.Store
	bytesPerSecond int
}

func (s slowStore) Get(ctx context.Context, _ string) (io.ReadCloser, error) {
	return io.NopCloser(slowReader{ctx, s.bytesPerSecond}), nil
}

type slowReader struct {
	ctx            context.Context
	bytesPerSecond int
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if err := wait.Sleep(r.ctx, time.Duration(len(buffer))*time.Second/time.Duration(r.bytesPerSecond)); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func TestSteadyDownloadFromASlowStoreCompletes(t *testing.T) {
	// The concurrent loads of a node share its link, which has 2.5 MB/s.
	const segmentBytes, bytesPerSecond, attemptCount = 6_000_000, 2_500_000 / maxConcurrentLoads, 10
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		cache := New(directory, slowStore{objectstore.NewMemory(), bytesPerSecond}, nil, 0)
		var err error
		for range attemptCount {
			if err = cache.copyObject(t.Context(), "segment", segmentBytes, io.Discard); err == nil {
				break
			}
		}
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestStalledDownloadResumesAtItsOffset(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	content := make([]byte, 64<<10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"version"`)
		writer.Header().Set("Last-Modified", time.Unix(1, 0).UTC().Format(http.TimeFormat))
		if request.Header.Get("Range") != "" {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
			return
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = writer.Write(content[:len(content)*3/4])
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	objects, err := objectstore.Open("s3://bucket?region=us-east-1&endpoint="+server.URL, nil)
	require.NoError(t, err)

	err = New(t.TempDir(), objects, nil, 0).copyObject(t.Context(), "segment", int64(len(content)), io.Discard)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
