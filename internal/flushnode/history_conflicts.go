package flushnode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// conflictRetryDelay separates the epochs of a shard with a conflict. Each repeats the comparison with the object store.
const conflictRetryDelay = 3 * time.Second

// conflictTable holds the description of each confirmed shardowner.ConflictError. It is safe for concurrent use.
type conflictTable struct {
	mutex        sync.Mutex
	descriptions map[*shardWorker]string
}

// setConflict publishes a shard's conflict in the node's record, which makes gateways refuse the collection's writes. "" ends it.
func (w *shardWorker) setConflict(description string) {
	table := &w.node.conflicts
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.descriptions[w] == description {
		return
	}
	if description == "" {
		delete(table.descriptions, w)
	} else {
		table.descriptions[w] = description
		w.node.runtime.Logger.Error("the shard is not sealed, and none of its objects is deleted", "shard", w.id, "cause", description)
	}
	// The lowest shard of each collection wins, so that the record changes rarely.
	byCollection := map[uint64]string{}
	for _, worker := range slices.SortedFunc(maps.Keys(table.descriptions), func(a, b *shardWorker) int { return int(b.id.Index) - int(a.id.Index) }) {
		byCollection[worker.id.Collection] = table.descriptions[worker]
	}
	w.node.runtime.Registration.SetHistoryConflicts(byCollection)
}

// confirmConflict returns the description of the error that has ended an epoch with the manifest last, or "" unless that is a conflict.
func (w *shardWorker) confirmConflict(ctx context.Context, err error, last manifest.Manifest) string {
	conflict, isConflict := errors.AsType[*shardowner.ConflictError](err)
	if !isConflict {
		return ""
	}
	name := w.collection.schema.Name
	recovery := fmt.Sprintf("run `veclog recover %s`, which keeps the rows of both the object store and the logs", name)
	if conflict.IsInLog {
		return fmt.Sprintf("log disks of collection %s have lost writes or are old copies: %v; %s", name, conflict, recovery)
	}
	// The object may be that of a later owner.
	if current, err := w.node.runtime.Meta.GetManifest(ctx, w.id); err != nil || current.Version != last.Version {
		return ""
	}
	headContext, cancel := context.WithTimeout(ctx, inheritanceTimeout)
	defer cancel()
	if head, err := w.readHead(headContext); err == nil && head < conflict.StoredEnd {
		// A rebuild of the metadata would hide the rows that this log has acknowledged since.
		return fmt.Sprintf("the meta and log disks are older than the objects of collection %s: %v; %s", name, conflict, recovery)
	}
	return fmt.Sprintf("the meta disks are older than the objects of collection %s: %v; if log disks are old copies too, %s; "+
		"otherwise start the meta nodes with their current disks, or else with empty directories and run `veclog declare-lost`", name, conflict, recovery)
}

// checkLogReachesSeal ends the epoch if the log ends before a seal that was listed before the call. A seal has only committed rows.
func (d *epochDriver) checkLogReachesSeal(ctx context.Context, seal manifest.SegmentID) {
	if head, err := d.worker.readHead(ctx); err == nil && head < seal.End {
		d.cancel(&shardowner.ConflictError{Key: seal.GetObjectKey(d.worker.id), IsInLog: true})
	}
}

// readHead returns the shard's confirmed head. It fails only if ctx ends or the collection is dropped.
func (w *shardWorker) readHead(ctx context.Context) (head uint64, _ error) {
	err := wait.RetryPolicy{
		Backoff: wait.NewConstantBackoff(refenceDelay), IsPermanent: func(err error) bool { return errors.Is(err, logclient.ErrDropped) },
	}.Run(ctx, func(ctx context.Context) error {
		if err := w.node.inheritancePermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer w.node.inheritancePermits.Release(1)
		// A group without a quorum must not keep its permit.
		ctx, cancel := context.WithTimeout(ctx, inheritanceTimeout)
		defer cancel()
		return w.node.log.ReadHeads(ctx, w.collection.schema, logclient.HeadsRequest{
			Shards: []uint32{w.id.Index}, OnHead: func(_ uint32, confirmed uint64) { head = confirmed },
		})
	})
	return head, err
}
