package s3test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Fault is a way in which a FaultyServer fails one request.
type Fault int

const (
	// NoFault serves the request.
	NoFault Fault = iota
	// SlowDown answers with status 503, without effect.
	SlowDown
	// LostResponse serves the request, and answers with status 500.
	LostResponse
	// BrokenBody serves the request, and closes the connection in the middle of the response.
	BrokenBody
	// AccessDenied answers with status 403, without effect. It is permanent, so SetRandomFaults omits it.
	AccessDenied
	// ErrorWithStatusOK answers with status 200 and an error document, without effect. SetRandomFaults omits it and the following faults.
	ErrorWithStatusOK
	// EmptyWithStatusOK answers with status 200 and no header or body, without effect.
	EmptyWithStatusOK
	// ProxyPageWithStatusOK answers with status 200 and an HTML page that has an ETag, without effect.
	ProxyPageWithStatusOK
	// ProxyNotFound answers with status 404 and an HTML page, without effect.
	ProxyNotFound
	faultCount
)

// FaultyServer is an in-process server with one bucket. Like a bucket with Object Lock, it requires a checksum header on PUT.
type FaultyServer struct {
	// URL is that of the bucket.
	URL string
	// MissingChecksumCount counts the PUTs that were refused for lack of that header.
	MissingChecksumCount atomic.Int64
	handler              http.Handler

	mutex       sync.Mutex
	selectFault func(*http.Request) Fault
	counts      [faultCount]int
}

// StartFaultyServer returns a server without faults.
func StartFaultyServer(t testing.TB) *FaultyServer {
	s := &FaultyServer{handler: gofakes3.New(s3mem.New()).Server()}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.URL = createBucket(t, server.Listener.Addr().String())
	return s
}

// GetURL returns the URL of a key or prefix below that of the bucket.
func (s *FaultyServer) GetURL(path string) string {
	return strings.Replace(s.URL, "?", "/"+path+"?", 1)
}

// SetFaults makes the server call selectFault, serially, for each request. Nil ends the faults.
func (s *FaultyServer) SetFaults(selectFault func(*http.Request) Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.selectFault = selectFault
}

// SetRandomFaults gives each request one of the faults with probability.
func (s *FaultyServer) SetRandomFaults(probability float64) {
	random := rand.New(rand.NewPCG(1, 2))
	s.SetFaults(func(*http.Request) Fault {
		if random.Float64() >= probability {
			return NoFault
		}
		return SlowDown + Fault(random.IntN(int(AccessDenied-SlowDown)))
	})
}

// CountRequests returns the number of requests that have had fault.
func (s *FaultyServer) CountRequests(fault Fault) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts[fault]
}

func (s *FaultyServer) takeFault(request *http.Request) (fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selectFault != nil {
		fault = s.selectFault(request)
	}
	s.counts[fault]++
	return fault
}

func (s *FaultyServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	writeBody := func(status int, body string) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(status)
		_, _ = io.WriteString(response, body)
	}
	writeError := func(status int, code string) { writeBody(status, fmt.Sprintf("<Error><Code>%s</Code></Error>", code)) }
	if request.Method == http.MethodPut && strings.Contains(strings.Trim(request.URL.Path, "/"), "/") && request.Header.Get("Content-MD5") == "" {
		s.MissingChecksumCount.Add(1)
		writeError(http.StatusBadRequest, "InvalidRequest")
		return
	}
	recorded := httptest.NewRecorder()
	switch s.takeFault(request) {
	case SlowDown:
		writeError(http.StatusServiceUnavailable, "SlowDown")
	case AccessDenied:
		writeError(http.StatusForbidden, "AccessDenied")
	case ErrorWithStatusOK:
		writeError(http.StatusOK, "InternalError")
	case EmptyWithStatusOK:
		writeBody(http.StatusOK, "")
	case ProxyPageWithStatusOK:
		response.Header().Set("ETag", `"page"`)
		writeBody(http.StatusOK, "<html><body>Maintenance</body></html>")
	case ProxyNotFound:
		writeBody(http.StatusNotFound, "<html><body>Not Found</body></html>")
	case LostResponse:
		s.handler.ServeHTTP(recorded, request)
		writeError(http.StatusInternalServerError, "InternalError")
	case BrokenBody:
		if s.handler.ServeHTTP(recorded, request); recorded.Body.Len() > 0 {
			maps.Copy(response.Header(), recorded.Header())
			response.WriteHeader(recorded.Code)
			_, _ = response.Write(recorded.Body.Bytes()[:recorded.Body.Len()/2])
			_ = http.NewResponseController(response).Flush()
		}
		panic(http.ErrAbortHandler)
	default:
		s.handler.ServeHTTP(response, request)
	}
}
