package indexer

import (
	"context"
	"errors"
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
)

// errEntryMissing ends an attempt that reads no vectors.
var errEntryMissing = errors.New("no source file has the entry of a row")

// fileJob writes the index file of one segment. A position has the same entry in every file of one codebook, so the
// job copies what the files of other segments have, and encodes the rest.
type fileJob struct {
	shard   *Shard
	segment manifest.Segment
	// seal, if not nil, replaces the read of the segment. The job releases it.
	seal *retainedSeal
	// sources are segments with an index file, ordered by start.
	sources      []manifest.Segment
	failureCount int
}

func (j *fileJob) run(ctx context.Context, active *activeCodebook) error {
	c := j.shard.collection
	if j.seal != nil {
		defer j.seal.release(c.retainedBytes, 0)
	}
	codebook, err := active.waitForLoad(ctx)
	if err != nil {
		return err
	}
	files := indexfile.Shard{Store: c.Store, ID: j.shard.id, Layout: getLayout(active.reference, codebook)}
	if j.seal != nil {
		err = j.writeSealFile(ctx, files, codebook)
	} else {
		err = j.writeStoredFile(ctx, files, codebook)
	}
	if errors.Is(err, objectstore.ErrExists) {
		return nil
	}
	return err
}

// writeStoredFile writes the file from the object store: from the sources' files if they suffice, or else from the segment.
func (j *fileJob) writeStoredFile(ctx context.Context, files indexfile.Shard, codebook *ivf.Codebook) error {
	c := j.shard.collection
	if err := c.uploadPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.uploadPermits.Release(1)
	processors.LowerThreadPriority()
	err := errEntryMissing
	if j.isCoveredBySources() {
		err = j.writeFile(ctx, files, nil)
	}
	if errors.Is(err, errEntryMissing) {
		err = j.writeFile(ctx, files, codebook)
	}
	return err
}

func (j *fileJob) getTimeout() time.Duration {
	return (baseJobTimeout + time.Duration(j.segment.RowCount)*rowTimeout) << min(j.failureCount, 6)
}

// newAppender returns an appender that only copies entries if codebook is nil. The caller closes it.
func (j *fileJob) newAppender(files indexfile.Shard, codebook *ivf.Codebook, acquireCore func(context.Context) (func(), error)) *rowAppender {
	c := j.shard.collection
	appender := &rowAppender{
		sources:     sourceCursor{files: files, remaining: j.sources, counters: &c.Counters},
		acquireCore: acquireCore, pendingRows: pendingRowsPool.Get().(*pendingRows),
	}
	if codebook != nil {
		appender.encoder, appender.vectorType, appender.entrySize = codebook.NewEncoder(), vectortype.Type(c.schema.VectorType), files.EntrySize
		appender.marksUnitRows = codebook.Space().Metric == vector.L2 && c.Catalog.GetState().FeatureVersion >= feature.Version5
	}
	return appender
}

func (j *fileJob) countFile(appender *rowAppender) {
	counters := &j.shard.collection.Counters
	counters.WrittenFiles.Add(1)
	counters.CopiedRows.Add(appender.copiedRowCount)
	counters.EncodedRows.Add(appender.encodedRowCount)
	if j.seal != nil {
		counters.BufferedRows.Add(appender.encodedRowCount)
	}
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
	timeout := j.getTimeout()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()

	// The file only speeds up a restart, so its rows wait for idle cores.
	appender := j.newAppender(files, codebook, processors.AcquireIdleCore)
	defer appender.close()
	visitRows := j.visitStoredRows
	if codebook == nil {
		visitRows = j.visitKeys
	}
	err := files.CreateFile(ctx, j.segment, func(writer *indexfile.Writer) error {
		// Only the rows need a core, so a slow or hung upload holds no worker. The wait for one has no timeout.
		timer.Stop()
		if err := c.workerPermits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.workerPermits.Release(1)
		timer.Reset(timeout)
		return appender.appendRows(ctx, writer, func(visit func(uint64, record.Row) error) error { return visitRows(ctx, visit) })
	})
	if err == nil {
		j.countFile(appender)
	}
	return err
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
