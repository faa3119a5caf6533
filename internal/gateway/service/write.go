package service

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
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
	"github.com/gunnarsen-visual/veclog/internal/gateway/identity"
)

// ErrMustBlock means that a request needs WriteRows instead of StartWrite.
var ErrMustBlock = errors.New("the write cannot start without blocking")

// Writer validates writes and appends them to the log.
type Writer struct {
	*backend.Cluster
	identities                            *identity.Tracker
	insertCalls, updateCalls, deleteCalls *callstats.Method
	// The remaining fields serve the writes that depend on stored rows.
	reader          *fanout.Reader
	executor        *conditional.Executor
	conditionalPool *admission.Pool
}

// WriteRequest is a *decode.Insert, a *decode.Update or a DeleteRequest.
type WriteRequest interface {
	decode.Request
	identity.Request
	GetCollection() string
	GetCondition() string
}

// preparedWrite is a validated and admitted request. It holds resources until finishWrite.
type preparedWrite struct {
	target  *backend.Collection
	calls   *callstats.Method
	attempt identity.Attempt
	// permit is zero for a delete.
	permit admission.Permit
	rows   []record.Row
	writes []logclient.Write
}

// setWrites partitions the rows. ageTime is the instant at which they had the retry age of header.
func (p *preparedWrite) setWrites(header record.WriteHeader, ageTime clock.Instant) {
	p.writes = partitionRows(p.rows, p.target.Schema.ShardCount, header)
	for index := range p.writes {
		p.writes[index].AgeTime, p.writes[index].Parent = ageTime, p.attempt.GetParent()
	}
}

func (w *Writer) insertRows(ctx context.Context, request *decode.Insert) (*veclogv1.WriteResponse, error) {
	return w.WriteRows(ctx, request)
}

func (w *Writer) deleteRows(ctx context.Context, request *veclogv1.DeleteRequest) (*veclogv1.WriteResponse, error) {
	return w.WriteRows(ctx, request)
}

// DetectPauses runs until ctx ends.
func (w *Writer) DetectPauses(ctx context.Context) { w.identities.DetectPauses(ctx) }

// receiveAttempt measures the age of request, and refuses it if that age is unknown and may be high.
func (w *Writer) receiveAttempt(request WriteRequest) (identity.Attempt, error) {
	attempt, err := w.identities.ParseAttempt(request)
	if err != nil {
		return attempt, err
	}
	if err := w.identities.CheckNoRecentPause(&attempt); err != nil {
		return attempt, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	return attempt, nil
}

// WriteRows serves a write, and blocks until it has a result.
func (w *Writer) WriteRows(ctx context.Context, request WriteRequest) (*veclogv1.WriteResponse, error) {
	attempt, err := w.receiveAttempt(request)
	if err != nil {
		return nil, err
	}
	return serveWithCurrentSchema(ctx, w.Cluster, request, func() (*veclogv1.WriteResponse, error) { return w.resolveAndWrite(ctx, request, &attempt) })
}

func (w *Writer) resolveAndWrite(ctx context.Context, request WriteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	target, err := w.Collections.ResolveWriteTarget(ctx, request.GetCollection(), request.GetExpectedId())
	if err != nil {
		return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	if target.ScopeError != nil && (!attempt.IsIdentified() || isFilterDelete(request)) {
		return nil, target.ScopeError
	}
	if err := w.Collections.CheckNotClosing(target); err != nil && !isMirrored(request) {
		return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	w.Collections.WaitForFence(ctx, target)
	write := w.writeToTarget
	if request.GetRequestId() != "" && target.ScopeError == nil {
		write = w.writeToSuccessor
	}
	response, err := write(ctx, target, request, attempt)
	if err == nil {
		err = w.identities.FenceAbandonedWrites(ctx, target, attempt, response.Position)
	}
	switch {
	case err == nil:
		return response, nil
	case target.ScopeError != nil:
		return nil, denyUnrecordedWrite(target, request, err)
	default:
		return nil, w.explainFence(request, target, w.replaceExpiredTicket(target, attempt, err))
	}
}

func (w *Writer) writeToTarget(ctx context.Context, target *backend.Collection, request WriteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	if dependsOnStoredRows(request, target) {
		return w.writeConditionally(ctx, target, request, attempt)
	}
	return w.writeUnconditionally(ctx, target, request, attempt)
}

func (w *Writer) writeUnconditionally(ctx context.Context, target *backend.Collection, request WriteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	prepared, err := w.prepareWrite(target, request, attempt, admission.GetReservation(ctx), time.Now())
	if err != nil {
		return nil, err
	}
	if err := w.sendControlWrites(ctx, &prepared); err != nil {
		w.releaseWrite(&prepared, false)
		return nil, apierror.RefuseAllRows(err, len(prepared.rows))
	}
	results := w.Log.Append(ctx, target.Schema, prepared.writes)
	if slices.ContainsFunc(results, requiresVersions) {
		w.repeatWithVersions(ctx, &prepared, results)
	}
	return w.finishWrite(&prepared, results)
}

// sendControlWrites commits what must precede the rows of a write with a request_id.
func (w *Writer) sendControlWrites(ctx context.Context, prepared *preparedWrite) error {
	target, attempt := prepared.target, &prepared.attempt
	first := &prepared.writes[0]
	if err := w.identities.BindRequestID(ctx, target, attempt, first.WriteHeader, !prepared.rows[0].Deleted); err != nil {
		if apierror.Convert(err).IsRetryable() {
			// The rows' shards can be on nodes that do not see the outage of the binding's shard, and age their entries.
			request := &conditional.Request{Rows: prepared.rows, Parent: attempt.GetParent()}
			w.executor.RenewRecordedOutcome(target, request, first.WriteHeader, first.AgeTime, err)
		}
		return err
	}
	return w.identities.FenceShards(ctx, target, attempt, prepared.writes)
}

// StartWrite is WriteRows without blocking. Unless it returns an error, it calls onDone once, at the latest soon after abort.
// It returns ErrMustBlock, and does nothing, for a request that needs the meta nodes, a control write, or a read of more than versions.
func (w *Writer) StartWrite(request WriteRequest, reservation *admission.Reservation, now time.Time, onDone func(*veclogv1.WriteResponse, error)) (abort func(cause error), _ error) {
	attempt, err := w.receiveAttempt(request)
	if err != nil {
		return nil, err
	}
	target := w.Collections.FindCached(request.GetCollection())
	if target == nil || !target.MatchesID(request.GetExpectedId()) || attempt.NeedsControlWrites() || !w.Collections.IsWritable(target) {
		return nil, ErrMustBlock
	}
	if dependsOnStoredRows(request, target) {
		return w.startConditionalWrite(target, request, &attempt, reservation, onDone)
	}
	prepared, err := w.prepareWrite(target, request, &attempt, reservation, now)
	if err != nil {
		if !attempt.HasExpectedID && apierror.Convert(err).Code == codes.InvalidArgument {
			// WriteRows confirms the schema.
			return nil, ErrMustBlock
		}
		return nil, err
	}
	return w.Log.StartAppend(target.Schema, prepared.writes, func(results []logclient.AppendResult) {
		if !slices.ContainsFunc(results, requiresVersions) {
			onDone(w.finishStartedWrite(&prepared, results))
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), streamedRepeatTimeout)
			defer cancel()
			w.repeatWithVersions(reservation.Attach(ctx), &prepared, results)
			onDone(w.finishStartedWrite(&prepared, results))
		}()
	}), nil
}

func (w *Writer) finishStartedWrite(prepared *preparedWrite, results []logclient.AppendResult) (*veclogv1.WriteResponse, error) {
	response, err := w.finishWrite(prepared, results)
	return response, w.replaceExpiredTicket(prepared.target, &prepared.attempt, err)
}

func (w *Writer) replaceExpiredTicket(target *backend.Collection, attempt *identity.Attempt, err error) error {
	return w.identities.ReplaceExpiredTicket(attempt, err, err != nil && w.Catalog.GetState().WriteStates[target.Schema.Id] != nil)
}

// prepareWrite does everything that precedes the append, without blocking.
func (w *Writer) prepareWrite(target *backend.Collection, request WriteRequest, attempt *identity.Attempt, reservation *admission.Reservation, now time.Time) (prepared preparedWrite, err error) {
	if err := cmp.Or(reservation.GrowTo(countHeldBytes(request, target)), w.checkNotFenced(target, attempt.HasExpectedID)); err != nil {
		return preparedWrite{}, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	prepared = preparedWrite{target: target, calls: w.getCalls(request), attempt: *attempt}
	switch typed := request.(type) {
	case *decode.Insert:
		if prepared.permit, err = admitInsert(target, now, typed.Rows, admission.RequestOverheadBytes+request.SizeVT(), reservation.Credit); err != nil {
			return preparedWrite{}, err
		}
		if prepared.rows, err = buildInsertRows(typed, target); err == nil {
			err = w.checkRowFormats(prepared.rows)
		}
	case *veclogv1.DeleteRequest:
		if prepared.rows, err = buildDeleteRows(typed); err == nil {
			err = w.checkRowFormats(prepared.rows)
		}
	}
	if err != nil {
		w.releaseWrite(&prepared, false)
		return preparedWrite{}, err
	}
	prepared.setWrites(w.identities.BeginWrite(target, &prepared.attempt, hashRows(prepared.rows)), attempt.ReceiptTime)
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

func (w *Writer) releaseWrite(prepared *preparedWrite, succeeded bool) {
	prepared.target.InsertGate.Release(prepared.permit, time.Now(), succeeded)
	w.identities.FinishWrite(&prepared.attempt)
}

// finishWrite converts the results of prepared.writes and releases the write's resources, without blocking.
func (w *Writer) finishWrite(prepared *preparedWrite, results []logclient.AppendResult) (*veclogv1.WriteResponse, error) {
	target, writes := prepared.target, prepared.writes
	// Log nodes that a recovery took for lost may have committed the write, which its copy would lack.
	hasCommitted := slices.ContainsFunc(results, func(result logclient.AppendResult) bool { return result.Err == nil })
	if err := w.checkNotFenced(target, prepared.attempt.HasExpectedID || hasCommitted); err != nil {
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
	return nil, failure
}

// hashRows returns a hash of rows that does not depend on the transport or on the form of the vectors.
func hashRows(rows []record.Row) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for index := range rows {
		row := &rows[index]
		// Only a delete has an empty vector, so the sizes also encode the operation.
		// The highest bit of the sizes announces a version.
		var buffer [16]byte
		sizes := uint64(len(row.Key)) | uint64(len(row.Attributes))<<16 | uint64(len(row.Vector))<<32
		header := binary.LittleEndian.AppendUint64(buffer[:0], sizes|min(row.Version, 1)<<63)
		if row.Version != 0 {
			header = binary.LittleEndian.AppendUint64(header, row.Version)
		}
		for _, part := range [...][]byte{header, row.Key, row.Attributes, row.Vector} {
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
