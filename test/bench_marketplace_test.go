package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const smallIndexedCluster = " --meta-nodes 1 --log-nodes 1 --flush-nodes 1 --node-flag query=--index-training-rows=2000"

// writeEmbeddingFiles writes rows and text queries as tools/embeddings names them, and returns the path of the rows.
func writeEmbeddingFiles(t *testing.T) string {
	const dimension = 16
	directory, generator := t.TempDir(), synthetic.New(2, dimension)
	for name, fillVector := range map[string]func([]float32, uint64){"set": generator.FillRow, "set-text-queries": generator.SelectTopic(0).FillQuery} {
		var content []byte
		for index := range uint64(5000) {
			vector := make([]float32, dimension)
			fillVector(vector, index)
			line, err := json.Marshal(map[string]any{"key": fmt.Sprint(index), "vector": vector})
			require.NoError(t, err)
			content = append(append(content, line...), '\n')
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name+".jsonl"), content, 0o600))
	}
	return filepath.Join(directory, "set.jsonl")
}

func TestMarketplaceBenchReportsEachKindOfSearch(t *testing.T) {
	t.Parallel()
	for name, vectorsPath := range map[string]string{"generated": "", "real": writeEmbeddingFiles(t)} {
		t.Run(name, func(t *testing.T) {
			harness.ReserveCores(t)
			report, _, err := runBench(t, "marketplace --dimension 16 --preload-rows 4000 --duration 3s --exact-check-interval 0s"+
				lightBenchLoad+smallIndexedCluster+" --searches-per-s 40", "--vectors", vectorsPath)
			require.NoError(t, err)
			getSentCount := func(labels ...string) (count int) {
				for _, label := range labels {
					require.Contains(t, report.SearchKinds, label)
					count += int(report.SearchKinds[label].Completed.Count) + report.SearchKinds[label].FailedCount
				}
				return count
			}
			sentCount := getSentCount("top-10", "top-60")
			require.GreaterOrEqual(t, sentCount, report.CompletedSearchCount)
			require.Equal(t, sentCount, getSentCount("unfiltered", "category", "keyword", "two-keywords", "date"))
			require.Less(t, getSentCount("new-topic"), sentCount)
			require.Positive(t, report.SearchKinds["top-10"].Neighbors.Returned)
			require.Greater(t, report.CheckedKeyCount, uint64(4000))
		})
	}
}

func TestFilterCostsCoverSearchesCountsScansAndDeletes(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "marketplace --filter-costs --dimension 16 --preload-rows 4000 --match-count 20 --filter-deletes 3 --cell-duration 0s"+lightBenchLoad+smallIndexedCluster)
	require.NoError(t, err)
	cellCounts := map[string]int{}
	for _, cost := range report.FilterCosts {
		operation, _, _ := strings.Cut(cost.Name, "/")
		cellCounts[operation]++
		require.Positive(t, cost.Completed.Count, cost)
		if operation != "search" {
			require.InDelta(t, 22, cost.MatchCount, 18, cost)
		} else if cost.MatchCount > 100 {
			require.Positive(t, cost.Neighbors.Returned, cost)
		}
	}
	require.Equal(t, map[string]int{"search": 43, "count": 3, "scan": 3, "delete": 3}, cellCounts)
	// The final check of every key has confirmed the deletes.
	require.GreaterOrEqual(t, report.CheckedKeyCount, uint64(4000))
}

func TestRecallBenchHasCellsForKeywordsAndTextQueries(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "recall --cells (keywords/held-out/.*|real/text/unfiltered)/top-10$ --rows 4000 --query-count 200 --shard-count 4"+
		" --cell-duration 0s --measurement-timeout 0s"+smallIndexedCluster, "--vectors", writeEmbeddingFiles(t))
	require.NoError(t, err)
	require.Len(t, report.RecallCells, 6)
	require.Equal(t, "real/text/unfiltered/top-10", report.RecallCells[5].Name)
}

func TestMarketplaceBenchFindsItsProbesByKeywords(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "marketplace --text-index --dimension 16 --preload-rows 1000 --duration 2s"+lightBenchLoad+smallIndexedCluster)
	require.NoError(t, err)
	require.Greater(t, int(report.FindableLatency.Count), report.FindableMissCount)
}
