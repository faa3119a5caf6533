package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

const (
	maxHeaderSize     = 64 << 10
	httpHeaderTimeout = 30 * time.Second
	// httpTransferTimeout bounds reading a body, and writing a response.
	httpTransferTimeout = 2 * time.Minute
	httpIdleTimeout     = 5 * time.Minute
	// jsonSizeFactor estimates the size of a response as JSON from its size as protobuf.
	jsonSizeFactor = 4
)

func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpIdleTimeout}
}

// apiHandler serves the HTTP/JSON form of the API. It calls the service directly, without a gRPC hop.
type apiHandler struct {
	routes      *runtime.ServeMux
	bodyLimiter *byteLimiter
}

func newAPIHandler(api veclogv1.VeclogServer, limiters limiters, authorization runtime.ServeMuxOption) (*apiHandler, error) {
	routes := runtime.NewServeMux(
		authorization,
		// Every content type is JSON, because curl -d sends application/x-www-form-urlencoded.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &jsonMarshaler{}),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithWriteContentLength(),
		runtime.WithForwardResponseOption(func(_ context.Context, writer http.ResponseWriter, response proto.Message) (err error) {
			setWriteDeadline(writer)
			switch response.(type) {
			case *veclogv1.SearchResponse, *veclogv1.GetResponse:
				writer.(*reservingWriter).release, err = limiters.response.Reserve(jsonSizeFactor * response.(sizedMessage).SizeVT())
			}
			return err
		}),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, _ *http.Request, err error) {
			writeHTTPError(writer, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, request *http.Request, httpStatus int) {
			writeHTTPError(writer, newHTTPError(httpStatus, "no API call matches %.16s %.200q", request.Method, request.URL.Path))
		}),
	)
	return &apiHandler{routes, limiters.body}, veclogv1.RegisterVeclogHandlerServer(context.Background(), routes, api)
}

func (h *apiHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	setReadDeadline(writer)
	body, err := readBody(request.Body, request.ContentLength, minBodyCapacity, h.bodyLimiter, allocateBody)
	if err != nil {
		refuseBody(writer, request, err)
		return
	}
	defer h.bodyLimiter.release(cap(body))
	_ = controller.SetReadDeadline(time.Time{})
	if request.URL.RawQuery != "" {
		writeHTTPError(writer, newInvalidError("query string is %.64q, expected none: fields belong in the JSON body", request.URL.RawQuery))
		return
	}
	// The router would ignore the body, and so turn a conditional drop into an unconditional one.
	if content := bytes.TrimSpace(body); request.Method == http.MethodDelete && len(content) > 0 && string(content) != "{}" && string(content) != "null" {
		writeHTTPError(writer, newInvalidError("body of a DELETE request is %.64q, expected none: send expected_id to POST /v1/collections/NAME/drop", content))
		return
	}
	buffered := *request
	buffered.Body = bufferedBody{bytes.NewBuffer(body)}
	reserving := &reservingWriter{ResponseWriter: writer}
	defer reserving.releaseReservation()
	h.routes.ServeHTTP(reserving, &buffered)
}

// reservingWriter holds the reservation of a response while it is written.
type reservingWriter struct {
	http.ResponseWriter
	release func()
}

// Unwrap serves http.ResponseController.
func (w *reservingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *reservingWriter) releaseReservation() {
	if w.release != nil {
		w.release()
	}
}

// refuseBody sends err at once and then discards the rest of the body. Many clients read no response until
// they have sent the whole request, and would otherwise see a connection reset instead of the error.
func refuseBody(writer http.ResponseWriter, request *http.Request, err error) {
	controller := http.NewResponseController(writer)
	canDiscard := controller.EnableFullDuplex() == nil
	writer.Header().Set("Connection", "close")
	writeHTTPError(writer, err)
	if canDiscard && controller.Flush() == nil {
		_, _ = io.Copy(io.Discard, request.Body) // The read deadline bounds this.
	}
}

type bufferedBody struct{ *bytes.Buffer }

func (bufferedBody) Close() error { return nil }

// jsonMarshaler replaces the request decoder and the response encoder of grpc-gateway.
type jsonMarshaler struct{ runtime.JSONPb }

func (*jsonMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(request any) error {
		return decode.JSON(body.(bufferedBody).Bytes(), request.(proto.Message))
	})
}

func (*jsonMarshaler) Marshal(response any) ([]byte, error) {
	data, err := encodeResponse(response.(proto.Message))
	return append(data, '\n'), err
}

func setReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(httpTransferTimeout)) // Fails only on a closed connection.
}

func setWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(httpTransferTimeout)) // Fails only on a closed connection.
}

func writeHTTPError(writer http.ResponseWriter, err error) {
	failure, isAPIError := errors.AsType[*apiError](err)
	if !isAPIError {
		failure = newError(status.Code(err), "%s", status.Convert(err).Message())
	}
	body, err := responseOptions.Marshal(failure.buildDetail())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	body = append(body, '\n')
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if failure.code == codes.ResourceExhausted {
		writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(failure.retryDelay.Seconds()))))
	}
	setWriteDeadline(writer)
	writer.WriteHeader(cmp.Or(failure.httpStatus, runtime.HTTPStatusFromCode(failure.code)))
	_, _ = writer.Write(body) // A failure means that the client is gone.
}
