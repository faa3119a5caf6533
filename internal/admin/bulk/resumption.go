package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

var errLookupComplete = errors.New("the lookup needs no further row")

// inputRow is a row's key and position in the dataset.
type inputRow struct {
	key       string
	index     int64
	fileStart rowfile.Position
}

// loadCheckpoint skips the rows of an interrupted import, up to the first whose key has been deleted since.
func (i *importer) loadCheckpoint(ctx context.Context) error {
	saved := i.checkpoint.load(ctx)
	if saved.RowCount == 0 {
		return nil
	}
	i.options.ReportNotice(fmt.Sprintf("Looking up the %d rows of an interrupted import.", saved.RowCount))
	missing, err := i.findFirstMissingRow(ctx, saved.RowCount)
	if err != nil {
		return fmt.Errorf("look up the rows of an interrupted import: %w; to continue without that check, pass --skip-rows %d", err, saved.RowCount)
	}
	i.start, i.skipRowCount, i.inheritedSentFileCount = saved.FileStart, saved.RowCount, saved.SentFileCount
	if missing != nil {
		i.start, i.skipRowCount = missing.fileStart, missing.index
		i.options.ReportNotice(fmt.Sprintf("The key %.64q is no longer stored, so its row and all later ones are written again.", missing.key))
		if saved.FileStart.HasKeys {
			// Those later rows may have replaced rows that are skipped.
			i.inheritedSentFileCount = max(saved.SentFileCount, saved.FileStart.FileIndex+1)
		}
	}
	if i.skipRowCount > 0 {
		i.options.ReportNotice(fmt.Sprintf("Continuing an interrupted import after its first %d rows. To start again, pass --skip-rows 0.", i.skipRowCount))
	}
	return nil
}

// findFirstMissingRow returns nil if the keys of the dataset's first rowCount rows are all stored.
func (i *importer) findFirstMissingRow(ctx context.Context, rowCount int64) (first *inputRow, _ error) {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxPendingBatchCount)
	var mutex sync.Mutex
	var batch []inputRow
	var readRowCount int64
	readErr := i.dataset.ReadKeys(ctx, func(row rowfile.Row) error {
		batch = append(batch, inputRow{row.Key, readRowCount, row.FileStart})
		if readRowCount++; readRowCount < rowCount && len(batch) < getLookupRowCount(i.collection) {
			return nil
		}
		rows := batch
		batch = nil
		lookups.Go(func() error {
			missing, err := i.findMissingRow(ctx, rows)
			mutex.Lock()
			defer mutex.Unlock()
			if missing != nil && (first == nil || missing.index < first.index) {
				first = missing
			}
			return err
		})
		mutex.Lock()
		defer mutex.Unlock()
		if first != nil || readRowCount == rowCount {
			return errLookupComplete
		}
		return nil
	})
	switch err := lookups.Wait(); {
	case err != nil || errors.Is(readErr, errLookupComplete):
		return first, err
	case readErr != nil:
		return nil, readErr
	default:
		return nil, fmt.Errorf("the input has only %d rows", readRowCount)
	}
}

// findMissingRow returns the first of rows whose key is not stored, or nil.
func (i *importer) findMissingRow(ctx context.Context, rows []inputRow) (*inputRow, error) {
	keys := make([]string, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	stored, err := i.target.GetWithoutVectors(ctx, i.collection.Name, keys, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
	isStored := make(map[string]bool, len(stored.Rows))
	for _, row := range stored.Rows {
		isStored[row.Key] = true
	}
	if index := slices.IndexFunc(keys, func(key string) bool { return !isStored[key] }); index >= 0 && err == nil {
		return &rows[index], nil
	}
	return nil, err
}
