package indexer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// The first attempt of a job has baseJobTimeout and rowTimeout for each row. Each failure doubles that.
	baseJobTimeout = 30 * time.Second
	rowTimeout     = time.Millisecond
	// timeSliceRowCount rows are encoded in one time slice of the idle cores.
	timeSliceRowCount = 256
)

// errEntryMissing ends an attempt that reads no vectors.
var errEntryMissing = errors.New("no source file has the entry of a row")

// fileJob writes the index file of one segment. A position has the same entry in every file of one codebook, so the
// job copies what the files of other segments have, and encodes the rest.
type fileJob struct {
	shard   *Shard
	segment manifest.Segment
	// bufferedRows, if not nil, replaces the read of the segment.
	bufferedRows RowSource
	// sources are segments with an index file, ordered by start.
	sources      []manifest.Segment
	failureCount int
}

func (j *fileJob) run(ctx context.Context, active *activeCodebook) error {
	c := j.shard.collection
	codebook, err := active.waitForLoad(ctx)
	if err != nil {
		return err
	}
	if err := c.uploadPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.uploadPermits.Release(1)
	processors.LowerThreadPriority()
	files := indexfile.Shard{Store: c.Store, ID: j.shard.id, Layout: getLayout(active.reference, codebook)}
	err = errEntryMissing
	if j.isCoveredBySources() {
		err = j.writeFile(ctx, files, nil)
	}
	if errors.Is(err, errEntryMissing) {
		err = j.writeFile(ctx, files, codebook)
	}
	if errors.Is(err, objectstore.ErrExists) {
		return nil
	}
	return err
}

func (j *fileJob) isCoveredBySources() bool {
	coveredEnd := j.segment.Start
	for _, source := range j.sources {
		if source.Start <= coveredEnd {
			coveredEnd = max(coveredEnd, source.End)
		}
	}
	return coveredEnd == j.segment.End
}

// writeFile makes one attempt. Without a codebook, it reads only the segment's keys and fails with errEntryMissing
// unless the sources have every row.
func (j *fileJob) writeFile(ctx context.Context, files indexfile.Shard, codebook *ivf.Codebook) error {
	c := j.shard.collection
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := (baseJobTimeout + time.Duration(j.segment.RowCount)*rowTimeout) << min(j.failureCount, 6)
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()

	appender := rowAppender{sources: sourceCursor{files: files, remaining: j.sources, counters: &c.Counters}}
	defer appender.sources.closeFile()
	visitRows := j.bufferedRows
	if codebook == nil {
		visitRows = func(visit func(uint64, record.Row) error) error { return j.visitKeys(ctx, visit) }
	} else {
		appender.encoder, appender.vectorType, appender.entrySize = codebook.NewEncoder(), vectortype.Type(c.schema.VectorType), files.EntrySize
		appender.marksUnitRows = codebook.Space().Metric == vector.L2 && c.Catalog.GetState().FeatureVersion >= feature.Version5
	}
	if visitRows == nil {
		visitRows = func(visit func(uint64, record.Row) error) error { return j.visitStoredRows(ctx, visit) }
	}
	err := files.CreateFile(ctx, j.segment, func(writer *indexfile.Writer) error {
		// Only the rows need a core, so a slow or hung upload holds no worker. The wait for one has no timeout.
		timer.Stop()
		if err := c.workerPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.workerPermits.Release(1)
		timer.Reset(timeout)
		if err := visitRows(func(position uint64, row record.Row) error { return appender.appendRow(ctx, writer, position, row) }); err != nil {
			return err
		}
		return appender.appendPendingRows(ctx, writer)
	})
	if err != nil {
		return err
	}
	c.Counters.WrittenFiles.Add(1)
	c.Counters.CopiedRows.Add(appender.copiedRowCount)
	c.Counters.EncodedRows.Add(appender.encodedRowCount)
	if j.bufferedRows != nil {
		c.Counters.BufferedRows.Add(appender.encodedRowCount)
	}
	return nil
}

// visitKeys visits rows that have only their Deleted field.
func (j *fileJob) visitKeys(ctx context.Context, visit func(uint64, record.Row) error) error {
	reader := j.shard.keys.OpenKeyFile(j.segment)
	// An earlier attempt may have failed on a corrupt key file.
	if reader == nil || j.failureCount > 0 {
		stored, err := j.shard.collection.getObjects(j.shard.id.Index).OpenSegment(ctx, j.segment)
		if err != nil {
			return err
		}
		reader = &stored.KeyReader
	}
	return reader.VisitKeys(func(columns *segment.KeyColumns) error {
		for row, position := range columns.Positions {
			if err := visit(position, record.Row{Deleted: columns.IsDeleted(row)}); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j *fileJob) visitStoredRows(ctx context.Context, visit func(uint64, record.Row) error) error {
	store := compaction.NewStore(j.shard.collection.getObjects(j.shard.id.Index))
	return store.VisitBatches(ctx, []manifest.Segment{j.segment}, func(_ int, batch *segment.Batch) error {
		for row, position := range batch.Positions {
			if err := visit(position, batch.GetRow(row)); err != nil {
				return err
			}
		}
		return nil
	})
}

// rowAppender finds the list and the entry of each row of one attempt.
type rowAppender struct {
	sources sourceCursor
	// encoder is nil if the rows have no vectors.
	encoder    *ivf.Encoder
	vectorType vectortype.Type
	entrySize  int
	// marksUnitRows is set if the file says which rows have a norm of 1. Only searches under L2 need that.
	marksUnitRows bool
	// positions and vectors hold the rows that wait to be encoded.
	positions                       []uint64
	vectors                         []float32
	copiedRowCount, encodedRowCount int64
}

func (a *rowAppender) appendRow(ctx context.Context, writer *indexfile.Writer, position uint64, row record.Row) error {
	if row.Deleted {
		return nil
	}
	if list, entry, isUnitRow := a.sources.findEntry(ctx, position); entry != nil {
		if err := a.appendPendingRows(ctx, writer); err != nil {
			return err
		}
		a.copiedRowCount++
		return writer.Append(position, list, entry, isUnitRow)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if a.encoder == nil {
		return errEntryMissing
	}
	if a.positions, a.vectors = append(a.positions, position), a.vectorType.AppendDecoded(a.vectors, row.Vector); len(a.positions) < timeSliceRowCount {
		return nil
	}
	return a.appendPendingRows(ctx, writer)
}

// appendPendingRows waits for an idle core, because a file only speeds up a restart. It holds none during I/O, which may stall.
func (a *rowAppender) appendPendingRows(ctx context.Context, writer *indexfile.Writer) error {
	if len(a.positions) == 0 {
		return nil
	}
	release, err := processors.AcquireIdleCore(ctx)
	if err != nil {
		return err
	}
	lists, entries := make([]uint32, 0, len(a.positions)), make([]byte, len(a.positions)*a.entrySize)
	hasUnitRows := a.marksUnitRows
	for values := range slices.Chunk(a.vectors, len(a.vectors)/len(a.positions)) {
		lists = append(lists, a.encoder.EncodeRow(values, entries[len(lists)*a.entrySize:][:a.entrySize]))
		hasUnitRows = hasUnitRows && a.encoder.IsUnitRow()
	}
	release()
	for index, position := range a.positions {
		if err := writer.Append(position, lists[index], entries[index*a.entrySize:][:a.entrySize], hasUnitRows); err != nil {
			return err
		}
	}
	a.encodedRowCount += int64(len(a.positions))
	a.positions, a.vectors = a.positions[:0], a.vectors[:0]
	return nil
}
