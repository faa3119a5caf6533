// Package bulk copies rows between files and a collection.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	maxBatchSize         = 4 << 20
	maxPendingBatchCount = 4
	minRetryDelay        = 100 * time.Millisecond
	// A batch that takes longer than slowBatchDuration would risk its timeout on a link that it shares with more.
	slowBatchDuration = client.DefaultTimeout / (maxPendingBatchCount + 2)
)

var metricsByName = map[client.Metric]vector.Metric{client.L2: vector.L2, client.Cosine: vector.Cosine, client.Dot: vector.Dot}

// Progress is the state of an import or export.
type Progress struct {
	RowCount int64
	// Fraction grows from 0 to about 1.
	Fraction float64
}

// ImportTarget is implemented by *client.Client.
type ImportTarget interface {
	GetProducerID() [16]byte
	CloseProducer(ctx context.Context, collection, collectionID string, producerID [16]byte) error
	RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error)
	GetImportHistory(ctx context.Context, request *veclogv1.GetImportHistoryRequest) (*veclogv1.ImportHistory, error)
	UpdateImportHistory(ctx context.Context, request *veclogv1.UpdateImportHistoryRequest) error
	Count(ctx context.Context, collection string, options ...client.ReadOption) (client.CountResult, error)
	Get(ctx context.Context, collection string, keys []string, options ...client.ReadOption) (client.GetResult, error)
	Scan(ctx context.Context, collection string, query client.ScanQuery, options ...client.ReadOption) (client.ScanResult, error)
	Insert(ctx context.Context, collection string, rows []client.Row, options ...client.WriteOption) (client.WriteResult, error)
}

// ImportOptions configures Import. All callbacks are required.
type ImportOptions struct {
	rowfile.ReadOptions
	// SkipRowCount rows at the start count as written, and all others are written. If it is nil, the rows that earlier imports of
	// the same inputs have written are skipped.
	SkipRowCount *int64
	// UnacknowledgedRows is SkipRows, WriteRows or empty. It decides the rows that an
	// interrupted import may or may not have written. If it is empty, Import fails when it finds one.
	UnacknowledgedRows string
	// AmbiguousRows is the same for the keys whose rows Import cannot relate to those of earlier imports.
	AmbiguousRows string
	// CheckpointDirectory holds the record of written rows. If it is empty, none is kept.
	CheckpointDirectory string
	// CheckpointErr says why there is no CheckpointDirectory. Like an unwritable one, it fails an import without SkipRowCount.
	CheckpointErr error
	// Condition is empty, or the argument of client.WithCondition for every row.
	Condition string
	// ReplacesRows lets a file without keys replace the stored rows whose keys equal its row indexes.
	ReplacesRows bool
	// ReportNotice receives a sentence for the user.
	ReportNotice   func(string)
	ReportProgress func(Progress)
	// ReportRetry receives the retryable error of an attempt. It is called concurrently.
	ReportRetry func(error)
}

// ErrOverloadAfterInterruption is in the error of an import whose insert had lost a response, and was then refused as overloaded
// until its timeout. Another import with a new producer, and without SkipRowCount, can continue.
var ErrOverloadAfterInterruption = errors.New("an overload has outlasted an insert whose response was lost")

// ImportResult counts the rows of an import.
type ImportResult struct {
	WrittenRowCount int64
	// RejectedRowCount of the written rows have changed nothing, because of their version or the condition.
	RejectedRowCount int64
	// SkippedRowCount rows were not written because an earlier import had written them.
	SkippedRowCount int64
}

// batch is the rows of one insert.
type batch struct {
	rows []client.Row
	// indexesByKey has the index of each key's final row, which is its first with the highest version or else its last.
	// checksumsByKey has that row's checksum.
	indexesByKey   map[string]int
	checksumsByKey map[string]uint64
	// replacedEntries holds the checkpoint entries of the other rows.
	replacedEntries []byte
	// rejectedRowCount is complete once done is closed.
	rejectedRowCount int
	size             int
	firstLocation    rowfile.Location
	lastRow          rowfile.Row
	// done is closed after err and duration are set.
	done     chan struct{}
	err      error
	duration time.Duration
}

// addRow requires canReplace.
func (b *batch) addRow(row rowfile.Row) {
	index, isRepeated := b.indexesByKey[row.Key]
	if isRepeated && row.Version != 0 && row.Version <= b.rows[index].Version {
		if b.rejectedRowCount++; row.Checksum != b.checksumsByKey[row.Key] {
			b.replacedEntries = appendEntry(b.replacedEntries, row.Key, row.Checksum)
		}
	} else {
		if isRepeated {
			b.replacedEntries = appendEntry(b.replacedEntries, row.Key, b.checksumsByKey[row.Key])
		}
		b.indexesByKey[row.Key], b.checksumsByKey[row.Key] = len(b.rows), row.Checksum
	}
	b.rows, b.size, b.lastRow = append(b.rows, row.Row), b.size+len(row.Key)+row.Size, row
}

// canReplace reports whether one row has the effect of both row and the batch's rows with its key.
func (b *batch) canReplace(row client.Row, hasCondition bool) bool {
	index, isRepeated := b.indexesByKey[row.Key]
	return !isRepeated || !hasCondition && (row.Version == 0) == (b.rows[index].Version == 0)
}

// listFinalRows returns the final row of each key, so that the batch takes one position for each entry of the checkpoint.
func (b *batch) listFinalRows() []client.Row {
	if len(b.rows) == len(b.checksumsByKey) {
		return b.rows
	}
	var rows []client.Row
	for index, row := range b.rows {
		if b.indexesByKey[row.Key] == index {
			rows = append(rows, row)
		}
	}
	return rows
}

// importer keeps several batches in flight and completes them in file order.
type importer struct {
	schema     *attributeschema.Schema
	target     ImportTarget
	dataset    *rowfile.Dataset
	collection client.Collection
	space      vector.Space
	options    ImportOptions
	// Writing begins after skipRowCount rows of the dataset.
	skipRowCount int64
	// hasSkippedInvalidRow means that only an import with SkipRowCount can continue this one.
	hasSkippedInvalidRow bool
	fingerprints         rowfile.Fingerprints
	header               runHeader
	checkpoint           *checkpoint
	// getFingerprints and getHistory return the results of startPrefetch.
	getFingerprints    func() (rowfile.Fingerprints, error)
	getHistory         func() (*veclogv1.ImportHistory, error)
	hasMetOtherImports bool
	// unregisteredRun is set until the run is added to the import history.
	unregisteredRun *veclogv1.ImportRun
	// hasUnrecordedInput means that the run must be registered even without a row, so that its fingerprints lead to its parents.
	hasUnrecordedInput bool
	// localNames are the checkpoints that the local history had for the inputs at the start.
	localNames []string
	comparison comparison
	// skippedEntries holds the checkpoint entries that recordRow has yet to store.
	skippedEntries    []byte
	hasSkippedEntries bool
	hasSentBatch      bool
	// inferredColumns are the partition columns that had no declared or stored type.
	inferredColumns []string
	// claimedTypes holds the type that this import gives each of them, from its first row with the column.
	claimedTypes map[string]string
	record       *importRecord
	// hasUnfencedWrites is set if the import has ended while a batch may still be in transit.
	hasUnfencedWrites bool
	// keyChecker is set before the first batch, if the import must replace no row.
	keyChecker   *indexKeyChecker
	hasIndexKeys bool

	// filling is nil or has at least one row.
	filling *batch
	// No two pending batches share a key, so the last occurrence in the file wins.
	pending []*batch
	// extraWindowSize is the size beyond maxBatchSize that pending batches may have before the next one waits.
	extraWindowSize int
	readRowCount    int64
	result          ImportResult
	lastWritten     rowfile.Row
	// writeErr is the error of the first batch that failed. No batch is sent after it.
	writeErr           error
	interruptionNotice sync.Once
}

// Import inserts the rows of inputs, which rowfile.OpenDataset describes, except those that an earlier import has written.
// It stops at the first invalid row, after writing every row before it. An error states which rows were written.
// After the end of ctx it waits for the calls in progress, up to the timeout of target.
func Import(ctx context.Context, target ImportTarget, collection client.Collection, inputs []string, options ImportOptions) (ImportResult, error) {
	vectorType, err := vectortype.Parse(string(collection.VectorType))
	if err != nil {
		return ImportResult{}, fmt.Errorf("vector type of collection %q: %w", collection.Name, err)
	}
	schema, err := attributeschema.New(collection.AttributeTypes)
	if err != nil {
		return ImportResult{}, fmt.Errorf("attribute types of collection %q: %w", collection.Name, err)
	}
	options.AcceptsVersions = collection.TombstoneRetention != 0
	dataset, err := rowfile.OpenDataset(ctx, inputs, options.ReadOptions)
	if err != nil {
		return ImportResult{}, err
	}
	if names := dataset.MetadataFiles; len(names) > 0 {
		options.ReportNotice(fmt.Sprintf("Metadata files skipped: %d, such as %q.", len(names), names[:min(len(names), 5)]))
	}
	i := importer{
		target: retryingTarget{target, options.ReportRetry}, dataset: dataset, collection: collection, options: options, schema: schema,
		claimedTypes: map[string]string{},
		space:        vector.Space{Dimension: collection.Dimension, Metric: metricsByName[collection.Metric], Type: vectorType},
	}
	if columns, err := dataset.SelectOuterPartitions(i.isAllowedColumn); err != nil {
		return ImportResult{}, err
	} else if len(columns) > 0 {
		options.ReportNotice(fmt.Sprintf("Directories above the input add the columns %q. To skip them, pass --ignore-columns.", columns))
	}
	if err := dataset.BindPartitionTypes(func(column string) (attributeschema.Type, error) { return i.findColumnType(ctx, column) }); err != nil {
		return ImportResult{}, err
	}
	if options.SkipRowCount != nil {
		i.skipRowCount = *options.SkipRowCount
	}
	prefetchCtx, cancelPrefetch := context.WithCancel(ctx)
	defer cancelPrefetch()
	i.startPrefetch(prefetchCtx)
	err = i.runFenced(ctx, i.writeAllRows)
	if i.result.SkippedRowCount > 0 {
		options.ReportNotice(fmt.Sprintf("Rows skipped: %d, which an earlier import of this input wrote. Any later delete or update of them stays in effect. "+
			"To write every row again, pass --skip-rows 0.", i.result.SkippedRowCount))
	}
	if i.result.RejectedRowCount > 0 {
		options.ReportNotice(fmt.Sprintf("Rows that changed nothing because of their version or the condition: %d.", i.result.RejectedRowCount))
	}
	if err == nil {
		return i.result, i.checkInferredColumns(ctx)
	}
	if dataset.Name != "" {
		err = fmt.Errorf("%s: %w", dataset.Name, err)
	}
	return i.result, err
}

func (i *importer) writeAllRows(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer i.closeCheckpoint()
	if err := i.startCheckpoint(ctx); err != nil {
		return err
	}
	if i.comparison.areAllRowsKnown {
		i.result.SkippedRowCount = int64(len(i.comparison.isRowKnown))
		return i.completeCheckpoint(ctx)
	}
	start := i.comparison.start
	i.readRowCount, i.result.SkippedRowCount = start.RowCount, start.RowCount
	readErr := i.dataset.ReadRows(ctx, start, i.validateRow, func(row rowfile.Row) error { return i.addRow(ctx, row) })
	if i.filling != nil {
		readErr = cmp.Or(readErr, i.sendBatch(ctx))
	}
	for len(i.pending) > 0 && i.writeErr == nil {
		i.completeOldestBatch(ctx)
	}
	if i.readRowCount >= i.skipRowCount {
		readErr = cmp.Or(readErr, i.completeCheckpoint(ctx))
	}
	cancel()
	for _, abandoned := range i.pending {
		<-abandoned.done
	}
	i.hasUnfencedWrites = i.writeErr != nil && i.hasSentBatch
	switch {
	case i.writeErr != nil && !i.hasSentBatch:
		return fmt.Errorf("%w\n%s", i.writeErr, i.describeWrittenRows())
	case i.writeErr != nil:
		return fmt.Errorf("%w\n%s Later rows may have been written too.%s", i.writeErr, i.describeWrittenRows(), i.describeResumption())
	case readErr != nil:
		return fmt.Errorf("%w\n%s%s", readErr, i.describeWrittenRows(), i.describeResumption())
	case i.readRowCount < i.skipRowCount:
		return fmt.Errorf("--skip-rows is %d, but the input has only %d rows", i.skipRowCount, i.readRowCount)
	}
	return nil
}

func (i *importer) describeWrittenRows() string {
	if i.result.WrittenRowCount == 0 {
		return "Rows written: 0."
	}
	return fmt.Sprintf("Rows written: %d, through %s.", i.result.WrittenRowCount, i.lastWritten.Location)
}

func (i *importer) describeResumption() string {
	switch {
	case i.result.WrittenRowCount == 0:
		return ""
	case !i.canContinueFromCheckpoint():
		return fmt.Sprintf(" To continue, repeat the command with --skip-rows %d.", i.skipRowCount+i.result.WrittenRowCount)
	case i.options.SkipRowCount != nil:
		return " To continue, repeat the command without --skip-rows."
	default:
		return " To continue, repeat the command."
	}
}

func (i *importer) canContinueFromCheckpoint() bool {
	return i.checkpoint != nil && !i.hasSkippedInvalidRow && !i.dataset.HasPipe()
}

// isSkipped reports whether the input's row at rowIndex gets no write.
func (i *importer) isSkipped(key string, rowIndex int64) bool {
	return i.getAction(key, rowIndex) != writeRow
}

func (i *importer) addRow(ctx context.Context, row rowfile.Row) error {
	rowIndex := i.readRowCount
	i.readRowCount++
	switch i.getAction(row.Key, rowIndex) {
	case stopAtRow:
		return cmp.Or(i.comparison.readErr, errors.New("the input changed during the import"))
	case skipRow:
		i.result.SkippedRowCount++
		return ctx.Err()
	case recordRow:
		if rowIndex >= i.skipRowCount {
			i.result.SkippedRowCount++
		}
		return cmp.Or(i.recordSkippedRow(row), ctx.Err())
	case writeRow:
	}
	if row.HasIndexKey && !i.hasIndexKeys {
		i.hasIndexKeys = true
		if !i.options.ReplacesRows {
			i.keyChecker = &indexKeyChecker{
				target: i.target, collection: i.collection, schema: i.schema, vectorType: i.space.Type,
				dataset: i.dataset, keyPrefix: i.options.KeyPrefix, isSkipped: i.isSkipped, start: row.FileStart,
			}
			if err := i.keyChecker.checkKeys(ctx); err != nil {
				return err
			}
		}
		i.options.ReportNotice(fmt.Sprintf("The input has no keys, so each row's index is its key, starting with %q.", row.Key))
	}
	if err := checkRow(row); err != nil {
		return err
	}
	if err := i.claimColumnTypes(ctx, row.Row); err != nil {
		return fmt.Errorf("%s: %w", row.Location, err)
	}
	if i.filling != nil && !i.filling.canReplace(row.Row, i.options.Condition != "") {
		if err := i.sendBatch(ctx); err != nil {
			return err
		}
	}
	if i.filling == nil {
		i.filling = &batch{indexesByKey: map[string]int{}, checksumsByKey: map[string]uint64{}, firstLocation: row.Location, done: make(chan struct{})}
	}
	b := i.filling
	if b.addRow(row); b.size >= maxBatchSize || len(b.rows) == client.MaxRowCount {
		return i.sendBatch(ctx)
	}
	return nil
}

// checkRow returns the error of an invalid row.
func checkRow(row rowfile.Row) error {
	if err := shard.ValidateKey(row.Key); err != nil {
		return fmt.Errorf("%s: key: %w", row.Location, err)
	}
	if row.ValidationErr != nil {
		return fmt.Errorf("%s: %w (key %.64q)", row.Location, row.ValidationErr, row.Key)
	}
	return nil
}

// validateRow applies the gateway's checks. The gateway would refuse the row's whole batch, after later
// batches have been sent.
func (i *importer) validateRow(row client.Row) (size int, checksum uint64, err error) {
	if err := i.space.Validate(row.Vector); err != nil {
		if size := len(row.Vector); (size == 2*i.space.Dimension || size == 4*i.space.Dimension) && rowfile.AreBytes(row.Vector) {
			err = fmt.Errorf("%w; %s", err, rowfile.VectorBytesHint)
		}
		return 0, 0, fmt.Errorf("vector: %w", err)
	}
	if row.Version != 0 && !i.options.AcceptsVersions {
		return 0, 0, fmt.Errorf("the row has the version %d, which requires a tombstone_retention, and collection %q has none; "+
			"set one with `veclog collection tombstone-retention`, skip the column with --ignore-columns, or make it an attribute with --version-column=", row.Version, i.collection.Name)
	}
	encoded, err := attributes.EncodeMap(row.Attributes)
	if err == nil {
		_, err = i.schema.BindRow(encoded)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%w; --ignore-columns skips a column", err)
	}
	digest := xxhash.NewWithSeed(xxhash.Sum64(encoded) + row.Version)
	_, _ = digest.Write(cast.Slice[byte](row.Vector)) // Never fails.
	return 4*len(row.Vector) + len(encoded), digest.Sum64(), nil
}

// recordSkippedRow leaves out an invalid row, which has no checksum.
func (i *importer) recordSkippedRow(row rowfile.Row) error {
	if checkRow(row) != nil {
		i.hasSkippedInvalidRow = true
		return nil
	}
	if i.skippedEntries, i.hasSkippedEntries = appendEntry(i.skippedEntries, row.Key, row.Checksum), true; len(i.skippedEntries) < maxBatchSize {
		return nil
	}
	return i.storeSkippedEntries()
}

func (i *importer) storeSkippedEntries() error {
	entries := i.skippedEntries
	i.skippedEntries = nil
	return i.checkpoint.recordSkippedRows(entries)
}

// completeCheckpoint stores what a later import must know of this one, which may have sent no batch.
func (i *importer) completeCheckpoint(ctx context.Context) error {
	if !i.hasSkippedEntries && !i.hasUnrecordedInput {
		return nil
	}
	return i.prepareWrite(ctx)
}

// prepareWrite stores the skipped rows before it registers the run. A repeat would otherwise write those that a kill left unrecorded.
func (i *importer) prepareWrite(ctx context.Context) error {
	if err := i.storeSkippedEntries(); err != nil {
		return err
	}
	if i.unregisteredRun == nil {
		return nil
	}
	var steps errgroup.Group
	steps.Go(func() error { return i.recordBaseline(ctx) })
	steps.Go(func() error { return i.registerRun(ctx) })
	return steps.Wait()
}

// sendBatch fails, and discards the batch, if an earlier one has failed or ctx has ended.
func (i *importer) sendBatch(ctx context.Context) error {
	b := i.filling
	i.filling = nil
	for i.writeErr == nil && len(i.pending) > 0 && (i.isWindowFull() || i.hasPendingKey(b.rows)) {
		i.completeOldestBatch(ctx)
	}
	if err := cmp.Or(i.writeErr, ctx.Err()); err != nil {
		return err
	}
	if i.writeErr = i.prepareWrite(ctx); i.writeErr != nil {
		return i.writeErr
	}
	i.hasSentBatch, i.pending = true, append(i.pending, b)
	go func() {
		startTime := time.Now()
		b.err = i.checkpoint.recordBatch(b, func() (batchOutcome, error) { return i.insertRows(ctx, b) })
		b.duration = time.Since(startTime)
		close(b.done)
	}()
	return nil
}

func (i *importer) isWindowFull() bool {
	pendingSize := 0
	for _, pending := range i.pending {
		pendingSize += pending.size
	}
	return len(i.pending) == maxPendingBatchCount || pendingSize >= maxBatchSize+i.extraWindowSize
}

func (i *importer) hasPendingKey(rows []client.Row) bool {
	for _, pending := range i.pending {
		for _, row := range rows {
			if _, isPending := pending.checksumsByKey[row.Key]; isPending {
				return true
			}
		}
	}
	return false
}

func (i *importer) completeOldestBatch(ctx context.Context) {
	b := i.pending[0]
	i.pending = slices.Delete(i.pending, 0, 1)
	select {
	case <-b.done:
	case <-ctx.Done():
		i.interruptionNotice.Do(func() {
			i.options.ReportNotice("Waiting for the batches in flight, so that a repeat knows their outcome. A second signal ends the import at once.")
		})
	}
	if <-b.done; b.err != nil {
		i.writeErr = fmt.Errorf("write %s to %s: %w", b.firstLocation, b.lastRow.Location, b.err)
		return
	}
	if b.duration < slowBatchDuration {
		i.extraWindowSize = min(i.extraWindowSize+b.size, (maxPendingBatchCount-1)*maxBatchSize)
	} else {
		i.extraWindowSize = 0
	}
	i.result.RejectedRowCount += int64(b.rejectedRowCount)
	i.result.WrittenRowCount, i.lastWritten = i.result.WrittenRowCount+int64(len(b.rows)), b.lastRow
	i.options.ReportProgress(Progress{i.result.WrittenRowCount, b.lastRow.Progress})
}
