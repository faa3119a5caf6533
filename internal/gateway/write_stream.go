package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// streamDrainTimeout is how long a draining stream still accepts the writes that its client had sent.
const streamDrainTimeout = time.Second

// writeStream serves one WriteStream call with two goroutines, however many writes are in flight: one starts
// the writes, and the other sends the results that the log client's callbacks queue.
type writeStream struct {
	service   *service
	stream    veclogv1.Veclog_WriteStreamServer
	results   *resultQueue
	deadlines deadlineList
}

// streamedWrite is one write of a stream, from its receipt to its result.
type streamedWrite struct {
	owner     *writeStream
	method    string
	startTime time.Time
	// reservation is empty unless the write has been admitted.
	reservation reservation
	prepared    preparedWrite
	result      *veclogv1.StreamedResult
	deadline    time.Time
	abort       func(cause error)
	isDone      atomic.Bool
}

func (s *service) WriteStream(stream veclogv1.Veclog_WriteStreamServer) error {
	w := &writeStream{service: s, stream: stream, results: newResultQueue()}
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

// sendResults returns the cause of the queue's closing once every started write has been answered.
func (w *writeStream) sendResults() error {
	draining := w.service.draining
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
			w.results.close(newError(codes.Unavailable, "the gateway is shutting down"))
		}
		if err != nil {
			return err
		}
	}
}

// receiveWrites may outlive the handler, so it owns the call's reservation, which covers one frame at a time.
func (w *writeStream) receiveWrites() error {
	frameReservation := getReservation(w.stream.Context())
	defer frameReservation.release()
	for ; ; frameReservation.release() {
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

func (s *service) decodeStreamedWrite(message *veclogv1.StreamedWrite, now time.Time) (method string, _ writeRequest, _ error) {
	var request interface {
		writeRequest
		decode.Request
	}
	switch {
	case (len(message.InsertRequest) == 0) == (len(message.DeleteRequest) == 0):
		return "WriteStream", nil, newInvalidError("write %d: expected exactly one of insert_request and delete_request", message.Id)
	case len(message.InsertRequest) > 0:
		method, request = "Insert", &veclogv1.InsertRequest{}
	default:
		method, request = "Delete", &veclogv1.DeleteRequest{}
	}
	// The request aliases a copy, so that one slow write does not retain its whole frame.
	return method, request, s.decodeWire(slices.Concat(message.InsertRequest, message.DeleteRequest), request, now)
}

// start does not block. Unless it returns an error, it arranges for complete to be called.
func (w *streamedWrite) start(message *veclogv1.StreamedWrite) (err error) {
	s, now := w.owner.service, w.startTime
	var request writeRequest
	if w.method, request, err = s.decodeStreamedWrite(message, now); err != nil {
		return err
	}
	policy := s.methods[w.method]
	w.reservation = reservation{pool: policy.pool}
	if err := w.reservation.admitRequest(request); err != nil {
		return err
	}
	w.deadline = now.Add(policy.defaultTimeout)
	if message.TimeoutMs > 0 {
		w.deadline = now.Add(policy.adjustTimeout(time.Duration(message.TimeoutMs) * time.Millisecond))
	}
	target := s.collections.findCached(request.GetCollection())
	if target != nil && target.matchesID(request.GetExpectedId()) && request.GetRequestId() == "" {
		return w.startAppend(target, request, now)
	}
	go w.runBlocking(request)
	return nil
}

// runBlocking serves a write that waits for the meta nodes or for its claim, which must not delay the stream's other writes.
func (w *streamedWrite) runBlocking(request writeRequest) {
	ctx, cancel := context.WithDeadline(w.owner.stream.Context(), w.deadline)
	defer cancel()
	w.complete(w.owner.service.writeRows(ctx, request))
}

func (w *streamedWrite) startAppend(target *collection, request writeRequest, now time.Time) (err error) {
	s := w.owner.service
	if w.prepared, err = s.prepareWrite(target, request, now); err != nil {
		return err
	}
	w.abort = s.log.StartAppend(target.schema, w.prepared.writes, func(results []logclient.AppendResult) {
		w.complete(s.finishWrite(&w.prepared, results))
	})
	w.owner.deadlines.addWrite(w)
	return nil
}

// complete releases the write's reservation at once, so a client that does not read its results holds no shared resource.
func (w *streamedWrite) complete(response *veclogv1.WriteResponse, err error) {
	w.isDone.Store(true)
	if w.reservation.size > 0 {
		w.reservation.release()
		w.owner.service.methods[w.method].recordDuration(w.startTime)
	}
	w.result.Response = response
	if err != nil {
		failure := w.owner.service.recordFailure(w.method, err)
		w.result.Code, w.result.Error = uint32(failure.code), failure.buildDetail()
		if failure.code == codes.ResourceExhausted {
			w.result.RetryDelayMs = uint32(failure.retryDelay.Milliseconds())
		}
	} else {
		w.owner.service.methods[w.method].outcomes.RecordSuccess(w.startTime)
	}
	w.owner.results.addResult(w.result)
}
