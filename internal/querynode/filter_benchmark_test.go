package querynode

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	benchmarkRowCount = 1 << 20
	largeChunkSize    = 2 << 20
)

var benchmarkSchema = &metapb.Collection{Dimension: 64, Metric: metapb.Metric_METRIC_L2, ShardCount: 256}

var benchmarkSpace = newSpace(benchmarkSchema)

func drawBenchmarkVector(random *rand.Rand, dimension int) []float32 {
	values := make([]float32, dimension)
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

func drawBenchmarkRow(b *testing.B, random *rand.Rand) record.Row {
	drawTerritory := func() any { return "t" + strconv.Itoa(random.IntN(30)) }
	fields, err := structpb.NewStruct(map[string]any{
		"licence": "licence-" + strconv.Itoa(random.IntN(4)), "owner": "owner-" + strconv.Itoa(random.IntN(100_000)),
		"safe": random.IntN(10) > 0, "territories": []any{drawTerritory(), drawTerritory(), drawTerritory()}, "width": random.IntN(10_000),
	})
	require.NoError(b, err)
	encoded, err := attributes.Encode(attributes.Object{Values: fields})
	require.NoError(b, err)
	return record.Row{Key: strconv.AppendUint(nil, random.Uint64(), 36), Attributes: encoded, Vector: vector.AsBytes(drawBenchmarkVector(random, int(benchmarkSchema.Dimension)))}
}

// buildBenchmarkSources returns the chunks of 256 shards. Large chunks have as many rows as sealed batches do, and checksums too.
func buildBenchmarkSources(b *testing.B, random *rand.Rand, chunkSize int) *replica.SourceList {
	config := (&dependencies{memory: newMemoryBudget(0, 0)}).getReplicaConfig(benchmarkSpace, benchmarkSchema)
	config.MinChunkSize, config.MaxChunkSize = chunkSize, chunkSize
	views := make([]replica.View, benchmarkSchema.ShardCount)
	for shardIndex := range views {
		rows := make([]record.Row, benchmarkRowCount/len(views))
		for index := range rows {
			rows[index] = drawBenchmarkRow(b, random)
		}
		shardReplica := replica.New(config)
		require.NoError(b, shardReplica.Apply(1, record.Format{Dimension: config.Space.Dimension}.Build([]record.Write{{Rows: rows}})))
		if chunkSize == largeChunkSize {
			shardReplica.FreezeActiveChunk()
			new(replicatest.Allocator).SpillChunks(shardReplica, shardReplica.RetainFrozenChunks(math.MaxInt))
		}
		views[shardIndex] = shardReplica.AcquireView()
		shardReplica.Close()
	}
	b.Cleanup(func() { replica.ReleaseAll(views) })
	sources := new(replica.SourceList)
	sources.Reset(views)
	return sources
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// In a template, each query gets another random owner for every OWNER.
var benchmarkFilters = []struct{ name, template string }{
	{"none", ""},
	{"equal_0%", `attributes.licence == "absent"`},
	{"equal_0.001%", `attributes.owner == OWNER`},
	{"equal_25%", `attributes.licence == "licence-1"`},
	{"unequal_100%", `attributes.owner != OWNER`},
	{"range_0.1%", `attributes.width >= 9990`},
	{"range_50%", `attributes.width >= 2500 && attributes.width < 7500`},
	{"list_10%", `"t7" in attributes.territories`},
	{"set_of_10", `attributes.owner in [` + strings.Repeat("OWNER,", 10) + `]`},
	{"set_of_100", `attributes.owner in [` + strings.Repeat("OWNER,", 100) + `]`},
	{"compound_13%", `attributes.licence == "licence-1" && attributes.width >= 4000 && attributes.safe`},
}

func BenchmarkFilteredScan(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, chunkSize := range []int{256 << 10, largeChunkSize} {
		b.Run(fmt.Sprintf("chunk=%dKiB", chunkSize>>10), func(b *testing.B) {
			sources, cache := buildBenchmarkSources(b, random, chunkSize), attributeindex.NewCache(1<<30)
			reader := new(replica.AttributeReader)
			for _, batchSize := range []int{1, 32} {
				for _, benchmark := range benchmarkFilters {
					queries := make([]vector.Query, batchSize)
					for index := range queries {
						queries[index] = vector.Query{Vector: drawBenchmarkVector(random, int(benchmarkSchema.Dimension)), TopK: 10}
						if filter := drawBenchmarkFilter(b, random, benchmark.template); filter != nil {
							filter.attachToQuery(b.Context(), &queries[index], reader, cache)
						}
					}
					name := fmt.Sprintf("batch=%d/%s", batchSize, benchmark.name)
					b.Run("indexed/"+name, func(b *testing.B) { measureScan(b, queries, sources, reader, cache) })
					for index := range queries {
						queries[index].Select = nil
					}
					b.Run("row_by_row/"+name, func(b *testing.B) { measureScan(b, queries, sources, reader, cache) })
				}
			}
		})
	}
}

func drawBenchmarkFilter(b *testing.B, random *rand.Rand, expression string) *rowFilter {
	for strings.Contains(expression, "OWNER") {
		expression = strings.Replace(expression, "OWNER", fmt.Sprintf(`"owner-%d"`, random.IntN(100_000)), 1)
	}
	filter, err := compileRowFilter(b.Context(), expression)
	require.NoError(b, err)
	return filter
}

// measureScan reports CPU time per row and query. The first scan builds any missing column, and is reported apart.
func measureScan(b *testing.B, queries []vector.Query, sources *replica.SourceList, reader *replica.AttributeReader, cache *attributeindex.Cache) {
	scanner, initialByteCount := vector.NewScanner(1), cache.GetByteCount()
	runScan := func() float64 {
		startTime := readCPUTime(b)
		reader.Reset(sources)
		_, err := scanner.Search(b.Context(), benchmarkSpace, queries, sources.Sources)
		require.NoError(b, err)
		return float64(readCPUTime(b)-startTime) / float64(len(queries)*benchmarkRowCount)
	}
	firstCost, totalCost := runScan(), 0.0
	for b.Loop() {
		totalCost += runScan()
	}
	b.ReportMetric(totalCost/float64(b.N), "cpu-ns/row")
	b.ReportMetric(firstCost, "first-cpu-ns/row")
	b.ReportMetric(float64(cache.GetByteCount()-initialByteCount)/benchmarkRowCount, "new-index-B/row")
}
