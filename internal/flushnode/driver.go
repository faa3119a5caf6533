package flushnode

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// epochDriver connects the machine of one epoch to the clock, the log and the goroutines that execute its actions.
type epochDriver struct {
	worker  *shardWorker
	cancel  context.CancelCauseFunc
	actions sync.WaitGroup
	index   *indexer.Shard
	// subscription is nil until adoption has finished. Only run's goroutine uses it and isStoreVerified.
	subscription    *logclient.Subscription
	isStoreVerified bool

	// worker.mutex guards the fields below.
	machine *shardowner.Machine
	// chargedSize is this epoch's part of the memory budget's usage.
	chargedSize int64
	paused      bool
}

func newEpochDriver(worker *shardWorker, machine *shardowner.Machine) *epochDriver {
	worker.mutex.Lock()
	defer worker.mutex.Unlock()
	worker.machine = machine
	machine.RequestSeal(worker.requestedPosition)
	return &epochDriver{worker: worker, machine: machine}
}

// run returns the reason why the epoch ended.
func (d *epochDriver) run(ctx context.Context) error {
	ctx, d.cancel = context.WithCancelCause(ctx)
	defer d.releaseResources()
	d.index = d.worker.collection.index.OpenShard(ctx, d.worker.id.Index, d.machine.GetManifest(), d.machine.GetKeyCache())
	if d.machine.GetManifest().Epoch > 1 {
		checkpoint := d.machine.GetFlushedPosition()
		d.actions.Go(func() { d.sealInheritedRows(ctx, checkpoint) })
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-d.worker.pollNeeded:
		case <-timer.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		timer.Reset(d.pollMachine(ctx))
		d.updateSubscription(ctx)
	}
}

// inheritanceTimeout bounds one attempt to read the head of a shard at the start of an epoch.
const inheritanceTimeout = 5 * time.Second

// sealInheritedRows requests a seal of the rows that earlier owners have left in the log, as soon as they may be a seal interval old.
func (d *epochDriver) sealInheritedRows(ctx context.Context, checkpoint uint64) {
	w := d.worker
	inheritedHead, err := w.readHead(ctx)
	if err != nil || inheritedHead <= checkpoint {
		return
	}
	readContext, cancel := context.WithTimeout(ctx, inheritanceTimeout)
	defer cancel()
	firstFenceTime, _ := w.node.runtime.Meta.GetFirstFenceTime(readContext, w.id) // Without it, the seal is due at once.
	if wait.Sleep(ctx, time.Until(firstFenceTime.Add(time.Duration(w.collection.schema.SealIntervalNs)))) == nil {
		w.requestSeal(inheritedHead)
	}
}

// pollMachine returns the time until its next call is due. The machine runs on the erasure clock, whose times its manifests store.
func (d *epochDriver) pollMachine(ctx context.Context) (delay time.Duration) {
	d.worker.mutex.Lock()
	defer d.worker.mutex.Unlock()
	now, sealTime := d.worker.node.clock.Now(), d.sealIfPausedLocked(time.Now())
	for _, action := range d.machine.Poll(now) {
		d.actions.Go(func() { d.runAction(ctx, action) })
	}
	d.worker.publishFlushedPositionLocked()
	d.index.SetManifest(d.machine.GetManifest())
	if d.machine.IsFenced() {
		d.cancel(d.machine.GetEndCause())
	}
	delay = math.MaxInt64
	if deadline := d.machine.GetDeadline(); !deadline.IsZero() {
		delay = deadline.Sub(d.worker.node.clock.Now())
	}
	if !sealTime.IsZero() {
		delay = min(delay, time.Until(sealTime))
	}
	return delay
}

// sealIfPausedLocked returns the time at which it must be called again, or the zero time.
func (d *epochDriver) sealIfPausedLocked(now time.Time) time.Time {
	if !d.paused {
		return time.Time{}
	}
	if sealTime := d.worker.node.budget.pausedSealTime.Load(); sealTime != nil && now.Before(*sealTime) {
		return *sealTime
	}
	d.machine.SealBuffer()
	return time.Time{}
}

func (d *epochDriver) runAction(ctx context.Context, action *shardowner.Action) {
	w := d.worker
	err := w.node.executeAction(ctx, action)
	// A conflict would follow the shard to any other node.
	_, isConflict := errors.AsType[*shardowner.ConflictError](err)
	if ctx.Err() == nil && !isConflict {
		w.node.shardHealth.recordResult(time.Now(), w.id, action.Kind, err)
	}
	if err != nil && !isConflict {
		w.node.corruptSegments.recordFailure(w.id, err)
		w.node.reportFailure(ctx, string(action.Kind), w.id.String(), err)
	} else if seal, visitRows := action.GetUploadedSeal(); err == nil && visitRows != nil {
		d.index.OfferSeal(seal, visitRows, action.Size)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	d.machine.Complete(w.node.clock.Now(), action, err)
	d.updateBudgetLocked()
	w.pollNeeded.Notify()
}

func (n *flushNode) executeAction(ctx context.Context, action *shardowner.Action) error {
	switch action.Kind {
	case shardowner.Compact, shardowner.CompactTail, shardowner.Estimate:
		// The store limits each request. A limit on the whole job would discard the progress of a slow one again and again.
		return action.Execute(ctx, &n.environment)
	case shardowner.Upload, shardowner.Adopt:
		batchSize := min(action.Size, segment.TargetBatchSize)
		if err := n.encodingBytes.Acquire(ctx, batchSize); err != nil {
			return err
		}
		defer n.encodingBytes.Release(batchSize)
		if err := n.uploadPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer n.uploadPermits.Release(1)
	}
	return runAttempt(ctx, action.Size, action.FailureCount, func(ctx context.Context) error { return action.Execute(ctx, &n.environment) })
}

func (d *epochDriver) updateSubscription(ctx context.Context) {
	w := d.worker
	w.mutex.Lock()
	position, ready := d.machine.GetReadPosition()
	adopted, isStoreVerified := d.machine.GetAdoptedSeal(), d.machine.IsStoreVerified()
	resume := d.paused && !d.machine.IsFull() && w.node.budget.admitResume(d.chargedSize, w.pollNeeded)
	d.paused = d.paused && !resume
	w.mutex.Unlock()
	if isStoreVerified && !d.isStoreVerified {
		d.isStoreVerified = true
		w.setConflict("")
	}
	if resume {
		d.subscription.Resume()
	} else if ready && d.subscription == nil {
		d.subscription = w.node.log.Subscribe(w.collection.schema, w.id.Index, position, d)
		if adopted != nil {
			d.actions.Go(func() { d.checkLogReachesSeal(ctx, adopted.SegmentID) })
		}
	}
}

// Consume implements logclient.Consumer.
func (d *epochDriver) Consume(firstPosition uint64, entry shard.EntryID, r record.Record) bool {
	w := d.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.machine != d.machine {
		return false
	}
	if d.machine.IsFull() || !w.node.budget.admitRecord(d.chargedSize) {
		d.paused = true
		w.node.metrics.readPauses.Inc()
		w.pollNeeded.Notify()
		return false
	}
	if d.machine.Append(w.node.clock.Now(), firstPosition, entry, r) {
		w.pollNeeded.Notify()
	}
	d.updateBudgetLocked()
	return true
}

// Fail implements logclient.Consumer. A truncated log means that another owner has advanced the
// checkpoint, so every failure ends the epoch.
func (d *epochDriver) Fail(err error) { d.cancel(err) }

func (d *epochDriver) updateBudgetLocked() {
	if size, _ := d.machine.GetMemoryUsage(); size != d.chargedSize {
		d.worker.node.budget.addUsage(size - d.chargedSize)
		d.chargedSize = size
	}
}

func (d *epochDriver) releaseResources() {
	if d.subscription != nil {
		d.subscription.Close()
	}
	d.actions.Wait()
	// Once w.machine is nil, no other goroutine calls the machine.
	defer d.machine.Close()
	w := d.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.machine = nil
	w.node.budget.removeWaiter(w.pollNeeded)
	w.node.budget.addUsage(-d.chargedSize)
}
