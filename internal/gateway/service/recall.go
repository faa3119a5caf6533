package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

const (
	// An exact search reads the shards in steps of about recallStepDuration, because a query node keeps the views of all shards of a call.
	recallStepDuration = 5 * time.Second
	// A step has recallStepTimeout, or singleRoundTimeout if it reads only one shard of each node.
	recallStepTimeout, singleRoundTimeout = 30 * time.Second, 5 * time.Minute
)

// recallSearcher implements recallmeter.Searcher. Its reads take no memory from those of requests.
type recallSearcher struct {
	*reader
	pool *admission.Pool
}

func (r recallSearcher) newReadRoute(schema *metapb.Collection) *fanout.ReadRoute {
	return fanout.NewReadRoute(r.Collections.GetState(schema), make([]uint64, schema.ShardCount))
}

func (r recallSearcher) FindHits(ctx context.Context, schema *metapb.Collection, query *querypb.SearchRequest) (recallmeter.Answer, error) {
	route := r.newReadRoute(schema)
	best, err := r.findBestHits(ctx, route, query, int(query.TopK), fanout.Query[nodeHits]{Shards: route.AllShards})
	return best.buildAnswer(int(query.TopK)), err
}

// FindExactHits sends the same step of all queries at once, so that a query node scans its shards once for all of them.
// The duration of each step sets the size of the next.
func (r recallSearcher) FindExactHits(ctx context.Context, schema *metapb.Collection, queries []*querypb.SearchRequest) []recallmeter.ExactAnswer {
	answers := make([]recallmeter.ExactAnswer, len(queries))
	for rounds, roundCount := r.ListShardRounds(r.newReadRoute(schema)), 1; len(rounds) > 0; {
		timeout, shards := recallStepTimeout, slices.Concat(rounds[:roundCount]...)
		if slices.Sort(shards); roundCount == 1 {
			timeout = singleRoundTimeout
		}
		startTime := time.Now()
		stepContext, cancel := context.WithTimeout(ctx, timeout)
		var searches sync.WaitGroup
		for index, query := range queries {
			if answer := &answers[index]; answer.Err == nil {
				searches.Go(func() {
					answer.Err = r.Panics.Contain(func() error {
						best, err := r.findBestHits(stepContext, r.newReadRoute(schema), query, int(query.TopK), fanout.Query[nodeHits]{Shards: shards})
						if err == nil {
							answer.Hits, _ = mergeHits([]hitList{{hits: answer.Hits}, {hits: best.hits}}, int(query.TopK), int(query.GroupSize))
						}
						return err
					})
				})
			}
		}
		searches.Wait()
		cancel()
		rounds = rounds[roundCount:]
		roundDuration := max(time.Since(startTime)/time.Duration(roundCount), time.Microsecond)
		roundCount = min(max(int(recallStepDuration/roundDuration), 1), len(rounds))
	}
	return answers
}

// ReadRandomRows returns the first rows of a scan, whose order is that of a hash.
func (r recallSearcher) ReadRandomRows(ctx context.Context, schema *metapb.Collection, rowCount int) (map[string][]float32, error) {
	ctx, memory := r.pool.AttachReservation(ctx)
	defer memory.Release()
	scan := fanout.Scan{Route: r.newReadRoute(schema), EndShard: schema.ShardCount, Limit: rowCount, Options: &querypb.ScanRequest{IncludeVector: true, OmitAttributes: true}}
	reservation, err := fanout.ReserveRows(ctx, scan.Route, scan.Options, rowCount, scan.Route.Space.GetVectorSize())
	if err != nil {
		return nil, err
	}
	page, err := r.ReadPage(ctx, scan, &querypb.ScanCursor{}, reservation)
	if err != nil {
		return nil, err
	}
	vectorsByKey := make(map[string][]float32, len(page.Rows))
	for _, row := range page.Rows {
		vectorsByKey[row.Key] = encode.DecodeVector(row, scan.Route.Space.Type, new([]float32))
	}
	return vectorsByKey, nil
}

func (s searchResult) buildAnswer(hitLimit int) recallmeter.Answer {
	return recallmeter.Answer{Hits: s.nearestHits, HitLimit: hitLimit, Position: s.position, IsExact: !s.isApproximate}
}
