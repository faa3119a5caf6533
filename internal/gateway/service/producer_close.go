package service

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func (w *Writer) closeProducer(ctx context.Context, request *veclogv1.CloseProducerRequest) (*veclogv1.CloseProducerResponse, error) {
	if size, expected := len(request.ProducerId), len(record.ProducerID{}); size != expected {
		return nil, apierror.NewInvalid("producer_id: value has %d bytes, expected %d", size, expected)
	}
	if record.ProducerID(request.ProducerId) == record.AllProducers {
		return nil, apierror.NewInvalid("producer_id: value %q is reserved", request.ProducerId)
	}
	target, err := w.Collections.ResolveWriteTarget(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	// The entries in a collection that the caller may no longer write to are left to expire.
	if target.ScopeError != nil {
		return &veclogv1.CloseProducerResponse{}, nil
	}
	header := record.NewProducerClose(record.ProducerID(request.ProducerId))
	if request.HasNoAbandonedWrites {
		header = record.NewOptionalProducerClose(header.Producer)
	}
	writes := logclient.BuildGroupClaims(target.Schema, header, clock.Now())
	for index, result := range w.Log.Append(ctx, target.Schema, writes) {
		if result.Err != nil {
			return nil, apierror.New(convertLogCode(result.Err.Code), "close producer in log group %d: %s", index, result.Err.Message)
		}
	}
	return &veclogv1.CloseProducerResponse{}, nil
}
