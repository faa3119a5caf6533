package objectstore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

var invalidResponseFaults = map[string]s3test.Fault{
	"error document": s3test.ErrorWithStatusOK, "empty response": s3test.EmptyWithStatusOK,
	"proxy 200": s3test.ProxyPageWithStatusOK, "proxy 404": s3test.ProxyNotFound,
}

func TestInvalidResponseIsRetried(t *testing.T) {
	for name, fault := range invalidResponseFaults {
		t.Run(name, func(t *testing.T) {
			store, server := openFaultyStore(t)
			ctx := t.Context()
			repeatFaults(server, fault, s3test.NoFault)
			require.NoError(t, CreateFromBytes(ctx, store, "a/key", []byte("row")))
			data, err := ReadAll(ctx, store, "a/key")
			require.NoError(t, err)
			require.Equal(t, "row", string(data))
			size, err := store.GetSize(ctx, "a/key")
			require.NoError(t, err)
			require.EqualValues(t, 3, size)
			keys, err := store.List(ctx, "a/")
			require.NoError(t, err)
			require.Equal(t, []string{"a/key"}, keys)
			require.NoError(t, store.DeleteAll(ctx, "a/"))
			server.SetFaults(nil)
			_, err = store.GetSize(ctx, "a/key")
			require.ErrorIs(t, err, ErrNotFound)
		})
	}
}

func TestPersistentInvalidResponseIsAnError(t *testing.T) {
	for name, fault := range invalidResponseFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, server := t.Context(), s3test.StartFaultyServer(t)
			store, err := OpenWithOptions(server.URL, Options{retryTimeout: 1})
			require.NoError(t, err)
			require.NoError(t, CreateFromBytes(ctx, store, "a/key", []byte("row")))
			repeatFaults(server, fault)
			errs := map[string]error{
				"Create": CreateFromBytes(ctx, store, "a/new", nil), "ReadAt": store.ReadAt(ctx, "a/key", make([]byte, 1), 1),
				"Delete": store.Delete(ctx, "a/key"), "DeleteAll": store.DeleteAll(ctx, "a/"),
			}
			_, errs["Get"] = ReadAll(ctx, store, "a/key")
			_, errs["GetSize"] = store.GetSize(ctx, "a/key")
			_, errs["List"] = store.List(ctx, "a/")
			_, errs["isBucketVersioned"] = store.(*checkedStore).backend.(*s3Store).isBucketVersioned(ctx)
			for operation, err := range errs {
				assert.Error(t, err, operation)
				assert.NotErrorIs(t, err, ErrNotFound, operation)
			}
		})
	}
}
