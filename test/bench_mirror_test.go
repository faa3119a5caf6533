package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestMirrorBenchComparesBothClusters(t *testing.T) {
	t.Parallel()
	harness.ReserveCores(t)
	report, _, err := runBench(t, "mirror --duration 2s --preload-rows 1000 --meta-nodes 1 --query-nodes 1 --flush-nodes 1"+lightBenchLoad)
	require.NoError(t, err)
	require.Positive(t, report.Mirror.CopiedCount)
	require.Equal(t, report.RowCount, report.Mirror.ComparedRowCount)
}
