package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func runS3ConformanceSuite(t *testing.T, createBucket func(testing.TB) string) {
	runConformanceSuite(t, func(t *testing.T) Store {
		spoolDirectory := t.TempDir()
		t.Cleanup(func() {
			entries, err := os.ReadDir(spoolDirectory)
			require.NoError(t, err)
			require.Empty(t, entries)
		})
		store, err := OpenWithOptions(createBucket(t), Options{SpoolDirectory: spoolDirectory})
		require.NoError(t, err)
		return store
	})
}

func TestFakeS3Conformance(t *testing.T) { runS3ConformanceSuite(t, s3test.CreateFakeBucket) }

func TestS3ServerConformance(t *testing.T) { runS3ConformanceSuite(t, s3test.CreateServerBucket) }

func TestOpenRejectsInvalidS3URLs(t *testing.T) {
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for storeURL, message := range map[string]string{
		"s3://user:hidden@bucket" + endpoint:           "AWS_ACCESS_KEY_ID",
		"s3:///prefix" + endpoint:                      "Bucket name cannot be empty",
		"s3://bucket/a/../b" + endpoint:                "starts with a dot",
		"s3://bucket" + endpoint + "&regoin=x":         `parameter is "regoin"`,
		"s3://bucket" + endpoint + "&credentials=file": `credentials is "file"`,
		"s3://bucket?endpoint=127.0.0.1:1":             "the endpoint must be",
	} {
		_, err := Open(storeURL, nil)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestEveryOperationFindsTheRegionOfItsBucket(t *testing.T) {
	const region = "eu-central-1"
	for _, refusal := range []struct {
		status          int
		code, xmlRegion string
	}{{400, "AuthorizationHeaderMalformed", region}, {301, "PermanentRedirect", ""}, {400, "IllegalLocationConstraintException", ""}} {
		var refusalCount atomic.Int64
		storeURL := s3test.CreateRegionalBucket(t, region, func(response http.ResponseWriter, request *http.Request) {
			refusalCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			if refusal.xmlRegion == "" || request.Method == http.MethodHead {
				response.Header().Set("X-Amz-Bucket-Region", region)
			}
			response.WriteHeader(refusal.status)
			_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code><Region>%s</Region></Error>", refusal.code, refusal.xmlRegion)
		})
		ctx, content := t.Context(), bytes.Repeat([]byte("x"), 2*spoolMemoryLimit)
		// Each step gets a new store, so that its request is the first.
		steps := []func(Store){
			func(store Store) { require.NoError(t, CreateFromBytes(ctx, store, "key", content)) },
			func(store Store) { require.ErrorIs(t, CreateFromBytes(ctx, store, "key", nil), ErrExists) },
			func(store Store) { require.NoError(t, store.ReadAt(ctx, "key", make([]byte, 1), 1)) },
			func(store Store) {
				data, err := ReadAll(ctx, store, "key")
				require.NoError(t, err)
				require.Equal(t, content, data)
			},
			func(store Store) {
				keys, err := store.List(ctx, "")
				require.NoError(t, err)
				require.Equal(t, []string{"key"}, keys)
			},
			func(store Store) { require.NoError(t, store.Delete(ctx, "key")) },
			func(store Store) {
				_, err := store.GetSize(ctx, "key")
				require.ErrorIs(t, err, ErrNotFound)
			},
		}
		for index, runStep := range steps {
			store, err := Open(storeURL+[]string{"", "&region=ap-south-1"}[index%2], nil)
			require.NoError(t, err)
			runStep(store)
			refusalCount.Store(0)
			_, err = store.List(ctx, "")
			require.NoError(t, err)
			require.Zero(t, refusalCount.Load(), "the store keeps the region")
		}
	}
}

func TestSpoolProbeRepeatsTheFailureOfAnUpload(t *testing.T) {
	options := Options{SpoolDirectory: filepath.Join(t.TempDir(), "absent")}
	store, err := OpenWithOptions(s3test.CreateFakeBucket(t), options)
	require.NoError(t, err)
	var failure *SpoolError
	require.ErrorAs(t, CreateFromBytes(t.Context(), store, "key", make([]byte, spoolMemoryLimit+1)), &failure)
	require.EqualValues(t, spoolMemoryLimit+1, failure.Size)
	require.ErrorAs(t, ProbeSpool(t.Context(), options, failure.Size), &failure)

	require.NoError(t, os.Mkdir(options.SpoolDirectory, 0o700))
	require.NoError(t, ProbeSpool(t.Context(), options, failure.Size))
	space, err := disk.GetSpace(options.SpoolDirectory)
	require.NoError(t, err)
	require.ErrorAs(t, ProbeSpool(t.Context(), options, space.CapacityBytes), &failure, "the disk takes a small file, but not this one")
}

func TestDownloadFailsOnlyWhileAReadStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		cancel := func() { writer.CloseWithError(context.Canceled) }
		body := &s3Body{reader, time.AfterFunc(s3RequestTimeout, cancel), cancel}
		go func() { _, _ = writer.Write([]byte("ab")) }()
		for range 2 {
			_, err := body.Read(make([]byte, 1))
			require.NoError(t, err)
			time.Sleep(2 * s3RequestTimeout)
		}
		startTime := time.Now()
		_, err := body.Read(make([]byte, 1))
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, s3RequestTimeout, time.Since(startTime))
	})
}
