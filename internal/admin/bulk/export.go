package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

const (
	maxShardAttemptCount = 5
	maxPendingShardCount = 8
)

// ShardExporter is implemented by *client.Client.
type ShardExporter interface {
	ScanPages(ctx context.Context, collection string, query client.ScanQuery, options ...client.ReadOption) iter.Seq2[client.ScanResult, error]
	CountByFilter(ctx context.Context, collection, filter string, options ...client.ReadOption) (client.CountResult, error)
	ExportShard(ctx context.Context, collection string, shardIndex int, handleRows func([]client.Row) error, options ...client.ReadOption) error
}

// ExportOptions configures Export. All callbacks are required.
type ExportOptions struct {
	// Format is an extension without its first dot. It defaults to that of a file, and to Parquet in a directory.
	Format string
	// MaxPartSize is the number of bytes of keys, vectors and attributes after which a part file in a directory ends.
	MaxPartSize int64
	// Filter is a CEL expression that selects the rows. With one, the export is a scan instead of a view of each shard.
	Filter         string
	ReportProgress func(Progress)
	// ReportNotice receives a sentence for the user.
	ReportNotice func(string)
	// ReportRetry receives the error after which a shard is read again. It is called concurrently.
	ReportRetry func(error)
	// heartbeatInterval is defaultHeartbeatInterval if it is zero.
	heartbeatInterval time.Duration
}

// Export writes one consistent view of each shard to a file or directory, local or in S3, and returns the number of
// rows. Each view includes every write acknowledged before the call. An incomplete export cannot be imported.
func Export(ctx context.Context, source ShardExporter, collection client.Collection, location string, options ExportOptions) (rowCount int64, err error) {
	output := rowOutput{dimension: collection.Dimension, hasVersions: collection.TombstoneRetention != 0, format: options.Format, maxPartSize: options.MaxPartSize}
	output.heartbeatInterval = cmp.Or(options.heartbeatInterval, defaultHeartbeatInterval)
	schema, err := attributeschema.New(collection.AttributeTypes)
	if err != nil {
		return 0, fmt.Errorf("attribute types of collection %q: %w", collection.Name, err)
	}
	if output.destination, err = openDestination(location); err != nil {
		return 0, err
	}
	if output.isDirectory() {
		output.format = cmp.Or(output.format, "parquet")
	}
	// An invalid format or collection fails before the first file is created.
	if _, err := output.newWriter(io.Discard, output.path); err != nil {
		return 0, fmt.Errorf("%w; for part files, end the destination with a slash and select their format with --format", err)
	}
	// With the ID, the export stays on its collection or fails if the name passes to another one.
	start, err := source.CountByFilter(ctx, collection.Name, options.Filter, client.WithStrongConsistency(), client.WithExpectedID(collection.ID))
	if err != nil {
		return 0, err
	}
	reader := shardReader{source, collection, start.Position, output.spoolDirectory, options.ReportRetry}
	readRows := reader.readAllShards
	if options.Filter != "" {
		readRows = func(ctx context.Context, handleRows rowsHandler) error {
			return reader.scanRows(ctx, options.Filter, handleRows)
		}
	}
	if output.hasVersions {
		options.ReportNotice("The export has the versions of the live rows, but omits tombstones. After an import into another collection, " +
			"a late write can insert a deleted key again. A snapshot, a backup and a mirror keep the tombstones.")
	}
	var omissionNotice sync.Once
	err = output.writeRows(ctx, func(ctx context.Context, handleRows rowsHandler) error {
		return readRows(ctx, func(rows []client.Row) error {
			for index, row := range rows {
				if row.Version != 0 && !output.hasVersions {
					rows[index].Version = 0
					omissionNotice.Do(func() {
						options.ReportNotice("The export omits the rows' versions, because the collection no longer has a tombstone_retention.")
					})
				}
				schema.NestDeclaredPaths(row.Attributes)
			}
			rowCount += int64(len(rows))
			options.ReportProgress(Progress{rowCount, float64(rowCount) / float64(max(1, start.RowCount))})
			return handleRows(rows)
		})
	})
	return rowCount, err
}

type rowsHandler = func([]client.Row) error

type shardReader struct {
	source         ShardExporter
	collection     client.Collection
	position       string
	spoolDirectory string
	reportRetry    func(error)
}

func (r shardReader) scanRows(ctx context.Context, filter string, handleRows rowsHandler) error {
	for page, err := range r.source.ScanPages(ctx, r.collection.Name, client.ScanQuery{Filter: filter, IncludeVector: true}, client.WithPositions(r.position), client.WithExpectedID(r.collection.ID)) {
		if err == nil && len(page.Rows) > 0 {
			err = handleRows(page.Rows)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	attemptCount := 0
	policy := newRetryPolicy(func(failure *client.Error) bool { return failure.Retryable && attemptCount < maxShardAttemptCount })
	policy.ReportFailure = func(err error, _ int) {
		output.discardRows()
		r.reportRetry(err)
	}
	return policy.Run(ctx, func(ctx context.Context) error {
		attemptCount++
		return r.source.ExportShard(ctx, r.collection.Name, shardIndex, output.appendRows, client.WithPositions(r.position), client.WithExpectedID(r.collection.ID))
	})
}
