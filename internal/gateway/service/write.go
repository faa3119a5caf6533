package service

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/callstats"
	"github.com/gunnarsen-visual/veclog/internal/gateway/conditional"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// ErrMustBlock means that a request needs WriteRows instead of StartWrite.
var ErrMustBlock = errors.New("the write cannot start without blocking")

// Writer validates writes and appends them to the log.
type Writer struct {
	*backend.Cluster
	pauseDetector
	// producer identifies the writes that have no ID of their own.
	producer                              *producer.Producer
	insertCalls, updateCalls, deleteCalls *callstats.Method
	sequenceFences                        singleflight.Group
	// The remaining fields serve the writes that depend on stored rows.
	reader          *fanout.Reader
	executor        *conditional.Executor
	conditionalPool *admission.Pool
}

// WriteRequest is a *decode.Insert, a *decode.Update or a DeleteRequest.
type WriteRequest interface {
	decode.Request
	GetCollection() string
	GetExpectedId() string
	GetCondition() string
	GetRequestId() string
	GetProducer() *veclogv1.Producer
	GetWriteTicket() *veclogv1.WriteTicket
}

// preparedWrite is a validated and admitted request. It holds resources until finishWrite.
type preparedWrite struct {
	target *backend.Collection
	calls  *callstats.Method
	// hasExpectedID means that a retry cannot reach a successor of target.
	hasExpectedID bool
	// hasParent means that an attempt after a switch of the alias can fence the writes.
	hasParent bool
	// ticket is zero for a delete.
	ticket admission.Ticket
	// ownSequence is the sequence of the gateway's producer, or 0 if the request has its own ID.
	ownSequence uint64
	rows        []record.Row
	writes      []logclient.Write
	// ageTime is the instant at which the request had the retry age of its header.
	ageTime clock.Instant
}

func (p *preparedWrite) setWrites(header record.WriteHeader) {
	p.writes = partitionRows(p.rows, p.target.Schema.ShardCount, header)
	for index := range p.writes {
		p.writes[index].AgeTime = p.ageTime
	}
}

func (w *Writer) insertRows(ctx context.Context, request *decode.Insert) (*veclogv1.WriteResponse, error) {
	return w.WriteRows(ctx, request)
}

func (w *Writer) deleteRows(ctx context.Context, request *veclogv1.DeleteRequest) (*veclogv1.WriteResponse, error) {
	return w.WriteRows(ctx, request)
}

// WriteRows serves a write, and blocks until it has a result.
func (w *Writer) WriteRows(ctx context.Context, request WriteRequest) (*veclogv1.WriteResponse, error) {
	return serveWithCurrentSchema(ctx, w.Cluster, request, func() (*veclogv1.WriteResponse, error) { return w.resolveAndWrite(ctx, request) })
}

func (w *Writer) resolveAndWrite(ctx context.Context, request WriteRequest) (*veclogv1.WriteResponse, error) {
	target, parent, err := w.applyTicket(ctx, request)
	if err != nil {
		return nil, err
	}
	if target == nil {
		target, err = w.Collections.ResolveWriteTarget(ctx, request.GetCollection(), request.GetExpectedId())
	}
	if err != nil {
		return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	var response *veclogv1.WriteResponse
	if target.ScopeError != nil {
		if !hasRecordedOutcome(request) {
			return nil, target.ScopeError
		}
		response, err = w.findRecordedOutcome(ctx, target, request, parent)
	} else {
		transitTime := w.getTransitTime(request, clock.Now())
		response, err = w.writeToTarget(ctx, target, request, parent)
		var hasSwitched bool
		if err != nil && parent != nil && w.isUnrecordedCall(request, err) {
			var syncErr error
			if hasSwitched, syncErr = w.hasSwitchedSinceTicket(ctx, request); syncErr != nil {
				return nil, apierror.RefuseAllRows(syncErr, countWrittenRows(request))
			}
		}
		if hasSwitched {
			// Another attempt has fenced the call, and its new ticket may have been lost.
			response, err = w.findRecordedOutcome(ctx, target, request, parent)
		} else {
			err = w.replaceOutdatedTicket(request, transitTime, err)
		}
	}
	if err == nil && w.needsSequenceFence(request) {
		return w.fenceSequences(ctx, target, request, response)
	}
	return response, err
}

// writeToTarget writes under parent, unless that is nil.
func (w *Writer) writeToTarget(ctx context.Context, target *backend.Collection, request WriteRequest, parent *record.WriteID) (*veclogv1.WriteResponse, error) {
	if dependsOnStoredRows(request) {
		return w.writeConditionally(ctx, target, request, parent)
	}
	prepared, err := w.prepareWrite(target, request, admission.GetReservation(ctx), time.Now())
	if err != nil {
		return nil, err
	}
	if requestID := request.GetRequestId(); requestID != "" {
		if err := w.claimRequestID(ctx, &prepared, requestID); err != nil {
			w.releaseWrite(&prepared, false)
			return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
		}
	}
	if prepared.hasParent = parent != nil; prepared.hasParent {
		for index := range prepared.writes {
			prepared.writes[index].Condition = &record.Condition{Parent: parent, IsUnconditional: true}
		}
	}
	return w.finishWrite(&prepared, w.Log.Append(ctx, target.Schema, prepared.writes))
}

// StartWrite is WriteRows without blocking. Unless it returns an error, it calls onDone once, at the latest soon after abort.
// It returns ErrMustBlock, and does nothing, for a request that must first wait for the meta nodes, its claim or a read.
func (w *Writer) StartWrite(request WriteRequest, reservation *admission.Reservation, now, deadline time.Time, onDone func(*veclogv1.WriteResponse, error)) (abort func(cause error), _ error) {
	if binding, err := getTicketBinding(request); err != nil {
		return nil, err
	} else if binding.CollectionID != 0 {
		return nil, ErrMustBlock
	}
	target := w.Collections.FindCached(request.GetCollection())
	if target == nil || !target.MatchesID(request.GetExpectedId()) || request.GetRequestId() != "" || dependsOnStoredRows(request) {
		return nil, ErrMustBlock
	}
	transitTime := w.getTransitTime(request, clock.Now())
	prepared, err := w.prepareWrite(target, request, reservation, now)
	if err != nil {
		if request.GetExpectedId() == "" && apierror.Convert(err).Code == codes.InvalidArgument {
			// WriteRows confirms the schema.
			return nil, ErrMustBlock
		}
		return nil, err
	}
	startAppend := func(onDone func(*veclogv1.WriteResponse, error)) (abort func(cause error)) {
		return w.Log.StartAppend(target.Schema, prepared.writes, func(results []logclient.AppendResult) {
			response, err := w.finishWrite(&prepared, results)
			onDone(response, w.replaceOutdatedTicket(request, transitTime, err))
		})
	}
	if !w.needsSequenceFence(request) {
		return startAppend(onDone), nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	abortAppend := startAppend(func(response *veclogv1.WriteResponse, err error) {
		go func() {
			defer cancel()
			if err == nil {
				response, err = w.fenceSequences(ctx, target, request, response)
			}
			onDone(response, err)
		}()
	})
	return func(cause error) {
		cancel()
		abortAppend(cause)
	}, nil
}

// prepareWrite does everything that precedes the append, without blocking.
func (w *Writer) prepareWrite(target *backend.Collection, request WriteRequest, reservation *admission.Reservation, now time.Time) (prepared preparedWrite, err error) {
	if err := cmp.Or(reservation.GrowTo(countHeldBytes(request, target)), w.checkNotFenced(target, request.GetExpectedId() != "")); err != nil {
		return preparedWrite{}, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	prepared = preparedWrite{target: target, calls: w.getCalls(request), hasExpectedID: request.GetExpectedId() != ""}
	switch typed := request.(type) {
	case *decode.Insert:
		if prepared.ticket, err = admitInsert(target, now, typed.Rows, admission.RequestOverheadBytes+request.SizeVT()); err != nil {
			return preparedWrite{}, err
		}
		prepared.rows, err = buildInsertRows(typed, target)
	case *veclogv1.DeleteRequest:
		prepared.rows, err = buildDeleteRows(typed.Keys)
	}
	var header record.WriteHeader
	if err == nil {
		header, err = w.buildWriteHeader(&prepared, request)
	}
	if err != nil {
		w.releaseWrite(&prepared, false)
		return preparedWrite{}, err
	}
	prepared.setWrites(header)
	return prepared, nil
}

func (w *Writer) getCalls(request WriteRequest) *callstats.Method {
	switch request.(type) {
	case *decode.Insert:
		return w.insertCalls
	case *decode.Update:
		return w.updateCalls
	default:
		return w.deleteCalls
	}
}

// buildWriteHeader identifies the write for deduplication. It sets ageTime, and ownSequence if the request has no ID.
func (w *Writer) buildWriteHeader(prepared *preparedWrite, request WriteRequest) (header record.WriteHeader, _ error) {
	requestID, clientProducer := request.GetRequestId(), request.GetProducer()
	if err := validateWriteID(requestID, clientProducer); err != nil {
		return header, err
	}
	prepared.ageTime = clock.Now()
	if err := w.checkNoRecentPause(request, prepared.ageTime); err != nil {
		return header, err
	}
	payloadHash := hashRows(prepared.rows)
	switch {
	case clientProducer != nil:
		header = record.WriteHeader{
			Producer: record.ProducerID(clientProducer.Id), Sequence: clientProducer.Sequence,
			LowestPendingSequence: clientProducer.LowestPendingSequence,
		}
	case requestID != "":
		header.Producer = hashRequestID(requestID)
	default:
		prepared.ownSequence = w.producer.BeginWrite()
		header = record.WriteHeader{Producer: w.producer.ID, Sequence: prepared.ownSequence, LowestPendingSequence: w.producer.GetLowestPendingSequence()}
	}
	header.RetryAgeMillis = encodeRetryAge(getSentRetryAge(request) + w.getTransitTime(request, prepared.ageTime))
	if prepared.target.ScopeError != nil {
		// The log answers a write of this age only from its retry table.
		header.RetryAgeMillis = uint32(limits.MaxRetryAge.Milliseconds())
	}
	header.PayloadHash = payloadHash
	return header, nil
}

func (w *Writer) releaseWrite(prepared *preparedWrite, succeeded bool) {
	prepared.target.InsertGate.Release(prepared.ticket, time.Now(), succeeded)
	if prepared.ownSequence > 0 {
		w.producer.FinishWrite(prepared.ownSequence)
	}
}

// finishWrite converts the results of prepared.writes and releases the write's resources, without blocking.
func (w *Writer) finishWrite(prepared *preparedWrite, results []logclient.AppendResult) (*veclogv1.WriteResponse, error) {
	target, writes := prepared.target, prepared.writes
	// Log nodes that a recovery took for lost may have committed the write, which its copy would lack.
	hasCommitted := slices.ContainsFunc(results, func(result logclient.AppendResult) bool { return result.Err == nil })
	if err := w.checkNotFenced(target, prepared.hasExpectedID || hasCommitted); err != nil {
		w.releaseWrite(prepared, false)
		return nil, listUnknownRows(err, len(prepared.rows), results)
	}
	acknowledged := token.Token{CollectionID: target.Schema.Id, Entries: make([]token.Entry, 0, len(writes))}
	acknowledgedRowCount := 0
	for index, result := range results {
		if result.Err == nil {
			acknowledged.Entries = append(acknowledged.Entries, token.Entry{Shard: writes[index].Shard, Position: result.Position})
			acknowledgedRowCount += len(writes[index].Rows)
		}
	}
	prepared.calls.GetCounters(target.Schema).RecordAcknowledgedRows(acknowledgedRowCount)
	succeeded := acknowledgedRowCount == len(prepared.rows)
	if !succeeded {
		recordRefusals(target, writes, results)
	}
	w.releaseWrite(prepared, succeeded)
	if succeeded {
		return encode.NewWriteResponse(acknowledged), nil
	}
	failure := buildWriteError(prepared, results)
	failure.Position = acknowledged.Encode()
	failure.IsUnrecorded = !slices.ContainsFunc(results, func(result logclient.AppendResult) bool {
		return result.Err == nil || result.Err.Code != logpb.Code_CODE_EXPIRED
	})
	return nil, failure
}

// hashRows returns a hash of rows that does not depend on the transport or on the form of the vectors.
func hashRows(rows []record.Row) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for index := range rows {
		row := &rows[index]
		// Only a delete has an empty vector, so the sizes also encode the operation.
		var sizes [8]byte
		binary.LittleEndian.PutUint64(sizes[:], uint64(len(row.Key))|uint64(len(row.Attributes))<<16|uint64(len(row.Vector))<<32)
		for _, part := range [...][]byte{sizes[:], row.Key, row.Attributes, row.Vector} {
			_, _ = digest.Write(part) // Never fails.
		}
	}
	return digest.Sum64()
}

// partitionRows returns one write for each shard that has rows, in shard order. Within a write, rows
// keep their request order, so the last occurrence of a key gets the highest position.
func partitionRows(rows []record.Row, shardCount uint32, header record.WriteHeader) []logclient.Write {
	// A sort key holds the shard index in its high half and the row index in its low half.
	sortKeys := make([]uint64, len(rows))
	for index := range rows {
		sortKeys[index] = uint64(shard.RouteKey(string(rows[index].Key), shardCount))<<32 | uint64(index)
	}
	slices.Sort(sortKeys)
	sortedRows := make([]record.Row, len(rows))
	writes := make([]logclient.Write, 0, min(len(rows), int(shardCount)))
	start := 0
	for index, sortKey := range sortKeys {
		sortedRows[index] = rows[uint32(sortKey)]
		if end := index + 1; end == len(rows) || sortKeys[end]>>32 != sortKey>>32 {
			writes = append(writes, logclient.Write{Shard: uint32(sortKey >> 32), Write: record.Write{WriteHeader: header, Rows: sortedRows[start:end]}})
			start = end
		}
	}
	return writes
}
