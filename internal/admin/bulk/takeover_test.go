package bulk

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

// completionMethod selects the POST that completes a multipart upload.
const completionMethod = "completion"

// startBlockedExport returns once a proxy holds the export's first request with method for a name with namePrefix.
// The proxy refuses all heartbeats and refusedMethods. finishExport forwards that request, and returns the export's result.
func startBlockedExport(t *testing.T, location string, batchCount int, method, namePrefix string, refusedMethods ...string) (finishExport func() error) {
	_, address, _ := strings.Cut(location, "endpoint=")
	endpoint, err := url.Parse(address)
	require.NoError(t, err)
	blocked, released, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	var hasBlocked atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(path.Base(request.URL.Path), heartbeatPrefix) || slices.Contains(refusedMethods, request.Method) {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		isCompletion := request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
		if (request.Method == method || isCompletion && method == completionMethod) && strings.HasPrefix(path.Base(request.URL.Path), namePrefix) && !hasBlocked.Swap(true) {
			close(blocked)
			<-released
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
	}))
	releaseRequest := sync.OnceFunc(func() { close(released) })
	t.Cleanup(proxy.Close)
	t.Cleanup(releaseRequest)
	go func() {
		result <- exportWithHeartbeats(t, &batchExporter{batchCount: batchCount}, strings.Replace(location, address, proxy.URL, 1), 10*time.Millisecond, func(Progress) {})
	}()
	select {
	case <-blocked:
	case err := <-result:
		require.FailNow(t, "the export ended before the request", "error: %v", err)
	}
	return func() error {
		releaseRequest()
		return <-result
	}
}

func createOutputLocation(t *testing.T) string {
	return strings.Replace(s3test.CreateFakeBucket(t), "?", "/output/?", 1)
}

// replaceExport exports 8 rows. It repeats the export while the last files of the blocked one are appearing.
func replaceExport(t *testing.T, location string) {
	require.Eventually(t, func() bool {
		return exportRows(t, &batchExporter{batchCount: 4}, location, func(Progress) {}) == nil
	}, time.Minute, time.Millisecond)
}

func TestLateUploadDoesNotChangeACompleteExport(t *testing.T) {
	for _, namePrefix := range []string{"_temporary", "_export-", "part-00000", "part-00009", "_parts", "_SUCCESS"} {
		t.Run(namePrefix, func(t *testing.T) {
			location := createOutputLocation(t)
			finishExport := startBlockedExport(t, location, 30, http.MethodPut, namePrefix)
			replaceExport(t, location)
			require.Error(t, finishExport())
			requireImportedRowCount(t, location, 8)
		})
	}
}

func TestLateUploadOfADeadExportDoesNotChangeACompleteExport(t *testing.T) {
	for name, createBucket := range map[string]func(testing.TB) string{"fake S3": s3test.CreateFakeBucket, "S3 server": s3test.CreateServerBucket} {
		for _, method := range []string{http.MethodPost, http.MethodPut, completionMethod} {
			t.Run(name+" "+method, func(t *testing.T) {
				location := strings.Replace(createBucket(t), "?", "/output/?", 1)
				finishExport := startBlockedExport(t, location, 30, method, "part-00009", http.MethodDelete)
				replaceExport(t, location)
				require.Error(t, finishExport())
				requireImportedRowCount(t, location, 8)
			})
		}
	}
}

func TestExportNeedsNoMultipartUploads(t *testing.T) {
	for _, parameter := range []string{"uploads", "uploadId"} {
		server := s3test.StartFaultyServer(t)
		server.SetFaults(func(request *http.Request) s3test.Fault {
			if request.URL.Query().Has(parameter) {
				return s3test.AccessDenied
			}
			return s3test.NoFault
		})
		location := server.GetURL("output/")
		require.ErrorIs(t, exportRows(t, &batchExporter{batchCount: 30, err: os.ErrClosed}, location, func(Progress) {}), os.ErrClosed)
		replaceExport(t, location)
		requireImportedRowCount(t, location, 8)
	}
}

func TestExportWorksOnAServerThatIgnoresMultipartParameters(t *testing.T) {
	location := createOutputLocation(t)
	_, address, _ := strings.Cut(location, "endpoint=")
	endpoint, err := url.Parse(address)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPost:
			http.Error(writer, "Unsupported method", http.StatusNotImplemented)
		case request.URL.Query().Has("uploads"):
			_, _ = writer.Write([]byte("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"))
		default:
			httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	require.NoError(t, exportRows(t, &batchExporter{batchCount: 4}, strings.Replace(location, address, proxy.URL, 1), func(Progress) {}))
	requireImportedRowCount(t, location, 8)
}

func TestLateDeletionDoesNotChangeACompleteExport(t *testing.T) {
	for _, namePrefix := range []string{"_export-", "part-00000"} {
		t.Run(namePrefix, func(t *testing.T) {
			location := createOutputLocation(t)
			startBlockedExport(t, location, 30, http.MethodPut, "_SUCCESS")
			finishExport := startBlockedExport(t, location, 30, http.MethodDelete, namePrefix)
			replaceExport(t, location)
			require.Error(t, finishExport())
			requireImportedRowCount(t, location, 8)
		})
	}
}

func TestImportVerifiesThePartsOfAnExport(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		requireRefusal := func(expectedText string) {
			for _, input := range []string{"", "output", "output/*.parquet", "output/part-00000.parquet"} {
				inserter, err := importInputs(t, ImportOptions{}, root.getLocation(input))
				require.ErrorContains(t, err, expectedText, input)
				require.Zero(t, inserter.writeCount)
			}
		}
		require.NoError(t, exportRows(t, &batchExporter{batchCount: 4}, root.getLocation("output/"), func(Progress) {}))
		root.writeFile("output/part-00009.parquet", "the late upload of a killed export")
		requireRefusal(`does not list "part-00009.parquet"`)
		deleteFile(t, root.getLocation("output/part-00009.parquet"))
		requireImportedRowCount(t, root.getLocation("output"), 8)
		deleteFile(t, root.getLocation("output/part-00001.parquet"))
		requireRefusal(`lists "part-00001.parquet", which is missing`)
	})
}

func TestLateFirstAttemptDoesNotChangeItsOwnExport(t *testing.T) {
	t.Run("upload of the unfinished marker", func(t *testing.T) {
		forEachRoot(t, func(t *testing.T, root inputRoot) {
			location := root.getLocation("output/")
			require.NoError(t, exportRows(t, &batchExporter{batchCount: 4}, location, func(Progress) {}))
			root.writeFile("output/"+unfinishedMarker, "")
			require.ErrorContains(t, exportRows(t, &batchExporter{}, location, func(Progress) {}), "already holds")
			requireImportedRowCount(t, location, 8)
		})
	})
	t.Run("deletion of a part", func(t *testing.T) {
		server := s3test.StartFaultyServer(t)
		location := server.GetURL("output/")
		bucket, prefix, err := objectstore.OpenS3Location(location)
		require.NoError(t, err)
		const partName = "part-00000.parquet"
		for _, name := range []string{unfinishedMarker, partName} {
			require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, prefix+name, nil))
		}
		var hasFailed atomic.Bool
		server.SetFaults(func(request *http.Request) s3test.Fault {
			if request.Method == http.MethodDelete && path.Base(request.URL.Path) == partName && !hasFailed.Swap(true) {
				return s3test.LostResponse
			}
			return s3test.NoFault
		})
		replaceExport(t, location)
		deleteFile(t, server.GetURL("output/"+partName))
		requireImportedRowCount(t, location, 8)
	})
}
