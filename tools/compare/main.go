// Command compare sends the same vectors and load to a veclog or a Qdrant cluster, and prints one JSON line per
// measurement. README.md describes the method.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"
)

// store is one collection of a compared system. A row's key is its index in the dataset. insertRows and searchRows
// retry until they succeed or ctx ends.
type store interface {
	createCollection(ctx context.Context, dimension int) error
	// startIndexing follows the first load, because both systems build an index fastest in one pass.
	startIndexing(ctx context.Context) error
	countRows(ctx context.Context) (int, error)
	// isIndexed reports whether no build of the index is pending.
	isIndexed(ctx context.Context) (bool, error)
	insertRows(ctx context.Context, firstRow int, vectors [][]float32) error
	// searchRows returns the topK nearest rows. effort is veclog's target_recall or Qdrant's hnsw_ef.
	searchRows(ctx context.Context, query []float32, effort float64) ([]int, error)
}

type config struct {
	addresses                                        []string
	collection, vectorsFile, neighborsFile           string
	dimension, rowCount, concurrency, shardCount     int
	efforts                                          []float64
	searchRate, rowRate, probeRate                   float64
	duration, latencyLimit, timeout, indexingTimeout time.Duration
	qdrant                                           qdrantConfig
}

const usage = "usage: compare load|search veclog|qdrant --addresses HOST:PORT,... [flags]"

func main() {
	if err := runCommand(context.Background(), os.Args[1:]); err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func (c *config) createFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("compare", pflag.ContinueOnError)
	flags.StringSliceVar(&c.addresses, "addresses", nil, "gRPC address of each gateway or node")
	flags.StringVar(&c.collection, "collection", "compare", "collection name")
	flags.StringVar(&c.vectorsFile, "vectors", "", "file of real vectors, as in veclog bench; the default is synthetic vectors")
	flags.IntVar(&c.dimension, "dimension", 768, "dimension of synthetic vectors")
	flags.IntVar(&c.rowCount, "rows", 1_000_000, "rows that load inserts; search needs the same value")
	flags.IntVar(&c.concurrency, "concurrency", 192, "requests in flight in a closed loop")
	flags.IntVar(&c.shardCount, "shard-count", 0, "load: shards; 0 selects the system's default")
	flags.DurationVar(&c.indexingTimeout, "indexing-timeout", time.Hour, "load: limit on the whole command")
	flags.StringVar(&c.neighborsFile, "neighbors-file", "", "search: cache of the exact answers for these --rows and --vectors")
	flags.Float64SliceVar(&c.efforts, "efforts", nil, "search: one trial for each veclog target_recall or Qdrant hnsw_ef")
	flags.Float64Var(&c.searchRate, "searches-per-s", 0, "search: open-loop rate; 0 selects a closed loop")
	flags.Float64Var(&c.rowRate, "rows-per-s", 0, "search: open-loop rate of new rows, in requests of 100")
	flags.Float64Var(&c.probeRate, "probes-per-s", 0, "search: single-row inserts that are searched for until found")
	flags.DurationVar(&c.duration, "duration", 10*time.Second, "search: length of a trial")
	flags.DurationVar(&c.latencyLimit, "latency-limit", 0, "search: after a closed loop, lower an open-loop rate until its p99 is within this")
	flags.DurationVar(&c.timeout, "timeout", 10*time.Second, "search: a search or probe fails this long after its scheduled time")
	flags.StringSliceVar(&c.qdrant.urls, "qdrant-urls", []string{"http://127.0.0.1:6333"}, "REST URL of each Qdrant node")
	flags.StringVar(&c.qdrant.settings, "qdrant-settings", "{}", "load: JSON members of Qdrant's request to create the collection")
	flags.Float64Var(&c.qdrant.oversampling, "qdrant-oversampling", 2, "search: candidates rescored per hit; 0 turns rescoring off")
	flags.BoolVar(&c.qdrant.isIndexedOnly, "qdrant-indexed-only", false, "search: skip large segments that have no index yet")
	return flags
}

func runCommand(ctx context.Context, arguments []string) error {
	var c config
	flags := c.createFlags()
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	openStore := map[string]func(config) (store, error){"veclog": openVeclog, "qdrant": openQdrant}[flags.Arg(1)]
	run := map[string]func(context.Context, config, store, *dataset) error{"load": runLoad, "search": runSearch}[flags.Arg(0)]
	if openStore == nil || run == nil || flags.NArg() != 2 || len(c.addresses) == 0 || len(c.qdrant.urls) == 0 {
		return errors.New(usage)
	}
	if c.rowCount < topK || c.dimension < 1 || c.concurrency < 1 {
		return fmt.Errorf("--rows, --dimension and --concurrency are %d, %d and %d, expected at least %d, 1 and 1", c.rowCount, c.dimension, c.concurrency, topK)
	}
	target, err := openStore(c)
	if err != nil {
		return err
	}
	data, err := openDataset(c.vectorsFile, c.dimension)
	if err != nil {
		return err
	}
	return run(ctx, c, target, data)
}

func printResult(result any) error { return json.NewEncoder(os.Stdout).Encode(result) }
