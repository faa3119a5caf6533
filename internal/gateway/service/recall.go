package service

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// recallSearcher implements recallmeter.Searcher. Its reads take no memory from those of requests.
type recallSearcher struct {
	*reader
	pool *admission.Pool
}

func (r recallSearcher) newPlan(schema *metapb.Collection) *fanout.Plan {
	return fanout.NewPlan(r.Collections.GetState(schema), make([]uint64, schema.ShardCount))
}

func (r recallSearcher) FindHits(ctx context.Context, schema *metapb.Collection, query *querypb.SearchRequest) (recallmeter.Answer, error) {
	best, err := r.findBestHits(ctx, r.newPlan(schema), nil, query, []int{int(query.TopK)}, 0)
	return best.buildAnswer(int(query.TopK)), err
}

// ReadRandomRows returns the first rows of a scan, whose order is that of a hash.
func (r recallSearcher) ReadRandomRows(ctx context.Context, schema *metapb.Collection, rowCount int) (map[string][]float32, error) {
	ctx, memory := r.pool.AttachReservation(ctx)
	defer memory.Release()
	scan := fanout.Scan{Plan: r.newPlan(schema), EndShard: schema.ShardCount, Limit: rowCount, Options: &querypb.ScanRequest{IncludeVector: true, OmitAttributes: true}}
	reservation, err := fanout.ReserveRows(ctx, scan.Plan, scan.Options, rowCount, scan.Plan.Space.GetVectorSize())
	if err != nil {
		return nil, err
	}
	page, err := r.ReadPage(ctx, scan, &querypb.ScanCursor{}, reservation)
	if err != nil {
		return nil, err
	}
	vectorsByKey := make(map[string][]float32, len(page.Rows))
	for _, row := range page.Rows {
		vectorsByKey[row.Key] = encode.DecodeVector(row, scan.Plan.Space.Type, new([]float32))
	}
	return vectorsByKey, nil
}

func (s searchResult) buildAnswer(hitLimit int) recallmeter.Answer {
	return recallmeter.Answer{Hits: s.ranking[:min(hitLimit, len(s.ranking))], HitLimit: hitLimit, Position: s.position, IsExact: !s.isApproximate}
}
