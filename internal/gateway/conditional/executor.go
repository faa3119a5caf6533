package conditional

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// renewalTimeout covers an election in a log group.
const renewalTimeout = 2 * time.Second

// Executor runs the conditional writes of one gateway.
type Executor struct {
	reader  *fanout.Reader
	locks   keyLocks
	batcher readBatcher
	// permits limits the concurrent time slices of costly requests.
	permits *semaphore.Weighted
}

// NewExecutor returns an executor that reads and appends through reader.
func NewExecutor(reader *fanout.Reader) *Executor {
	e := &Executor{reader: reader, locks: keyLocks{locks: map[lockID]*keyLock{}}}
	e.permits = semaphore.NewWeighted(int64(max(1, processors.GetComputeWorkerCount()/2)))
	e.batcher.queues = map[queueID][]*readBatch{}
	e.batcher.readRows = func(ctx context.Context, id queueID, keys []string) (storedRows, error) {
		return e.readRows(ctx, id, keys, nil, nil)
	}
	return e
}

// Outcome is the result of a request whose writes were sent.
type Outcome struct {
	// Results has one element for each shard of the request, in shard order. A position covers the shard's written
	// rows, or the state that made it skip all of them.
	Results []logclient.AppendResult
	// SkippedRows holds the ascending indexes of the skipped rows of the shards that succeeded.
	SkippedRows []int
	// UnwrittenShards holds the ascending indexes of the shards that skipped all of their rows.
	UnwrittenShards []uint32
}

// part is the rows of a request that belong to one shard. They commit together.
type part struct {
	shardIndex uint32
	rowIndexes []int
	// minimumPosition is the position that the next read must include.
	minimumPosition uint64
	// write and computeErr are the results of the latest read.
	write      record.Write
	computeErr error
	// result is that of the latest attempt. It is final if isDone is set.
	result logclient.AppendResult
	isDone bool
	// mayCommit is set once an attempt has no definite outcome.
	mayCommit bool
}

// execution is one call of Run. Its fields but computeTime and readsAlone are immutable, and a part belongs to one goroutine at a time.
type execution struct {
	*Executor
	target  *backend.Collection
	request *Request
	header  record.WriteHeader
	// ageTime is the instant at which the write had the retry age of header.
	ageTime clock.Instant
	// computeTime is the total duration of the ended time slices.
	computeTime atomic.Int64
	// readsAlone is set after a shared read has failed.
	readsAlone bool
}

// Run executes request under the identity in header. It grows the reservation of ctx, which holds heldBytes, by the
// rows that it reads. After an error, this call has written nothing.
func (e *Executor) Run(ctx context.Context, target *backend.Collection, request *Request, header record.WriteHeader, ageTime clock.Instant, heldBytes int) (Outcome, error) {
	x := &execution{Executor: e, target: target, request: request, header: header, ageTime: ageTime}
	parts := splitRows(request.Rows, target.Schema.ShardCount)
	if target.ScopeError != nil {
		return x.findRecordedOutcome(ctx, parts)
	}
	return x.writeParts(ctx, parts, heldBytes)
}

func (x *execution) writeParts(ctx context.Context, parts []*part, heldBytes int) (Outcome, error) {
	if err := x.computeFirstWrites(ctx, parts, heldBytes); err != nil {
		x.renewRecordedOutcome(parts, err)
		return Outcome{}, err
	}
	if pending := listPending(parts); len(pending) > 0 {
		permit, err := x.admitFirstWrites(pending)
		if err != nil {
			return Outcome{}, err
		}
		x.appendWrites(ctx, pending, false)
		x.releasePermit(permit, pending)
	}
	return x.retryStaleWrites(ctx, parts), nil
}

func (x *execution) retryStaleWrites(ctx context.Context, parts []*part) Outcome {
	var retries sync.WaitGroup
	for _, stale := range listPending(parts) {
		retries.Go(func() {
			if err := x.retryWrite(ctx, stale); err != nil {
				message := fmt.Sprintf("repeat the write after a conflict: %v", err)
				stale.result = logclient.AppendResult{Err: &logclient.AppendError{Code: logpb.Code_CODE_NOT_LEADER, Message: message, MayCommit: stale.mayCommit}}
			}
		})
	}
	retries.Wait()
	return buildOutcome(parts)
}

// findRecordedOutcome asks only the log's retry table, so that neither the answer nor its timing depends on a stored row.
func (x *execution) findRecordedOutcome(ctx context.Context, parts []*part) (Outcome, error) {
	for _, p := range parts {
		p.write = x.buildProbe(p)
	}
	if x.appendWrites(ctx, parts, false); len(listPending(parts)) > 0 {
		return Outcome{}, x.target.ScopeError
	}
	return buildOutcome(parts), nil
}

// RenewRecordedOutcome renews the outcome of an earlier attempt of request, after err has ended this one before its rows' shards.
func (e *Executor) RenewRecordedOutcome(target *backend.Collection, request *Request, header record.WriteHeader, ageTime clock.Instant, err error) {
	x := &execution{Executor: e, target: target, request: request, header: header, ageTime: ageTime}
	x.renewRecordedOutcome(splitRows(request.Rows, target.Schema.ShardCount), err)
}

// renewRecordedOutcome follows a step that has failed with err. The caller resends a write with a request_id until it succeeds,
// and the shards forget its outcome unless those attempts reach them. The probes run in the background, because the failure
// may be the end of the caller's deadline.
func (x *execution) renewRecordedOutcome(parts []*part, err error) {
	if x.header.Sequence != 0 || apierror.Convert(err).Code == codes.InvalidArgument {
		return
	}
	for _, p := range parts {
		p.write = x.buildProbe(p)
	}
	schema, log, probes := x.target.Schema, x.reader.Log, x.buildWrites(parts, false)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
		defer cancel()
		log.Append(ctx, schema, probes)
	}()
}

func splitRows(rows []record.Row, shardCount uint32) []*part {
	if len(rows) == 1 {
		return []*part{{shardIndex: shard.RouteKey(string(rows[0].Key), shardCount), rowIndexes: []int{0}}}
	}
	rowIndexes := map[uint32][]int{}
	for index := range rows {
		shardIndex := shard.RouteKey(string(rows[index].Key), shardCount)
		rowIndexes[shardIndex] = append(rowIndexes[shardIndex], index)
	}
	parts := make([]*part, 0, len(rowIndexes))
	for _, shardIndex := range slices.Sorted(maps.Keys(rowIndexes)) {
		parts = append(parts, &part{shardIndex: shardIndex, rowIndexes: rowIndexes[shardIndex]})
	}
	return parts
}

func listPending(parts []*part) []*part {
	return slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.isDone })
}

// computeFirstWrites rejects a request whose result is invalid before any of its rows is sent.
func (x *execution) computeFirstWrites(ctx context.Context, parts []*part, heldBytes int) error {
	reservation, err := fanout.ReserveRows(ctx, fanout.NewReadRoute(x.target, nil), byteCount(heldBytes), len(x.request.Rows), x.getReadVectorSize())
	if err == nil {
		err = x.computeWrites(ctx, parts, reservation)
	}
	if err != nil {
		return err
	}
	if slices.ContainsFunc(parts, func(p *part) bool { return p.computeErr != nil }) {
		if err := x.confirmInvalidResult(ctx, parts, reservation); err != nil {
			return err
		}
	}
	for _, p := range listPending(parts) {
		if x.request.Operation == Update {
			heldBytes += p.write.EncodedSize()
		}
	}
	return admission.GetReservation(ctx).GrowTo(heldBytes)
}

// confirmInvalidResult probes every part, because the view may be stale and an earlier attempt may have committed.
// Unless it returns an error, the parts that are still pending are valid, and so is the whole request.
func (x *execution) confirmInvalidResult(ctx context.Context, parts []*part, reservation *fanout.RowReservation) error {
	wasInvalid := make([]bool, len(parts))
	for index, p := range parts {
		wasInvalid[index], p.write = p.computeErr != nil, x.buildProbe(p)
	}
	x.appendWrites(ctx, parts, false)
	refusePending := func(failure logclient.AppendError) {
		for _, p := range listPending(parts) {
			p.result, p.isDone = logclient.AppendResult{Err: &logclient.AppendError{Code: failure.Code, Message: failure.Message, RetryDelay: failure.RetryDelay}}, true
		}
	}
	for index, p := range parts {
		if p.result.Err != nil && wasInvalid[index] {
			refusePending(*p.result.Err)
		}
	}
	if err := x.computeWrites(ctx, listPending(parts), reservation); err != nil {
		return err
	}
	invalidIndex := slices.IndexFunc(parts, func(p *part) bool { return !p.isDone && p.computeErr != nil })
	if invalidIndex < 0 {
		return nil
	}
	// INVALID_ARGUMENT means that no attempt has written a row. A delete by filter makes that decision for all of its batches.
	if x.request.Operation == DeleteMatches || !slices.ContainsFunc(parts, func(p *part) bool { return p.isDone }) {
		return apierror.NewInvalid("%v", parts[invalidIndex].computeErr)
	}
	if index := slices.IndexFunc(parts, func(p *part) bool { return p.result.Err != nil }); index >= 0 {
		refusePending(*parts[index].result.Err)
	} else {
		refusePending(logclient.AppendError{Code: logpb.Code_CODE_PAYLOAD_MISMATCH, Message: parts[invalidIndex].computeErr.Error()})
	}
	return nil
}

type byteCount int

func (c byteCount) SizeVT() int { return int(c) }

// admitFirstWrites passes inserts and updates through the insert gate. Their permit covers only the first append, because
// a wait for a query node or for a hot key says nothing about the log, and must not cause refusals of other inserts.
func (x *execution) admitFirstWrites(parts []*part) (admission.Permit, error) {
	if x.request.Rows[0].Deleted {
		return admission.Permit{}, nil
	}
	size := admission.RequestOverheadBytes
	for _, p := range parts {
		size += p.write.EncodedSize()
	}
	return x.target.InsertGate.Admit(time.Now(), size, func(yield func(uint32) bool) {
		for index := 0; index < len(parts) && yield(parts[index].shardIndex); {
			index++
		}
	}, nil)
}

func (x *execution) releasePermit(permit admission.Permit, parts []*part) {
	x.target.InsertGate.Release(permit, time.Now(), !slices.ContainsFunc(parts, func(p *part) bool { return p.result.Err != nil }))
}

// appendWrites makes one attempt for each of parts.
func (x *execution) appendWrites(ctx context.Context, parts []*part, reserveKeys bool) {
	recordResults(parts, x.reader.Log.Append(ctx, x.target.Schema, x.buildWrites(parts, reserveKeys)))
}

func (x *execution) buildWrites(parts []*part, reserveKeys bool) []logclient.Write {
	writes := make([]logclient.Write, len(parts))
	for index, p := range parts {
		write := p.write
		if p.computeErr != nil {
			write = x.buildProbe(p)
		}
		write.WriteHeader, write.Condition.ReserveKeys, write.Parent = x.header, reserveKeys, x.request.Parent
		writes[index] = logclient.Write{Shard: p.shardIndex, Write: write, AgeTime: x.ageTime}
	}
	return writes
}

func recordResults(parts []*part, results []logclient.AppendResult) {
	for index, result := range results {
		p := parts[index]
		p.result, p.isDone, p.mayCommit = result, !result.Condition.GetIsStale(), p.mayCommit || result.MayCommit
		p.minimumPosition = max(p.minimumPosition, result.Position)
		if result.Err != nil {
			result.Err.MayCommit = result.Err.MayCommit || p.mayCommit
		}
	}
}

// buildProbe returns a write that is always stale, unless the retry table holds an earlier attempt.
func (x *execution) buildProbe(p *part) record.Write {
	condition := &record.Condition{ReadPosition: math.MaxUint64}
	for offset, rowIndex := range p.rowIndexes {
		skipRow(condition, offset, x.request.Rows[rowIndex].Key)
	}
	return record.Write{Condition: condition}
}

// retryWrite repeats a stale write until it has a final result. A write asks for a reservation only once it will not
// wait for a lock any more, because it could otherwise block the lock's holder until the reservation expires.
func (x *execution) retryWrite(ctx context.Context, p *part) error {
	reserveKeys := false
	for attemptCount := 1; !p.isDone; attemptCount++ {
		if keyHash := p.result.Condition.StaleKeyHash; keyHash != 0 && !reserveKeys {
			lock, release, err := x.locks.acquire(ctx, lockID{shard.ID{Collection: x.target.Schema.Id, Index: p.shardIndex}, keyHash})
			if err != nil {
				return fmt.Errorf("wait for other writes of the same key: %w", err)
			}
			defer func() {
				lock.position = p.minimumPosition
				release()
			}()
			p.minimumPosition, reserveKeys = max(p.minimumPosition, lock.position), true
		}
		// A new tracker rejects every first attempt without a conflict, which is no reason for a reservation.
		reserveKeys = reserveKeys || attemptCount > 1
		if err := x.computeWrites(ctx, []*part{p}, nil); err != nil {
			return err
		}
		if p.computeErr != nil {
			return p.computeErr
		}
		x.appendWrites(ctx, []*part{p}, reserveKeys)
	}
	return nil
}

func buildOutcome(parts []*part) (outcome Outcome) {
	for _, p := range parts {
		outcome.Results = append(outcome.Results, p.result)
		previousCount := len(outcome.SkippedRows)
		for offset, rowIndex := range p.rowIndexes {
			if record.RowSet(p.result.Condition.GetSkippedRows()).Contains(offset) {
				outcome.SkippedRows = append(outcome.SkippedRows, rowIndex)
			}
		}
		if len(outcome.SkippedRows)-previousCount == len(p.rowIndexes) {
			outcome.UnwrittenShards = append(outcome.UnwrittenShards, p.shardIndex)
		}
	}
	slices.Sort(outcome.SkippedRows)
	return outcome
}
