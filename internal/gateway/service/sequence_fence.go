package service

import (
	"context"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// sequenceFenceTimeout covers an election. A write must not need the quorum of a log group that holds none of its rows.
const sequenceFenceTimeout = 2 * time.Second

// needsSequenceFence reports whether an abandoned write below the request's lowest pending sequence may be in transit.
func (w *Writer) needsSequenceFence(request WriteRequest) bool {
	producer := request.GetProducer()
	return producer.GetLowestPendingSequence() > 1 && !producer.HasNoAbandonedWrites && w.hasWriteFences()
}

// fenceSequences makes every log group that is available reject the writes below the request's lowest pending sequence.
// Concurrent requests with the same one share the claims.
func (w *Writer) fenceSequences(ctx context.Context, target *backend.Collection, request WriteRequest) {
	header := record.NewSequenceFence(record.ProducerID(request.GetProducer().Id), request.GetProducer().LowestPendingSequence)
	key := fmt.Sprintf("%x %x %x", target.Schema.Id, header.Producer, header.LowestPendingSequence)
	done := w.sequenceFences.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sequenceFenceTimeout)
		defer cancel()
		return w.Log.Append(ctx, target.Schema, logclient.BuildGroupClaims(target.Schema, header, clock.Now())), nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}
