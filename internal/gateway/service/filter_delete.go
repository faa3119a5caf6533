package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/conditional"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/identity"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

const (
	// deleteBatchSize keeps the stored attributes of a batch within one response, whatever their size.
	deleteBatchSize = 3000
	// deleteWorkerCount is the number of shard ranges that one call scans and deletes concurrently.
	deleteWorkerCount = 4
	// deletePipelineDepth is the number of batches of one range that are deleted while the next is scanned.
	deletePipelineDepth = 2
)

// filterDelete is a scan whose keys are deleted on the condition that they still match. The scan yields every key that
// matches throughout, and the condition is evaluated on a key's latest row, so rewrites neither hide a key nor lose one.
type filterDelete struct {
	*Writer
	target *backend.Collection
	// template is the request of each batch, without rows.
	template conditional.Request
	scan     fanout.Scan
	attempt  *identity.Attempt
	lease    *identity.Lease
	// mayHaveDeleted also covers the batches that failed in part or have an unknown outcome.
	mayHaveDeleted atomic.Bool

	mutex sync.Mutex
	// positions is indexed by shard. It covers the views of the scan, and so the writes of other calls and of earlier
	// attempts that removed a match before the scan reached it.
	positions []uint64
	// isWritten is indexed by shard.
	isWritten    []bool
	deletedCount uint64
}

func isFilterDelete(request WriteRequest) bool {
	deletion, _ := request.(*veclogv1.DeleteRequest)
	return deletion.GetFilter() != ""
}

func (w *Writer) deleteMatches(ctx context.Context, target *backend.Collection, request *veclogv1.DeleteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	d := &filterDelete{Writer: w, target: target, template: conditional.Request{Operation: conditional.DeleteMatches}, attempt: attempt}
	if len(request.Keys) > 0 || request.Condition != "" {
		return nil, apierror.NewInvalid("filter is set together with %d keys and condition %.64q, expected neither", len(request.Keys), request.Condition)
	}
	if len(request.Versions) > 0 {
		return nil, apierror.NewInvalid("filter is set together with %d versions, which require keys", len(request.Versions))
	}
	if err := bindFilter(ctx, &request.Filter, target.Attributes); err != nil {
		return nil, err
	}
	if err := d.template.SetCondition(ctx, request.Filter, filter.Options{}); err != nil {
		return nil, convertCompilationError(ctx, "filter", err)
	}
	d.positions, d.isWritten = make([]uint64, target.Schema.ShardCount), make([]bool, target.Schema.ShardCount)
	d.scan = fanout.Scan{Options: &querypb.ScanRequest{Filter: request.Filter, OmitAttributes: true}, Limit: deleteBatchSize}
	var err error
	if d.lease, err = w.identities.NewLease(target, attempt, request.Filter); err != nil {
		return nil, err
	}
	d.template.Parent = d.lease.Parent
	err = d.deleteUnderLease(ctx)
	position := token.FromPositions(target.Schema.Id, d.positions)
	if err != nil {
		return nil, d.describeFailure(err, position)
	}
	response := &veclogv1.WriteResponse{Position: position.Encode(), DeletedCount: d.deletedCount}
	for _, entry := range encode.NewWriteResponse(position).ShardPositions {
		if d.isWritten[entry.Shard] {
			response.ShardPositions = append(response.ShardPositions, entry)
		}
	}
	return response, nil
}

// deleteUnderLease is deleteAll between the acquisition of the lease and the close of the call.
func (d *filterDelete) deleteUnderLease(ctx context.Context) error {
	err := d.runStep(ctx, d.lease.Acquire)
	if err == nil {
		if err = d.deleteAll(ctx); err != nil && apierror.Convert(err).Code == codes.FailedPrecondition {
			// The log has rejected a batch, because of a fence or of its age.
			if err = d.runStep(ctx, d.lease.Renew); !errors.Is(err, identity.ErrCallClosed) {
				err = apierror.New(codes.Unavailable, "the attempt was abandoned by its producer, or interrupted for too long to continue")
			}
		}
	}
	if errors.Is(err, identity.ErrCallClosed) {
		// The position must cover the other attempt's deletes.
		var heads []uint64
		heads, err = d.ReadHeads(ctx, d.target, d.target.AllShards)
		d.addPositions(token.FromPositions(d.target.Schema.Id, heads))
	}
	if err != nil {
		return err
	}
	return d.runStep(ctx, d.lease.CloseCall)
}

// renewLeaseIfDue returns the instant from which the age of a new batch counts.
func (d *filterDelete) renewLeaseIfDue(ctx context.Context) (ageTime clock.Instant, err error) {
	err = d.runStep(ctx, func(ctx context.Context) (err error) {
		ageTime, err = d.lease.RenewIfDue(ctx)
		return err
	})
	return ageTime, err
}

func (d *filterDelete) deleteAll(ctx context.Context) error {
	heads, err := d.ReadHeads(ctx, d.target, d.target.AllShards)
	if err != nil {
		return err
	}
	copy(d.positions, heads)
	d.scan.Route = fanout.NewReadRoute(d.target, heads)
	workers, workerContext := errgroup.WithContext(ctx)
	for index, shardCount := uint32(0), d.target.Schema.ShardCount; index < deleteWorkerCount; index++ {
		workers.Go(func() error {
			return d.deleteRange(workerContext, index*shardCount/deleteWorkerCount, (index+1)*shardCount/deleteWorkerCount)
		})
	}
	if err := workers.Wait(); err != nil || d.mayHaveDeleted.Load() {
		return err
	}
	// Only a batch meets the write fence. Without one, the call would succeed on a standby or a retired collection, although
	// its source or its successor has matches. Like any other key, this one is deleted only if it matches.
	return d.deleteBatch(ctx, []*querypb.Row{{Key: "any key"}})
}

func (d *filterDelete) describeFailure(err error, position token.Token) error {
	cause := apierror.Convert(err)
	failure := apierror.New(cause.Code, "%s (the call has deleted at least %d rows)", cause.Message, d.deletedCount)
	if failure.Position, failure.RetryDelay = position.Encode(), cause.RetryDelay; d.mayHaveDeleted.Load() {
		failure.Code = producer.GetPartialWriteCode(failure.Code)
	} else {
		failure.IsWriteFenced = cause.IsWriteFenced
	}
	return failure
}

func (d *filterDelete) deleteRange(ctx context.Context, firstShard, endShard uint32) error {
	scan := d.scan
	scan.EndShard = endShard
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(deletePipelineDepth)
	var err error
	for cursor := (&querypb.ScanCursor{Shard: firstShard}); err == nil && cursor.Shard < endShard; {
		var page *fanout.Page
		err = d.runStep(ctx, func(ctx context.Context) error {
			reservation, err := fanout.ReserveRows(ctx, scan.Route, scan.Options, scan.Limit, 0)
			if err == nil {
				page, err = d.reader.ReadPage(ctx, scan, cursor, reservation)
			}
			return err
		})
		if err == nil && len(page.Rows) > 0 {
			deletes.Go(func() error { return d.deleteBatch(ctx, page.Rows) })
		}
		if err == nil {
			d.addPositions(page.Position)
			cursor = page.Next
			// A long scan without matches must renew the lease too.
			_, err = d.renewLeaseIfDue(ctx)
		}
	}
	return cmp.Or(deletes.Wait(), err)
}

func (d *filterDelete) addPositions(seen token.Token) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range seen.Entries {
		d.positions[entry.Shard] = max(d.positions[entry.Shard], entry.Position)
	}
}

// runStep gives step its own reservation, and repeats it while it fails retryably: the call as a whole would start again.
func (d *filterDelete) runStep(ctx context.Context, step func(context.Context) error) error {
	var stepErr error
	err := wait.RetryPolicy{
		IsPermanent: func(err error) bool {
			failure := apierror.Convert(err)
			return !failure.IsRetryable() || failure.IsWriteFenced || d.Collections.CheckNotFenced(d.target) != nil
		},
		GetMinDelay: func(err error) time.Duration { return apierror.Convert(err).RetryDelay },
	}.Run(ctx, func(ctx context.Context) error {
		ctx, reservation := d.conditionalPool.AttachReservation(ctx)
		defer reservation.Release()
		stepErr = step(ctx)
		return stepErr
	})
	return cmp.Or(stepErr, err)
}

// deleteBatch uses one sequence for all attempts, so that each deleted row is counted once.
func (d *filterDelete) deleteBatch(ctx context.Context, matches []*querypb.Row) error {
	ctx, cancel := context.WithTimeout(ctx, maxWriteTimeout)
	defer cancel()
	request, heldBytes := d.template, admission.RequestOverheadBytes
	for _, row := range matches {
		request.Rows, heldBytes = append(request.Rows, record.Row{Key: aliasBytes(row.Key), Deleted: true}), heldBytes+len(row.Key)
	}
	ageTime, err := d.renewLeaseIfDue(ctx)
	if err != nil {
		return err
	}
	header, prepared := d.lease.NewBatchHeader(), preparedWrite{target: d.target, calls: d.deleteCalls, attempt: *d.attempt, rows: request.Rows}
	prepared.setWrites(header, ageTime)
	return d.runStep(ctx, func(ctx context.Context) error {
		outcome, err := d.executor.Run(ctx, d.target, &request, header, ageTime, heldBytes)
		if err != nil {
			return err
		}
		for index, result := range outcome.Results {
			if result.Err != nil && result.Err.MayCommit || result.Err == nil && !slices.Contains(outcome.UnwrittenShards, prepared.writes[index].Shard) {
				d.mayHaveDeleted.Store(true)
			}
		}
		if _, err := d.finishWrite(&prepared, outcome.Results); err != nil {
			return err
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for index, result := range outcome.Results {
			shardIndex := prepared.writes[index].Shard
			d.positions[shardIndex] = max(d.positions[shardIndex], result.Position)
			d.isWritten[shardIndex] = d.isWritten[shardIndex] || !slices.Contains(outcome.UnwrittenShards, shardIndex)
		}
		d.deletedCount += uint64(len(matches) - len(outcome.SkippedRows))
		return nil
	})
}
