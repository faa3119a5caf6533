package postings_test

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

var passQueryCount = flag.Int("pass-queries", 0, "queries of each pass of TestServePasses")

// TestServePasses lets tools/index_peers alternate between veclog and another library. It writes a line with the row
// count and dimension, and then the rows and queries as float32. For each target recall that it reads, it runs every
// query and writes a line with the seconds and the recall.
func TestServePasses(t *testing.T) {
	if *passQueryCount == 0 {
		t.Skip("requires -pass-queries")
	}
	c, output := newBenchmarkCorpus(t), bufio.NewWriter(os.Stdout)
	w, values := c.newWorkload(t, *passQueryCount, 10, ""), make([]float32, c.space.Dimension)
	// The writer keeps its first error for Flush.
	_, _ = fmt.Fprintln(output, c.lists.GetRowCount(), c.space.Dimension)
	for index := range uint64(c.lists.GetRowCount()) {
		c.set.FillRow(values, index)
		_, _ = output.Write(cast.Slice[byte](values))
	}
	for _, query := range w.queries {
		_, _ = output.Write(cast.Slice[byte](query.Vector))
	}
	// The runtime would otherwise release the memory of the training during the passes.
	debug.FreeOSMemory()
	for targetRecall := 0.0; ; {
		require.NoError(t, output.Flush())
		if _, err := fmt.Scanln(&targetRecall); err != nil {
			return
		}
		var totals searchTotals
		start := time.Now()
		for range w.queries {
			c.runSearch(t, w, targetRecall, &totals)
		}
		_, _ = fmt.Fprintln(output, time.Since(start).Seconds(), totals.getRecall())
	}
}
