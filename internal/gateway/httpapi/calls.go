package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// newCallRouter serves each route of the OpenAPI file, which is generated from http.yaml.
func newCallRouter(api *service.Service, policy security.Policy) (http.Handler, error) {
	var description struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	if err := json.Unmarshal([]byte(veclogv1.OpenAPI), &description); err != nil {
		return nil, fmt.Errorf("parse the OpenAPI file: %w", err)
	}
	router := runtime.NewServeMux(
		runtime.WithDisablePathLengthFallback(),
		runtime.WithIncomingHeaderMatcher(func(name string) (string, bool) {
			if strings.EqualFold(name, veclogv1.CallIDKey) || strings.EqualFold(name, service.TraceparentKey) {
				return name, true
			}
			return runtime.DefaultHeaderMatcher(name)
		}),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, _ *http.Request, err error) {
			writeHTTPError(writer, err)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, writer http.ResponseWriter, request *http.Request, httpStatus int) {
			refuseBody(writer, request, apierror.NewHTTP(httpStatus, "no API call matches %.16s %.200q", request.Method, request.URL.Path))
		}),
	)
	discardLimit := rate.NewLimiter(discardBytesPerSecond, 2*limits.MaxMessageSize)
	for pattern, operations := range description.Paths {
		for verb, operation := range operations {
			// The operation of an additional binding ends in a number.
			method := api.Methods[strings.TrimRight(operation.OperationID, "0123456789")]
			if method == nil {
				return nil, fmt.Errorf("operation %s of the OpenAPI file is not in the method table", operation.OperationID)
			}
			if err := router.HandlePath(strings.ToUpper(verb), pattern, (&callHandler{api, method, policy, router, discardLimit}).serveCall); err != nil {
				return nil, err
			}
		}
	}
	return router, nil
}

// callHandler serves one route.
type callHandler struct {
	api    *service.Service
	method *service.Method
	policy security.Policy
	router *runtime.ServeMux
	// discardLimit is shared by all routes.
	discardLimit *rate.Limiter
}

func (h *callHandler) serveCall(writer http.ResponseWriter, httpRequest *http.Request, pathParameters map[string]string) {
	grant, err := h.policy.Authorize(httpRequest.Header.Get("Authorization"), h.method.Permission)
	if err != nil {
		h.method.LogDenial(grant.KeyID)
		refuseBody(writer, httpRequest, err)
		return
	}
	ctx, reservation := h.method.Pool.AttachReservation(security.AttachGrant(httpRequest.Context(), grant))
	defer reservation.Release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// This applies the Grpc-Timeout header.
	if ctx, err = runtime.AnnotateIncomingContext(ctx, h.router, httpRequest, ""); err != nil {
		refuseBody(writer, httpRequest, err)
		return
	}
	request := h.method.NewRequest()
	if _, isInsert := request.(*decode.Insert); isInsert {
		if err := h.api.AcquireInsertCredit(ctx, pathParameters["collection"], httpRequest.ContentLength); err != nil {
			refuseUnreadInsert(writer, httpRequest, h.discardLimit, h.method.RecordRefusal(pathParameters["collection"], err))
			return
		}
	}
	body, err := admission.ReadBody(httpRequest.Body, httpRequest.ContentLength, admission.SmallBodySize, reservation, admission.AllocateBody)
	if err == nil {
		err = validateHTTPRequest(httpRequest, body)
	}
	if err != nil {
		h.api.InsertWaiter.DelayRefusal(ctx, reservation, err)
		reservation.Release()
		refuseBody(writer, httpRequest, h.method.RecordRefusal(pathParameters["collection"], err))
		return
	}
	// From now on, an expired read deadline would cancel ctx.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
	response, err := h.runMethod(ctx, httpRequest, body, request, pathParameters)
	if err != nil {
		h.api.InsertWaiter.DelayRefusal(ctx, reservation, err)
		reservation.HoldResponse(0)
		writeHTTPError(writer, err)
	} else if writeResponse(writer, reservation, response) != nil {
		// The status has been sent, so the error can be signaled only by breaking the connection.
		panic(http.ErrAbortHandler)
	}
}

// runMethod reads body as JSON whatever its content type, because curl -d sends application/x-www-form-urlencoded.
func (h *callHandler) runMethod(ctx context.Context, httpRequest *http.Request, body []byte, request decode.Request, pathParameters map[string]string) (service.Response, error) {
	if httpRequest.Method == http.MethodPost || httpRequest.Method == http.MethodPut {
		if err := decode.UnmarshalJSON(body, request); err != nil {
			return nil, apierror.NewInvalid("%v", err)
		}
	}
	message := request.ProtoReflect()
	for name, value := range pathParameters {
		message.Set(message.Descriptor().Fields().ByName(protoreflect.Name(name)), protoreflect.ValueOfString(value))
	}
	return h.method.Serve(ctx, request)
}

func writeResponse(writer http.ResponseWriter, reservation *admission.Reservation, response service.Response) error {
	if rows, hasRows := response.(encode.RowResponse); hasRows {
		reservation.HoldResponse(rows.GetMemorySize())
		return encode.WriteJSON(writer, rows)
	}
	reservation.HoldResponse(encode.JSONSizeFactor * response.SizeVT())
	return writeMessage(writer, http.StatusOK, response.(proto.Message))
}

func writeMessage(writer http.ResponseWriter, httpStatus int, message proto.Message) error {
	body, err := encode.MarshalJSON(message)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return nil
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	writer.WriteHeader(httpStatus)
	_, err = writer.Write(append(body, '\n'))
	return err
}

// validateHTTPRequest rejects the parts of a request that the router would ignore.
func validateHTTPRequest(request *http.Request, body []byte) error {
	if request.URL.RawQuery != "" {
		return apierror.NewInvalid("query string is %.64q, expected none: fields belong in the JSON body", request.URL.RawQuery)
	}
	// Ignoring this body would turn a conditional drop into an unconditional one.
	if content := bytes.TrimSpace(body); request.Method == http.MethodDelete && len(content) > 0 && string(content) != "{}" && string(content) != "null" {
		return apierror.NewInvalid("body of a DELETE request is %.64q, expected none: send expected_id to POST /v1/collections/NAME/drop", content)
	}
	return nil
}
