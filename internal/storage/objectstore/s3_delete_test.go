package objectstore

import (
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func TestDeleteLeavesNoVersionInAVersionedBucket(t *testing.T) {
	store, err := OpenWithOptions(s3test.CreateFakeBucket(t), Options{})
	require.NoError(t, err)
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
