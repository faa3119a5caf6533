package bench

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/bench/vectorset"
)

func TestPhaseOverridesOnlyItsOwnFlags(t *testing.T) {
	base := newPeakConfig()
	base.TrialCount = 1
	phase, err := base.parsePhase("--rows-per-s 0 --filter-selectivities=0.0001 --find-capacity")
	require.NoError(t, err)
	expected := base
	expected.RowRate, expected.FilterSelectivities, expected.FindsCapacity = 0, []float64{0.0001}, true
	require.Equal(t, expected, phase)
	require.Equal(t, newPeakConfig().FilterSelectivities, base.FilterSelectivities)

	for flags, message := range map[string]string{
		"--dimension 8": "unknown flag: --dimension", "capacity": `"capacity" is not a flag`,
		"--filter-selectivities 0.1,2": "--filter-selectivities is 2", "--trials 0": "--trials is 0",
	} {
		_, err := base.parsePhase(flags)
		require.ErrorContains(t, err, message)
	}
}

func TestRecallIsReportedByKindOfSearchAndWindow(t *testing.T) {
	var evaluations []checker.Evaluation
	for second := range 40 {
		evaluation := checker.Evaluation{CheckedAt: time.Duration(second) * time.Second, Neighbors: checker.RecallCounts{Expected: 10, Returned: 10}}
		if second >= 15 && second < 20 {
			evaluation.Neighbors.Returned, evaluation.Filter = 6, checker.Filter{EndRank: checker.RankCount / 100}
			evaluation.RecentNeighbors = checker.RecallCounts{Expected: 2, Returned: 1}
		}
		evaluations = append(evaluations, evaluation)
	}
	var recall Recall
	recall.setRecall(evaluations)
	require.Equal(t, []float64{0.95, 1, 0.6, 0.5, 0.8}, []float64{*recall.Overall, *recall.Unfiltered, *recall.Filtered, *recall.Recent, *recall.MinWindow})
	require.Equal(t, checker.RecallCounts{Expected: 50, Returned: 30}, recall.RecallCounts["selectivity_0.01"])
}

func writeVectors(t *testing.T, path string, vectors ...[]float32) string {
	var content []byte
	for index, vector := range vectors {
		line, err := json.Marshal(map[string]any{"key": fmt.Sprint(index), "vector": vector})
		require.NoError(t, err)
		content = append(append(content, line...), '\n')
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func generateVectors(count, dimension int) [][]float32 {
	generator, vectors := synthetic.New(1, dimension), slices.Collect(slices.Chunk(make([]float32, count*dimension), dimension))
	for index, vector := range vectors {
		generator.FillRow(vector, uint64(index))
	}
	return vectors
}

func TestSmallVectorSetGivesDistinctRowsAndHeldOutQueries(t *testing.T) {
	vectors, directory := generateVectors(203, 8), t.TempDir()
	config := Config{VectorsFile: writeVectors(t, filepath.Join(directory, "set.jsonl"), slices.Concat(vectors[:200], vectors[:50])...)}
	for _, expected := range []struct{ rowCount, queryCount int }{{198, 2}, {200, 3}} {
		require.NoError(t, config.loadVectors())
		require.Equal(t, 8, config.Dimension)
		require.Len(t, config.vectors.Rows, expected.rowCount)
		require.Len(t, config.vectors.Queries, expected.queryCount)

		var vector [8]float32
		isRow := map[[8]float32]bool{}
		for index := range uint64(50_000) {
			config.vectors.FillRow(vector[:], index)
			isRow[vector] = true
		}
		require.Len(t, isRow, 50_000)
		for index := range uint64(5) {
			config.vectors.FillQuery(vector[:], index)
			require.False(t, isRow[vector])
		}
		writeVectors(t, filepath.Join(directory, "set-queries.jsonl"), vectors[190:]...)
	}
	require.InDeltaSlice(t, vectors[17], config.vectors.Rows[17], 1e-6)
}

func TestInvalidVectorSetIsRefused(t *testing.T) {
	vectors, directory := generateVectors(vectorset.MinRowCount, 8), t.TempDir()
	writeFile := func(name string, vectors ...[]float32) string {
		return writeVectors(t, filepath.Join(directory, name+".jsonl"), vectors...)
	}
	valid := writeFile("valid", vectors...)
	for message, config := range map[string]Config{
		"distinct vectors is 99, expected at least 100": {VectorsFile: writeFile("small", vectors[1:]...)},
		"line 2: the vector is zero":                    {VectorsFile: writeFile("zero", vectors[0], make([]float32, 8))},
		"the dimension is 2, expected 8":                {VectorsFile: valid, QueriesFile: writeFile("short", []float32{1, 2})},
		"distinct vectors is 0, expected at least 1":    {VectorsFile: valid, QueriesFile: valid},
		"--vectors is not set":                          {QueriesFile: valid},
	} {
		require.ErrorContains(t, config.loadVectors(), message)
	}
}

func TestDiskUseCountsHardLinksOnce(t *testing.T) {
	directory := t.TempDir()
	path := writeVectors(t, filepath.Join(directory, "first"), generateVectors(100, 1000)...)
	size := measureDiskUse(directory)
	require.Greater(t, size, uint64(100_000))
	require.NoError(t, os.Link(path, filepath.Join(directory, "second")))
	require.Less(t, measureDiskUse(directory), size*3/2)
}
