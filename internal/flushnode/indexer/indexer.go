// Package indexer does a flush node's part of the approximate index: it trains codebooks, keeps an index file for
// each segment of the node's shards, and deletes the index objects that are no longer needed.
//
// It only observes committed manifests, so no seal, commit or compaction waits for it. Everything that it writes is
// derived data with a content that follows from its name, so its work needs no fencing: a deposed or a concurrent
// writer wastes time at worst. journal/index-files.md compares the alternatives.
package indexer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The fault injection points of a build. The subject is the collection's name.
const (
	FaultBeforeTraining = "index.before_training"
	FaultBeforePublish  = "index.before_publish"
)

const (
	// workerMemory covers a segment batch, and a block each of the index files that a worker reads and writes.
	workerMemory = 2 * segment.TargetBatchSize
	// uploadsPerWorker keeps the workers busy while finished files are synced or sent.
	uploadsPerWorker = 4
)

// Catalog has the contract of metastore.Catalog.
type Catalog interface {
	GetState() *metastore.CatalogState
	Sync(ctx context.Context) (*metastore.CatalogState, error)
}

// Metadata has the contract of metastore.Store.
type Metadata interface {
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
	UpdateIndex(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
}

// Config holds what an Indexer uses of its node.
type Config struct {
	NodeName string
	Store    objectstore.Store
	Catalog  Catalog
	Metadata Metadata
	// SealCollection returns once the collection's acknowledged writes are in committed segments.
	SealCollection func(context.Context, *metapb.Collection) error
	// ReadErasureClock returns the time that the deadlines of manifests refer to.
	ReadErasureClock func() time.Time
	// ReportFailure receives each failed attempt.
	ReportFailure func(ctx context.Context, operation, subject string, err error)
	Logger        *slog.Logger
	// Faults may be nil.
	Faults *faults.Injector

	// CoreCount and MemoryLimit are those of the whole node.
	CoreCount   int
	MemoryLimit int64
	// TrainingRowCount is training.Inputs.TrainingRowCount.
	TrainingRowCount int64
	// GracePeriod, IdleInterval and PurgeDelay have the meaning that they have for segments.
	GracePeriod, IdleInterval, PurgeDelay time.Duration
}

// Counters accumulate the work of an Indexer.
type Counters struct {
	Trainings, WrittenFiles, DeletedFiles, CorruptFiles atomic.Int64
	// A written row is copied from another index file, or encoded. BufferedRows are the encoded rows that needed no read.
	CopiedRows, EncodedRows, BufferedRows atomic.Int64
	// MissingRows is a gauge: the rows of the node's segments that lack the index file of a codebook in use.
	MissingRows atomic.Int64
}

// Indexer holds the limits that the collections of one node share.
type Indexer struct {
	Config
	Counters Counters

	workerCount int
	// workerPermits limits the goroutines that compute, and uploadPermits the index files that are being written.
	workerPermits, uploadPermits *semaphore.Weighted
	trainingPermit               *semaphore.Weighted
	// sealPermits and sealUploadPermits are the same limits for the files of retained write buffers. Those have
	// sealCore besides the idle cores, because a buffer that is not encoded in time costs a download.
	sealPermits, sealUploadPermits, sealCore *semaphore.Weighted
	// retainedBytes limits the write buffers that are kept after their upload.
	retainedBytes *semaphore.Weighted
}

// New returns an Indexer with a worker for every two cores. Its workers and the write buffers that it retains
// each take at most a sixteenth of the memory, and a training getTrainingLimit.
func New(config Config) *Indexer {
	workerCount := max(1, min(config.CoreCount/2, int(config.MemoryLimit/16/workerMemory)))
	return &Indexer{
		Config: config, workerCount: workerCount,
		workerPermits:     semaphore.NewWeighted(int64(workerCount)),
		uploadPermits:     semaphore.NewWeighted(int64(uploadsPerWorker * workerCount)),
		sealPermits:       semaphore.NewWeighted(int64(workerCount)),
		sealUploadPermits: semaphore.NewWeighted(int64(uploadsPerWorker * workerCount)),
		sealCore:          semaphore.NewWeighted(1),
		trainingPermit:    semaphore.NewWeighted(1),
		retainedBytes:     semaphore.NewWeighted(config.getRetentionLimit()),
	}
}

func (c Config) getRetentionLimit() int64 { return min(c.MemoryLimit/16, 256<<20) }

// getTrainingLimit is a quarter of a small node's memory. The other uses grow little above 4 GiB, so it then approaches half.
func (c Config) getTrainingLimit() int64 { return max(c.MemoryLimit/4, c.MemoryLimit/2-1<<30) }

// retryOperation repeats operation until it succeeds or ctx ends.
func (x *Indexer) retryOperation(ctx context.Context, name, subject string, operation func(context.Context) error) {
	_ = wait.RetryPolicy{Backoff: retryBackoff, ReportFailure: func(err error, _ int) { x.ReportFailure(ctx, name, subject, err) }}.Run(ctx, operation)
}

var retryBackoff = wait.Backoff{Initial: 100 * time.Millisecond, Max: 30 * time.Second}
