package flushnode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// refenceDelay separates the epochs of one worker.
const refenceDelay = 100 * time.Millisecond

// shardWorker owns one shard for as long as the placement assigns it to this node. That can span
// several epochs, because a node with an outdated placement may fence the shard in between.
type shardWorker struct {
	node       *flushNode
	collection *ownedCollection
	id         shard.ID
	cancel     context.CancelFunc
	canceled   <-chan struct{}
	startTime  time.Time
	// pollNeeded wakes the current epoch's loop.
	pollNeeded wait.Signal

	// mutex guards the fields below and every call of machine.
	mutex sync.Mutex
	// machine is nil between epochs.
	machine           *shardowner.Machine
	requestedPosition uint64
	flushedPosition   uint64
	// flushAdvanced is closed and replaced when flushedPosition increases.
	flushAdvanced chan struct{}
}

func (n *flushNode) startWorker(ctx context.Context, collection *ownedCollection, id shard.ID) *shardWorker {
	ctx, cancel := context.WithCancel(ctx)
	w := &shardWorker{
		node: n, collection: collection, id: id, cancel: cancel, canceled: ctx.Done(), startTime: time.Now(),
		pollNeeded: wait.NewSignal(), flushAdvanced: make(chan struct{}),
	}
	collection.writers.Go(func() { w.runEpochs(ctx) })
	if id.Index == 0 {
		collection.writers.Go(func() { n.records.followCheckpoints(ctx, collection) })
		collection.writers.Go(func() { n.records.followSettings(ctx, collection.schema) })
	}
	return w
}

func (w *shardWorker) runEpochs(ctx context.Context) {
	defer w.setConflict("")
	select {
	case <-w.collection.schemaStored:
	case <-ctx.Done():
		return
	}
	for {
		err := w.runEpoch(ctx)
		if wait.Sleep(ctx, refenceDelay) != nil {
			return
		}
		if errors.Is(err, logclient.ErrDiverged) {
			w.node.runtime.Logger.Error("discarded a write buffer that differs from its log", "shard", w.id, "error", err)
			w.node.failures.RecordFailure(time.Now(), "read shard "+w.id.String()+": "+err.Error())
		}
		w.node.reportFailure(ctx, ownShardOperation, w.id.String(), err)
	}
}

// runEpoch fences the shard and serves it. It returns the reason why the epoch ended.
func (w *shardWorker) runEpoch(ctx context.Context) error {
	current, err := w.fenceShard(ctx)
	if err != nil {
		return err
	}
	if current.IsLogUnverified {
		if current, err = w.commitVerifiedManifest(ctx, current); err != nil {
			if description := w.confirmConflict(ctx, err, current); description != "" {
				w.setConflict(description)
			}
			_ = wait.Sleep(ctx, conflictRetryDelay) // The caller checks ctx.
			return err
		}
	}
	config := w.buildMachineConfig()
	if config.ManifestAge, err = w.readManifestAge(ctx, current.Version); err != nil {
		return err
	}
	machine := shardowner.New(config, current, w.node.clock.Now())
	err = newEpochDriver(w, machine).run(ctx)
	if description := w.confirmConflict(ctx, err, machine.GetManifest()); description != "" {
		w.setConflict(description)
		_ = wait.Sleep(ctx, conflictRetryDelay) // The caller checks ctx.
	}
	return err
}

func (w *shardWorker) fenceShard(ctx context.Context) (manifest.Manifest, error) {
	runtime := w.node.runtime
	if _, err := runtime.Catalog.Sync(ctx); err != nil {
		return manifest.Manifest{}, err
	}
	// Safety does not depend on this check. It keeps a node with an outdated placement from fencing the real owner.
	if !w.node.isAssigned(runtime.Catalog.GetState(), w.id) {
		return manifest.Manifest{}, errors.New("the shard is not assigned to this node")
	}
	return runtime.Meta.FenceShard(ctx, w.id, runtime.Name)
}

func (w *shardWorker) buildMachineConfig() shardowner.Config {
	schema, config := w.collection.schema, w.node.config
	return shardowner.Config{
		Shard: w.id, ShardCount: schema.ShardCount, Dimension: int(schema.Dimension), VectorType: vectortype.Type(schema.VectorType),
		SealInterval: time.Duration(schema.SealIntervalNs), SealSize: int64(config.SealSize), Compaction: w.node.compactionConfig,
		Retention:         retentionSource{w.node.runtime.Catalog, schema.Id},
		Wake:              w.pollNeeded.Notify,
		GetFeatureVersion: func() feature.Version { return w.node.runtime.Catalog.GetState().FeatureVersion },
		Garbage:           shardowner.GarbageConfig{GracePeriod: config.GarbageGracePeriod, IdleInterval: config.getIdleCollectionInterval()},
	}
}

// inspectMachine calls inspect under the mutex, unless the worker is between epochs.
func (w *shardWorker) inspectMachine(inspect func(*shardowner.Machine)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.machine != nil {
		inspect(w.machine)
	}
}

// requestSeal makes this epoch and any later one seal as soon as it has received position.
func (w *shardWorker) requestSeal(position uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.requestedPosition = max(w.requestedPosition, position)
	if w.machine != nil {
		w.machine.RequestSeal(position)
		w.pollNeeded.Notify()
	}
}

// sealBuffer requests a seal of the records received so far, and returns their last position.
func (w *shardWorker) sealBuffer() (position uint64) {
	w.inspectMachine(func(machine *shardowner.Machine) { position, _ = machine.GetReadPosition() })
	w.requestSeal(position)
	return position
}

func (w *shardWorker) publishFlushedPositionLocked() {
	if position := w.machine.GetFlushedPosition(); position > w.flushedPosition {
		close(w.flushAdvanced)
		w.flushedPosition, w.flushAdvanced = position, make(chan struct{})
	}
}

// waitUntilFlushed returns false if ctx ends, or the shard is reassigned, before position is flushed.
func (w *shardWorker) waitUntilFlushed(ctx context.Context, position uint64) bool {
	for {
		w.mutex.Lock()
		flushedPosition, flushAdvanced := w.flushedPosition, w.flushAdvanced
		w.mutex.Unlock()
		if flushedPosition >= position {
			return true
		}
		select {
		case <-flushAdvanced:
		case <-w.canceled:
			return false
		case <-ctx.Done():
			return false
		}
	}
}
