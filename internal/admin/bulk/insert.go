package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// rowOutcome is ordered so that the outcome of several calls is the maximum of theirs.
type rowOutcome uint8

const (
	rowUnwritten rowOutcome = iota
	rowUnknown
	// rowDeclined means that the cluster has committed the row's write, and that its version or the condition may have skipped it.
	rowDeclined
	rowWritten
)

// batchOutcome holds the outcome of each key. It is nil if the batch has written every row itself.
type batchOutcome map[string]rowOutcome

func (o batchOutcome) addRows(rows []client.Row, outcome rowOutcome) {
	for _, row := range rows {
		o[row.Key] = max(o[row.Key], outcome)
	}
}

// addFailure adds the error of an insert of rows. The other rows of a conditional insert may have been skipped.
func (o batchOutcome) addFailure(rows []client.Row, err error, isConditional bool) {
	failure, isClientError := errors.AsType[*client.Error](err)
	if !isClientError || len(failure.RefusedRows)+len(failure.UnknownRows) == 0 {
		o.addRows(rows, rowUnknown)
		return
	}
	unlistedOutcome := rowWritten
	if isConditional {
		unlistedOutcome = rowDeclined
	}
	outcomes := slices.Repeat([]rowOutcome{unlistedOutcome}, len(rows))
	for _, rowIndex := range failure.RefusedRows {
		outcomes[rowIndex] = rowUnwritten
	}
	for _, rowIndex := range failure.UnknownRows {
		outcomes[rowIndex] = rowUnknown
	}
	for rowIndex, outcome := range outcomes {
		o.addRows(rows[rowIndex:rowIndex+1], outcome)
	}
}

// insertRows continues through an overload of any length by resending the refused rows as a new write. It never resends a row
// that may have been written, because the log would not recognize it.
// The end of ctx stops the resends, but not the call in progress, whose outcome the next import needs.
func (i *importer) insertRows(ctx context.Context, b *batch) (batchOutcome, error) {
	rows := b.listFinalRows()
	maySkipRows := i.keyChecker != nil || i.options.Condition != "" || slices.ContainsFunc(rows, func(row client.Row) bool { return row.Version != 0 })
	allRows, outcome := rows, batchOutcome{}
	options := []client.WriteOption{client.WithExpectedID(i.collection.ID), client.WithCondition(i.options.Condition)}
	if i.keyChecker != nil {
		// Another import may have taken a key since the check.
		options = append(options, client.WithCondition("false"))
	}
	var result client.WriteResult
	var isAbandoned bool
	policy := newRetryPolicy(func(failure *client.Error) bool {
		return errors.Is(failure, client.ErrOverloaded) && len(failure.UnknownRows) == 0 && len(failure.RefusedRows) > 0
	})
	policy.ReportFailure = func(err error, _ int) {
		failure, _ := errors.AsType[*client.Error](err)
		refusedRows := make([]client.Row, len(failure.RefusedRows))
		for index, rowIndex := range failure.RefusedRows {
			refusedRows[index] = rows[rowIndex]
		}
		rows = refusedRows
	}
	err := policy.Run(ctx, func(ctx context.Context) (err error) {
		if result, isAbandoned, err = i.insertUntilRefused(context.WithoutCancel(ctx), rows, options); err != nil {
			outcome.addFailure(rows, err, maySkipRows)
		}
		return err
	})
	if err == nil && len(result.SkippedKeys) == 0 && (!maySkipRows || len(rows) == len(allRows)) {
		return nil, nil
	}
	// No call was made if ctx had already ended.
	outcome.addRows(allRows, rowUnwritten)
	if err == nil {
		outcome.addRows(rows, rowWritten)
		for _, key := range result.SkippedKeys {
			outcome[key] = rowDeclined
		}
	}
	if i.keyChecker == nil {
		b.rejectedRowCount += len(result.SkippedKeys)
	} else if checkErr := i.keyChecker.compareDeclinedRows(ctx, allRows, outcome); err == nil {
		err = checkErr
	}
	if isAbandoned && i.canContinueFromCheckpoint() {
		err = fmt.Errorf("%w: %w", ErrOverloadAfterInterruption, err)
	}
	return outcome, err
}

// insertUntilRefused ends the client's call at the first overload, unless an attempt had an unknown outcome. The client
// would retry until its timeout interrupts an attempt, which turns refused rows into rows with an unknown outcome.
// isAbandoned reports that the call has reached its timeout with such rows, and that its last answer was an overload.
func (i *importer) insertUntilRefused(ctx context.Context, rows []client.Row, options []client.WriteOption) (result client.WriteResult, isAbandoned bool, err error) {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var refusal *client.Error
	var hasUnknownOutcome, isOverloaded bool
	observer := client.WithFailureObserver(func(failure *client.Error) {
		if !failure.Retryable {
			return
		}
		i.options.ReportRetry(failure)
		isRefusal := errors.Is(failure, client.ErrOverloaded)
		isOverloaded = isRefusal || isOverloaded && failure.Code == codes.DeadlineExceeded
		hasUnknownOutcome = hasUnknownOutcome || len(failure.UnknownRows) > 0 || !isRefusal && len(failure.RefusedRows) == 0
		if isRefusal && !hasUnknownOutcome {
			refusal = failure
			cancel()
		}
	})
	result, err = i.target.Insert(callCtx, i.collection.Name, rows, append(slices.Clip(options), observer)...)
	outcome, hasFailed := errors.AsType[*client.Error](err)
	if !hasFailed {
		return result, false, err
	}
	if refusal != nil {
		refusal.RefusedRows, refusal.UnknownRows = outcome.RefusedRows, outcome.UnknownRows
		return result, false, refusal
	}
	return result, isOverloaded && len(outcome.UnknownRows) > 0 && (outcome.Retryable || outcome.Code == codes.DeadlineExceeded), err
}

// newRetryPolicy repeats a call after the client errors that isRetryable accepts, with the delay that the server asks for.
func newRetryPolicy(isRetryable func(*client.Error) bool) wait.RetryPolicy {
	return wait.RetryPolicy{
		Backoff: wait.NewConstantBackoff(minRetryDelay),
		IsPermanent: func(err error) bool {
			failure, isClientError := errors.AsType[*client.Error](err)
			return !isClientError || !isRetryable(failure)
		},
		GetMinDelay: func(err error) time.Duration {
			failure, _ := errors.AsType[*client.Error](err)
			return failure.RetryDelay
		},
	}
}
