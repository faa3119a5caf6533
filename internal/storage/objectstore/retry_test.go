package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func openFaultyStore(t *testing.T) (Store, *s3test.FaultyServer) {
	t.Parallel()
	server := s3test.StartFaultyServer(t)
	store, err := Open(server.URL, nil)
	require.NoError(t, err)
	return store, server
}

// repeatFaults gives requests the faults of sequence in a cycle.
func repeatFaults(server *s3test.FaultyServer, sequence ...s3test.Fault) {
	index := -1
	server.SetFaults(func(*http.Request) s3test.Fault {
		index++
		return sequence[index%len(sequence)]
	})
}

func TestEveryOperationSurvivesEveryFault(t *testing.T) {
	for _, fault := range []s3test.Fault{s3test.SlowDown, s3test.LostResponse, s3test.BrokenBody} {
		t.Run(fmt.Sprint(fault), func(t *testing.T) {
			store, server := openFaultyStore(t)
			ctx, content := t.Context(), make([]byte, 2*spoolMemoryLimit)
			_, _ = rand.NewChaCha8([32]byte{}).Read(content)
			repeatFaults(server, fault, fault, s3test.NoFault)
			require.NoError(t, CreateFromBytes(ctx, store, "a/key", content))
			require.ErrorIs(t, CreateFromBytes(ctx, store, "a/key", content[1:]), ErrExists)
			data, err := ReadAll(ctx, store, "a/key")
			require.NoError(t, err)
			require.Equal(t, content, data)
			require.NoError(t, store.ReadAt(ctx, "a/key", data[:1000], 7))
			require.Equal(t, content[7:1007], data[:1000])
			require.ErrorIs(t, store.ReadAt(ctx, "a/key", data, 7), errUnreadable)
			size, err := store.GetSize(ctx, "a/key")
			require.NoError(t, err)
			require.EqualValues(t, len(content), size)
			keys, err := store.List(ctx, "a/")
			require.NoError(t, err)
			require.Equal(t, []string{"a/key"}, keys)
			require.NoError(t, store.DeleteAll(ctx, "a/"))
			_, err = store.Get(ctx, "a/key")
			require.ErrorIs(t, err, ErrNotFound)
			require.GreaterOrEqual(t, server.CountRequests(fault), 20)
		})
	}
}

func TestDownloadContinuesAfterEachBreakUnlessTheObjectChanges(t *testing.T) {
	store, server := openFaultyStore(t)
	ctx, content := t.Context(), bytes.Repeat([]byte("0123456"), 1000)
	require.NoError(t, CreateFromBytes(ctx, store, "key", content))
	// Only the last bytes are sent without a break.
	repeatFaults(server, append(slices.Repeat([]s3test.Fault{s3test.BrokenBody}, 10), s3test.NoFault)...)
	data, err := ReadAll(ctx, store, "key")
	require.NoError(t, err)
	require.Equal(t, content, data)
	require.Equal(t, 10, server.CountRequests(s3test.BrokenBody))

	body, err := store.Get(ctx, "key")
	require.NoError(t, err)
	defer body.Close()
	server.SetFaults(nil)
	require.NoError(t, store.Delete(ctx, "key"))
	require.NoError(t, CreateFromBytes(ctx, store, "key", make([]byte, len(content))))
	_, err = io.ReadAll(body)
	require.ErrorIs(t, err, errUnreadable)
}

func TestListingContinuesAfterItsLastPage(t *testing.T) {
	store, server := openFaultyStore(t)
	var expected []string
	for index := range 1100 {
		expected = append(expected, fmt.Sprintf("%04d", index))
		require.NoError(t, CreateFromBytes(t.Context(), store, expected[index], nil))
	}
	// No listing gets two pages in a row.
	repeatFaults(server, s3test.NoFault, s3test.BrokenBody)
	keys, err := store.List(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, expected, keys)
	require.Equal(t, 1, server.CountRequests(s3test.BrokenBody))
}

func TestCommandOutlastsThrottlingThatANodeReports(t *testing.T) {
	store, server := openFaultyStore(t)
	nodeStore, err := OpenWithOptions(server.URL, Options{})
	require.NoError(t, err)
	repeatFaults(server, s3test.SlowDown)
	commandResult := make(chan error)
	go func() { commandResult <- CreateFromBytes(t.Context(), store, "command", nil) }()
	for range 3 {
		require.ErrorContains(t, CreateFromBytes(t.Context(), nodeStore, "node", nil), "attempts")
	}
	server.SetFaults(nil)
	require.NoError(t, <-commandResult)
}

func TestEndpointThatNeverAnswersFailsAfterFewAttempts(t *testing.T) {
	store, server := openFaultyStore(t)
	server.SetFaults(func(*http.Request) s3test.Fault { return s3test.BrokenBody })
	require.Error(t, store.Delete(t.Context(), "key"))
	require.LessOrEqual(t, server.CountRequests(s3test.BrokenBody), 2*maxUnansweredCount)
}

// discardingStore stores nothing, and returns from each Create after isReleased is closed.
type discardingStore struct {
	Store
	isReleased chan struct{}
}

func (s discardingStore) Create(_ context.Context, _ string, write func(io.Writer) error) error {
	defer func() { <-s.isReleased }()
	return write(io.Discard)
}

func TestLargeUploadsWaitForSpoolSpace(t *testing.T) {
	for freeBytes, expectedCount := range map[int64]int64{0: 1, reservedSpoolSpace: 1, reservedSpoolSpace + 3*maxUploadSize: 3} {
		synctest.Test(t, func(t *testing.T) {
			backend, data := discardingStore{isReleased: make(chan struct{})}, make([]byte, 1<<20)
			store := newSpoolLimiter(backend, freeBytes)
			var spooledCounts [2]atomic.Int64
			for index := range 16 {
				go func() {
					_ = store.Create(t.Context(), "key", func(output io.Writer) (err error) {
						for range smallUploadSize/len(data) + index%2 {
							_, err = output.Write(data)
						}
						spooledCounts[index%2].Add(1)
						return err
					})
				}()
			}
			synctest.Wait()
			require.EqualValues(t, 8, spooledCounts[0].Load())
			require.Equal(t, expectedCount, spooledCounts[1].Load())
			close(backend.isReleased)
			synctest.Wait()
			require.EqualValues(t, 8, spooledCounts[1].Load())
		})
	}
}

func TestUploadsHaveAnMD5OnceTheBucketRequiresIt(t *testing.T) {
	store, server := openFaultyStore(t)
	for index, size := range []int{2 * spoolMemoryLimit, 0, 10} {
		require.NoError(t, CreateFromBytes(t.Context(), store, fmt.Sprint(index), make([]byte, size)))
		require.EqualValues(t, 1, server.MissingChecksumCount.Load())
	}
}
