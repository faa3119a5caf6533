package bulk

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/disk"
	"github.com/gunnarsen-visual/veclog/internal/rowfile"
)

const (
	maxShardAttemptCount = 5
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
	// ReportRetry receives the error after which a shard is read again.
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
	for shardIndex := range collection.ShardCount {
		readShard := func(handleRows rowsHandler) error {
			return source.ExportShard(ctx, collection.Name, shardIndex, handleRows, client.WithPositions(start.Position))
		}
		err := copyShard(ctx, filepath.Dir(path), options, readShard, func(rows []client.Row) error {
			rowCount += int64(len(rows))
			options.ReportProgress(Progress{rowCount, float64(rowCount) / float64(max(1, start.RowCount))})
			return errors.Join(writer.WriteRows(rows), ctx.Err())
		})
		if err != nil {
			return 0, fmt.Errorf("export shard %d: %w", shardIndex, err)
		}
	}
	if err := errors.Join(writer.Close(), output.Flush()); err != nil {
		return 0, err
	}
	return rowCount, file.CloseAtomicallyReplace()
}

type rowsHandler = func([]client.Row) error

// copyShard passes the rows of the first complete call of readShard to writeRows. It keeps them in a temporary
// file until then, because a shard can exceed memory and an output file cannot take back the rows of a lost view.
func copyShard(ctx context.Context, directory string, options ExportOptions, readShard func(rowsHandler) error, writeRows rowsHandler) error {
	spool, err := disk.CreateUnlinkedFile(directory)
	if err != nil {
		return err
	}
	defer spool.Close()
	for attemptCount := 1; ; attemptCount++ {
		encoder, batchCount := gob.NewEncoder(io.NewOffsetWriter(spool, 0)), 0
		err := readShard(func(rows []client.Row) error {
			batchCount++
			return encoder.Encode(rows)
		})
		if err == nil {
			return replayBatches(gob.NewDecoder(spool), batchCount, writeRows)
		}
		failure, isClientError := errors.AsType[*client.Error](err)
		if !isClientError || !failure.Retryable || attemptCount == maxShardAttemptCount {
			return err
		}
		options.ReportRetry(err)
		if err := waitForRetry(ctx, failure); err != nil {
			return err
		}
	}
}

func replayBatches(decoder *gob.Decoder, batchCount int, writeRows rowsHandler) error {
	for range batchCount {
		var rows []client.Row
		if err := decoder.Decode(&rows); err != nil {
			return err
		}
		if err := writeRows(rows); err != nil {
			return err
		}
	}
	return nil
}
