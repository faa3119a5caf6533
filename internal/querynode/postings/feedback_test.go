package postings_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// recordedIndex gives a gateway's recall meter the merged hits that a corpus has returned for a workload.
type recordedIndex struct {
	recallmeter.Searcher
	state *metastore.CatalogState
	// hitsByTarget is indexed by the target recall, and then by the query. The exact hits have a target of 1.
	hitsByTarget map[float32][][]*querypb.Hit
}

func (r *recordedIndex) GetState() *metastore.CatalogState { return r.state }

// FindHits takes the index of a query as its only component.
func (r *recordedIndex) FindHits(_ context.Context, _ *metapb.Collection, query *querypb.SearchRequest) (recallmeter.Answer, error) {
	target := float32(query.TargetRecall)
	if query.TargetRecall > limits.MaxIndexedTargetRecall {
		target = 1
	}
	hits := r.hitsByTarget[target][int(query.Vector[0])]
	return recallmeter.Answer{Hits: hits, HitLimit: len(hits), IsExact: target == 1, Position: token.FromPositions(1, []uint64{1}).Encode()}, nil
}

func (r *recordedIndex) FindExactHits(_ context.Context, _ *metapb.Collection, queries []*querypb.SearchRequest) (answers []recallmeter.ExactAnswer) {
	for _, query := range queries {
		answers = append(answers, recallmeter.ExactAnswer{Hits: r.hitsByTarget[1][int(query.Vector[0])]})
	}
	return answers
}

// recordIndex searches at each effort level of target. A hit's key is its distance, so that a tie counts as found.
func (c *corpus) recordIndex(t *testing.T, w workload, target float64, nodeCount int) *recordedIndex {
	index := &recordedIndex{hitsByTarget: map[float32][][]*querypb.Hit{}, state: &metastore.CatalogState{
		Collections: map[uint64]*metapb.Collection{1: {Id: 1, ShardCount: 1}},
		Indexes:     map[uint64]*metapb.Index{1: {Id: 1, TargetRecall: target, Codebook: &metapb.Codebook{}}},
	}}
	for isExact := false; !isExact; target = (1 + target) / 2 {
		if isExact = target > limits.MaxIndexedTargetRecall; isExact {
			target = 1
		}
		hitsByQuery := make([][]*querypb.Hit, len(w.queries))
		for queryIndex, query := range w.queries {
			hits := w.expected[queryIndex][:query.TopK]
			if query.TargetRecall = target; !isExact {
				hits = c.searchNodes(t, query, nodeCount, &searchTotals{})
			}
			for _, hit := range hits {
				hitsByQuery[queryIndex] = append(hitsByQuery[queryIndex], &querypb.Hit{Key: fmt.Sprint(hit.Distance), Distance: hit.Distance})
			}
		}
		index.hitsByTarget[float32(target)] = hitsByQuery
	}
	return index
}

// measureRecallWithFeedback returns the recall of all searches through a gateway, including those before it has raised their effort.
func (c *corpus) measureRecallWithFeedback(t *testing.T, w workload, target float64, nodeCount int) float64 {
	const searchCount = 20_000
	index, random := c.recordIndex(t, w, target, nodeCount), rand.New(rand.NewPCG(1, 0))
	var totals searchTotals
	exactCount := 0
	synctest.Test(t, func(t *testing.T) {
		meter := recallmeter.New(recallmeter.Config{
			Catalog: index, CPUShare: 0.1, Logger: slog.New(slog.DiscardHandler), Metrics: promauto.With(nil),
			UpdateIndex: func(context.Context, uint64, func(*metapb.Index) bool) error { return nil },
		})
		go meter.Run(t.Context(), index)
		for range searchCount {
			queryIndex := random.IntN(len(w.queries))
			query := &querypb.SearchRequest{Vector: []float32{float32(queryIndex)}, TargetRecall: target}
			effort := meter.RaiseEffort(1, query)
			answer, err := index.FindHits(t.Context(), nil, query)
			require.NoError(t, err)
			if answer.Effort = effort; answer.IsExact {
				exactCount++
			}
			meter.RecordSearch(1, query, answer)
			for _, hit := range answer.Hits {
				if totals.expectedCount++; hit.Distance <= w.expected[queryIndex][answer.HitLimit-1].Distance {
					totals.foundCount++
				}
			}
			time.Sleep(time.Second)
		}
	})
	t.Logf("target %v on %d nodes with feedback: recall %.4f, %d of %d searches exact", target, nodeCount, totals.getRecall(), exactCount, searchCount)
	return totals.getRecall()
}
