package bulk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

const (
	maxShardAttemptCount = 5
	maxPendingShardCount = 8
	outputBufferSize     = 1 << 20
)

// ShardExporter is implemented by *client.Client.
type ShardExporter interface {
	Count(ctx context.Context, collection string, options ...client.ReadOption) (client.CountResult, error)
	ExportShard(ctx context.Context, collection string, shardIndex int, handleRows func([]client.Row) error, options ...client.ReadOption) error
}

// ExportOptions configures ExportFile. Both callbacks are required.
type ExportOptions struct {
	ReportProgress func(Progress)
	// ReportRetry receives the error after which a shard is read again. It is called concurrently.
	ReportRetry func(error)
}

// ExportFile writes one consistent view of each shard to path and returns the number of rows. Each view
// includes every write acknowledged before the call. The file appears only once it is complete.
func ExportFile(ctx context.Context, source ShardExporter, collection client.Collection, path string, options ExportOptions) (rowCount int64, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Cleanup() }()
	output := bufio.NewWriterSize(file, outputBufferSize)
	writer, err := rowfile.NewWriter(output, path, collection.Dimension)
	if err != nil {
		return 0, err
	}
	// The position also holds the collection ID, so the export fails if the name passes to a new collection.
	start, err := source.Count(ctx, collection.Name, client.WithStrongConsistency())
	if err != nil {
		return 0, err
	}
	reader := shardReader{source, collection, start.Position, filepath.Dir(path), options.ReportRetry}
	err = reader.readAllShards(ctx, func(rows []client.Row) error {
		rowCount += int64(len(rows))
		options.ReportProgress(Progress{rowCount, float64(rowCount) / float64(max(1, start.RowCount))})
		return errors.Join(writer.WriteRows(rows), ctx.Err())
	})
	if err != nil {
		return 0, err
	}
	if err := errors.Join(writer.Close(), output.Flush()); err != nil {
		return 0, err
	}
	return rowCount, file.CloseAtomicallyReplace()
}

type rowsHandler = func([]client.Row) error

type shardReader struct {
	source         ShardExporter
	collection     client.Collection
	position       string
	spoolDirectory string
	reportRetry    func(error)
}

// pendingShard is a shard that is being read. Its spool belongs to the reading goroutine until done is closed.
type pendingShard struct {
	spool spool
	err   error
	done  chan struct{}
}

// readAllShards calls handleRows serially and in shard order, while it reads the following shards.
func (r shardReader) readAllShards(ctx context.Context, handleRows rowsHandler) error {
	ctx, cancel := context.WithCancel(ctx)
	var pending []*pendingShard
	defer func() {
		cancel()
		for _, abandoned := range pending {
			<-abandoned.done
			abandoned.spool.discardRows()
		}
	}()
	for shardIndex := range r.collection.ShardCount {
		for len(pending) < min(maxPendingShardCount, r.collection.ShardCount-shardIndex) {
			pending = append(pending, r.startShard(ctx, shardIndex+len(pending)))
		}
		oldest := pending[0]
		if <-oldest.done; oldest.err == nil {
			oldest.err = oldest.spool.replayRows(handleRows)
		}
		if oldest.err != nil {
			return fmt.Errorf("export shard %d: %w", shardIndex, oldest.err)
		}
		oldest.spool.discardRows()
		pending = pending[1:]
	}
	return nil
}

func (r shardReader) startShard(ctx context.Context, shardIndex int) *pendingShard {
	started := &pendingShard{spool: spool{directory: r.spoolDirectory}, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		started.err = r.readShard(ctx, shardIndex, &started.spool)
	}()
	return started
}

// readShard leaves the rows of the first complete view in output.
func (r shardReader) readShard(ctx context.Context, shardIndex int, output *spool) error {
	for attemptCount := 1; ; attemptCount++ {
		err := r.source.ExportShard(ctx, r.collection.Name, shardIndex, output.appendRows, client.WithPositions(r.position))
		failure, isClientError := errors.AsType[*client.Error](err)
		if !isClientError || !failure.Retryable || attemptCount == maxShardAttemptCount {
			return err
		}
		output.discardRows()
		r.reportRetry(err)
		if err := waitForRetry(ctx, failure); err != nil {
			return err
		}
	}
}
