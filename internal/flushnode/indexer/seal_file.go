package indexer

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// retainedSeal holds size bytes of Indexer.retainedBytes.
type retainedSeal struct {
	segment manifest.Segment
	rows    RowSource
	size    int64
}

// release drops the write buffer, and returns all but keptSize of the seal's bytes.
func (s *retainedSeal) release(retainedBytes *semaphore.Weighted, keptSize int64) {
	keptSize = min(keptSize, s.size)
	retainedBytes.Release(s.size - keptSize)
	s.rows, s.size = nil, keptSize
}

// writeSealFile encodes the file in memory, where it takes a few percent of the write buffer that it replaces.
//
// Invariant: a write buffer waits neither for the object store nor for a job that reads it. Otherwise one overflow of
// retainedBytes would sustain itself:
//
//  1. A seal does not fit, so a job downloads its segment.
//  2. The job holds a worker and uses the link, so the retained buffers wait longer.
//  3. The next seal does not fit either, and the node ends up downloading every row that it uploads.
func (j *fileJob) writeSealFile(ctx context.Context, files indexfile.Shard, codebook *ivf.Codebook) error {
	c := j.shard.collection
	if err := c.sealPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	appender := j.newAppender(files, codebook, func(ctx context.Context) (func(), error) { return processors.AcquireSlotOrIdleCore(ctx, c.sealCore) })
	var content bytes.Buffer
	// The thread of low priority ends with its goroutine, so a file that waits for its upload holds none.
	var encoding errgroup.Group
	encoding.Go(func() error {
		defer c.sealPermits.Release(1)
		defer appender.close()
		processors.LowerThreadPriority()
		return files.EncodeFile(&content, j.segment, func(writer *indexfile.Writer) error { return appender.appendRows(ctx, writer, j.seal.rows) })
	})
	if err := encoding.Wait(); err != nil {
		return err
	}
	j.seal.release(c.retainedBytes, int64(content.Cap()))

	if err := c.sealUploadPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.sealUploadPermits.Release(1)
	ctx, cancel := context.WithTimeout(ctx, j.getTimeout())
	defer cancel()
	err := files.CreateEncodedFile(ctx, j.segment.SegmentID, content.Bytes())
	if err == nil {
		j.countFile(appender)
	}
	return err
}
