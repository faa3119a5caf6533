package flushnode

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// minFailureDuration ignores a failure whose retry succeeds at once.
	minFailureDuration = 2 * time.Second
	// minBackgroundFailureCount applies to the operations that no flush call waits for. Their retries can take minutes.
	minBackgroundFailureCount = 3
	// failureRetention is how long a node counts as failing after a failing shard has left it. Only shards can test it again.
	failureRetention = 5 * time.Minute
)

// shardHealth judges a node by the real operations of its shards. No probe can imitate their keys and sizes.
type shardHealth struct {
	mutex        sync.Mutex
	series       map[operationKey]failureSeries
	retentionEnd time.Time
}

type operationKey struct {
	shard shard.ID
	kind  shardowner.Kind
}

// failureSeries describes the failures since the last success.
type failureSeries struct {
	startTime time.Time
	count     int
}

// writeSchemaKind precedes every other operation of a collection's shards. Its key names the first shard.
const writeSchemaKind shardowner.Kind = "write_schema"

func (h *shardHealth) recordResult(now time.Time, id shard.ID, kind shardowner.Kind, err error) {
	switch kind {
	case shardowner.Commit:
		return // The lease covers the meta nodes.
	case shardowner.Adopt:
		kind = shardowner.Upload
	case shardowner.CompactTail, shardowner.Estimate:
		kind = shardowner.Compact
	case shardowner.CopyManifest:
		kind = shardowner.Collect
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := operationKey{id, kind}
	// A corrupt or missing object fails on every node.
	if _, isCorrupt := errors.AsType[*compaction.CorruptSegmentError](err); err == nil || isCorrupt || errors.Is(err, objectstore.ErrNotFound) {
		delete(h.series, key)
		return
	}
	series, exists := h.series[key]
	if !exists {
		series.startTime = now
	}
	series.count++
	h.series[key] = series
}

func (s failureSeries) isLasting(now time.Time, kind shardowner.Kind) bool {
	isBackground := kind == shardowner.Compact || kind == shardowner.Collect
	return now.Sub(s.startTime) >= minFailureDuration && (!isBackground || s.count >= minBackgroundFailureCount)
}

// hasFailingShards also discards the series that getState shows to have ended without a success.
func (h *shardHealth) hasFailingShards(now time.Time, getState func(operationKey) (exists, isAssigned bool)) (isFailing bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for key, series := range h.series {
		exists, isAssigned := getState(key)
		isLasting := series.isLasting(now, key.kind)
		if exists && isAssigned {
			isFailing = isFailing || isLasting
			continue
		}
		if delete(h.series, key); exists && isLasting {
			h.retentionEnd = now.Add(failureRetention)
		}
	}
	return isFailing || now.Before(h.retentionEnd)
}

func (h *shardHealth) isRetained(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Before(h.retentionEnd)
}

func (h *shardHealth) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.series)
	h.retentionEnd = time.Time{}
}

// monitorShards publishes in the node's record that its shards fail, so that the coordinator can move them to nodes whose shards do not.
func (n *flushNode) monitorShards(ctx context.Context) {
	isDiskHung := n.runtime.MonitorDataDirectory(ctx)
	for wait.Sleep(ctx, storageProbeInterval) == nil {
		if !n.storage.state.IsUp() {
			// The probe explains the failures, and will also show their end.
			n.shardHealth.reset()
		}
		catalog := n.runtime.Catalog.GetState()
		isFailing := n.shardHealth.hasFailingShards(time.Now(), func(key operationKey) (exists, isAssigned bool) {
			return catalog.Collections[key.shard.Collection] != nil, key.kind == writeSchemaKind || n.isAssigned(catalog, key.shard)
		})
		n.runtime.Registration.SetHasFailingShards(isFailing || isDiskHung())
	}
}
