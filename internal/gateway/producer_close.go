package gateway

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func (s *service) CloseProducer(ctx context.Context, request *veclogv1.CloseProducerRequest) (*veclogv1.CloseProducerResponse, error) {
	return serveCall(ctx, s, "CloseProducer", request, s.closeProducer)
}

func (s *service) closeProducer(ctx context.Context, request *veclogv1.CloseProducerRequest) (*veclogv1.CloseProducerResponse, error) {
	if size, expected := len(request.ProducerId), len(record.ProducerID{}); size != expected {
		return nil, newInvalidError("producer_id: value has %d bytes, expected %d", size, expected)
	}
	target, err := s.collections.resolveExpectedID(ctx, request.Collection, request.ExpectedId)
	if err != nil {
		return nil, err
	}
	// An earlier log node would accept a late attempt of the producer, so the entries are left to expire.
	if s.catalog.Snapshot().FeatureVersion < feature.Version2 {
		return &veclogv1.CloseProducerResponse{}, nil
	}
	// Shard i is the first shard of log group i.
	writes := make([]logclient.Write, target.schema.LogGroupCount)
	for index := range writes {
		writes[index].Shard, writes[index].WriteHeader = uint32(index), record.NewProducerClose(record.ProducerID(request.ProducerId))
	}
	for index, result := range s.log.Append(ctx, target.schema, writes) {
		if result.Err != nil {
			return nil, newError(convertLogCode(result.Err.Code), "close producer in log group %d: %s", index, result.Err.Message)
		}
	}
	return &veclogv1.CloseProducerResponse{}, nil
}
