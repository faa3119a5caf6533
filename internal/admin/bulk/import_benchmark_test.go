package bulk

import (
	"context"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

type nullTarget struct{ ImportTarget }

func (nullTarget) Insert(context.Context, string, []client.Row, ...client.WriteOption) (client.WriteResult, error) {
	return client.WriteResult{}, nil
}

// BenchmarkImport measures how fast VECLOG_TEST_IMPORT_INPUT, of VECLOG_TEST_IMPORT_DIMENSION, is read and validated.
func BenchmarkImport(b *testing.B) {
	dimension, err := strconv.Atoi(os.Getenv("VECLOG_TEST_IMPORT_DIMENSION"))
	if err != nil {
		b.Skip("VECLOG_TEST_IMPORT_DIMENSION is not set")
	}
	collection, totalRowCount := client.Collection{Dimension: dimension, Metric: client.Cosine}, int64(0)
	options := ImportOptions{ReplacesRows: true, ReportProgress: func(Progress) {}, ReportNotice: func(string) {}}
	for b.Loop() {
		result, err := Import(b.Context(), nullTarget{}, collection, []string{os.Getenv("VECLOG_TEST_IMPORT_INPUT")}, options)
		require.NoError(b, err)
		totalRowCount += result.WrittenRowCount
	}
	b.ReportMetric(float64(totalRowCount)/b.Elapsed().Seconds(), "rows/s")
}
