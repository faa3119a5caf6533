package indexer

import (
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

func TestIndexFilesSayWhetherAllRowsHaveUnitNorms(t *testing.T) {
	const segmentRowCount = 300
	f := newFixture(t, 1)
	for segmentIndex := range 3 {
		rows := generateRows(segmentIndex*segmentRowCount, (segmentIndex+1)*segmentRowCount, 0)
		for index, row := range rows {
			if segmentIndex < 2 || index != 7 {
				checker.NormalizeVector(arrow.GetData[float32](row.Vector))
			}
		}
		f.sealRows(0, false, rows)
	}
	f.startNode()
	f.requestTraining(3 * segmentRowCount)
	reference := f.waitForPromotion()
	data, err := indexfile.LoadCodebook(t.Context(), f.store, f.schema.Id, reference)
	require.NoError(t, err)
	codebook, err := ivf.DecodeCodebook(data)
	require.NoError(t, err)
	listFlags := func() (flags []bool) {
		f.verifyFiles(reference)
		files := indexfile.Shard{Store: f.store, ID: f.getShardID(0), Layout: getLayout(reference, codebook)}
		for _, entry := range f.manifests[0].Segments {
			require.NoError(t, files.VisitBlocks(t.Context(), entry, func(block *indexfile.Block) error {
				flags = append(flags, block.HasUnitRows)
				return nil
			}))
		}
		return flags
	}
	require.Equal(t, []bool{true, true, false}, listFlags())
	f.compactSegments(0, 0, 2)
	require.Equal(t, []bool{true, false}, listFlags())
	f.compactSegments(0, 0, 2)
	require.Equal(t, []bool{false}, listFlags())
}
