package ivf

import (
	"fmt"
	"testing"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// BenchmarkCodebook has the list count of 10 million rows. Its training takes about a minute at 768 dimensions.
func BenchmarkCodebook(b *testing.B) {
	for _, dimension := range []int{64, 768} {
		b.Run(fmt.Sprint("dimension=", dimension), func(b *testing.B) {
			listCount := ChooseListCount(10_000_000)
			trained := trainCodebook(b, vector.Cosine, generateRows(dimension, 0, 16*listCount), listCount)
			for _, kernel := range supportedKernels {
				b.Run(kernel.name, func(b *testing.B) { runCodebookBenchmarks(b, decodeWithKernel(b, trained, kernel)) })
			}
		})
	}
}

func runCodebookBenchmarks(b *testing.B, book *Codebook) {
	const scannedRowCount = 64
	rows, encoder, query := generateRows(book.Space().Dimension, 1<<30, 1024), book.NewEncoder(), book.NewQuery()
	entry, blocks, estimates := make([]byte, book.EntrySize()), make([]byte, scannedRowCount*book.getScannedSize()), make([]float32, scannedRowCount)
	b.Run("encode", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			encoder.EncodeRow(rows[index%len(rows)], entry)
		}
	})
	b.Run("probes=128", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			query.Prepare(rows[index%len(rows)])
			query.GetProbes(128)
		}
	})
	b.Run("scan", func(b *testing.B) {
		query.Prepare(rows[0])
		probe := query.GetProbe(0)
		for b.Loop() {
			query.EstimateRuns(probe, []Run{{Blocks: blocks}}, estimates)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*scannedRowCount), "ns/row")
	})
}
