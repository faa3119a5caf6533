package bulk

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

// retryingTarget repeats the idempotent calls of an import while the cluster refuses them as overloaded.
type retryingTarget struct {
	ImportTarget
	reportRetry func(error)
}

func (t retryingTarget) retryDuringOverload(ctx context.Context, call func(context.Context) error) error {
	policy := newRetryPolicy(func(failure *client.Error) bool { return errors.Is(failure, client.ErrOverloaded) })
	policy.ReportFailure = func(err error, _ int) { t.reportRetry(err) }
	return policy.Run(ctx, call)
}

func (t retryingTarget) Count(ctx context.Context, collection string, options ...client.ReadOption) (result client.CountResult, err error) {
	err = t.retryDuringOverload(ctx, func(ctx context.Context) (err error) {
		result, err = t.ImportTarget.Count(ctx, collection, options...)
		return err
	})
	return result, err
}

func (t retryingTarget) Get(ctx context.Context, collection string, keys []string, options ...client.ReadOption) (result client.GetResult, err error) {
	err = t.retryDuringOverload(ctx, func(ctx context.Context) (err error) {
		result, err = t.ImportTarget.Get(ctx, collection, keys, options...)
		return err
	})
	return result, err
}

func (t retryingTarget) Scan(ctx context.Context, collection string, query client.ScanQuery, options ...client.ReadOption) (result client.ScanResult, err error) {
	err = t.retryDuringOverload(ctx, func(ctx context.Context) (err error) {
		result, err = t.ImportTarget.Scan(ctx, collection, query, options...)
		return err
	})
	return result, err
}

func (t retryingTarget) CloseProducer(ctx context.Context, collection, collectionID string, producerID [16]byte) error {
	return t.retryDuringOverload(ctx, func(ctx context.Context) error {
		return t.ImportTarget.CloseProducer(ctx, collection, collectionID, producerID)
	})
}

func (t retryingTarget) RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (response *veclogv1.RecordImportResponse, err error) {
	err = t.retryDuringOverload(ctx, func(ctx context.Context) (err error) {
		response, err = t.ImportTarget.RecordImport(ctx, request)
		return err
	})
	return response, err
}

func (t retryingTarget) GetImportHistory(ctx context.Context, request *veclogv1.GetImportHistoryRequest) (history *veclogv1.ImportHistory, err error) {
	err = t.retryDuringOverload(ctx, func(ctx context.Context) (err error) {
		history, err = t.ImportTarget.GetImportHistory(ctx, request)
		return err
	})
	return history, err
}

func (t retryingTarget) UpdateImportHistory(ctx context.Context, request *veclogv1.UpdateImportHistoryRequest) error {
	return t.retryDuringOverload(ctx, func(ctx context.Context) error { return t.ImportTarget.UpdateImportHistory(ctx, request) })
}
