package indexer

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// sampleBatchRowCount rows share one acquisition of the sampler's mutex, whose handoff between threads costs more than a row.
const sampleBatchRowCount = 512

// sampler reads a uniform sample of a collection's live sealed rows. Keys are hashed, so it takes whole shards in
// random order, and a random part of the last.
type sampler struct {
	collection *Collection
	// workers admits each batch of rows, and so also paces the reads.
	workers parallel.Workers
	// addRow receives each vector, which is valid only during the call.
	addRow func(vector []float32)

	// mutex guards the fields below and each call of addRow.
	mutex sync.Mutex
	// unclaimedRowCount is the part of the sample that no shard has been chosen for.
	unclaimedRowCount int64
	addedRowCount     int64
	firstError        error
	// activeClaimCount is the number of readers that have claimed rows and can still fail. claimEnded signals each decrease.
	activeClaimCount int
	claimEnded       sync.Cond
}

func newSampler(c *Collection, rowCount int64, workers parallel.Workers, addRow func([]float32)) *sampler {
	s := &sampler{collection: c, workers: workers, addRow: addRow, unclaimedRowCount: rowCount}
	s.claimEnded.L = &s.mutex
	return s
}

// readSample passes at most rowCount vectors to addRow, and returns how many. A shard that cannot be read is replaced
// by others, so there may be both an error and a full sample.
func (c *Collection) readSample(ctx context.Context, manifests map[uint32]manifest.Manifest, rowCount int64, workers parallel.Workers, addRow func([]float32)) (int64, error) {
	s := newSampler(c, rowCount, workers, addRow)
	shardIndexes := slices.Collect(maps.Keys(manifests))
	rand.Shuffle(len(shardIndexes), func(i, j int) { shardIndexes[i], shardIndexes[j] = shardIndexes[j], shardIndexes[i] })
	var readers errgroup.Group
	readers.SetLimit(c.workerCount)
	for _, shardIndex := range shardIndexes {
		if s.isFullyClaimed() {
			// A failed reader returns its claim.
			if _ = readers.Wait(); s.isFullyClaimed() {
				break
			}
		}
		readers.Go(func() error {
			processors.LowerThreadPriority()
			s.recordShard(s.readShard(ctx, shardIndex, manifests[shardIndex].Segments))
			return nil
		})
	}
	_ = readers.Wait()
	return s.addedRowCount, s.firstError
}

func (s *sampler) isFullyClaimed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unclaimedRowCount == 0
}

// claimRows returns how many of a shard's availableRowCount rows the sample takes. A shard is read only once, so it
// claims fewer than all only when no other reader can still fail and return its claim.
func (s *sampler) claimRows(availableRowCount int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for availableRowCount > s.unclaimedRowCount && s.activeClaimCount > 0 {
		s.claimEnded.Wait()
	}
	rowCount := min(availableRowCount, s.unclaimedRowCount)
	if rowCount > 0 {
		s.unclaimedRowCount -= rowCount
		s.activeClaimCount++
	}
	return rowCount
}

func (s *sampler) recordShard(claimedRowCount, addedRowCount int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unclaimedRowCount += claimedRowCount - addedRowCount
	s.addedRowCount += addedRowCount
	s.firstError = cmp.Or(s.firstError, err)
	if claimedRowCount > 0 {
		s.activeClaimCount--
		s.claimEnded.Broadcast()
	}
}

func (s *sampler) readShard(ctx context.Context, shardIndex uint32, segments []manifest.Segment) (claimedRowCount, addedRowCount int64, err error) {
	c := s.collection
	objects := compaction.NewStore(c.getObjects(shardIndex))
	// A merge of all segments would keep exactly the live rows.
	job := compaction.Job{Segments: segments, Window: compaction.Window{Limit: len(segments)}, MemoryLimit: c.MemoryLimit / 16 / int64(c.workerCount)}
	selection, err := job.SelectRows(ctx, objects)
	if err != nil {
		return 0, 0, err
	}
	unvisitedRowCount := selection.RowCount()
	if claimedRowCount = s.claimRows(unvisitedRowCount); claimedRowCount == 0 {
		return 0, 0, nil
	}
	pending := make([]float32, 0, sampleBatchRowCount*c.schema.Dimension)
	defer func() { s.addRows(ctx, pending) }()
	err = selection.VisitRows(ctx, objects, func(_ uint64, row record.Row) error {
		// This is Knuth's selection sampling, which gives every subset of the claimed size the same probability.
		if rand.Int64N(unvisitedRowCount) < claimedRowCount-addedRowCount {
			if pending = vectortype.Type(c.schema.VectorType).AppendDecoded(pending, row.Vector); len(pending) == cap(pending) {
				s.addRows(ctx, pending)
				pending = pending[:0]
			}
			addedRowCount++
		}
		unvisitedRowCount--
		return nil
	})
	return claimedRowCount, addedRowCount, err
}

// addRows does nothing once ctx has ended, which also ends the training.
func (s *sampler) addRows(ctx context.Context, vectors []float32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.workers.RunTurn(ctx, func() error {
		for vector := range slices.Chunk(vectors, int(s.collection.schema.Dimension)) {
			s.addRow(vector)
		}
		return nil
	})
}

func (c *Collection) getObjects(shardIndex uint32) bucket.Shard {
	return bucket.NewShard(c.Store, c.schema, shardIndex)
}
