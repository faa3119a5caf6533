package termindex

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

var (
	benchmarkRowCount = flag.Int("term-rows", 1<<20, "rows of the term index's benchmarks")
	benchmarkColumns  = flag.String("term-columns", `"" in attributes.keywords && attributes.contributor == "" && attributes.category == 0 && attributes.date > "2015-01-01"`,
		"a filter on the attributes that BenchmarkPhotos indexes")
)

const benchmarkShardCount = 256

var benchmarkStartTime = time.Date(2015, time.January, 1, 0, 0, 0, 0, time.UTC)

// generatePhotos returns rows with 40 keywords and a contributor, both from a Zipf distribution over 200,000, one of 100 categories and a time.
func (f *fixture) generatePhotos(rowCount int) []record.Row {
	random, rows := rand.New(rand.NewPCG(1, 0)), make([]record.Row, rowCount)
	drawTerm := func() int { return int(0.56*math.Pow(200_000/0.56, random.Float64()) + 0.5) }
	for index := range rows {
		keywords, isDrawn := []any{}, map[int]bool{}
		for len(keywords) < 40 {
			if keyword := drawTerm(); !isDrawn[keyword] {
				keywords, isDrawn[keyword] = append(keywords, fmt.Sprint("word", keyword)), true
			}
		}
		rows[index] = f.newRow(fmt.Sprint(index), map[string]any{
			"keywords": keywords, "contributor": fmt.Sprint("contributor-", drawTerm()), "category": random.IntN(100), "date": formatPhotoTime(random.Float64()),
		})
	}
	return rows
}

func formatPhotoTime(quantile float64) string {
	return benchmarkStartTime.Add(time.Duration(quantile * float64(100_000*time.Hour))).Format(time.RFC3339)
}

func selectDates(share float64) string {
	return fmt.Sprintf("attributes.date >= %q && attributes.date < %q", formatPhotoTime(0.25), formatPhotoTime(0.25+share))
}

func selectKeyword(share float64) string {
	return fmt.Sprintf(`"word%d" in attributes.keywords`, int(3.56/share))
}

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// applyPhotos offers rows to the index alone, one a record. Without replicas, merges find no dead rows.
func (f *fixture) applyPhotos(photos []record.Row, rowCount int) (applied []uint64) {
	f.requireIndexed(*benchmarkColumns)
	for _, s := range f.shards {
		s.swapReplica(nil)
	}
	records := make([]record.Record, len(photos))
	for index := range photos {
		records[index] = record.Format{Dimension: 1, VectorType: vectortype.Float32}.Build([]record.Write{{Rows: photos[index : index+1]}})
	}
	applied, random := make([]uint64, len(f.shards)), rand.New(rand.NewPCG(2, 0))
	for index := range rowCount {
		shardIndex := random.IntN(len(f.shards))
		applied[shardIndex]++
		if f.shards[shardIndex].index.BeginRecord(applied[shardIndex], records[index%len(records)]); index%(4*f.node.memtableRowCount) == 0 {
			f.waitUntilIdle()
		}
	}
	f.waitUntilIdle()
	return applied
}

func BenchmarkPhotos(b *testing.B) {
	f := newFixture(b, benchmarkShardCount, nil)
	photos := f.generatePhotos(min(*benchmarkRowCount, 500_000))
	startTime := getProcessTime()
	applied := f.applyPhotos(photos, *benchmarkRowCount)
	b.Logf("%.2f µs a row; %d files; %.2f bytes a posting; %.1f bytes of disk and %.2f of memory a row",
		float64((getProcessTime()-startTime).Microseconds())/float64(*benchmarkRowCount), f.node.sumSegments(func(*segment) int64 { return 1 })(),
		float64(f.node.diskByteCount.Load())/float64(f.node.sumSegments(func(s *segment) int64 { return s.GetPostingCount() })()), float64(f.node.diskByteCount.Load())/float64(*benchmarkRowCount),
		float64(f.node.memoryByteCount.Load())/float64(*benchmarkRowCount))

	// This maps every page, as a running node has.
	require.Zero(b, f.node.sumSegments(func(s *segment) int64 { return int64(convertBool(s.VerifyBody(b.Context().Err) != nil)) })())
	random, tested := rand.New(rand.NewPCG(3, 0)), make([]RowID, 1<<20)
	for index := range tested {
		shardIndex := random.IntN(len(applied))
		tested[index] = NewRowID(uint32(shardIndex), 1+random.Uint64N(applied[shardIndex]))
	}
	for _, test := range [][2]string{
		{"keyword-0.002%", selectKeyword(2e-5)}, {"keyword-0.1%", selectKeyword(1e-3)}, {"keyword-1%", selectKeyword(0.01)}, {"keyword-30%", selectKeyword(0.3)},
		{"keywords-0.01%-30%", selectKeyword(1e-4) + " && " + selectKeyword(0.3)}, {"keywords-1%-2%", selectKeyword(0.01) + " && " + selectKeyword(0.02)},
		{"keywords-5%-10%", selectKeyword(0.05) + " && " + selectKeyword(0.1)},
		{"category-1%", "attributes.category == 7"}, {"keyword-1%-date-10%", selectKeyword(0.01) + " && " + selectDates(0.1)},
		{"date-0.01%", selectDates(1e-4)}, {"date-1%", selectDates(0.01)}, {"date-50%", selectDates(0.5)},
	} {
		selector := f.compileFilter(test[1]).GetSelector()
		measureRead := func(name string, read func(*Matches)) {
			b.Run(test[0]+"/"+name, func(b *testing.B) {
				for b.Loop() {
					m := f.collection.Lookup(selector, applied)
					read(m)
					m.Release()
				}
			})
		}
		measureRead("lookup", func(*Matches) {})
		measureRead("visit", func(m *Matches) { m.VisitRows(func([]RowID) bool { return true }) })
		measureRead("page", func(m *Matches) {
			for shardIndex, end := range applied {
				m.AppendRows(make([]RowID, 0, 4), NewRowID(uint32(shardIndex), 0), NewRowID(uint32(shardIndex), end), 4)
			}
		})
		measureRead("test-16k", func(m *Matches) {
			const testCount = 16 << 10
			mask, rows := m.NewMask(testCount), tested[random.IntN(len(tested)-testCount):][:testCount]
			for ; len(rows) > 0; rows = rows[maxTestedRowCount:] {
				mask.TestRows(rows[:maxTestedRowCount])
			}
		})
	}
}

func BenchmarkBuild(b *testing.B) {
	f := newFixture(b, 16, nil)
	for rows, index := f.generatePhotos(*benchmarkRowCount), 0; len(rows) > 0; rows, index = rows[min(len(rows), 256):], index+1 {
		f.writeRows(f.shards[index%len(f.shards)], rows[:min(len(rows), 256)]...)
	}
	for _, s := range f.shards {
		f.sealShard(s, false)
	}
	for _, test := range [][2]string{{"keywords", selectKeyword(0.01)}, {"dates", selectDates(0.1)}, {"category", "attributes.category == 7"}} {
		b.Run(test[0], func(b *testing.B) {
			startTime := getProcessTime()
			for b.Loop() {
				_ = f.collection.WaitForBuild(b.Context(), f.compileFilter(test[1]).GetSelector())
				f.waitUntilIdle()
				f.collection.removeColumns(func(*column) bool { return true })
			}
			b.ReportMetric(float64(getProcessTime()-startTime)/float64(b.N**benchmarkRowCount), "cpu-ns/row")
		})
	}
}
