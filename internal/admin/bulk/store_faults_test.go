package bulk

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

var storeFaultSeed = flag.Uint64("store-fault-seed", 1, "seed that selects the fault of each object store request")

var storeFaults = []s3test.Fault{
	s3test.SlowDown, s3test.LostResponse, s3test.BrokenBody, s3test.AccessDenied,
	s3test.ErrorWithStatusOK, s3test.EmptyWithStatusOK, s3test.ProxyPageWithStatusOK, s3test.ProxyNotFound,
}

// failEachRequest runs a command once for each of its requests with a fault in that one, and once with a fault in all
// from that one on. The command returns the function that checks its result after the faults have ended.
func failEachRequest(t *testing.T, prepareCommand func(t *testing.T, location string) (runCommand func(context.Context) (checkResult func()))) {
	// A lasting fault cancels the command after this many requests, instead of after its retry timeout.
	const maxFailureCount = 4
	for _, failureCount := range []int64{1, maxFailureCount} {
		t.Run(fmt.Sprint(failureCount, " failures"), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*storeFaultSeed, uint64(failureCount)))
			for firstIndex, hasInjectedFault := int64(0), true; hasInjectedFault; firstIndex++ {
				fault := storeFaults[random.IntN(len(storeFaults))]
				t.Run(fmt.Sprintf("request %d fault %d", firstIndex, fault), func(t *testing.T) {
					hasInjectedFault = false
					server := s3test.StartFaultyServer(t)
					runCommand := prepareCommand(t, strings.Replace(server.URL, "/test/objects?", "/output/?", 1))
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					var requestCount atomic.Int64
					server.SetFaults(func(*http.Request) s3test.Fault {
						offset := requestCount.Add(1) - 1 - firstIndex
						if offset < 0 || offset > 0 && failureCount == 1 {
							return s3test.NoFault
						}
						if offset >= maxFailureCount {
							cancel()
						}
						return fault
					})
					checkResult := runCommand(ctx)
					server.SetFaults(nil)
					hasInjectedFault = requestCount.Load() > firstIndex
					checkResult()
				})
			}
		})
	}
}

func TestExportIsCompleteOrFailsAfterEachStoreFault(t *testing.T) {
	t.Parallel()
	var successCount atomic.Int64
	t.Cleanup(func() { require.Greater(t, successCount.Load(), int64(2)) })
	failEachRequest(t, func(t *testing.T, location string) func(context.Context) func() {
		return func(ctx context.Context) func() {
			_, exportErr := Export(ctx, &batchExporter{batchCount: 2}, testCollection, location, ExportOptions{
				MaxPartSize: 20, ReportProgress: func(Progress) {}, ReportRetry: func(error) {}, heartbeatInterval: time.Hour,
			})
			return func() {
				if exportErr == nil {
					successCount.Add(1)
				}
				if _, importErr := importInputs(t, ImportOptions{}, location); exportErr == nil || importErr == nil {
					requireImportedRowCount(t, location, 4)
				}
			}
		}
	})
}

func TestImportIsCompleteOrFailsAfterEachStoreFault(t *testing.T) {
	t.Parallel()
	var successCount atomic.Int64
	t.Cleanup(func() { require.Greater(t, successCount.Load(), int64(2)) })
	failEachRequest(t, func(t *testing.T, location string) func(context.Context) func() {
		bucket, prefix, err := objectstore.OpenS3Location(location)
		require.NoError(t, err)
		expected := map[string]float32{}
		for index, name := range []string{"a/0.json", "b/state.json", "c/0.json", "d/0.json"} {
			require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, prefix+name, []byte(formatLine(name, index))))
			expected[name] = float32(index)
		}
		return func(ctx context.Context) func() {
			inserter := &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}}
			_, err := Import(ctx, inserter, testCollection, []string{location}, ImportOptions{ReportProgress: func(Progress) {}, ReportNotice: func(string) {}})
			return func() {
				if err == nil {
					successCount.Add(1)
					require.Equal(t, expected, inserter.components)
				}
			}
		}
	})
}
