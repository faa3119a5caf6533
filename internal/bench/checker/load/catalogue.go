package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

const (
	// CatalogueDimension is the dimension of the collection in Config.CatalogueCollection.
	CatalogueDimension = 1

	catalogueKeyCount = 60
	// sharedKey is the one key that all catalogue workers write.
	sharedKey = "shared"
	// maxResendAge stays within the time for which the log recognizes a request_id.
	maxResendAge = 3 * time.Minute
	retryDelay   = 50 * time.Millisecond
)

// catalogueWorker is one sequential client with its own keys. It resends each request until it succeeds, so its
// model predicts every outcome.
type catalogueWorker struct {
	client     *client.Client
	collection string
	name       string
	model      *checker.Catalogue
	// batch is that of new rows. No row enters a batch after its takedown, which an abandoned attempt may still continue.
	batch, stepCount, incrementCount int
	// earlier is an acknowledged write that later writes have probably made outdated.
	earlier *sentWrite
}

type sentWrite struct {
	send        func(context.Context) (client.WriteResult, error)
	sentAt      time.Time
	skippedKeys []string
}

func (s *Session) newCatalogueWorker(collection string) *catalogueWorker {
	return &catalogueWorker{client: s.client, collection: collection, name: "w" + rand.Text()[:8], model: s.NewCatalogue()}
}

// repeatUntilDefinite calls send until it succeeds, fails permanently or ctx ends.
func repeatUntilDefinite[Result any](ctx context.Context, send func(context.Context) (Result, error)) (Result, error) {
	for {
		result, err := send(ctx)
		if failure, _ := errors.AsType[*client.Error](err); failure == nil || !failure.Retryable || wait.Sleep(ctx, retryDelay) != nil {
			return result, err
		}
	}
}

// runStep sends one random request. After an error, the model is invalid.
func (w *catalogueWorker) runStep(ctx context.Context, random *mathrand.Rand) error {
	switch w.stepCount++; random.IntN(11) {
	case 0:
		if err := w.takeDownBatch(ctx, random); err != nil {
			return err
		}
		return w.checkRows(ctx, random)
	case 1:
		return w.checkRows(ctx, random)
	case 2:
		return w.resendEarlierWrite(ctx)
	case 3, 4, 5:
		return w.incrementSharedCounter(ctx)
	case 6:
		return w.checkPages(ctx, random)
	}
	operation := []checker.CatalogueOperation{checker.InsertNewer, checker.InsertNewer, checker.ReplaceWithNewer, checker.UpdateToNewer, checker.DeleteOlder}[random.IntN(5)]
	rows := make([]checker.CatalogueRow, 1+random.IntN(20))
	for index := range rows {
		rows[index] = checker.CatalogueRow{Key: fmt.Sprint(w.name, "-", random.IntN(catalogueKeyCount)), Revision: random.IntN(20), Batch: w.batch, Upload: w.stepCount}
		if operation == checker.DeleteOlder {
			rows[index].Revision = rows[0].Revision
		}
	}
	write, err := w.sendWrite(ctx, operation, rows)
	if err == nil {
		w.model.CheckWrite(operation, rows, write.skippedKeys)
		w.earlier = cmp.Or(w.earlier, write)
	}
	return err
}

func (w *catalogueWorker) sendWrite(ctx context.Context, operation checker.CatalogueOperation, rows []checker.CatalogueRow) (*sentWrite, error) {
	var keys []string
	var inserts []client.Row
	var updates []client.RowUpdate
	for _, row := range rows {
		keys = append(keys, row.Key)
		inserts = append(inserts, client.Row{Key: row.Key, Vector: []float32{float32(row.Upload)}, Attributes: map[string]any{"owner": w.name, "revision": row.Revision, "batch": row.Batch}})
		set := map[string]any{"revision": row.Revision}
		if operation == checker.MoveToBatch {
			set = map[string]any{"batch": row.Batch}
		}
		updates = append(updates, client.RowUpdate{Key: row.Key, Set: set})
	}
	requestID, isNewer := client.WithRequestID(rand.Text()), client.WithCondition("attributes.revision < new.revision")
	write := &sentWrite{sentAt: time.Now(), send: func(ctx context.Context) (client.WriteResult, error) {
		switch operation {
		case checker.InsertNewer:
			return w.client.Insert(ctx, w.collection, inserts, requestID, isNewer)
		case checker.ReplaceWithNewer:
			return w.client.Insert(ctx, w.collection, inserts, requestID, isNewer, client.WithMustExist())
		case checker.UpdateToNewer:
			return w.client.Update(ctx, w.collection, updates, requestID, isNewer)
		case checker.DeleteOlder:
			return w.client.Delete(ctx, w.collection, keys, requestID, client.WithCondition(fmt.Sprint("attributes.revision < ", rows[0].Revision)))
		default:
			return w.client.Update(ctx, w.collection, updates, requestID)
		}
	}}
	result, err := repeatUntilDefinite(ctx, write.send)
	write.skippedKeys = result.SkippedKeys
	return write, err
}

func (w *catalogueWorker) resendEarlierWrite(ctx context.Context) error {
	write := w.earlier
	if w.earlier = nil; write == nil || time.Since(write.sentAt) > maxResendAge {
		return nil
	}
	result, err := repeatUntilDefinite(ctx, write.send)
	if err == nil {
		w.model.CheckSkippedKeys("a resent write", write.skippedKeys, result.SkippedKeys)
	}
	return err
}

// incrementSharedCounter is skipped if another worker's update has undone the previous increment, or if a retry is evaluated again.
func (w *catalogueWorker) incrementSharedCounter(ctx context.Context) error {
	if w.incrementCount == 0 {
		_, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.WriteResult, error) {
			return w.client.Insert(ctx, w.collection, []client.Row{{Key: sharedKey, Vector: []float32{0}}}, client.WithCondition("false"))
		})
		if err != nil {
			return err
		}
	}
	w.incrementCount++
	rows, requestID := []client.RowUpdate{{Key: sharedKey, Set: map[string]any{w.name: w.incrementCount}}}, client.WithRequestID(rand.Text())
	condition := client.WithCondition(fmt.Sprintf("new.%s == (has(attributes.%[1]s) ? attributes.%[1]s + 1.0 : 1.0)", w.name))
	result, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.WriteResult, error) {
		return w.client.Update(ctx, w.collection, rows, requestID, condition)
	})
	if err == nil {
		w.model.CheckSkippedKeys("an increment of a shared key's attribute", nil, result.SkippedKeys)
	}
	return err
}

func (w *catalogueWorker) formatBatchFilter(batch int) string {
	return fmt.Sprintf("attributes.owner == %q && attributes.batch == %d", w.name, batch)
}

// takeDownBatch deletes the current batch by filter, while an update rewrites some of its rows and moves others to the next batch.
func (w *catalogueWorker) takeDownBatch(ctx context.Context, random *mathrand.Rand) error {
	takedown := checker.Takedown{Batch: w.batch}
	for _, key := range w.model.ListBatch(w.batch) {
		if random.IntN(4) > 0 {
			takedown.Moves = append(takedown.Moves, checker.CatalogueRow{Key: key, Batch: w.batch + random.IntN(2)})
		}
	}
	w.batch++
	var mover errgroup.Group
	if delay := time.Duration(random.Int64N(int64(5 * time.Millisecond))); len(takedown.Moves) > 0 {
		mover.Go(func() error {
			time.Sleep(delay)
			write, err := w.sendWrite(ctx, checker.MoveToBatch, takedown.Moves)
			takedown.SkippedKeys = write.skippedKeys
			return err
		})
	}
	result, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.WriteResult, error) {
		return w.client.DeleteByFilter(ctx, w.collection, w.formatBatchFilter(takedown.Batch), client.WithFailureObserver(func(*client.Error) { takedown.IsRepeated = true }))
	})
	if err = cmp.Or(mover.Wait(), err); err == nil {
		takedown.DeletedCount = int(result.DeletedCount)
		w.model.CheckTakedown(takedown)
	}
	return err
}

// checkRows relies on the client's tokens, so it also checks those of skipped writes and of deletes by filter.
func (w *catalogueWorker) checkRows(ctx context.Context, random *mathrand.Rand) error {
	var rows []checker.CatalogueRow
	query := client.ScanQuery{Filter: fmt.Sprintf("attributes.owner == %q", w.name), Limit: 1 + random.IntN(catalogueKeyCount), IncludeVector: true}
	for hasMore := true; hasMore; hasMore = query.Cursor != "" {
		page, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.ScanResult, error) { return w.client.Scan(ctx, w.collection, query) })
		if err != nil {
			return err
		}
		query.Cursor = page.NextCursor
		for _, row := range page.Rows {
			revision, _ := row.Attributes["revision"].(float64)
			batch, _ := row.Attributes["batch"].(float64)
			rows = append(rows, checker.CatalogueRow{Key: row.Key, Revision: int(revision), Batch: int(batch), Upload: int(row.Vector[0])})
		}
	}
	counted, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.CountResult, error) {
		return w.client.CountByFilter(ctx, w.collection, w.formatBatchFilter(w.batch))
	})
	if err == nil {
		w.model.CheckRows(rows, w.batch, int(counted.RowCount))
	}
	return err
}
