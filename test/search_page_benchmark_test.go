package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const pageDimension = 32

var (
	pageRowCount     = flag.Int("page-rows", 1_000_000, "rows of BenchmarkSearchPage, at least 100,000")
	pageKeywordCount = flag.Int("page-keywords", checker.KeywordCount, "keywords of each row of BenchmarkSearchPage")
)

// generatePageRow gives 100,000 rows the set "wide", and 1,000 of those also "narrow".
func generatePageRow(generator *synthetic.Generator, random *rand.Rand, index int) client.Row {
	var keywords checker.Keywords
	keywords.Draw(random)
	names, sets := keywords.Format()[:*pageKeywordCount], []string{}
	// The multiplier is a prime above every row count, so this is a permutation.
	if rank := index * 2_147_483_647 % *pageRowCount; rank < 1000 {
		sets = []string{"wide", "narrow"}
	} else if rank < 100_000 {
		sets = []string{"wide"}
	}
	row := client.Row{Key: "photo-" + strconv.Itoa(index), Vector: make([]float32, pageDimension), Attributes: map[string]any{
		"keywords": names, "sets": sets, "title": strings.Join(names[:min(len(names), 3+random.IntN(12))], " "), "contributor": fmt.Sprint("c", checker.DrawTerm(random)),
		"license": fmt.Sprint("license", random.IntN(4)), "category": fmt.Sprint("category", random.IntN(100)), "country": fmt.Sprint("country", random.IntN(200)),
		"sales": random.IntN(1 + random.IntN(1000)), "created": time.Unix(1_700_000_000+int64(index), 0),
	}}
	generator.FillRow(row.Vector, uint64(index))
	return row
}

func loadPageRows(b *testing.B, c *client.Client, generator *synthetic.Generator) {
	ctx, random, rows := b.Context(), rand.New(rand.NewPCG(1, 2)), []client.Row(nil)
	_, err := c.CreateCollection(ctx, client.Collection{Name: "photos", Dimension: pageDimension, Metric: "l2", ShardCount: 32})
	require.NoError(b, err)
	_, err = c.CreateTextIndex(ctx, "photos", client.TextIndexOptions{Attributes: []string{"title"}})
	require.NoError(b, err)
	for index := range *pageRowCount {
		if rows = append(rows, generatePageRow(generator, random, index)); len(rows) == 5000 || index == *pageRowCount-1 {
			_, err := c.Insert(ctx, "photos", rows)
			require.NoError(b, err)
			rows = nil
		}
	}
	_, err = c.Flush(ctx, "photos")
	require.NoError(b, err)
	_, err = c.CreateIndex(ctx, "photos", client.IndexOptions{})
	require.NoError(b, err)
	for index := (client.Index{}); index.State != client.IndexReady; time.Sleep(time.Second) {
		index, err = c.DescribeIndex(ctx, "photos")
		require.NoError(b, err)
	}
}

func readCPUSeconds(b *testing.B, cluster *devcluster.Cluster, role string) (seconds float64) {
	for _, node := range cluster.Nodes(role) {
		response, err := harness.HTTPClient.Get("http://" + node.AdminAddress + "/metrics")
		require.NoError(b, err)
		families, err := scrape.ParseFamilies(response.Body)
		response.Body.Close()
		require.NoError(b, err)
		value, _ := scrape.SumFamily(families["process_cpu_seconds_total"])
		seconds += value
	}
	return seconds
}

// BenchmarkSearchPage measures the calls of a search page one at a time, with the CPU time of all query nodes and of the gateway.
// Each call reads two of the four query nodes.
func BenchmarkSearchPage(b *testing.B) {
	cluster, err := devcluster.Start(b.Context(), devcluster.Config{
		Binary: harness.GetBinary(b), DataDirectory: b.TempDir(), NoRestart: true, LogNodeCount: 1, QueryNodeCount: 4,
	})
	require.NoError(b, err)
	b.Cleanup(cluster.Stop)
	c, err := client.New(client.Config{Addresses: cluster.GetGRPCAddresses(), Timeout: harness.Timeout})
	require.NoError(b, err)
	b.Cleanup(func() { c.Close() })
	generator := synthetic.New(1, pageDimension)
	loadPageRows(b, c, generator)

	const wide, narrow, rankBy = `"wide" in attributes.sets`, `"narrow" in attributes.sets`, "text_score - distance + log(1.0 + attributes.sales)"
	vector, threeFacets := make([]float32, pageDimension), []string{"license", "category", "country"}
	generator.FillQuery(vector, 0)
	for _, call := range []struct {
		name  string
		query any
	}{
		{"count-100000", client.CountQuery{Filter: wide}},
		{"facets-1000", client.CountQuery{Filter: narrow, Facets: threeFacets}},
		{"facets-100000", client.CountQuery{Filter: wide, Facets: threeFacets}},
		{"facets-with-contributors-100000", client.CountQuery{Filter: wide, Facets: []string{"license", "category", "contributor"}}},
		{"facets-all", client.CountQuery{Facets: threeFacets}},
		{"unique-facet-100000", client.CountQuery{Filter: wide, Facets: []string{"created"}}},
		{"keyword-facet-1000", client.CountQuery{Filter: narrow, Facets: []string{"keywords"}}},
		{"keyword-facet-100000", client.CountQuery{Filter: wide, Facets: []string{"keywords"}}},
		{"keyword-facet-all", client.CountQuery{Facets: []string{"keywords"}}},
		{"newest-of-1000", client.ScanQuery{Filter: narrow, OrderBy: "created", Descending: true, Limit: 20}},
		{"newest-of-100000", client.ScanQuery{Filter: wide, OrderBy: "created", Descending: true, Limit: 20}},
		{"newest-of-all", client.ScanQuery{OrderBy: "created", Descending: true, Limit: 20}},
		{"ties-of-all", client.ScanQuery{OrderBy: "license", Limit: 20}},
		{"large-page-of-all", client.ScanQuery{OrderBy: "sales", Limit: 1000}},
		{"vector", client.Query{Vector: vector}},
		{"text", client.Query{Text: "word30 word700"}},
		{"hybrid", client.Query{Vector: vector, Text: "word30 word700"}},
		{"hybrid-100", client.Query{Vector: vector, Text: "word30 word700", CandidateCount: 100}},
		{"hybrid-rank-by", client.Query{Vector: vector, Text: "word30 word700", RankBy: rankBy}},
		{"rank-all-of-100000", client.Query{Vector: vector, Text: "word30 word700", RankBy: rankBy, Exact: true, Filter: wide}},
	} {
		send := func() (err error) {
			switch query := call.query.(type) {
			case client.CountQuery:
				_, err = c.CountByQuery(b.Context(), "photos", query)
			case client.ScanQuery:
				_, err = c.Scan(b.Context(), "photos", query)
			case client.Query:
				_, err = c.Search(b.Context(), "photos", query)
			}
			return err
		}
		b.Run(call.name, func(b *testing.B) {
			// The first calls start to index the attributes. The builds have ended once the query nodes are idle.
			for idleCount := 0; idleCount < 2; {
				require.NoError(b, send())
				startSeconds := readCPUSeconds(b, cluster, "query")
				time.Sleep(time.Second)
				if idleCount++; readCPUSeconds(b, cluster, "query")-startSeconds > 0.15 {
					idleCount = 0
				}
			}
			querySeconds, gatewaySeconds := readCPUSeconds(b, cluster, "query"), readCPUSeconds(b, cluster, "gateway")
			for b.Loop() {
				require.NoError(b, send())
			}
			b.ReportMetric(1000*(readCPUSeconds(b, cluster, "query")-querySeconds)/float64(b.N), "query-cpu-ms")
			b.ReportMetric(1000*(readCPUSeconds(b, cluster, "gateway")-gatewaySeconds)/float64(b.N), "gateway-cpu-ms")
		})
	}
}
