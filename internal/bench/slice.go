package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The slice workload measures one query node of a collection that is too large for one machine. A search reads only the lists of its
// own topic, so a node that holds its shards' rows of one topic, under the codebook of the whole collection, scans what it would at the
// full size with a quarter of the rows. The other query nodes stay empty, and only give the measured one its share of the shards.

// Slice describes the measured query node.
type Slice struct {
	ShardCount int `json:"shard_count"`
	ListCount  int `json:"list_count"`
	// FileBytes is the size of the node's data directory and of the object store, whose files it maps.
	FileBytes uint64 `json:"file_bytes"`
	// The anonymous memory is that before the first row, and that after the first calls.
	EmptyAnonymousBytes uint64 `json:"empty_anonymous_bytes"`
	AnonymousBytes      uint64 `json:"anonymous_bytes"`
	// UncachedReadBytes is the mean of a call while the page cache is limited.
	UncachedReadBytes float64 `json:"uncached_read_bytes"`
}

func (s *Slice) String() string {
	return fmt.Sprintf("%d shards, %d lists, %.1f GB of files, %.2f GB of anonymous memory (%.2f GB when empty); an uncached call reads %.0f kB",
		s.ShardCount, s.ListCount, float64(s.FileBytes)/1e9, float64(s.AnonymousBytes)/1e9, float64(s.EmptyAnonymousBytes)/1e9, s.UncachedReadBytes/1e3)
}

func newSliceClusterConfig() ClusterConfig {
	return ClusterConfig{GatewayCount: 1, LogNodeCount: 1, QueryNodeCount: 12, FlushNodeCount: 2, MetaNodeCount: 1, ServerCPUs: selectFirstCPUs(16), faultInjection: true}
}

func (c *Config) registerSliceFlags(flags *pflag.FlagSet) {
	flags.Uint64Var(&c.PreloadRowCount, "rows", c.PreloadRowCount, "rows of the whole collection, of which one topic of one query node is loaded")
	flags.IntVar(&c.PreferredListCount, "lists", c.PreferredListCount, "lists that the query node requests, between once and twice the usual number (0: the usual number)")
	flags.Float64Var(&c.PageCacheShare, "page-cache-share", c.PageCacheShare,
		"share of the node's files that fit the page cache in the second measurement, which occupies the machine's other memory (1: omit it)")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "duration of each measurement")
	flags.Float64Var(&c.SearchRate, "searches-per-s", c.SearchRate, "calls per second")
	flags.IntVar(&c.TopK, "top-k", c.TopK, "hits of a search of the whole collection")
	flags.Float64Var(&c.FilteredSearchFraction, "filtered-search-fraction", c.FilteredSearchFraction, "fraction of searches that have a range filter")
	flags.Float64SliceVar(&c.FilterSelectivities, "filter-selectivities", c.FilterSelectivities, "fractions of the rows that those filters pass")
	flags.StringVar(&c.ProfileDirectory, "profile-dir", c.ProfileDirectory, "save CPU profiles of each measurement in this directory")
}

// sliceRun is the state of the slice workload.
type sliceRun struct {
	*preloader
	node   devcluster.Node
	shards []uint32
	id     uint64
}

func runSlice(ctx context.Context, config Config, progress io.Writer) (*Report, error) {
	if len(config.Cluster.Addresses) > 0 || config.Cluster.Secure || config.VectorsFile != "" {
		return nil, errors.New("--address, --secure or --vectors is set, but this workload needs its own cluster without TLS, and generated vectors")
	}
	if err := errors.Join(checkRange("page-cache-share", config.PageCacheShare, 0.01, 1), checkRange("query-nodes", config.Cluster.QueryNodeCount, 1, config.ShardCount)); err != nil {
		return nil, err
	}
	// The index exists from the start, as it would at the full size, but never trains by itself.
	config.HasIndex, config.HasAttributes, config.earlyFilterKinds = true, true, config.getFilterKindNames()
	neverTrain := "=--index-training-rows=" + strconv.FormatUint(2*config.PreloadRowCount, 10)
	config.Cluster.NodeFlags = append([]string{
		"meta=--query-replicas=1", "gateway=--recall-cpu-share=0", "query" + neverTrain, "flush" + neverTrain,
		// A production node's limit. The default would divide the machine's memory among the empty nodes too.
		"query=--memory-limit=58GiB",
		// These keep the disk use near the size of the rows, and give the shards about as many segments as full ones have.
		"log=--max-backlog=3GiB", "flush=--gc-grace-period=5s", "flush=--target-segment-count=100",
	}, config.Cluster.NodeFlags...)
	return usePreloader(ctx, config, progress, func(p *preloader) error {
		p.report.Slice = &Slice{}
		r := &sliceRun{preloader: p}
		for _, step := range []func(context.Context) error{r.selectNode, r.installCodebook, r.insertSlice, r.calibrateIndex, r.measureCalls} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return r.cluster.checkHealth()
	})
}

// The topic's lists are four times as large as the mean of all, which the node would take for drift.
var suspendedDriftCheck = faults.Rule{Point: "index.before_drift_check", Action: faults.Fail}

// selectNode chooses the node of the first shard, because that one calibrates the index.
func (r *sliceRun) selectNode(ctx context.Context) error {
	shards, err := r.client.ListShards(ctx, r.collection)
	if err != nil {
		return err
	}
	for _, s := range shards {
		if slices.Equal(s.QueryNodes, shards[0].QueryNodes) {
			r.shards = append(r.shards, uint32(s.Index))
		}
	}
	if r.id, err = strconv.ParseUint(r.collectionID, 16, 64); err != nil {
		return err
	}
	if r.node, err = r.cluster.local.GetNode(shards[0].QueryNodes[0]); err != nil {
		return err
	}
	r.report.Slice.ShardCount, r.report.Slice.EmptyAnonymousBytes = len(r.shards), readProcessStatus(r.node.PID).RssAnon
	// The coordinator would move the busy node's shards to the empty ones.
	for _, meta := range r.cluster.local.Nodes(metapb.RoleMeta) {
		if err := faults.SetRules(ctx, meta.AdminAddress, faults.Rule{Point: "coordinator.choose_query_weights", Action: faults.Fail}); err != nil {
			return err
		}
	}
	// A calibration during the load would describe fewer rows.
	return faults.SetRules(ctx, r.node.AdminAddress, suspendedDriftCheck, faults.Rule{Point: "index.before_measurement", Action: faults.Fail})
}

func (r *sliceRun) insertSlice(ctx context.Context) error {
	config, start := r.config, time.Now()
	keysPerBatch := config.BatchSize * config.ShardCount / len(r.shards)
	err := sendBatches(ctx, r.progress, 0, config.PreloadRowCount/synthetic.TopicCount, keysPerBatch, config.MaxPendingRequests, func(ctx context.Context, first, end uint64) error {
		keys := slices.DeleteFunc(load.ListKeys(first, end), func(key uint64) bool {
			return !slices.Contains(r.shards, shard.RouteKey(r.model.FormatKey(key), uint32(config.ShardCount)))
		})
		if len(keys) == 0 {
			return nil
		}
		if err := r.cluster.waitForDiskSpace(ctx, config.estimateStoredBytes(first*uint64(len(r.shards))/uint64(config.ShardCount))); err != nil {
			return err
		}
		return errors.Join(r.insertRows(ctx, keys), r.cluster.checkHealth())
	})
	if err != nil {
		return err
	}
	r.report.PreloadSeconds = time.Since(start).Seconds()
	count, err := r.client.Count(ctx, r.collection, client.WithStrongConsistency())
	if err != nil {
		return err
	}
	r.report.RowCount = count.RowCount
	return r.flushCollection(ctx)
}

// trainFullCodebook trains on rows of all topics, as a flush node with enough memory would.
func (r *sliceRun) trainFullCodebook(ctx context.Context) (*ivf.Codebook, error) {
	const batchSize = 1 << 14
	config, rowCount := r.config, int64(r.config.PreloadRowCount)
	metric := vector.Metric(metapb.Metric_value["METRIC_"+strings.ToUpper(config.Metric)])
	listCount, source := ivf.ClampListCount(config.PreferredListCount, rowCount), synthetic.New(config.Seed, config.Dimension)
	trainer, batch := ivf.NewTrainer(vector.Space{Dimension: config.Dimension, Metric: metric}, listCount, config.Seed), make([]float32, batchSize*config.Dimension)
	for remainingCount := ivf.ChooseSampleCount(rowCount, listCount); remainingCount > 0; remainingCount -= batchSize {
		rows := slices.Collect(slices.Chunk(batch[:min(batchSize, remainingCount)*config.Dimension], config.Dimension))
		if err := (parallel.Workers{Count: runtime.GOMAXPROCS(0)}).RunEach(ctx, len(rows), func(index int) error {
			source.FillRow(rows[index], uint64(remainingCount-index))
			return nil
		}); err != nil {
			return nil, err
		}
		for _, row := range rows {
			trainer.AddRow(row)
		}
	}
	return trainer.Train(ctx, runtime.GOMAXPROCS(0))
}

// installCodebook precedes the load. Without a codebook, the node would write the codes of exact scans, which are larger than the rows.
func (r *sliceRun) installCodebook(ctx context.Context) error {
	fmt.Fprintf(r.progress, "training the codebook of %d rows\n", r.config.PreloadRowCount)
	codebook, err := r.trainFullCodebook(ctx)
	if err != nil {
		return err
	}
	debug.FreeOSMemory()
	objects, err := objectstore.Open(r.cluster.local.GetObjectStoreURL(), nil)
	if err != nil {
		return err
	}
	reference, err := indexfile.StoreCodebook(ctx, objects, r.id, codebook.Encode())
	if err != nil {
		return err
	}
	reference.ListCount, reference.RowCount, r.report.Slice.ListCount = uint32(codebook.ListCount()), r.config.PreloadRowCount, codebook.ListCount()
	metadata, err := metastore.Open(ctx, metastore.Config{Endpoints: r.cluster.local.GetMetaEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer metadata.Close()
	return metadata.UpdateIndex(ctx, r.id, func(index *metapb.Index) bool {
		index.Codebook = reference
		return true
	})
}

func (r *sliceRun) calibrateIndex(ctx context.Context) error {
	if err := faults.SetRules(ctx, r.node.AdminAddress, suspendedDriftCheck); err != nil {
		return err
	}
	start := time.Now()
	if err := r.pollIndex(ctx, client.IndexReady); err != nil {
		return err
	}
	r.report.IndexWaitSeconds = time.Since(start).Seconds()
	return r.waitUntilIdle(ctx, r.report)
}
