package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

// The further operations of a marketplace run. A fullScan has all pages of a scan without concurrent writes.
const (
	hybridSearch Operation = "hybrid-search"
	orderedScan  Operation = "ordered-scan"
	fullScan     Operation = "full-scan"
)

const (
	ownVectorKind      = "own vector"
	marketplaceName    = "photos"
	marketplaceTimeout = 3 * time.Second // of a read
)

type marketplaceConfig struct {
	dimension, preloadRowCount, maxShootSize   int
	metric                                     client.Metric
	rowsPerSecond, readerCount, readsPerSecond int
	// One in rankedSearchPeriod approximate searches is compared with the whole ranking.
	rankedSearchPeriod int
}

// observedRow is a row, a hit or a change of a response.
type observedRow struct {
	key               string
	attributeHash     uint64
	vectorHash        uint32
	distance, score   float64
	version, position uint64
	isDeleted         bool
}

func observeRow(row client.Row) observedRow {
	return observedRow{key: row.Key, attributeHash: hashAttributes(row.Attributes), vectorHash: hashVector(row.Vector), version: row.Version}
}

// marketplaceCall is a call with the parts of its request and response that an Event lacks.
type marketplaceCall struct {
	Event
	// photos holds the rows of an insert.
	photos []*photo
	// rowVersion is the version of all rows of a write, or 0.
	rowVersion uint64
	// mirroredRows is nil, or the result of a get of the keys of an insert from the mirror's target, once its lag has covered that.
	mirroredRows map[string]observedRow

	filter photoFilter
	words  []int
	query  client.Query
	// queryKind tells where the vector of query comes from. sourcePhoto is the row that has that vector or nearly so, if any.
	queryKind   string
	sourcePhoto *photo
	squaredNorm float64
	count       client.CountQuery
	scan        client.ScanQuery
	// previousPage is the call that returned the cursor of scan.
	previousPage *marketplaceCall

	rows    []observedRow
	facets  []client.Facet
	methods []string
}

// marketplaceRecorder sends the calls of a stock photo site through the Go client, and records them.
type marketplaceRecorder struct {
	config    marketplaceConfig
	seed      uint64
	startTime time.Time
	// usesVersions is set late, because versions change the path of every write.
	usesVersions, isStopping           atomic.Bool
	newestTopic, keyCount, lastWriteID atomic.Int64

	mutex sync.Mutex
	calls []*marketplaceCall
	// inserts holds the successful inserts.
	inserts []*marketplaceCall
}

// marketplaceWorker makes one call at a time.
type marketplaceWorker struct {
	*marketplaceRecorder
	photoSource
	api *client.Client
	// lateWrites holds writes with versions that are still to be delivered, or to be delivered again.
	lateWrites []marketplaceCall
}

func (r *marketplaceRecorder) newWorker(api *client.Client, index int) *marketplaceWorker {
	source := photoSource{vectors: synthetic.New(r.seed, r.config.dimension), config: r.config, random: rand.New(rand.NewPCG(r.seed, uint64(index)+1))}
	return &marketplaceWorker{marketplaceRecorder: r, photoSource: source, api: api}
}

// recordCall runs send, which sets the response of call. It returns the error of send.
func (r *marketplaceRecorder) recordCall(call *marketplaceCall, send func() error) error {
	call.Transport, call.Start = "go", time.Since(r.startTime)
	err := send()
	call.End = time.Since(r.startTime)
	if err != nil {
		failure, _ := errors.AsType[*client.Error](err)
		call.Response.Failure = &Failure{Message: err.Error(), IsRetryable: failure != nil && failure.Retryable}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.calls = append(r.calls, call); err == nil && call.Request.Operation == Insert {
		r.inserts = append(r.inserts, call)
	}
	return err
}

// runPaced calls step, which returns its number of units, until the load stops. It does not make up for more than a second of delay.
func (r *marketplaceRecorder) runPaced(unitsPerSecond float64, step func() (int, error)) error {
	for next := time.Now(); !r.isStopping.Load(); time.Sleep(time.Until(next)) {
		count, err := step()
		if err != nil {
			return err
		}
		if next = next.Add(time.Duration(float64(count) / unitsPerSecond * float64(time.Second))); time.Since(next) > time.Second {
			next = time.Now().Add(-time.Second)
		}
	}
	return nil
}

func (w *marketplaceWorker) generateWrite(operation Operation, keys []string) marketplaceCall {
	write := marketplaceCall{Event: Event{Request: Request{Operation: operation, Keys: keys, Version: int(w.lastWriteID.Add(1)), SetName: labelA}}}
	for _, key := range keys {
		if operation == Insert {
			write.photos = append(write.photos, w.generatePhoto(key, write.Request.Version, int(w.newestTopic.Load())))
		}
	}
	return write
}

func (w *marketplaceWorker) allocateKeys(count int) (keys []string) {
	for end := int(w.keyCount.Add(int64(count))); len(keys) < count; {
		keys = append(keys, formatPhotoKey(end-count+len(keys)))
	}
	return keys
}

// drawKeys favors the first keys, which are the lowest ties of a keyword search, and the newest ones.
func (w *marketplaceWorker) drawKeys() (keys []string) {
	limit := int(w.keyCount.Load())
	for range 1 + w.drawSkewed(40) {
		key := formatPhotoKey([]int{w.drawSkewed(limit), limit - 1 - w.drawSkewed(limit), w.random.IntN(limit)}[w.random.IntN(3)])
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// sendRandomWrite returns the number of rows that it has sent.
func (w *marketplaceWorker) sendRandomWrite(ctx context.Context) (int, error) {
	var write marketplaceCall
	switch draw := w.random.IntN(20); {
	case draw < 2 && len(w.lateWrites) > 0:
		write, w.lateWrites = w.lateWrites[0], w.lateWrites[1:]
		write.Request.Version = int(w.lastWriteID.Add(1))
		return len(write.Request.Keys), w.sendWrite(ctx, write)
	case draw < 6:
		write = w.generateWrite([]Operation{Insert, Insert, Delete, Update}[w.random.IntN(4)], w.drawKeys())
	case draw < 10:
		write = w.generateWrite(Insert, w.allocateKeys(100))
	default:
		write = w.generateWrite(Insert, w.allocateKeys(1))
	}
	if w.usesVersions.Load() && write.Request.Operation != Update && w.random.IntN(4) > 0 {
		if write.rowVersion = uint64(write.Request.Version); w.random.IntN(7) == 0 {
			if w.lateWrites = append(w.lateWrites, write); w.random.IntN(2) == 0 {
				return 0, nil
			}
		}
	}
	return len(write.Request.Keys), w.sendWrite(ctx, write)
}

// sendWrite fails unless the client's retries outlast every fault, so each write of a history has a known outcome.
func (w *marketplaceWorker) sendWrite(ctx context.Context, write marketplaceCall) error {
	request := &write.Request
	var rows []client.Row
	var updates []client.RowUpdate
	for _, photo := range write.photos {
		rows = append(rows, client.Row{Key: photo.key, Vector: photo.vector, Attributes: photo.buildAttributes(), Version: write.rowVersion})
	}
	for _, key := range request.Keys {
		if request.Operation == Update {
			updates = append(updates, client.RowUpdate{Key: key, Set: map[string]any{"update_id": request.Version, "category": formatCategory(getUpdatedCategory(request.Version))}})
		}
	}
	return w.recordCall(&write, func() (err error) {
		var result client.WriteResult
		switch {
		case request.Operation == Insert:
			result, err = w.api.Insert(ctx, marketplaceName, rows)
		case request.Operation == Update:
			result, err = w.api.Update(ctx, marketplaceName, updates)
		case write.rowVersion == 0:
			result, err = w.api.Delete(ctx, marketplaceName, request.Keys)
		default:
			result, err = w.api.Delete(ctx, marketplaceName, request.Keys, client.WithVersions(slices.Repeat([]uint64{write.rowVersion}, len(request.Keys))...))
		}
		write.Response = Response{Token: result.Position, SkippedKeys: result.SkippedKeys}
		return err
	})
}

// drawPhoto returns a row of an acknowledged insert, which is often a recent one, and the token of that insert.
func (w *marketplaceWorker) drawPhoto() (_ *photo, token string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	insert := w.inserts[len(w.inserts)-1-w.drawSkewed(len(w.inserts))]
	if w.random.IntN(2) == 0 {
		// The first inserts are large, so this favors them.
		insert = w.inserts[w.drawSkewed(len(w.inserts))]
	}
	return insert.photos[w.random.IntN(len(insert.photos))], insert.Response.Token
}

// sendRandomRead sends a read, and sometimes its further pages. The checker judges their errors.
func (w *marketplaceWorker) sendRandomRead(ctx context.Context) (int, error) {
	example, token := w.drawPhoto()
	operations := append(slices.Repeat([]Operation{Search}, 14), TextSearch, TextSearch, hybridSearch, Count, orderedScan, Get)
	read := &marketplaceCall{filter: w.generateFilter(example)}
	read.Request = Request{Operation: operations[w.random.IntN(len(operations))], IsStrong: w.random.IntN(10) == 0}
	if w.random.IntN(3) == 0 {
		read.Request.Tokens = []string{token}
	}
	w.setReadFields(read, example)
	for callCount := 1; ; callCount++ {
		if read = w.sendRead(ctx, read); read == nil || w.random.IntN(4) > 0 {
			return callCount, nil
		}
	}
}

func (w *marketplaceWorker) setReadFields(read *marketplaceCall, example *photo) {
	operation, filter := read.Request.Operation, read.filter.formatExpression()
	read.query = client.Query{Filter: filter, TopK: []int{10, 10, 10, 10, 1, 60}[w.random.IntN(6)], Profile: true}
	if operation == TextSearch || operation == hybridSearch || operation == Count && w.random.IntN(2) == 0 {
		// The ranking of one word does not depend on the statistics, so the checker knows that half of a hybrid search.
		for _, word := range example.keywords[:min(len(example.keywords), 1+w.random.IntN(2)*w.random.IntN(3))] {
			if operation != hybridSearch || read.words == nil {
				read.words = append(read.words, word)
			}
		}
		read.Request.RequiresAllWords = w.random.IntN(3) == 0
		read.query.Text, read.query.TextOperator = strings.Join(formatAll(read.words, formatKeyword), " "), read.Request.formatTextOperator()
	}
	switch operation {
	case Search, hybridSearch:
		w.setQueryVector(read, example)
		if read.query.Exact = w.random.IntN(40) == 0; operation == hybridSearch {
			read.query.CandidateCount = []int{60, 200, 1000}[w.random.IntN(3)]
		} else if w.random.IntN(15) == 0 {
			read.query.GroupBy, read.query.GroupSize = "shoot", 1+w.random.IntN(2)
		}
	case Count:
		read.count = client.CountQuery{Filter: filter, Text: read.query.Text, TextOperator: read.query.TextOperator}
		if read.count.Facets = [][]string{nil, {"category"}, {"keywords"}, {"contributor", "category"}}[w.random.IntN(4)]; read.count.Facets != nil {
			read.count.FacetLimit = 1 + w.drawSkewed(100)
		}
	case orderedScan:
		read.scan = client.ScanQuery{Filter: filter, Limit: 1 + w.drawSkewed(100), Descending: w.random.IntN(2) == 0}
		read.scan.OrderBy = []string{"created", "created", "contributor"}[w.random.IntN(3)]
	case Get:
		read.Request.Keys = w.drawKeys()
	}
}

func (w *marketplaceWorker) setQueryVector(read *marketplaceCall, example *photo) {
	switch topic := w.drawTopic(int(w.newestTopic.Load())); w.random.IntN(7) {
	case 0:
		read.queryKind, read.query.Vector, read.sourcePhoto = ownVectorKind, example.vector, example
	case 1, 2:
		read.queryKind, read.query.Vector, read.sourcePhoto = "near-duplicate", w.addNoise(example.vector, 0.05), example
	default:
		if read.queryKind, read.query.Vector = "trained topic", w.generateQuery(topic); topic >= trainedTopicCount {
			read.queryKind = "new topic"
		}
	}
	read.squaredNorm = computeDotProduct(read.query.Vector, read.query.Vector)
}

// sendRead returns the call for the next page, if there is one.
func (w *marketplaceWorker) sendRead(ctx context.Context, read *marketplaceCall) (nextPage *marketplaceCall) {
	ctx, cancel := context.WithTimeout(ctx, marketplaceTimeout)
	defer cancel()
	next, options := *read, read.buildReadOptions()
	err := w.recordCall(read, func() error {
		switch read.Request.Operation {
		case Count:
			result, err := w.api.CountByQuery(ctx, marketplaceName, read.count, options...)
			read.Response, read.facets = Response{Token: result.Position, RowCount: int(result.RowCount)}, result.Facets
			return err
		case orderedScan:
			result, err := w.api.Scan(ctx, marketplaceName, read.scan, options...)
			read.Response = Response{Token: result.Position, NextCursor: result.NextCursor}
			read.addRows(result.Rows)
			return err
		case Get:
			result, err := w.api.Get(ctx, marketplaceName, read.Request.Keys, options...)
			read.Response = Response{Token: result.Position}
			read.addRows(result.Rows)
			return err
		default:
			result, err := w.api.Search(ctx, marketplaceName, read.query, options...)
			read.setSearchResult(result)
			return err
		}
	})
	switch response := &read.Response; {
	case err == nil && response.NextCursor != "":
		next.scan.Cursor, next.previousPage = response.NextCursor, read
	case err == nil && len(read.rows) == read.query.TopK && response.NextPageToken != "" && read.query.GroupBy == "" && read.Request.Operation != hybridSearch:
		next.query.Offset, next.query.PageToken, next.previousPage = read.query.Offset+read.query.TopK, response.NextPageToken, read
	default:
		return nil
	}
	return &next
}

// buildReadOptions omits the client's own tokens, which would hide a stale replica.
func (c *marketplaceCall) buildReadOptions() []client.ReadOption {
	options := []client.ReadOption{client.WithoutSessionPositions(), client.WithPositions(c.Request.Tokens...)}
	if c.Request.IsStrong {
		options = append(options, client.WithStrongConsistency())
	}
	return options
}

func (c *marketplaceCall) addRows(rows []client.Row) {
	for _, row := range rows {
		c.rows = append(c.rows, observeRow(row))
	}
}

func (c *marketplaceCall) setSearchResult(result client.SearchResult) {
	c.Response = Response{Token: result.Position, IsApproximate: !result.Exact, NextPageToken: result.NextPageToken}
	for _, hit := range result.Hits {
		row := observedRow{key: hit.Key, attributeHash: hashAttributes(hit.Attributes), distance: float64(hit.Distance)}
		if hit.Score != nil {
			row.score = *hit.Score
		}
		c.rows = append(c.rows, row)
	}
	for _, profile := range result.Profile {
		if profile.Method != "" {
			c.methods = append(c.methods, profile.Method)
		}
	}
}

// followFeed returns once it has caught up with a strong read that began after hasWritesEnded was set.
func (w *marketplaceWorker) followFeed(ctx context.Context, hasWritesEnded *atomic.Bool) {
	for query := (client.ChangesQuery{}); ctx.Err() == nil; time.Sleep(5 * callInterval) {
		isLast := hasWritesEnded.Load()
		read := &marketplaceCall{Event: Event{Request: Request{Operation: ReadFeed, IsStrong: isLast || w.random.IntN(4) == 0}}}
		query.Limit = []int{50, 1000, 5000}[w.random.IntN(3)]
		_ = w.recordCall(read, func() error {
			page, err := w.api.Changes(ctx, marketplaceName, query, read.buildReadOptions()...)
			if err != nil {
				return err
			}
			for _, change := range page.Changes {
				row := observeRow(change.Row)
				row.position, row.isDeleted = change.Position, change.Deleted
				read.rows = append(read.rows, row)
			}
			query.Cursor, read.Response.IsCaughtUp, read.Response.Token = page.NextCursor, page.IsCaughtUp, page.Position
			return nil
		})
		if failure := read.Response.Failure; isLast && read.Response.IsCaughtUp || failure != nil && !failure.IsRetryable {
			return
		}
	}
}

// scanAllRows records the rows of a collection as a read of the position token of the recorded one.
func (w *marketplaceWorker) scanAllRows(ctx context.Context, collection, token string) error {
	read := &marketplaceCall{Event: Event{Request: Request{Operation: fullScan, Collection: collection, IsStrong: true}, Response: Response{Token: token}}}
	return w.recordCall(read, func() error {
		for page, err := range w.api.ScanPages(ctx, collection, client.ScanQuery{IncludeVector: true}, client.WithStrongConsistency()) {
			if err != nil {
				return err
			}
			read.addRows(page.Rows)
		}
		return nil
	})
}
