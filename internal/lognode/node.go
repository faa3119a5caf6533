// Package lognode implements the log role: it replicates the shard logs with Raft, assigns positions,
// deduplicates retries, and serves subscriptions and confirmed heads. docs/log.md describes the design.
package lognode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/lognode/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/logstore"
	"github.com/gunnarsen-visual/veclog/internal/node"
	"github.com/gunnarsen-visual/veclog/internal/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// logNode is the state that the workers, peers and RPC handlers of one process share.
type logNode struct {
	name    string
	config  *Config
	runtime *node.Runtime
	logger  *slog.Logger
	metrics metrics
	store   *logstore.Store
	workers []*worker

	// ctx ends when the node stops serving. abort ends it with the error that Run returns.
	ctx   context.Context
	abort context.CancelCauseFunc

	catalog        atomic.Pointer[catalogView]
	checkpoints    checkpointTable
	leaderWatchers leaderWatchers
	usage          nodeUsage
	admission      *admissionControl

	peersMutex sync.Mutex
	peers      map[string]*peer
}

// Run serves the log role until ctx ends or the disk fails.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := config.resolve(runtime.MemoryLimit); err != nil {
		return err
	}
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	store, err := openStore(runtime, &config)
	if err != nil {
		return err
	}
	err = newLogNode(runtime, &config, store).serve(ctx)
	return errors.Join(err, store.Close())
}

func openStore(runtime *node.Runtime, config *Config) (*logstore.Store, error) {
	directory := filepath.Join(runtime.DataDirectory, "wal")
	store, err := logstore.Open(logstore.Config{
		Directory:  directory,
		FileSystem: config.FileSystem,
		FileSize:   int64(config.FileSize),
		CacheBytes: int64(config.CacheSize),
		Faults:     runtime.Faults,
		Logger:     runtime.Logger,
	})
	if err != nil {
		return nil, err
	}
	switch stored, expected := store.GetIdentity().ClusterID, runtime.Catalog.Snapshot().ClusterID; stored {
	case expected:
	case "":
		err = store.SetClusterID(expected)
	default:
		err = fmt.Errorf("directory %s belongs to cluster %s, but the meta nodes serve cluster %s", directory, stored, expected)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func newLogNode(runtime *node.Runtime, config *Config, store *logstore.Store) *logNode {
	n := &logNode{
		name:           runtime.Name,
		config:         config,
		runtime:        runtime,
		logger:         runtime.Logger,
		store:          store,
		checkpoints:    checkpointTable{checkpoints: map[shard.ID]uint64{}},
		leaderWatchers: leaderWatchers{terms: map[signal]map[logstore.GroupID]uint64{}},
		peers:          map[string]*peer{},
	}
	n.ctx, n.abort = context.WithCancelCause(context.Background())
	n.catalog.Store(&catalogView{collections: map[uint64]*collection{}})
	n.admission = newAdmissionControl(n)
	n.metrics = registerMetrics(n)
	for index := range config.WorkerCount {
		n.workers = append(n.workers, newWorker(n, index))
	}
	return n
}

func (n *logNode) serve(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer n.abort(nil)
	for _, w := range n.workers {
		tasks.Go(func() { w.run(n.ctx) })
	}
	tasks.Go(n.followCatalog)
	tasks.Go(func() { n.runtime.Meta.WatchManifests(n.ctx, n.checkpoints.observeManifest) })
	logpb.RegisterLogServer(n.runtime.Server, &logServer{node: n})
	peerpb.RegisterPeerServer(n.runtime.Server, &peerServer{node: n})
	if err := n.runtime.Serve(); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-n.store.Failed():
		return n.store.Err()
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

func (n *logNode) getWorker(id logstore.GroupID) *worker {
	return n.workers[(id.Collection+uint64(id.Index))%uint64(len(n.workers))]
}

// postToGroups runs task for every open replica, on the replica's worker.
func (n *logNode) postToGroups(task func(*group)) {
	for _, w := range n.workers {
		w.post(func() {
			for _, g := range w.groups {
				task(g)
			}
		})
	}
}
