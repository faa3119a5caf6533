package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"path"
	"strconv"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

const (
	maxHeaderSize     = 64 << 10
	httpHeaderTimeout = 30 * time.Second
	httpIdleTimeout   = 5 * time.Minute
	// jsonSizeFactor estimates the size of a response as JSON from its size as protobuf.
	jsonSizeFactor = 4
)

func newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpIdleTimeout}
}

// newAPIHandler serves the HTTP/JSON form of the API. It calls the service directly, without a gRPC hop.
func newAPIHandler(api *service, authorization runtime.ServeMuxOption) (http.Handler, error) {
	routes := runtime.NewServeMux(
		authorization,
		runtime.WithMiddlewares(api.newAdmissionMiddleware()),
		// Every content type is JSON, because curl -d sends application/x-www-form-urlencoded.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &jsonMarshaler{}),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithWriteContentLength(),
		runtime.WithForwardResponseOption(func(ctx context.Context, _ http.ResponseWriter, response proto.Message) error {
			getReservation(ctx).holdResponse(jsonSizeFactor * response.(sizedMessage).SizeVT())
			return nil
		}),
		runtime.WithErrorHandler(func(ctx context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, _ *http.Request, err error) {
			if reservation := getReservation(ctx); reservation != nil {
				reservation.holdResponse(0)
			}
			writeHTTPError(writer, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, request *http.Request, httpStatus int) {
			refuseBody(writer, request, newHTTPError(httpStatus, "no API call matches %.16s %.200q", request.Method, request.URL.Path))
		}),
	)
	// A later route replaces a generated one.
	return routes, errors.Join(
		veclogv1.RegisterVeclogHandlerServer(context.Background(), routes, api),
		routes.HandlePath(http.MethodPost, "/v1/collections/{collection}/search", newHTTPRowHandler(routes, api.serveSearch)),
		routes.HandlePath(http.MethodPost, "/v1/collections/{collection}/get", newHTTPRowHandler(routes, api.serveGet)),
	)
}

// getHTTPRoute returns the route that the router has matched, in the form of publicCalls.
func getHTTPRoute(request *http.Request) string {
	pattern, _ := runtime.HTTPPattern(request.Context())
	return request.Method + " " + pattern.String()
}

// newAdmissionMiddleware gives each call its reservation, and reads its body.
func (s *service) newAdmissionMiddleware() runtime.Middleware {
	methodsByRoute := map[string]string{}
	for _, call := range publicCalls {
		methodsByRoute[call.httpRoute] = path.Base(call.grpcMethod)
	}
	return func(next runtime.HandlerFunc) runtime.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request, parameters map[string]string) {
			method := methodsByRoute[getHTTPRoute(request)]
			ctx, reservation := s.attachReservation(request.Context(), method)
			defer reservation.release()
			body, err := readBody(request.Body, request.ContentLength, smallBodySize, reservation, allocateBody)
			if err == nil {
				err = validateHTTPRequest(request, body)
			}
			if err != nil {
				reservation.release()
				refuseBody(writer, request, s.recordRefusal(method, err))
				return
			}
			// From now on, an expired read deadline would cancel ctx.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
			buffered := request.WithContext(ctx)
			buffered.Body = bufferedBody{bytes.NewBuffer(body)}
			next(writer, buffered, parameters)
		}
	}
}

// validateHTTPRequest rejects the parts of a request that the router would ignore.
func validateHTTPRequest(request *http.Request, body []byte) error {
	if request.URL.RawQuery != "" {
		return newInvalidError("query string is %.64q, expected none: fields belong in the JSON body", request.URL.RawQuery)
	}
	// Ignoring this body would turn a conditional drop into an unconditional one.
	if content := bytes.TrimSpace(body); request.Method == http.MethodDelete && len(content) > 0 && string(content) != "{}" && string(content) != "null" {
		return newInvalidError("body of a DELETE request is %.64q, expected none: send expected_id to POST /v1/collections/NAME/drop", content)
	}
	return nil
}

func newHTTPRowHandler[Request any](routes *runtime.ServeMux, serve func(context.Context, *Request) (*rowResponse, error)) runtime.HandlerFunc {
	serveRequest := func(httpRequest *http.Request, collectionName string) (*rowResponse, error) {
		ctx, cancel := context.WithCancel(httpRequest.Context())
		defer cancel()
		// This applies the Grpc-Timeout header.
		ctx, err := runtime.AnnotateIncomingContext(ctx, routes, httpRequest, "")
		if err != nil {
			return nil, err
		}
		request := new(Request)
		message := any(request).(proto.Message).ProtoReflect()
		if err := decodeBody(httpRequest.Body, message.Interface()); err != nil {
			return nil, newInvalidError("%v", err)
		}
		message.Set(message.Descriptor().Fields().ByName("collection"), protoreflect.ValueOfString(collectionName))
		return serve(ctx, request)
	}
	return func(writer http.ResponseWriter, request *http.Request, parameters map[string]string) {
		response, err := serveRequest(request, parameters["collection"])
		if err != nil {
			runtime.HTTPError(request.Context(), routes, nil, writer, request, err)
			return
		}
		getReservation(request.Context()).holdResponse(response.memorySize)
		if writeRowResponse(writer, response) != nil {
			// The status has been sent, so only a broken connection can tell the client.
			panic(http.ErrAbortHandler)
		}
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
		_, _ = io.Copy(io.Discard, request.Body) // The transfer timeouts bound this.
	}
}

type bufferedBody struct{ *bytes.Buffer }

func (bufferedBody) Close() error { return nil }

// jsonMarshaler replaces the request decoder and the response encoder of grpc-gateway.
type jsonMarshaler struct{ runtime.JSONPb }

func (*jsonMarshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(request any) error {
		return decodeBody(body, request.(proto.Message))
	})
}

// decodeBody consumes a bufferedBody, so that the call no longer retains it.
func decodeBody(body io.Reader, request proto.Message) error {
	buffer := body.(bufferedBody).Buffer
	defer func() { *buffer = bytes.Buffer{} }()
	return decode.JSON(buffer.Bytes(), request)
}

func (*jsonMarshaler) Marshal(response any) ([]byte, error) {
	data, err := encodeResponse(response.(proto.Message))
	return append(data, '\n'), err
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
	writer.WriteHeader(cmp.Or(failure.httpStatus, runtime.HTTPStatusFromCode(failure.code)))
	_, _ = writer.Write(body) // A failure means that the client is gone.
}
