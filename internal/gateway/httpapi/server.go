// Package httpapi serves package service over HTTP with JSON, and the status page.
package httpapi

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/httpapi/statuspage"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

const (
	headerTimeout = 30 * time.Second
	idleTimeout   = 5 * time.Minute
	// discardBytesPerSecond limits the bodies of refused inserts that a gateway receives. A chunked one counts as assumedBodySize.
	discardBytesPerSecond = 32 << 20
	assumedBodySize       = 1 << 20
)

// NewServer returns the public HTTP server. allowedHosts lists the public DNS names under which it may be reached without TLS.
func NewServer(api *service.Service, policy security.Policy, timeouts transfer.Timeouts, allowedHosts []string) (*http.Server, error) {
	calls, err := newCallRouter(api, policy)
	if err != nil {
		return nil, err
	}
	// The static files hold no cluster data, and need no key.
	routes := http.NewServeMux()
	routes.Handle("/", requireAPIKey(policy, calls))
	routes.Handle("/v1/status", requireAPIKey(policy, gzhttp.GzipHandler(calls)))
	routes.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "openapi.json", time.Time{}, strings.NewReader(veclogv1.OpenAPI))
	})
	statuspage.RegisterRoutes(routes)
	return &http.Server{
		Handler:        limitTransferTime(timeouts, protectOrigin(routes, allowedHosts)),
		MaxHeaderBytes: admission.MaxHeaderSize, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}, nil
}

// requireAPIKey refuses a request without a valid key before its body can occupy the gateway's memory.
func requireAPIKey(policy security.Policy, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := policy.Authorize(request.Header.Get("Authorization"), security.Read); err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			refuseBody(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// refuseBody sends err at once and then discards the rest of the body. Many clients read no response until
// they have sent the whole request, and would otherwise see a connection reset instead of the error.
func refuseBody(writer http.ResponseWriter, request *http.Request, err error) {
	controller := http.NewResponseController(writer)
	canDiscard := controller.EnableFullDuplex() == nil
	writer.Header().Set("Connection", "close")
	writeHTTPError(writer, err)
	if canDiscard && controller.Flush() == nil {
		_, _ = io.Copy(io.Discard, request.Body) // The transfer timeouts bound this.
	}
}

// refuseUnreadInsert is refuseBody for an overload, in which discarding every body could saturate the gateway. Within
// discardLimit, it keeps the connection. Beyond it, net/http closes the connection 0.5 s after the response.
func refuseUnreadInsert(writer http.ResponseWriter, request *http.Request, discardLimit *rate.Limiter, err error) {
	switch {
	case request.ContentLength == transfer.UnknownSize && discardLimit.AllowN(time.Now(), assumedBodySize):
		refuseBody(writer, request, err)
		return
	// A caller that waits for "100 Continue" has sent no body, and a read would ask for it.
	case request.ContentLength != transfer.UnknownSize && request.Header.Get("Expect") == "" && discardLimit.AllowN(time.Now(), int(request.ContentLength)):
		_, _ = io.Copy(io.Discard, request.Body) // The transfer timeouts bound this.
	default:
		writer.Header().Set("Connection", "close")
	}
	writeHTTPError(writer, err)
}

func writeHTTPError(writer http.ResponseWriter, err error) {
	failure, isAPIError := errors.AsType[*apierror.Error](err)
	if !isAPIError {
		failure = apierror.New(status.Code(err), "%s", status.Convert(err).Message())
	}
	if failure.Code == codes.ResourceExhausted {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(failure.RetryDelay.Seconds()))))
	}
	// A failure means that the client has disconnected.
	_ = writeMessage(writer, cmp.Or(failure.HTTPStatus, runtime.HTTPStatusFromCode(failure.Code)), failure.BuildDetail())
}
