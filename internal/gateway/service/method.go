package service

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/callstats"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	// DefaultTimeout applies to a call without a deadline.
	DefaultTimeout = 10 * time.Second
	// longTimeout is the default for calls that wait for placement or for object storage.
	longTimeout = 60 * time.Second
	// maxWriteTimeout keeps every attempt of a write well inside the log's retry window.
	maxWriteTimeout = 60 * time.Second
	maxTimeout      = time.Hour
	// maxDeadlineMargin is how long before its client's deadline a call ends, so that the error details still arrive.
	maxDeadlineMargin = 50 * time.Millisecond
)

// Response is a generated message, an encode.RowResponse or an ExportSource.
type Response interface{ SizeVT() int }

type requestClass struct {
	// Pool holds the reservations of the class.
	Pool                       *admission.Pool
	defaultTimeout, maxTimeout time.Duration
}

// Method is one call of the public API, with the admission, timeout, metrics and error conversion that all share.
type Method struct {
	requestClass
	Permission security.Permission
	// NewRequest returns an empty request for Serve.
	NewRequest func() decode.Request
	handle     func(context.Context, decode.Request) (Response, error)

	name     string
	logger   *slog.Logger
	panics   *panics.Recorder
	calls    *callstats.Method
	outcomes sensor.Window
	// slowCalls may be nil.
	slowCalls *slowCallLog
}

func newMethod[Message any, Request interface {
	*Message
	decode.Request
}, Result Response](permission security.Permission, class requestClass, handle func(context.Context, Request) (Result, error)) *Method {
	return &Method{
		requestClass: class, Permission: permission,
		NewRequest: func() decode.Request { return Request(new(Message)) },
		handle: func(ctx context.Context, request decode.Request) (Response, error) {
			return handle(ctx, request.(Request))
		},
	}
}

// Serve runs one call. ctx must come from Pool.AttachReservation. Its errors have the type *apierror.Error.
func (m *Method) Serve(ctx context.Context, request decode.Request) (_ Response, err error) {
	if m.Permission == security.Admin {
		defer func(keyID string) { m.LogAdministrativeCall(keyID, request, err) }(security.GetGrant(ctx).KeyID)
	}
	collectionName := GetCollectionName(request)
	if err := CheckScope(ctx, request); err != nil {
		return nil, m.RecordFailure(collectionName, err)
	}
	if err := ReserveRequest(admission.GetReservation(ctx), request); err != nil {
		return nil, m.RecordFailure(collectionName, err)
	}
	startTime := time.Now()
	class := m.requestClass
	if deletion, isDelete := request.(*veclogv1.DeleteRequest); isDelete && deletion.Filter != "" {
		// It is many writes, each of which has its own limit.
		class.defaultTimeout, class.maxTimeout = longTimeout, maxTimeout
	}
	timeout := class.defaultTimeout + getRequestedWait(request)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = class.adjustTimeout(deadline.Sub(startTime))
	}
	ctx, cancel := context.WithDeadline(ctx, startTime.Add(timeout))
	defer cancel()
	var response Response
	if m.Permission == security.Read {
		ctx, _ = fanout.StartTrace(ctx)
		err = m.panics.Contain(func() (err error) {
			response, err = m.handle(ctx, request)
			return err
		})
	} else {
		response, err = m.handle(ctx, request)
	}
	if err == nil {
		err = encode.CheckResponseSize(response.SizeVT())
	} else if failure := apierror.Convert(err); failure.Code == codes.Unavailable && errors.Is(ctx.Err(), context.Canceled) {
		// A client that moves a late write to another gateway cancels it here, which shows no problem of the cluster.
		canceled := *failure
		canceled.Code = codes.Canceled
		_ = m.recordOutcome(ctx, collectionName, request, startTime, &canceled) // It returns that error.
		return nil, failure
	}
	if err := m.recordOutcome(ctx, collectionName, request, startTime, err); err != nil {
		return nil, err
	}
	return response, nil
}

// ReserveRequest grows reservation to the size of a decoded request, or returns its refusal.
func ReserveRequest(reservation *admission.Reservation, request decode.Request) error {
	if err := reservation.GrowTo(admission.RequestOverheadBytes + request.SizeVT()); err != nil {
		return apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	return nil
}

// GetTimeout returns the time limit of a call whose client waits for clientTimeout, or for an unknown time if that is 0.
func (m *Method) GetTimeout(clientTimeout time.Duration) time.Duration {
	if clientTimeout == 0 {
		return m.defaultTimeout
	}
	return m.adjustTimeout(clientTimeout)
}

func (c requestClass) adjustTimeout(clientTimeout time.Duration) time.Duration {
	return min(clientTimeout-min(clientTimeout/20, maxDeadlineMargin), c.maxTimeout)
}

// RecordOutcome counts an admitted call of the stream with ctx that ended with err, and returns its public error or nil.
func (m *Method) RecordOutcome(ctx context.Context, collectionName string, startTime time.Time, err error) *apierror.Error {
	return m.recordOutcome(ctx, collectionName, nil, startTime, err)
}

func (m *Method) recordOutcome(ctx context.Context, collectionName string, request any, startTime time.Time, err error) *apierror.Error {
	counters, duration := m.calls.ResolveCounters(collectionName), time.Since(startTime)
	counters.RecordDuration(duration)
	m.logIfSlow(ctx, collectionName, request, duration, err)
	if err != nil {
		return m.RecordFailure(collectionName, err)
	}
	counters.RecordSuccess()
	m.outcomes.RecordSuccess(startTime)
	return nil
}

// RecordFailure counts a failed call and returns its public error.
func (m *Method) RecordFailure(collectionName string, err error) *apierror.Error {
	failure, now := apierror.Convert(err), time.Now()
	m.calls.ResolveCounters(collectionName).RecordFailure(now, failure)
	// The health report ignores a failure that the request itself caused.
	if failure.IsRetryable() {
		m.outcomes.RecordFailure(now, failure.Message)
	}
	return failure
}

// GetCollectionName returns the collection field of request, or "" if it has none.
func GetCollectionName(request any) string {
	if named, hasCollection := request.(interface{ GetCollection() string }); hasCollection {
		return named.GetCollection()
	}
	return ""
}

// RecordRefusal counts an error in receiving a request as a failed call if it is a refusal. Other errors are the client's own.
func (m *Method) RecordRefusal(collectionName string, err error) error {
	if apierror.Convert(err).Code == codes.ResourceExhausted {
		return m.RecordFailure(collectionName, err)
	}
	return err
}
