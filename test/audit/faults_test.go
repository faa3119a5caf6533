package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const (
	maxFaultDuration = 5 * time.Second // longer than a lease and the takeover after it
	// roundDuration is the time between two kills of the whole cluster.
	roundDuration = 45 * time.Second
	// maxCatalogueDuration is the time between the creation and the drop of a catalogue run's collection.
	maxCatalogueDuration = 25 * time.Second
)

// TestGuaranteesUnderFaults runs an independent sequence of faults on each role. A round ends with SIGKILL
// of all nodes and the loss of all query and flush disks, and with corruption of the index's objects.
func TestGuaranteesUnderFaults(t *testing.T) {
	t.Run("exact", func(t *testing.T) { runFaults(t, Config{VectorType: client.Float32}) })
	t.Run("indexed", func(t *testing.T) { runFaults(t, Config{HasIndex: true, VectorType: client.Float32}) })
	t.Run("int8", func(t *testing.T) { runFaults(t, Config{HasIndex: true, VectorType: client.Int8}) })
	t.Run("text", func(t *testing.T) { runFaults(t, Config{HasText: true, VectorType: client.Float32}) })
}

func getRunParameters(t *testing.T) (duration time.Duration, seed uint64) {
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("VECLOG_TEST_AUDIT_DURATION"), "8s"))
	require.NoError(t, err)
	seed, err = strconv.ParseUint(cmp.Or(os.Getenv("VECLOG_TEST_AUDIT_SEED"), "1"), 10, 64)
	require.NoError(t, err)
	return duration, seed
}

func runFaults(t *testing.T, config Config) {
	duration, seed := getRunParameters(t)
	// Compaction, purging, garbage collection and log truncation all happen within seconds.
	t.Setenv("VECLOG_TARGET_SEGMENT_COUNT", "4")
	t.Setenv("VECLOG_PURGE_DELAY", "3s")
	t.Setenv("VECLOG_GC_GRACE_PERIOD", "1s")
	t.Setenv("VECLOG_RETENTION_TIME", "1s")
	// The index is trained again as the collection grows to its full size.
	t.Setenv("VECLOG_INDEX_TRAINING_ROWS", "150")
	startCluster := startDevCluster
	if os.Getenv("VECLOG_TEST_AUDIT_S3") != "" {
		startCluster = startClusterOnFaultyS3
	}
	cluster := startCluster(t, "--gateways", "2")

	var faultCount atomic.Int64
	config.Seed = seed
	events := recordHistory(t, cluster, config, func(recorder *Recorder) error {
		defer startCatalogueRuns(t, cluster, config, min(duration/2, maxCatalogueDuration))()
		random := rand.New(rand.NewPCG(seed, 0))
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
			if err := runFaultRound(t, cluster, random, min(roundDuration, time.Until(deadline)), &faultCount); err != nil {
				return err
			}
		}
		expectedCount := countApproximateSearches(recorder.GetHistory()) + 200
		return errors.Join(
			waitUntil("a segment is compacted", func() bool { return hasCompactedSegment(t.Context(), recorder.bucket.transport.(bucketTransport)) }),
			waitUntil("searches use the index", func() bool {
				return !config.HasIndex || countApproximateSearches(recorder.GetHistory()) >= expectedCount
			}),
		)
	})
	t.Logf("seed %d; %d faults; %s", seed, faultCount.Load(), SummarizeHistory(events))
}

// TestCatalogueWithoutFaults requires every gateway to follow an alias switch. Its seed starts with a backup.
func TestCatalogueWithoutFaults(t *testing.T) {
	cluster := startDevCluster(t, "--meta-nodes", "1", "--log-nodes", "1", "--flush-nodes", "1", "--gateways", "2")
	events := recordHistory(t, cluster, Config{Seed: backupPeriod, HasCatalogue: true}, func(recorder *Recorder) error {
		return waitUntil("3 alias switches have succeeded", func() bool { return countSuccesses(recorder.GetHistory())[SetAlias] >= 3 })
	})
	t.Log(SummarizeHistory(events))
}

func hasCompactedSegment(ctx context.Context, bucket bucketTransport) bool {
	for shard := range shardCount {
		keys, _ := bucket.store.List(ctx, bucket.getShardPrefix(shard))
		if slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, "/compacted-") }) {
			return true
		}
	}
	return false
}

// startCatalogueRuns records one catalogue run after another, each on its own collection, until the returned function is called.
func startCatalogueRuns(t *testing.T, cluster *devCluster, config Config, duration time.Duration) (stopRuns func()) {
	ctx, cancel := context.WithCancel(t.Context())
	config.HasCatalogue = true
	vectorTypes := []client.VectorType{client.Float32, client.Float16}
	if config.VectorType == client.Int8 {
		vectorTypes = []client.VectorType{client.Int8}
	}
	var runs sync.WaitGroup
	runs.Go(func() {
		for ctx.Err() == nil && !t.Failed() {
			config.Seed++
			config.VectorType = vectorTypes[config.Seed%uint64(len(vectorTypes))]
			events := recordHistory(t, cluster, config, func(*Recorder) error {
				waitFor(ctx, duration)
				return nil
			})
			t.Logf("catalogue seed %d; %s", config.Seed, SummarizeHistory(events))
		}
	})
	return func() {
		cancel()
		runs.Wait()
	}
}

// recordHistory runs scenario under load, and fails the test if the history has a violation.
func recordHistory(t *testing.T, cluster *devCluster, config Config, scenario func(*Recorder) error) []Event {
	config.GRPCAddresses, config.HTTPAddresses = cluster.getGatewayFlags("--grpc-address"), cluster.getGatewayFlags("--http-address")
	config.Binary = cmp.Or(config.Binary, harness.GetBinary(t))
	if config.Python = os.Getenv("VECLOG_TEST_PYTHON"); config.VectorType != client.Float16 {
		config.ObjectStore = cluster.objectStore
	}
	recorder, err := NewRecorder(t.Context(), config)
	if !assert.NoError(t, err) {
		return nil
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { assert.NoError(t, recorder.RunLoad(ctx)) })
	err = scenario(recorder)
	stopLoad()
	load.Wait()
	if assert.NoError(t, err) {
		assert.NoError(t, recorder.RecordFinalState())
	}
	assert.NoError(t, recorder.Close())

	events := recorder.GetHistory()
	violations := CheckHistory(events)
	for _, violation := range violations[:min(len(violations), 30)] {
		t.Error(violation)
	}
	if t.Failed() {
		assert.NoError(t, SaveHistory(filepath.Join(t.ArtifactDir(), fmt.Sprintf("history-%d.jsonl", config.Seed)), events))
	}
	return events
}

func runFaultRound(t *testing.T, cluster *devCluster, random *rand.Rand, duration time.Duration, faultCount *atomic.Int64) error {
	var group errgroup.Group
	for _, role := range []string{"meta", "log", "query", "flush", "gateway"} {
		injector := faultInjector{t, cluster.getNodes(role), rand.New(rand.NewPCG(random.Uint64(), 0))}
		group.Go(func() error {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); faultCount.Add(1) {
				if err := injector.injectFault(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), corruptIndexObjects(cluster, rand.New(rand.NewPCG(random.Uint64(), 0)))); err != nil {
		return err
	}
	logFault(t, "kill", cluster.Nodes, 0)
	faultCount.Add(1)
	err := restartNodes(cluster.Nodes, syscall.SIGKILL, 0, func(node *devNode) error {
		if node.hasDurableState() {
			return nil
		}
		return node.emptyDisk()
	})
	return errors.Join(err, applyToNodes(cluster.Nodes, (*devNode).waitUntilReady))
}

// corruptIndexObjects truncates a third of the codebooks and index files of a directory store.
func corruptIndexObjects(cluster *devCluster, random *rand.Rand) error {
	return filepath.WalkDir(filepath.Join(cluster.directory, "objects"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path, "/index/") && random.IntN(3) == 0 {
			err = os.Truncate(path, random.Int64N(200))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// faultInjector injects one fault at a time into the nodes of one role.
type faultInjector struct {
	t      *testing.T
	nodes  []*devNode
	random *rand.Rand
}

// drawDuration favors short durations.
func (f faultInjector) drawDuration() time.Duration {
	return time.Duration(f.random.Float64() * f.random.Float64() * float64(maxFaultDuration))
}

// injectFault does not wait for recovery from the previous fault, except before it destroys a durable disk.
func (f faultInjector) injectFault() error {
	time.Sleep(f.drawDuration() + f.drawDuration())
	kinds := []string{"kill", "kill", "terminate", "pause", "pause", "empty-disk", "old-disk"}
	kind, duration, index := kinds[f.random.IntN(len(kinds))], f.drawDuration(), f.random.IntN(len(f.nodes))
	targets := f.nodes[index : index+1]
	if targets[0].hasDurableState() && (kind == "empty-disk" || kind == "old-disk") {
		if err := applyToNodes(f.nodes, (*devNode).waitUntilReady); err != nil {
			return err
		}
	} else if f.random.IntN(5) == 0 {
		targets = f.nodes[:index+1]
	}
	logFault(f.t, kind, targets, duration)
	switch kind {
	case "pause":
		err := applyToNodes(targets, func(node *devNode) error { return node.sendSignal(syscall.SIGSTOP) })
		time.Sleep(duration)
		return errors.Join(err, applyToNodes(targets, func(node *devNode) error { return node.sendSignal(syscall.SIGCONT) }))
	case "terminate":
		return restartNodes(targets, syscall.SIGTERM, duration, (*devNode).backUpDisk)
	case "empty-disk":
		return restartNodes(targets, syscall.SIGKILL, duration, (*devNode).emptyDisk)
	case "old-disk":
		return restartNodes(targets, syscall.SIGKILL, duration, (*devNode).restoreDisk)
	default:
		return restartNodes(targets, syscall.SIGKILL, duration, (*devNode).backUpDisk)
	}
}

func logFault(t *testing.T, kind string, nodes []*devNode, duration time.Duration) {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	t.Logf("%s %s %v for %v", time.Now().Format("15:04:05.000"), kind, names, duration.Round(time.Millisecond))
}

func applyToNodes(nodes []*devNode, action func(*devNode) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}

func restartNodes(nodes []*devNode, signal syscall.Signal, downtime time.Duration, changeDisk func(*devNode) error) error {
	if err := applyToNodes(nodes, func(node *devNode) error { return node.stopProcess(signal) }); err != nil {
		return err
	}
	time.Sleep(downtime)
	return errors.Join(applyToNodes(nodes, changeDisk), applyToNodes(nodes, (*devNode).startProcess))
}

func (n *devNode) hasDurableState() bool { return n.Role == "log" || n.Role == "meta" }

func (n *devNode) getBackupDirectory() string { return n.DataDirectory + ".backup" }

func (n *devNode) emptyDisk() error {
	return errors.Join(os.RemoveAll(n.DataDirectory), os.Mkdir(n.DataDirectory, 0o700))
}

// backUpDisk keeps an existing backup.
func (n *devNode) backUpDisk() error {
	if _, err := os.Stat(n.getBackupDirectory()); err == nil {
		return nil
	}
	return os.CopyFS(n.getBackupDirectory(), os.DirFS(n.DataDirectory))
}

// restoreDisk empties the disk if it has no backup.
func (n *devNode) restoreDisk() error {
	if _, err := os.Stat(n.getBackupDirectory()); err != nil {
		return n.emptyDisk()
	}
	return errors.Join(os.RemoveAll(n.DataDirectory), os.Rename(n.getBackupDirectory(), n.DataDirectory))
}
