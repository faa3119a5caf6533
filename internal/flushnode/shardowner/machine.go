// Package shardowner decides everything that a flush node does for one shard during one owner epoch.
//
// A Machine has no goroutine, clock or I/O. Its driver reports events, takes actions from Poll,
// executes them concurrently in any order, and reports each outcome to Complete:
//
//	machine := New(config, manifestFromFence, now)
//	for !machine.IsFenced() {
//		for _, action := range machine.Poll(now) {
//			// Later: machine.Complete(now, action, action.Execute(ctx, environment))
//		}
//		// Once GetReadPosition reports ready: subscribe, and pass each record to Append.
//		// Wait for an event, for Config.Wake or for GetDeadline.
//	}
//	machine.Close()
package shardowner

import (
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// Config holds the constant parameters of a Machine.
type Config struct {
	Shard        shard.ID
	ShardCount   uint32
	Dimension    int
	VectorType   vectortype.Type
	SealInterval time.Duration
	// GetFeatureVersion returns the cluster's feature version, which may rise during the epoch.
	GetFeatureVersion func() feature.Version
	// SealSize is the size in bytes, of the buffer or of its segment, at which the shard seals without waiting for SealInterval.
	SealSize int64
	// Wake asks the driver for a call of Poll. Any goroutine calls it, so it must not block. It is needed only with Permits.
	Wake       func()
	Compaction CompactionConfig
	Garbage    GarbageConfig
	// Retention is nil if the collection never retains tombstones.
	Retention RetentionSource
	// ManifestAge is a lower bound on the time since the commit of the manifest with which the epoch starts.
	ManifestAge time.Duration
}

// Machine is not safe for concurrent use.
type Machine struct {
	config Config
	// manifest is the last version known to be committed.
	manifest manifest.Manifest
	// endCause is nil until the epoch has ended.
	endCause error
	// lastSequence numbers the object names that include the epoch.
	lastSequence uint64
	// commitRequested asks for a new manifest version even if no segment changes.
	commitRequested bool
	sealing         sealingState
	compaction      compactionState
	garbage         garbageState
	retention       retentionState
	// slots holds the running or retrying action of each slot, or nil.
	slots          [slotCount]*Action
	deadline       time.Time
	permitRequests []*permitRequest
	keys           *compaction.KeyCache
}

// New returns the machine of the epoch that fenced the shard and then read current.
func New(config Config, current manifest.Manifest, now time.Time) *Machine {
	m := &Machine{config: config, manifest: current, sealing: newSealingState(config, now), keys: compaction.NewKeyCache(config.Compaction.KeyDisk)}
	m.compaction.statistics, m.compaction.idleSince = current.Statistics, now
	m.resumePurge(now)
	m.resumeRetention()
	m.resumeGarbageCollection(now)
	m.startAction(Adopt, &adoption{manifest: current})
	return m
}

// Close releases what the machine shares with other shards. It requires that no action is running.
func (m *Machine) Close() {
	m.cancelObsoleteRequests()
	m.keys.RemoveSegments(func(manifest.SegmentID) bool { return true })
}

// GetManifest returns the last manifest known to be committed.
func (m *Machine) GetManifest() manifest.Manifest { return m.manifest }

// GetKeyCache returns the cached keys of the shard's segments.
func (m *Machine) GetKeyCache() *compaction.KeyCache { return m.keys }

// IsFenced reports whether the epoch has ended. The machine then issues no further action.
func (m *Machine) IsFenced() bool { return m.endCause != nil }

// GetEndCause returns nil, metastore.ErrFenced or a *ConflictError.
func (m *Machine) GetEndCause() error { return m.endCause }

// Poll returns the actions that are due. The driver calls it after each event and at GetDeadline.
func (m *Machine) Poll(now time.Time) []*Action {
	m.deadline = time.Time{}
	defer m.cancelObsoleteRequests()
	if m.IsFenced() {
		return nil
	}
	// Adoption first compares the manifest with the object store.
	if m.sealing.reading {
		m.planSeal(now)
		m.planCompaction(now)
		m.planRetention(now)
		m.planCommit(now)
		m.planGarbageCollection(now)
	}
	var due []*Action
	for _, action := range m.slots {
		if action != nil && !action.running && m.isDue(now, action.retryTime) {
			action.running = true
			due = append(due, action)
		}
	}
	return due
}

// GetDeadline returns when Poll must be called again if no event occurs, or the zero time for never.
// It is valid directly after Poll.
func (m *Machine) GetDeadline() time.Time { return m.deadline }

// Complete reports the outcome of an action from Poll. The driver may report an error for an action
// that took effect, or that it did not execute.
func (m *Machine) Complete(now time.Time, action *Action, err error) {
	action.running = false
	if action.permits != nil {
		action.permits.release()
	}
	switch _, isConflict := errors.AsType[*ConflictError](err); {
	case m.IsFenced():
	case err == nil:
		m.slots[action.Kind.getSlot()] = nil
		action.operation.applyResult(m, now)
	case errors.Is(err, metastore.ErrFenced) || isConflict:
		m.endCause = err
	case action.Kind.getSlot() == compactionSlot || action.Kind.getSlot() == tailSlot:
		m.slots[action.Kind.getSlot()] = nil
		m.compaction.abandonJob(now, action.operation, err)
	default:
		// The same operation is repeated, so a commit with an unknown outcome is never replaced by another.
		action.FailureCount++
		action.retryTime = now.Add(RetryBackoff.GetDelay(action.FailureCount - 1))
	}
}

// isDue reports whether dueTime has come. If not, it lowers the deadline to dueTime.
func (m *Machine) isDue(now, dueTime time.Time) bool {
	if !now.Before(dueTime) {
		return true
	}
	m.lowerDeadline(dueTime)
	return false
}

func (m *Machine) lowerDeadline(deadline time.Time) {
	if m.deadline.IsZero() || deadline.Before(m.deadline) {
		m.deadline = deadline
	}
}

func (m *Machine) startAction(kind Kind, operation operation) *Action {
	m.slots[kind.getSlot()] = &Action{
		Kind: kind, shard: m.config.Shard, dimension: m.config.Dimension, vectorType: m.config.VectorType, featureVersion: m.config.GetFeatureVersion(), operation: operation,
	}
	return m.slots[kind.getSlot()]
}

// allocateSegmentID returns an ID that no other object has had or will have.
func (m *Machine) allocateSegmentID(start, end uint64) manifest.SegmentID {
	m.lastSequence++
	return manifest.SegmentID{Start: start, End: end, Epoch: m.manifest.Epoch, Sequence: m.lastSequence}
}

// RetryBackoff separates the attempts of every storage and metadata operation of a flush node.
var RetryBackoff = wait.Backoff{Initial: 20 * time.Millisecond, Max: 1280 * time.Millisecond}
