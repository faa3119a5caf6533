package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// setupTimeout limits each call outside the measurement.
const setupTimeout = 2 * time.Minute

// createAttemptTimeout is how long a create waits before it checks for query nodes.
const createAttemptTimeout = 10 * time.Second

// target is a preloaded collection on a running cluster.
type target struct {
	cluster                  *cluster
	client                   *client.Client
	collection, collectionID string
	session                  *load.Session
	keys                     *keyChooser
	barrier                  *barrier
	progress                 io.Writer

	preloadDuration time.Duration
	trialCount      uint64
}

// useTarget creates a target, passes it to use, and removes it.
func useTarget(ctx context.Context, config Config, progress io.Writer, use func(*target) (*Report, error)) (report *Report, err error) {
	t := &target{collection: cmp.Or(config.Collection, "bench-"+rand.Text()), keys: newKeyChooser(config), progress: progress}
	config.Cluster.faultInjection = config.Cluster.faultInjection || config.scenario != nil
	if t.cluster, err = openCluster(ctx, config.Cluster, progress); err != nil {
		return nil, err
	}
	defer func() {
		hasFailed := err != nil && ctx.Err() == nil || report != nil && report.ViolationCount > 0
		err = errors.Join(err, t.cluster.close(hasFailed, progress))
	}()
	t.client, err = client.New(client.Config{
		Addresses: t.cluster.addresses, ConnectionsPerGateway: config.ConnectionCount, Timeout: config.RequestTimeout,
		TLS: t.cluster.tlsConfig, APIKey: t.cluster.apiKey, UnaryWrites: config.UnaryWrites,
	})
	if err != nil {
		return nil, err
	}
	defer t.client.Close()
	if err := t.createCollection(ctx, config); err != nil {
		return nil, fmt.Errorf("create collection: %w", err)
	}
	if t.cluster.local == nil && config.Collection == "" {
		defer func() { err = errors.Join(err, t.client.PurgeCollection(context.WithoutCancel(ctx), t.collection, "")) }()
	}
	model := config.getModelConfig()
	if config.Collection != "" {
		// A random prefix makes the keys disjoint from those of other generators and of earlier runs.
		model.KeyPrefix, model.SharedCollection = rand.Text()[:8]+"-", true
	}
	t.session = load.NewSession(t.client, t.collection, model)
	if t.barrier = newBarrier(t.client, config, progress); config.Collection != "" {
		// The collection may have an index already, or get one from another client.
		t.session.PermitApproximateResults()
	}
	t.session.SendsRequestIDs, t.session.SendsVersions = config.SendsRequestIDs, config.SendsVersions
	t.session.SingleGateway = t.cluster.local != nil && config.Cluster.GatewayCount == 1 && !slices.Contains(config.FaultRoles, metapb.RoleGateway)
	if config.HasIndex {
		if err := t.createIndex(ctx); err != nil {
			return nil, err
		}
	}
	if config.HasTextIndex {
		if err := t.createTextIndex(ctx); err != nil {
			return nil, fmt.Errorf("create text index: %w", err)
		}
	}
	if err := t.sendEarlyFilters(ctx, config); err != nil {
		return nil, err
	}
	start := time.Now()
	if err := t.preloadRows(ctx, config); err != nil {
		return nil, fmt.Errorf("preload: %w", err)
	}
	if config.PreloadRowCount > 0 {
		t.preloadDuration = time.Since(start)
	}
	return use(t)
}

func (c Config) getModelConfig() checker.Config {
	c.addFilterAttributes(&c)
	var source checker.VectorSource = synthetic.New(c.Seed, c.Dimension)
	if c.vectors != nil {
		source = c.vectors
	} else if c.isSlice {
		source = synthetic.New(c.Seed, c.Dimension).SelectTopic(0)
	}
	return checker.Config{
		Source: source, HasAttributes: c.HasAttributes || c.HasTextIndex, HasSubjects: c.hasSubjects, HasTerms: c.hasTerms || c.HasTextIndex, HasShoots: c.HasShoots,
		Seed: c.Seed, Dimension: c.Dimension, ShardCount: c.ShardCount, Metric: c.Metric, VectorType: c.VectorType.String(), KeyPrefix: "image-",
		MinRank: int(c.FilteredOutFraction * checker.RankCount),
	}
}

// tombstoneRetention outlasts the delay of any write of a workload.
const tombstoneRetention = 24 * time.Hour

func (t *target) createCollection(ctx context.Context, config Config) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	schema := client.Collection{
		Name: t.collection, Dimension: config.Dimension, Metric: client.Metric(config.Metric), VectorType: client.VectorType(config.VectorType.String()),
		ShardCount: config.ShardCount, LogGroupCount: config.LogGroupCount, SealInterval: config.SealInterval,
	}
	if config.SendsVersions {
		schema.TombstoneRetention = tombstoneRetention
	}
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, createAttemptTimeout)
		created, err := t.client.CreateCollection(attemptContext, schema)
		cancelAttempt()
		if ctx.Err() == nil && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)) {
			if !t.lacksQueryNodes(ctx) {
				continue
			}
			// Without query nodes a create times out, although the collection then exists and accepts writes.
			created, err = t.client.DescribeCollection(ctx, t.collection)
		}
		t.collectionID = created.ID
		return err
	}
}

// lacksQueryNodes reports whether the cluster's status is readable, and shows every query node as down.
func (t *target) lacksQueryNodes(ctx context.Context) bool {
	status, err := t.client.GetStatus(ctx)
	return err == nil && !slices.ContainsFunc(status.Nodes, func(node *veclogv1.NodeStatus) bool { return node.Role == metapb.RoleQuery && node.State != "down" })
}

func (t *target) preloadRows(ctx context.Context, config Config) error {
	const componentsPerRequest, concurrency = 1 << 18, 8
	if config.PreloadRowCount == 0 {
		return nil
	}
	batchSize := min(client.MaxRowCount, componentsPerRequest/config.Dimension)
	err := sendBatches(ctx, t.progress, 0, config.PreloadRowCount, batchSize, concurrency, func(ctx context.Context, first, end uint64) error {
		if err := t.cluster.waitForDiskSpace(ctx, config.estimateStoredBytes(first)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		_, err := t.session.Insert(ctx, t.keys.appendSequentialKeys(nil, end-first))
		return cmp.Or(t.cluster.checkHealth(), err)
	})
	if err != nil {
		return err
	}
	return t.flushCollection(ctx)
}

func (t *target) flushCollection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	_, err := t.client.Flush(ctx, t.collection)
	return err
}

// countRows waits until the query nodes have applied every write, and returns the checked number of rows.
func (t *target) countRows(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	return t.session.CountRows(ctx, load.Strong)
}

// checkAllKeys reads every key, and updates the violations of report.
func (t *target) checkAllKeys(ctx context.Context, report *Report) error {
	fmt.Fprintf(t.progress, "checking %d keys\n", t.session.GetKeyCount())
	defer report.setViolations(t.session.Checker)
	if err := t.session.ReadAllKeys(ctx); err != nil {
		return fmt.Errorf("final check of every key: %w", err)
	}
	report.CheckedKeyCount = t.session.GetKeyCount()
	return t.cluster.checkHealth()
}
