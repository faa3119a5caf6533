package objectstore

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func TestDeleteLeavesNoVersionInAVersionedBucket(t *testing.T) {
	store, err := OpenWithOptions(s3test.CreateFakeBucket(t), Options{})
	require.NoError(t, err)
	checkErasureWithVersioning(t, store)
}

func TestDeleteLeavesNoVersionJustAfterVersioningIsEnabled(t *testing.T) {
	store, err := OpenWithOptions(s3test.CreateFakeBucket(t), Options{})
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), "shard/absent"), "this caches the status")
	checkErasureWithVersioning(t, store)
}

func checkErasureWithVersioning(t *testing.T, store Store) {
	backend := store.(*checkedStore).backend.(*s3Store)
	client := backend.client.current.Load()
	require.NoError(t, client.EnableVersioning(t.Context(), backend.bucket))
	for _, key := range []string{"shard/a", "shard/ab", "dropped/a"} {
		require.NoError(t, CreateFromBytes(t.Context(), store, key, []byte("row")))
	}
	require.NoError(t, store.Delete(t.Context(), "shard/a"))
	require.NoError(t, store.Delete(t.Context(), "shard/absent"))
	require.NoError(t, store.DeleteAll(t.Context(), "dropped/"))
	var keys []string
	for object := range client.ListObjectsIter(t.Context(), backend.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, object.Err)
		if !object.IsDeleteMarker {
			keys = append(keys, object.Key)
		}
	}
	require.Equal(t, []string{backend.root + "shard/ab"}, keys)
}

// S3 stores a delete marker for a request without a version, also if the key has none left. The fake server does not.
func TestDeleteEndsWithADeleteMarker(t *testing.T) {
	server := s3test.StartFaultyServer(t)
	store, err := OpenWithOptions(server.URL, Options{})
	require.NoError(t, err)
	backend := store.(*checkedStore).backend.(*s3Store)
	require.NoError(t, backend.client.current.Load().EnableVersioning(t.Context(), backend.bucket))
	require.NoError(t, CreateFromBytes(t.Context(), store, "shard/a", []byte("row")))
	var hasVersionIDs []bool
	server.SetFaults(func(request *http.Request) s3test.Fault {
		if request.Method == http.MethodDelete {
			hasVersionIDs = append(hasVersionIDs, request.URL.Query().Has("versionId"))
		}
		return s3test.NoFault
	})
	require.NoError(t, store.Delete(t.Context(), "shard/a"))
	server.SetFaults(nil)
	require.Equal(t, []bool{true, false}, hasVersionIDs)
}

func TestDeleteWarnsOnceIfVersionsCannotBeErased(t *testing.T) {
	// Each permission has its own query parameter. No request has the last one.
	for deniedParameter, expectedCount := range map[string]int{"versioning": 1, "versions": 1, "versionId": 1, "unused": 0} {
		server, output := s3test.StartFaultyServer(t), new(strings.Builder)
		store, err := OpenWithOptions(server.URL, Options{Logger: slog.New(slog.NewTextHandler(output, nil))})
		require.NoError(t, err)
		backend := store.(*checkedStore).backend.(*s3Store)
		require.NoError(t, backend.client.current.Load().EnableVersioning(t.Context(), backend.bucket))
		server.SetFaults(func(request *http.Request) s3test.Fault {
			if request.URL.Query().Has(deniedParameter) {
				return s3test.AccessDenied
			}
			return s3test.NoFault
		})
		for _, key := range []string{"shard/a", "shard/b"} {
			require.NoError(t, CreateFromBytes(t.Context(), store, key, []byte("row")))
			require.NoError(t, store.Delete(t.Context(), key))
		}
		require.Equal(t, expectedCount, strings.Count(output.String(), "cannot erase object versions"), deniedParameter)
	}
}

func TestDeleteKeepsVersionsOfUserFiles(t *testing.T) {
	bucket, key, err := OpenS3Location(s3test.CreateFakeBucket(t))
	require.NoError(t, err)
	client := bucket.store.client.current.Load()
	require.NoError(t, client.EnableVersioning(t.Context(), bucket.store.bucket))
	require.NoError(t, CreateFromBytes(t.Context(), bucket, key, []byte("row")))
	require.NoError(t, bucket.Delete(t.Context(), key))
	_, err = bucket.Get(t.Context(), key)
	require.ErrorIs(t, err, ErrNotFound)
	var versionSizes []int64
	for object := range client.ListObjectsIter(t.Context(), bucket.store.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, object.Err)
		if !object.IsDeleteMarker {
			versionSizes = append(versionSizes, object.Size)
		}
	}
	require.Equal(t, []int64{3}, versionSizes)
}

// newVersionedStore also returns a function that lists the keys of the versions that hold data.
func newVersionedStore(t *testing.T, storeURL string) (_ Store, _ *s3Store, listVersionKeys func() []string) {
	store, err := OpenWithOptions(storeURL, Options{})
	require.NoError(t, err)
	backend := store.(*checkedStore).backend.(*s3Store)
	client := backend.client.current.Load()
	require.NoError(t, client.EnableVersioning(t.Context(), backend.bucket))
	return store, backend, func() (keys []string) {
		for object := range client.ListObjectsIter(t.Context(), backend.bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
			require.NoError(t, object.Err)
			if !object.IsDeleteMarker {
				keys = append(keys, strings.TrimPrefix(object.Key, backend.root))
			}
		}
		return keys
	}
}

func TestDeleteErasesAnUploadThatArrivesBeforeItsMarker(t *testing.T) {
	target, err := url.Parse(s3test.StartFaultyServer(t).URL)
	require.NoError(t, err)
	_, direct, listVersionKeys := newVersionedStore(t, target.String())
	endpoint, err := url.Parse(target.Query().Get("endpoint"))
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete && !request.URL.Query().Has("versionId") {
			assert.NoError(t, CreateFromBytes(t.Context(), direct, "shard/a", []byte("row")))
		}
		forwarder.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	query := target.Query()
	query.Set("endpoint", proxy.URL)
	target.RawQuery = query.Encode()
	store, _, _ := newVersionedStore(t, target.String())
	require.NoError(t, CreateFromBytes(t.Context(), store, "shard/a", []byte("row")))
	require.NoError(t, store.Delete(t.Context(), "shard/a"))
	require.Empty(t, listVersionKeys())
}

// A second late request, or a crash of the deleting node, leaves a marker that no erasure follows.
func TestVersionBehindALateMarkerIsErased(t *testing.T) {
	t.Run("fake S3", func(t *testing.T) { checkHiddenVersions(t, s3test.CreateFakeBucket(t)) })
	t.Run("S3 server", func(t *testing.T) { checkHiddenVersions(t, s3test.CreateServerBucket(t)) })
}

func checkHiddenVersions(t *testing.T, storeURL string) {
	store, backend, listVersionKeys := newVersionedStore(t, storeURL)
	for _, key := range []string{"other/a", "shard/a", "shard/current", "shard/needed"} {
		require.NoError(t, CreateFromBytes(t.Context(), store, key, []byte("row")))
		if key != "shard/current" {
			_, err := backend.deleteCurrentVersion(t.Context(), key)
			require.NoError(t, err)
		}
	}
	require.NoError(t, EraseHiddenVersions(t.Context(), store, "shard/", func(key string) (bool, error) { return key != "shard/needed", nil }))
	require.Equal(t, []string{"other/a", "shard/current", "shard/needed"}, listVersionKeys())
}

// A DELETE request without a version ID applies to the current version.
func TestListedVersionWithoutAnIDIsNotDeleted(t *testing.T) {
	var deleteCount atomic.Int64
	storeURL := s3test.CreateMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodDelete:
			deleteCount.Add(1)
			response.WriteHeader(http.StatusNoContent)
		case request.URL.Query().Has("versioning"):
			_, _ = io.WriteString(response, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		default:
			_, _ = io.WriteString(response, "<ListVersionsResult><Version><Key>test/objects/index/a</Key></Version></ListVersionsResult>")
		}
	})
	var refusal error
	store, err := OpenWithOptions(storeURL, Options{Logger: slog.New(slog.DiscardHandler), ReportVersionErasure: func(err error) { refusal = err }})
	require.NoError(t, err)
	require.NoError(t, EraseHiddenVersions(t.Context(), store, "index/", func(string) (bool, error) { return true, nil }))
	require.Zero(t, deleteCount.Load())
	require.ErrorContains(t, refusal, "no version ID")

	refusal = nil
	require.NoError(t, store.Delete(t.Context(), "index/a"))
	require.EqualValues(t, 1, deleteCount.Load())
	require.ErrorContains(t, refusal, "no version ID")
}
