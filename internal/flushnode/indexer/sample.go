package indexer

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// sampleBatchRowCount rows share one handoff between threads, which costs more than a row.
const sampleBatchRowCount = 512

// vectorBatch holds consecutive live rows of a shard in their stored form.
type vectorBatch struct {
	vectors []byte
	// remainingRowCount includes the batch.
	rowCount, remainingRowCount int64
}

// shardReader reads a shard ahead of the sampling. err is set before batches is closed.
type shardReader struct {
	batches chan vectorBatch
	err     error
}

// readSample passes a uniform sample of at most rowCount live sealed rows to addRow, and returns how many. Keys are
// hashed, so it takes whole shards, and a part of the last. The order does not depend on timing. A shard that cannot be read
// is replaced by others, so there may be both an error and a full sample. workers admits each batch, and so paces the reads.
func (c *Collection) readSample(ctx context.Context, manifests map[uint32]manifest.Manifest, rowCount int64, random *rand.Rand,
	workers parallel.Workers, addRow func([]float32),
) (addedRowCount int64, firstError error) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shardIndexes := slices.Sorted(maps.Keys(manifests))
	random.Shuffle(len(shardIndexes), func(i, j int) { shardIndexes[i], shardIndexes[j] = shardIndexes[j], shardIndexes[i] })
	var readers []*shardReader
	var values []float32
	for index := 0; index < len(shardIndexes) && addedRowCount < rowCount && ctx.Err() == nil; index++ {
		neededShardCount := 1 + (rowCount-addedRowCount)/max(1, compaction.SumRowCounts(manifests[shardIndexes[index]].Segments))
		for len(readers) < min(index+min(int(neededShardCount), c.workerCount), len(shardIndexes)) {
			shardIndex := shardIndexes[len(readers)]
			reader := &shardReader{batches: make(chan vectorBatch, c.getReaderMemoryLimit()/(4*int64(c.schema.Dimension)*sampleBatchRowCount))}
			readers = append(readers, reader)
			goroutines.Go(func() {
				defer close(reader.batches)
				processors.LowerThreadPriority()
				reader.err = c.readShard(ctx, shardIndex, manifests[shardIndex].Segments, reader.batches)
			})
		}
		for batch := range readers[index].batches {
			firstError = cmp.Or(firstError, workers.RunTimeSlice(ctx, func() error {
				for stored := range slices.Chunk(batch.vectors, len(batch.vectors)/int(batch.rowCount)) {
					// This is Knuth's selection sampling, which gives every subset of the missing size the same probability.
					if random.Int64N(batch.remainingRowCount) < rowCount-addedRowCount {
						addRow(vectortype.Type(c.schema.VectorType).Decode(stored, &values))
						addedRowCount++
					}
					batch.remainingRowCount--
				}
				return nil
			}))
		}
		firstError = cmp.Or(firstError, readers[index].err)
	}
	return addedRowCount, cmp.Or(firstError, ctx.Err())
}

// getReaderMemoryLimit applies to a reader's selection of rows, and again to its batches.
func (c *Collection) getReaderMemoryLimit() int64 { return c.MemoryLimit / 16 / int64(c.workerCount) }

func (c *Collection) readShard(ctx context.Context, shardIndex uint32, segments []manifest.Segment, batches chan<- vectorBatch) error {
	objects := compaction.NewStore(c.getObjects(shardIndex))
	// A merge of all segments would keep exactly the live rows.
	job := compaction.Job{Segments: segments, Window: compaction.Window{Limit: len(segments)}, MemoryLimit: c.getReaderMemoryLimit()}
	selection, err := job.SelectRows(ctx, objects)
	if err != nil {
		return err
	}
	batch := vectorBatch{remainingRowCount: selection.RowCount()}
	return selection.VisitRows(ctx, objects, func(_ uint64, row record.Row) error {
		if batch.vectors == nil {
			batch.vectors = make([]byte, 0, min(batch.remainingRowCount, sampleBatchRowCount)*int64(len(row.Vector)))
		}
		batch.vectors = append(batch.vectors, row.Vector...)
		if batch.rowCount++; batch.rowCount < min(batch.remainingRowCount, sampleBatchRowCount) {
			return nil
		}
		select {
		case batches <- batch:
			batch = vectorBatch{remainingRowCount: batch.remainingRowCount - batch.rowCount}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (c *Collection) getObjects(shardIndex uint32) bucket.Shard {
	return bucket.NewShard(c.Store, c.schema, shardIndex)
}
