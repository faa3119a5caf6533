package querynode

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

// BenchmarkLoadSeal loads the seal of one of 256 shards at 40,000 rows/s, from each possible source.
func BenchmarkLoadSeal(b *testing.B) {
	for _, dimension := range []int{64, 768} {
		for _, source := range []string{"directory", "s3", "growing"} {
			b.Run(strconv.Itoa(dimension)+"/"+source, func(b *testing.B) { measureSealLoad(b, dimension, source) })
		}
	}
}

func measureSealLoad(b *testing.B, dimension int, source string) {
	random, rows := rand.New(rand.NewPCG(1, 0)), make([]record.Row, 1560)
	for index := range rows {
		rows[index] = record.Row{Key: strconv.AppendUint(nil, random.Uint64(), 10), Vector: vector.AsBytes(drawBenchmarkVector(random, dimension))}
	}
	log := replicatest.Log{Dimension: dimension}
	log.Append(rows...)
	entry, data, err := log.EncodeSegment(manifest.SegmentID{End: log.Head()}, nil)
	require.NoError(b, err)
	storeURL := "file://" + b.TempDir()
	if source == "s3" {
		storeURL = s3test.CreateServerBucket(b)
	}
	objects, err := objectstore.Open(storeURL, nil)
	require.NoError(b, err)
	require.NoError(b, objectstore.CreateFromBytes(b.Context(), objects, entry.GetObjectKey(log.ShardID), data))

	config := (&dependencies{memory: newMemoryBudget(8<<30, 768<<20)}).getReplicaConfig(newSpace(&metapb.Collection{Dimension: uint32(dimension), Metric: metapb.Metric_METRIC_L2}), &metapb.Collection{ShardCount: 256})
	growing := replica.New(config)
	defer growing.Close()
	require.NoError(b, growing.Apply(1, log.GetRecordAfter(0)))
	view := growing.AcquireView()
	defer view.Release()

	cache, startTime := diskcache.New(b.TempDir(), objects, nil, 0), readCPUTime(b)
	for b.Loop() {
		var loaded *replica.Segment
		if source == "growing" {
			loaded, err = cache.ReencodeSegment(b.Context(), log.ShardID, config.Space, entry, view, func(uint64) bool { return true }, log.FeatureVersion)
		} else {
			loaded, err = cache.LoadSegment(b.Context(), log.ShardID, config.Space, entry)
		}
		require.NoError(b, err)
		require.NoError(b, cache.RetainSegments(log.ShardID, manifest.Manifest{}))
		loaded.Release()
	}
	b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*len(rows)), "cpu-ns/row")
}

func drawBenchmarkVector(random *rand.Rand, dimension int) []float32 {
	values := make([]float32, dimension)
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

func readCPUTime(b testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
