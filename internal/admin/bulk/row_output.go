package bulk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	outputBufferSize = 1 << 20
	// maxOpenPartCount parts are completed and uploaded at once.
	maxOpenPartCount = 4
	// attributeValueSize is the size of a number.
	attributeValueSize = 8
)

// rowsProducer calls handleRows serially with all rows of an export.
type rowsProducer = func(ctx context.Context, handleRows rowsHandler) error

// rowOutput writes the rows of an export to its destination.
type rowOutput struct {
	destination
	dimension   int
	hasVersions bool
	// format is the extension of the files, without its first dot, or empty for that of destination.path.
	format            string
	maxPartSize       int64
	heartbeatInterval time.Duration
}

func (o rowOutput) writeRows(ctx context.Context, produceRows rowsProducer) error {
	if !o.isDirectory() {
		o.maxPartSize = math.MaxInt64
		// The second check covers an object that was created during the export.
		err := o.checkAbsent(ctx)
		if err == nil {
			err = o.writeParts(ctx, func(ctx context.Context, handleRows rowsHandler) error {
				if err := produceRows(ctx, handleRows); err != nil {
					return err
				}
				return o.checkAbsent(ctx)
			}, func(int) string { return o.path })
		}
		if errors.Is(err, objectstore.ErrExists) {
			return fmt.Errorf("object %q exists, and an export does not replace objects", o.path)
		}
		return err
	}
	directory, err := claimDirectory(ctx, o.destination, o.heartbeatInterval)
	if err != nil {
		return err
	}
	defer directory.startHeartbeats(ctx, o.heartbeatInterval)()
	o.store = directory
	manifest := rowfile.ExportManifest{NameSuffix: directory.partSuffix + "." + o.format}
	if err := o.writeParts(ctx, produceRows, func(index int) string {
		manifest.PartCount++
		return o.path + manifest.FormatPartName(index)
	}); err != nil {
		return err
	}
	return directory.markComplete(ctx, manifest)
}

// writeParts starts a new part whenever one has maxPartSize bytes of keys, vectors and attributes. It writes at least one.
func (o rowOutput) writeParts(ctx context.Context, produceRows rowsProducer, getPartKey func(index int) string) error {
	// A failure stops the encoders, but no upload. A canceled one can be stored later, which a repeat would take for a running export.
	uploadCtx := ctx
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var writers errgroup.Group
	writers.SetLimit(maxOpenPartCount)
	var batches chan []client.Row
	var partCount int
	var partSize int64
	startPart := func() {
		key, partBatches := getPartKey(partCount), make(chan []client.Row, maxMemoryBatchCount)
		batches, partCount, partSize = partBatches, partCount+1, 0
		writers.Go(func() error {
			err := o.store.Create(uploadCtx, key, func(output io.Writer) error { return o.encodeRows(ctx, output, key, partBatches) })
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	startPart()
	if err := produceRows(ctx, func(rows []client.Row) error {
		if partSize >= o.maxPartSize {
			close(batches)
			startPart()
		}
		for _, row := range rows {
			partSize += int64(rowfile.EstimateRowSize(row, attributeValueSize))
		}
		select {
		case batches <- rows:
		case <-ctx.Done():
		}
		return ctx.Err()
	}); err != nil {
		// The open part's channel stays open, so that the part is never stored.
		cancel(err)
		_ = writers.Wait()
		return context.Cause(ctx)
	}
	close(batches)
	if writers.Wait() != nil {
		return context.Cause(ctx)
	}
	return nil
}

// limitedWriter fails as soon as a file is too large for its store, instead of at its upload. A maxSize of 0 is no limit.
type limitedWriter struct {
	output        io.Writer
	maxSize, size int64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.size += int64(len(data)); w.maxSize > 0 && w.size > w.maxSize {
		return 0, fmt.Errorf("a file exceeds the %d bytes that S3 accepts in one upload; end the destination with a slash, and keep --part-size at 512MiB or less", w.maxSize)
	}
	return w.output.Write(data)
}

func (o rowOutput) newWriter(output io.Writer, key string) (rowfile.Writer, error) {
	if o.format != "" {
		key = "." + o.format
	}
	return rowfile.NewWriter(output, key, o.dimension, o.hasVersions)
}

func (o rowOutput) encodeRows(ctx context.Context, output io.Writer, key string, batches <-chan []client.Row) error {
	buffered := bufio.NewWriterSize(&limitedWriter{output, o.maxFileSize, 0}, outputBufferSize)
	writer, err := o.newWriter(buffered, key)
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case rows, isOpen := <-batches:
			if !isOpen {
				return errors.Join(writer.Close(), buffered.Flush())
			}
			err = writer.WriteRows(rows)
		}
	}
	return err
}
