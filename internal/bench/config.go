package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/bench/vectorset"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// Config holds every parameter of a workload. The flag of each field describes it.
type Config struct {
	Seed                                 uint64
	Dimension, ShardCount, LogGroupCount int
	VectorType                           vectortype.Type
	Collection, Metric                   string
	SealInterval                         time.Duration
	VectorsFile, QueriesFile             string
	// vectors is the content of those files.
	vectors *vectorset.Set
	// withheldTopic, if WithholdsTopic is set, is the part of those files that vectors lacks.
	withheldTopic                                     *vectorset.Set
	WithholdsTopic, hasSubjects, hasTerms             bool
	HasAttributes, HasIndex, HasShoots, WritesNewKeys bool
	HasTextIndex                                      bool
	HasColdFilters                                    bool
	earlyFilterKinds                                  []string

	Duration                                                      time.Duration
	RowRate, SearchRate, ProbeRate                                float64
	UpdateRate                                                    float64
	FilteredOutFraction                                           float64
	TargetedSearchFraction, FilteredSearchFraction, DriftFraction float64
	TargetRecall                                                  float64
	FilterSelectivities                                           []float64
	HasCorrelatedFilters, HasCategoryFilters                      bool
	FilterKinds                                                   []string
	PageSearchFraction                                            float64
	BatchSize, TopK, PageTopK                                     int
	SingleRowFraction, OverwriteFraction, DeleteFraction          float64
	ZipfExponent                                                  float64
	KeyCount, PreloadRowCount                                     uint64
	ExactCheckInterval                                            time.Duration
	CollectionRecallSearchCount                                   int
	StartUnixTime                                                 int64

	ConnectionCount, MaxPendingRequests int
	UnaryWrites                         bool
	RequestTimeout                      time.Duration
	RetryWrites, SendsRequestIDs        bool
	SendsVersions                       bool

	TrialCount                     int
	LatencyLimit                   time.Duration
	CeilingRowRate, OverloadFactor float64

	// scenario, if set, injects faults during the load.
	scenario                  func(context.Context, *faultRunner) error
	FaultStart, FaultDuration time.Duration
	FaultKinds, FaultRoles    []string

	PartIndex, PartCount, SampledKeyCount, PlantedSearchCount int
	AllowOtherRows                                            bool

	isSlice            bool
	PreferredListCount int
	PageCacheShare     float64

	CellPattern                      string
	CellQueryCount                   int
	CellDuration, MeasurementTimeout time.Duration

	Cluster ClusterConfig
	// MirrorTarget holds what differs in the second cluster of the mirror workload.
	MirrorTarget struct{ ServerCPUs, ParentDirectory string }

	TimeSeriesFile, ProfileDirectory string

	// Phases holds the flags of each measurement of the production workload.
	Phases                             []string
	FindsCapacity, MeasuresFilterCosts bool
	MatchCount, FilterDeleteCount      int
	// HandlePhaseReport, if set, receives the report of each phase but the last.
	HandlePhaseReport func(*Report) error
}

func newPeakConfig() Config {
	return Config{
		Seed: 1, Dimension: 64, ShardCount: 256, Metric: "l2", SealInterval: 10 * time.Second,
		Duration: time.Minute, RowRate: 40_000, SearchRate: 50, ProbeRate: 20, BatchSize: 100, TopK: 10, PageTopK: 60,
		SingleRowFraction: 0.5, OverwriteFraction: 0.1, DeleteFraction: 0.01, ZipfExponent: 1.1, ExactCheckInterval: time.Second,
		TargetedSearchFraction: 0.5, FilterSelectivities: []float64{0.5, 0.1, 0.01},
		ConnectionCount: 4, MaxPendingRequests: 16_384, RequestTimeout: 10 * time.Second, RetryWrites: true,
		CellDuration: time.Second, MatchCount: 1000, FilterDeleteCount: 10,
		PartCount: 1, CollectionRecallSearchCount: 100, Cluster: newClusterConfig(),
	}
}

func (c *Config) registerCommonFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Collection, "collection", c.Collection, "create or share this collection, and keep it")
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "seed of the vectors, keys and schedule")
	flags.IntVar(&c.Dimension, "dimension", c.Dimension, "vector dimension")
	flags.StringVar(&c.VectorsFile, "vectors", c.VectorsFile, "file of real vectors, such as a .npy matrix, which sets the dimension (default: synthetic vectors)")
	flags.StringVar(&c.QueriesFile, "queries", c.QueriesFile, "held-out queries of --vectors NAME.EXT (default: NAME-queries.EXT if it exists, or else 1% of the vectors)")
	flags.IntVar(&c.ShardCount, "shard-count", c.ShardCount, "shards of the collection")
	flags.IntVar(&c.LogGroupCount, "log-group-count", c.LogGroupCount, "Raft groups of the collection (0: server default)")
	flags.Func("vector-type", "`type` of the collection's vectors: float32, float16, bfloat16 or int8 (default float32)", func(name string) (err error) {
		c.VectorType, err = vectortype.Parse(name)
		return err
	})
	flags.StringVar(&c.Metric, "metric", c.Metric, "l2, cosine or dot")
	flags.DurationVar(&c.SealInterval, "seal-interval", c.SealInterval, "seal interval of the collection")
	flags.IntVar(&c.BatchSize, "batch-size", c.BatchSize, "rows of a multi-row request")
	flags.IntVar(&c.ConnectionCount, "connections", c.ConnectionCount, "connections per gateway")
	flags.BoolVar(&c.UnaryWrites, "unary-writes", c.UnaryWrites, "send small writes as separate gRPC calls instead of through a write stream")
	flags.IntVar(&c.MaxPendingRequests, "max-pending-requests", c.MaxPendingRequests, "requests of one kind in flight; later ones queue")
	flags.DurationVar(&c.RequestTimeout, "request-timeout", c.RequestTimeout, "timeout of a request or probe, including retries")
	c.Cluster.registerFlags(flags)
}

// registerTrialFlags registers the parameters that can differ between trials on one collection.
func (c *Config) registerTrialFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&c.Duration, "duration", c.Duration, "total duration of the load")
	flags.Float64Var(&c.RowRate, "rows-per-s", c.RowRate, "rows written per second")
	flags.Float64Var(&c.UpdateRate, "updates-per-s", c.UpdateRate, "rows per second whose attributes are updated, with uniformly chosen keys")
	flags.Float64Var(&c.SearchRate, "searches-per-s", c.SearchRate, "searches per second, besides the probes")
	flags.Float64Var(&c.ProbeRate, "probes-per-s", c.ProbeRate, "findability probes per second")
	flags.IntVar(&c.TopK, "top-k", c.TopK, "hits per search")
	flags.Float64Var(&c.PageSearchFraction, "page-search-fraction", c.PageSearchFraction, "fraction of searches that ask for --page-top-k hits instead")
	flags.IntVar(&c.PageTopK, "page-top-k", c.PageTopK, "hits of a result page")
	flags.Float64Var(&c.TargetRecall, "target-recall", c.TargetRecall, "target_recall of every search (0: that of the index, 0.95)")
	flags.Float64Var(&c.TargetedSearchFraction, "targeted-search-fraction", c.TargetedSearchFraction,
		"fraction of searches for the vector of a replaced or current row; the others are for held-out queries")
	flags.Float64Var(&c.FilteredSearchFraction, "filtered-search-fraction", c.FilteredSearchFraction, "fraction of searches that have a filter, by default a range with random bounds")
	flags.Float64SliceVar(&c.FilterSelectivities, "filter-selectivities", c.FilterSelectivities, "fractions of the rows that those filters pass")
	flags.BoolVar(&c.HasCorrelatedFilters, "correlated-filters", c.HasCorrelatedFilters, "filter on an attribute that depends on the vector")
	flags.BoolVar(&c.HasCategoryFilters, "category-filters", c.HasCategoryFilters, "filter on a list of categories, of which there are 100 that depend on the vector")
	flags.StringSliceVar(&c.FilterKinds, "filter-kinds", c.FilterKinds,
		fmt.Sprintf("kinds of filter, among %v, instead of the two flags above; repeat one to give it a larger share", listFilterKindNames()))
	flags.Float64Var(&c.DriftFraction, "drift-fraction", c.DriftFraction, "fraction of the written rows and held-out queries from a topic that the preload lacks")
	flags.Float64Var(&c.SingleRowFraction, "single-row-fraction", c.SingleRowFraction, "fraction of rows sent in single-row requests")
	flags.DurationVar(&c.ExactCheckInterval, "exact-check-interval", c.ExactCheckInterval, "interval between the searches that are compared with every key after the load")
	flags.IntVar(&c.CollectionRecallSearchCount, "collection-recall-searches", c.CollectionRecallSearchCount,
		"searches that are compared with exact ones after the load, if --collection has an index")
	flags.StringVar(&c.TimeSeriesFile, "time-series", c.TimeSeriesFile, "write one JSON object per second to this file")
	flags.StringVar(&c.ProfileDirectory, "profile-dir", c.ProfileDirectory, "save a CPU profile of every node and of the generator in this directory")
}

func (c *Config) registerLoadFlags(flags *pflag.FlagSet) {
	c.registerTrialFlags(flags)
	flags.Float64Var(&c.FilteredOutFraction, "filtered-out-fraction", c.FilteredOutFraction,
		"fraction of rows that one constant range filter excludes from searches, but not from probes (0: no such filter)")
	flags.BoolVar(&c.HasIndex, "index", c.HasIndex, "create an index before the preload, and wait until it is ready")
	flags.BoolVar(&c.HasAttributes, "attributes", c.HasAttributes, "give every row four attributes, as --filtered-search-fraction does")
	flags.BoolVar(&c.HasShoots, "photo-shoots", c.HasShoots, "write runs of up to 2,048 near-duplicates, and make half of the held-out queries further ones")
	flags.BoolVar(&c.WithholdsTopic, "withhold-topic", c.WithholdsTopic, "keep one cluster of --vectors out of the preload, as the topic of --drift-fraction (false: a synthetic topic)")
	flags.Float64Var(&c.OverwriteFraction, "overwrite-fraction", c.OverwriteFraction, "fraction of rows that overwrite a Zipf-distributed key")
	flags.Float64Var(&c.DeleteFraction, "delete-fraction", c.DeleteFraction, "fraction of rows that delete a uniformly chosen key")
	flags.Float64Var(&c.ZipfExponent, "zipf-exponent", c.ZipfExponent, "skew of the overwritten keys")
	flags.Uint64Var(&c.KeyCount, "key-count", c.KeyCount, "size of the key set, which is overwritten cyclically once full (0: unbounded, or --preload-rows in production)")
	flags.Uint64Var(&c.PreloadRowCount, "preload-rows", c.PreloadRowCount, "rows inserted and flushed before the measurement")
	flags.BoolVar(&c.RetryWrites, "retry-writes", c.RetryWrites, "retry writes that are refused or time out")
	flags.BoolVar(&c.SendsRequestIDs, "request-ids", c.SendsRequestIDs, "give every write its own request_id instead of a producer sequence")
	flags.BoolVar(&c.SendsVersions, "versions", c.SendsVersions, "give every inserted or deleted row a version, and the collection a tombstone_retention")
	flags.Int64Var(&c.StartUnixTime, "start-at", 0, "Unix time in seconds at which the first measurement starts")
	c.registerPartFlags(flags, "generators that share --collection and start each measurement together")
}

func (c *Config) registerPartFlags(flags *pflag.FlagSet, countUsage string) {
	flags.IntVar(&c.PartCount, "parts", c.PartCount, countUsage)
	flags.IntVar(&c.PartIndex, "part", 0, "index of this generator, from 0")
}

func (c *Config) registerCapacityFlags(flags *pflag.FlagSet) {
	c.registerLoadFlags(flags)
	c.registerCapacitySearchFlags(flags)
}

func (c *Config) registerCapacitySearchFlags(flags *pflag.FlagSet) {
	flags.IntVar(&c.TrialCount, "trials", c.TrialCount, "trials of the capacity search; a non-zero rate flag sets the rate of the first")
	flags.DurationVar(&c.LatencyLimit, "latency-limit", c.LatencyLimit, "highest findable and search p99 of a sustained trial")
}

func (c *Config) registerOverloadFlags(flags *pflag.FlagSet) {
	c.registerCapacityFlags(flags)
	flags.Float64Var(&c.CeilingRowRate, "ceiling-rows-per-s", 0, "result of the ceiling workload (0: run it first)")
	flags.Float64Var(&c.OverloadFactor, "overload-factor", c.OverloadFactor, "offered rate as a multiple of the ceiling")
}

func (c *Config) registerStallFlags(flags *pflag.FlagSet) {
	c.registerLoadFlags(flags)
	flags.DurationVar(&c.FaultStart, "fault-start", c.FaultStart, "load before the first fault")
	flags.DurationVar(&c.FaultDuration, "fault-duration", c.FaultDuration, "longest duration of a fault")
}

func (c *Config) registerFaultFlags(flags *pflag.FlagSet) {
	c.registerStallFlags(flags)
	flags.StringSliceVar(&c.FaultKinds, "fault-kinds", c.FaultKinds, "kinds of fault to inject")
	flags.StringSliceVar(&c.FaultRoles, "fault-roles", c.FaultRoles, "roles that receive faults")
}

func (c *Config) validate() error {
	const maxRate = 1e9
	return errors.Join(
		c.validateScenario(),
		c.validateParts(),
		c.validateFilterKinds(),
		c.validateFilterCosts(),
		checkRange("collection-recall-searches", c.CollectionRecallSearchCount, 0, 1_000_000),
		checkRange("dimension", c.Dimension, 8, 4096),
		checkRange("shard-count", c.ShardCount, 1, 4096),
		checkRange("duration", c.Duration, 100*time.Millisecond, 1000*time.Hour),
		checkRange("rows-per-s", c.RowRate, 0, maxRate),
		checkRange("updates-per-s", c.UpdateRate, 0, maxRate),
		checkRange("searches-per-s", c.SearchRate, 0, maxRate),
		checkRange("probes-per-s", c.ProbeRate, 0, 10_000),
		checkRange("batch-size", c.BatchSize, 1, 10_000),
		checkRange("filtered-out-fraction", c.FilteredOutFraction, 0, 1),
		checkRange("target-recall", c.TargetRecall, 0, 1),
		checkRange("targeted-search-fraction", c.TargetedSearchFraction, 0, 1),
		checkRange("filtered-search-fraction", c.FilteredSearchFraction, 0, 1),
		checkRange("filter-selectivities", slices.Min(c.FilterSelectivities), 1e-9, 1),
		checkRange("filter-selectivities", slices.Max(c.FilterSelectivities), 1e-9, 1),
		checkRange("drift-fraction", c.DriftFraction, 0, 1),
		checkRange("top-k", c.TopK, 1, 16_384),
		checkRange("page-top-k", c.PageTopK, 1, 16_384),
		checkRange("page-search-fraction", c.PageSearchFraction, 0, 1),
		checkRange("single-row-fraction", c.SingleRowFraction, 0, 1),
		checkRange("delete-fraction", c.DeleteFraction, 0, 1),
		checkRange("overwrite-fraction", c.OverwriteFraction, 0, 1-c.DeleteFraction),
		checkRange("zipf-exponent", c.ZipfExponent, 1.001, 100),
		checkRange("connections", c.ConnectionCount, 1, 60_000),
		checkRange("max-pending-requests", c.MaxPendingRequests, 1, 1<<20),
		checkRange("request-timeout", c.RequestTimeout, 100*time.Millisecond, 4*time.Minute),
	)
}

func (c *Config) validateParts() error {
	if c.PartCount > 1 && (c.Collection == "" || len(c.Cluster.Addresses) == 0) {
		return fmt.Errorf("--parts is %d, which needs --address and --collection", c.PartCount)
	}
	return errors.Join(checkRange("parts", c.PartCount, 1, 10_000), checkRange("part", c.PartIndex, 0, c.PartCount-1))
}

// validateCapacitySearch refuses several generators, because each would choose its own number of trials.
func (c *Config) validateCapacitySearch() error {
	if c.PartCount > 1 {
		return fmt.Errorf("--parts is %d, expected 1 in a capacity search", c.PartCount)
	}
	return checkRange("trials", c.TrialCount, 1, 100)
}

func checkRange[T int | float64 | time.Duration](flag string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected %v to %v", flag, value, minimum, maximum)
}

// getDriftSource returns the topic that the preload lacks.
func (c *Config) getDriftSource() checker.VectorSource {
	if c.withheldTopic != nil {
		return c.withheldTopic
	}
	return synthetic.New(c.Seed, c.Dimension).SelectTopic(synthetic.UnseenTopic)
}

// loadVectors reads VectorsFile, if it is set, and sets the dimension.
func (c *Config) loadVectors() (err error) {
	if c.VectorsFile == "" {
		if c.QueriesFile != "" {
			return fmt.Errorf("--queries is %q, but --vectors is not set", c.QueriesFile)
		}
		return nil
	}
	if c.vectors, err = vectorset.Read(c.VectorsFile, c.QueriesFile); err != nil {
		return err
	}
	if c.Dimension = len(c.vectors.Rows[0]); c.WithholdsTopic {
		c.vectors, c.withheldTopic, err = c.vectors.WithholdTopic()
	}
	return err
}
