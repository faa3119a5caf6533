package grpcapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// streamDrainTimeout is how long a draining stream still accepts the writes that its client had sent.
const streamDrainTimeout = time.Second

// maxIdleWriterCount covers the single-row writes that one commit ends at the peak rate.
const maxIdleWriterCount = 1024

// writeStream serves one WriteStream call with two goroutines, however many writes are in flight: one starts
// the writes, and the other sends the results that the log client's callbacks queue.
type writeStream struct {
	server    *server
	stream    veclogv1.Veclog_WriteStreamServer
	results   *resultQueue
	deadlines deadlineList
}

// streamedWrite is one write of a stream, from its receipt to its result.
type streamedWrite struct {
	owner          *writeStream
	method         *service.Method
	collectionName string
	startTime      time.Time
	// isAdmitted is true once the write holds reservation.
	isAdmitted  bool
	reservation admission.Reservation
	result      *veclogv1.StreamedResult
	deadline    time.Time
	abort       func(cause error)
	isDone      atomic.Bool
}

func (s *server) WriteStream(stream veclogv1.Veclog_WriteStreamServer) error {
	w := &writeStream{server: s, stream: stream, results: newResultQueue()}
	defer w.results.close(context.Canceled)
	if err := stream.Send(&veclogv1.WriteStreamResponse{}); err != nil {
		return err
	}
	go func() { w.results.close(w.receiveWrites()) }()
	if err := w.sendResults(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// sendResults returns the cause of the queue's closing once every started write has been answered. It returns at once
// if the stream is canceled: a shutdown waits for the handler, and a write's timeout can be an hour.
func (w *writeStream) sendResults() error {
	draining := w.server.draining
	var drainExpiry <-chan time.Time
	for {
		var err error
		select {
		case <-w.results.changed:
			var results []*veclogv1.StreamedResult
			if results, err = w.results.takeResults(); len(results) > 0 {
				err = w.stream.Send(&veclogv1.WriteStreamResponse{Results: results})
			}
		case <-draining:
			draining, drainExpiry = nil, time.After(streamDrainTimeout)
			err = w.stream.Send(&veclogv1.WriteStreamResponse{IsDraining: true})
		case <-drainExpiry:
			w.results.close(apierror.New(codes.Unavailable, "the gateway is shutting down"))
		case <-w.stream.Context().Done():
			err = w.stream.Context().Err()
		}
		if err != nil {
			return err
		}
	}
}

// receiveWrites may outlive the handler, so it owns the call's reservation, which covers one frame at a time.
func (w *writeStream) receiveWrites() error {
	frameReservation := admission.GetReservation(w.stream.Context())
	defer frameReservation.Release()
	for ; ; frameReservation.Release() {
		frame, err := w.stream.Recv()
		if err != nil {
			return err
		}
		now := time.Now()
		if err := w.results.expectResults(len(frame.Writes)); err != nil {
			return err
		}
		for _, message := range frame.Writes {
			write := &streamedWrite{owner: w, startTime: now, result: &veclogv1.StreamedResult{Id: message.Id}}
			if err := write.start(message); err != nil {
				write.complete(nil, err)
			}
		}
	}
}

// start replaces Method.Serve for a streamed write, and does not block. Unless it returns an error, it arranges for complete to be called.
func (w *streamedWrite) start(message *veclogv1.StreamedWrite) (err error) {
	api := w.owner.server.service
	// The request aliases a copy, so that one slow write does not retain its whole frame.
	data := slices.Concat(message.InsertRequest, message.UpdateRequest, message.DeleteRequest)
	switch {
	case len(data) == 0 || len(data) > max(len(message.InsertRequest), len(message.UpdateRequest), len(message.DeleteRequest)):
		w.method = api.Methods["WriteStream"]
		return apierror.NewInvalid("write %d: expected exactly one of insert_request, update_request and delete_request", message.Id)
	case len(message.UpdateRequest) > 0:
		w.method = api.Methods["Update"]
	case len(message.InsertRequest) > 0:
		w.method = api.Methods["Insert"]
	default:
		w.method = api.Methods["Delete"]
	}
	request := w.method.NewRequest().(service.WriteRequest)
	err = unmarshalRequest(data, request)
	if w.collectionName = request.GetCollection(); err != nil {
		return err
	}
	if err := service.CheckScope(w.owner.stream.Context(), request); err != nil {
		return err
	}
	w.reservation = w.method.Pool.NewReservation()
	if err := service.ReserveRequest(&w.reservation, request); err != nil {
		return err
	}
	w.isAdmitted, w.deadline = true, w.startTime.Add(w.method.GetTimeout(time.Duration(message.TimeoutMs)*time.Millisecond))
	switch w.abort, err = api.Writer.StartWrite(request, &w.reservation, w.startTime, w.complete); {
	case err == nil:
		w.owner.deadlines.addWrite(w)
	case errors.Is(err, service.ErrMustBlock):
		w.owner.server.blockingWrites.Go(func() { w.runBlocking(request) })
		return nil
	}
	return err
}

// runBlocking serves a write that must not delay the stream's other writes.
func (w *streamedWrite) runBlocking(request service.WriteRequest) {
	ctx, cancel := context.WithDeadline(w.owner.stream.Context(), w.deadline)
	defer cancel()
	w.complete(w.owner.server.service.Writer.WriteRows(w.reservation.Attach(ctx), request))
}

// complete releases the write's reservation at once, so a client that does not read its results holds no shared resource.
func (w *streamedWrite) complete(response *veclogv1.WriteResponse, err error) {
	w.isDone.Store(true)
	var failure *apierror.Error
	if w.isAdmitted {
		w.reservation.Release()
		failure = w.method.RecordOutcome(w.owner.stream.Context(), w.collectionName, w.startTime, err)
	} else {
		failure = w.method.RecordFailure(w.collectionName, err)
	}
	if w.result.Response = response; failure != nil {
		w.result.Code, w.result.Error = uint32(failure.Code), failure.BuildDetail()
		if failure.Code == codes.ResourceExhausted {
			w.result.RetryDelayMs = uint32(failure.RetryDelay.Milliseconds())
		}
	}
	w.owner.results.addResult(w.result)
}
