package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// runConformanceSuite checks the contract of Store. openStore returns an empty store.
func runConformanceSuite(t *testing.T, openStore func(*testing.T) Store) {
	for name, check := range map[string]func(*testing.T, Store){
		"RoundTrip": checkRoundTrip, "AbsentObject": checkAbsentObject, "ConcurrentCreate": checkConcurrentCreate,
		"FailedWrite": checkFailedWrite, "ListAndDelete": checkListAndDelete, "PagedListing": checkPagedListing,
		"InvalidKeys": checkInvalidKeys, "Replace": checkReplace,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, openStore(t))
		})
	}
}

func TestMemoryConformance(t *testing.T) {
	runConformanceSuite(t, func(*testing.T) Store { return NewMemory() })
}

func requireListing(t *testing.T, store Store, prefix string, expected ...string) {
	t.Helper()
	keys, err := store.List(t.Context(), prefix)
	require.NoError(t, err)
	require.Equal(t, expected, keys)
}

func checkRoundTrip(t *testing.T, store Store) {
	// The last size is above the threshold at which S3 clients switch to multipart uploads.
	for _, size := range []int{0, 3, 100_000, 17 << 20} {
		key, expected := fmt.Sprint("a/b/", size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		require.NoError(t, CreateFromBytes(t.Context(), store, key, expected))
		require.ErrorIs(t, CreateFromBytes(t.Context(), store, key, make([]byte, size+1)), ErrExists)
		actual, err := ReadAll(t.Context(), store, key)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual), "size %d", size)
		actualSize, err := store.GetSize(t.Context(), key)
		require.NoError(t, err)
		require.EqualValues(t, size, actualSize)
		if size == 0 {
			continue
		}
		buffer := make([]byte, size/3)
		for _, offset := range []int{0, 1, size - len(buffer)} {
			require.NoError(t, store.ReadAt(t.Context(), key, buffer, int64(offset)))
			require.True(t, slices.Equal(expected[offset:][:len(buffer)], buffer), "size %d, offset %d", size, offset)
		}
		require.Error(t, store.ReadAt(t.Context(), key, buffer, int64(size-len(buffer)+1)))
	}
}

func checkAbsentObject(t *testing.T, store Store) {
	_, err := store.Get(t.Context(), "a/absent")
	require.ErrorIs(t, err, ErrNotFound)
	_, err = store.GetSize(t.Context(), "a/absent")
	require.ErrorIs(t, err, ErrNotFound)
	require.ErrorIs(t, store.ReadAt(t.Context(), "a/absent", make([]byte, 1), 0), ErrNotFound)
	require.NoError(t, store.Delete(t.Context(), "a/absent"))
	require.NoError(t, store.DeleteAll(t.Context(), "a/"))
	requireListing(t, store, "")
}

// checkConcurrentCreate has few writers per key, because SeaweedFS takes seconds for each one that contends.
func checkConcurrentCreate(t *testing.T, store Store) {
	var resultsByKey [20][3]error
	var writers sync.WaitGroup
	for key := range resultsByKey {
		for index := range resultsByKey[key] {
			writers.Go(func() {
				resultsByKey[key][index] = CreateFromBytes(t.Context(), store, fmt.Sprint(key), []byte{byte(index)})
			})
		}
	}
	writers.Wait()
	for key, results := range resultsByKey {
		data, err := ReadAll(t.Context(), store, fmt.Sprint(key))
		require.NoError(t, err)
		for index, result := range results {
			if index == int(data[0]) {
				require.NoError(t, result)
			} else {
				require.ErrorIs(t, result, ErrExists)
			}
		}
	}
}

func checkFailedWrite(t *testing.T, store Store) {
	errWrite := errors.New("write failed")
	require.ErrorIs(t, store.Create(t.Context(), "key", func(output io.Writer) error {
		_, err := output.Write(make([]byte, 1<<20))
		requireListing(t, store, "")
		return errors.Join(err, errWrite)
	}), errWrite)

	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, store.Create(ctx, "key", func(io.Writer) error {
		cancel()
		return nil
	}), context.Canceled)
	requireListing(t, store, "")
}

func checkListAndDelete(t *testing.T, store Store) {
	for _, key := range []string{"top", "a/2", "a/1", "a/b/3", "ab/4"} {
		require.NoError(t, CreateFromBytes(t.Context(), store, key, []byte(key)))
	}
	requireListing(t, store, "", "a/", "ab/", "top")
	requireListing(t, store, "a/", "a/1", "a/2", "a/b/")
	require.NoError(t, store.Delete(t.Context(), "a/1"))
	requireListing(t, store, "a/", "a/2", "a/b/")
	require.NoError(t, store.DeleteAll(t.Context(), "a/"))
	requireListing(t, store, "a/b/")
	_, err := store.GetSize(t.Context(), "a/2")
	require.ErrorIs(t, err, ErrNotFound)
	requireListing(t, store, "ab/", "ab/4")
}

// checkPagedListing exceeds the 1,000 keys of one S3 listing page and of one batch delete.
func checkPagedListing(t *testing.T, store Store) {
	keys := make([]string, 1010)
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range keys {
		keys[index] = fmt.Sprintf("a/%04d", index)
		writers.Go(func() error { return CreateFromBytes(t.Context(), store, keys[index], []byte{1}) })
	}
	require.NoError(t, writers.Wait())
	requireListing(t, store, "a/", keys...)
	require.NoError(t, store.DeleteAll(t.Context(), "a/"))
	requireListing(t, store, "a/")
}

func checkInvalidKeys(t *testing.T, store Store) {
	for _, key := range []string{"", "/a", "a/", "a//b", "a/../b", ".tmp/a"} {
		require.ErrorContains(t, CreateFromBytes(t.Context(), store, key, nil), "empty or starts with a dot")
	}
	require.ErrorContains(t, store.DeleteAll(t.Context(), ""), "does not end with a slash")
}

func checkReplace(t *testing.T, store Store) {
	for _, expected := range []string{"first", "second"} {
		require.NoError(t, store.Replace(t.Context(), "a/b", func(output io.Writer) error {
			_, err := io.WriteString(output, expected)
			return err
		}))
		require.ErrorIs(t, store.Replace(t.Context(), "a/b", func(io.Writer) error { return io.ErrNoProgress }), io.ErrNoProgress)
		actual, err := ReadAll(t.Context(), store, "a/b")
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
