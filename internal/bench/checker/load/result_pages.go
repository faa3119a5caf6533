package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// checkPages runs one batch of searches with random result options over the worker's own keys, and then a batch of their next pages.
func (w *catalogueWorker) checkPages(ctx context.Context, random *rand.Rand) error {
	pages, queries := make([]checker.PageQuery, 1+random.IntN(8)), []client.Query(nil)
	for index := range pages {
		page := checker.PageQuery{
			Upload: w.stepCount - random.IntN(20), Offset: random.IntN(3) * random.IntN(10), TopK: 1 + random.IntN(20), GroupSize: random.IntN(3),
			IncludeVector: random.IntN(2) == 0, OutputAttributes: [][]string{{}, {"batch"}, {"revision", "batch"}}[random.IntN(3)],
		}
		query := client.Query{
			Vector: []float32{float32(page.Upload)}, Filter: fmt.Sprintf("key.startsWith(%q)", w.name), Offset: page.Offset, TopK: page.TopK,
			GroupSize: page.GroupSize, IncludeVector: page.IncludeVector, OutputAttributes: page.OutputAttributes,
		}
		if page.GroupSize > 0 {
			query.GroupBy = "revision"
		}
		pages[index], queries = page, append(queries, query)
	}
	if err := w.checkPageBatch(ctx, pages, queries); err != nil {
		return err
	}
	return w.checkPageBatch(ctx, pages, queries)
}

// checkPageBatch checks the results of queries against pages, and advances both to the next page.
func (w *catalogueWorker) checkPageBatch(ctx context.Context, pages []checker.PageQuery, queries []client.Query) error {
	results, err := repeatUntilDefinite(ctx, func(ctx context.Context) ([]client.SearchResult, error) {
		return w.client.BatchSearch(ctx, w.collection, queries)
	})
	if err != nil {
		return err
	} else if len(results) != len(pages) {
		return fmt.Errorf("a batch of %d searches has %d results", len(pages), len(results))
	}
	for index, result := range results {
		var hits []checker.PageHit
		for _, hit := range result.Hits {
			hits = append(hits, checker.PageHit{Key: hit.Key, Distance: hit.Distance, Attributes: hit.Attributes, Vector: hit.Vector})
		}
		w.model.CheckPage(pages[index], hits)
		pages[index].Offset += pages[index].TopK
		queries[index].Offset, queries[index].PageToken = pages[index].Offset, result.NextPageToken
	}
	return nil
}

// NewDeclaredCollection returns the schema that Config.DeclaredCollection needs.
func NewDeclaredCollection(name string) client.Collection {
	return client.Collection{Name: name, Dimension: 1, Metric: client.L2, ShardCount: 1, AttributeTypes: map[string]string{"licence": "string"}}
}

// sendUndeclaredRequest checks that a gateway refuses it, also right after a restart and without meta nodes.
func (b *Background) sendUndeclaredRequest(ctx context.Context, random *rand.Rand) {
	veclog, collection := b.session.client, b.config.DeclaredCollection
	attributes := []map[string]any{{"license": "editorial"}, {"licence": 7}}[random.IntN(2)]
	_, err := repeatUntilDefinite(ctx, func(ctx context.Context) (any, error) {
		switch random.IntN(3) {
		case 0:
			return veclog.Insert(ctx, collection, []client.Row{{Key: "a", Vector: []float32{0}, Attributes: attributes}})
		case 1:
			return veclog.Update(ctx, collection, []client.RowUpdate{{Key: "a", Set: attributes}})
		default:
			return veclog.Search(ctx, collection, client.Query{Vector: []float32{0}, Filter: "attributes.licence == 7"})
		}
	})
	if ctx.Err() == nil && !errors.Is(err, client.ErrInvalidArgument) {
		b.session.ReportViolation(checker.WrongOutcome, "a request that violates the declarations of %q ended with error %v, expected an invalid argument", collection, err)
	}
	b.updateStatistics(ctx, nil, func(statistics *Statistics) { statistics.UndeclaredRequestCount++ })
}
