package shardowner

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The fault injection points of a seal. The subject is the shard ID.
const (
	FaultBeforeUpload = "flush.before_upload"
	FaultBeforeCommit = "flush.before_commit"
	FaultAfterCommit  = "flush.after_commit"
)

// Kind classifies an action.
type Kind string

// The kinds of actions.
const (
	Adopt        Kind = "adopt"
	Upload       Kind = "upload"
	Commit       Kind = "commit"
	Compact      Kind = "compact"
	CompactTail  Kind = "compact_tail"
	Estimate     Kind = "estimate_space"
	CopyManifest Kind = "copy_manifest"
	Collect      Kind = "collect_garbage"
)

// A slot runs one action at a time. Different slots run concurrently.
const (
	sealSlot = iota
	commitSlot
	compactionSlot
	tailSlot
	garbageSlot
	slotCount
)

func (k Kind) getSlot() int {
	switch k {
	case Adopt, Upload:
		return sealSlot
	case Commit:
		return commitSlot
	case Compact, Estimate:
		return compactionSlot
	case CompactTail:
		return tailSlot
	default:
		return garbageSlot
	}
}

// Committer has the contract of metastore.Store.CommitManifest.
type Committer interface {
	CommitManifest(ctx context.Context, id shard.ID, next manifest.Manifest) error
}

// PinReader finds the segments that snapshots need.
type PinReader interface {
	// ListPinnedSegments covers every snapshot that was begun before the call. If the segments of one are not yet known,
	// isKnown is false.
	ListPinnedSegments(ctx context.Context, id shard.ID) (pinned map[manifest.SegmentID]bool, isKnown bool, err error)
}

// Environment is what actions operate on. All shards of a node share one.
type Environment struct {
	Store     objectstore.Store
	Committer Committer
	Pins      PinReader
	// Faults may be nil.
	Faults *faults.Injector
	// MaxOpenCount is that of compaction.Store.
	MaxOpenCount int
	Counters     Counters
}

func (e *Environment) getSegmentStore(objects bucket.Shard, keys *compaction.KeyCache) compaction.Store {
	return compaction.Store{Objects: objects, Keys: keys, MaxOpenCount: e.MaxOpenCount}
}

// Counters accumulate the work of executed actions.
type Counters struct {
	// UploadedRows counts the rows of every attempt that sent a whole seal to the store.
	UploadedRows, UploadedBytes    atomic.Int64
	AdoptedRows, Seals             atomic.Int64
	Compactions, CompactedBytes    atomic.Int64
	DeletedObjects, CorruptObjects atomic.Int64
}

// Action is one I/O operation that a Machine requests.
type Action struct {
	Kind Kind
	// FailureCount is the number of earlier attempts that failed.
	FailureCount int
	// Size approximates the bytes that an upload transfers.
	Size int64

	shard          shard.ID
	dimension      int
	vectorType     vectortype.Type
	featureVersion feature.Version
	operation      operation
	running        bool
	retryTime      time.Time
	// permits, if not nil, has granted one permit that Complete releases.
	permits *Permits
}

type operation interface {
	// execute performs the I/O and stores the result in the operation. It never accesses the machine.
	execute(ctx context.Context, environment *Environment, objects bucket.Shard) error
	// applyResult updates the machine after execute has succeeded.
	applyResult(m *Machine, now time.Time)
}

// Execute performs the action on the calling goroutine. It may run concurrently with the machine's methods.
func (a *Action) Execute(ctx context.Context, environment *Environment) error {
	return a.operation.execute(ctx, environment, bucket.Shard{Store: environment.Store, ID: a.shard, Dimension: a.dimension, VectorType: a.vectorType, FeatureVersion: a.featureVersion})
}
