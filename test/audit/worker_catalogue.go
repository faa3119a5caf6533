package audit

import (
	"context"
	"slices"
	"time"
)

const (
	// boundRange is the number of recent versions among which a bound is drawn. It is about the lifetime of a row.
	boundRange = 150
	// maxCatalogueResendCount limits a worker's writes with an unknown outcome. Those left at the drop stay unknown, and the
	// possible states of a key grow with the cube of their number.
	maxCatalogueResendCount = 3
	// maxPageFailureCount is the number of failed calls after which a scan is abandoned.
	maxPageFailureCount = 20
)

func (w *worker) listCatalogueOperations() []Operation {
	operations := slices.Concat(slices.Repeat([]Operation{Update}, 30), []Operation{Scan, Scan, Scan, Scan})
	if w.isRaw() {
		// A client library repeats a delete by filter, and reports only its last attempt.
		operations = append(operations, DeleteMatches)
	}
	if w.endpoints[0].name != "python" {
		operations = append(operations, BatchSearch, BatchSearch)
	}
	return operations
}

func (w *worker) drawName() string { return []string{versionName, labelA, labelB}[w.random.IntN(3)] }

func (w *worker) generatePredicate() Predicate {
	return Predicate{Name: w.drawName(), IsLess: w.drawChance(50), Bound: max(1, int(w.recorder.lastVersion.Load())-w.random.IntN(boundRange))}
}

// setCatalogueFields adds conditions, filters and result pages to a request.
func (w *worker) setCatalogueFields(request *Request) {
	switch request.Operation {
	case Update:
		labels, index := []string{labelA, labelB}, w.random.IntN(2)
		if request.SetName = labels[index]; w.drawChance(20) {
			request.RemoveNames = []string{labels[1-index]}
		}
		w.setCondition(request)
	case Insert:
		request.MustExist = w.drawChance(15)
		w.setCondition(request)
	case Delete:
		w.setCondition(request)
	case DeleteMatches:
		// An upper bound ends the effect of a failed call, which can commit at any later time.
		request.Filter, request.Timeout = w.generatePredicate(), attemptTimeout
		request.Filter.IsLess = true
	case Scan:
		request.ScanID, request.Limit = int(w.recorder.lastScanID.Add(1)), 20+w.random.IntN(300)
		fallthrough
	case Count:
		if w.drawChance(60) {
			request.Filter = w.generatePredicate()
		}
	case BatchSearch:
		for range 1 + w.random.IntN(4) {
			search := Request{Operation: Search}
			w.setSearchFields(&search)
			w.setCatalogueFields(&search)
			request.Searches = append(request.Searches, search)
		}
	case Search:
		if w.drawChance(20) {
			request.Filter = w.generatePredicate()
		}
		if w.drawChance(25) {
			request.Offset = w.random.IntN(40)
			request.IsExact = request.IsExact || w.recorder.config.HasIndex
		}
		if w.drawChance(25) {
			request.GroupBy, request.GroupSize = w.drawName(), 1+w.random.IntN(2)
		}
	}
}

func (w *worker) setCondition(request *Request) {
	if w.drawChance(40) {
		if request.Condition = w.generatePredicate(); request.Operation != Delete && w.drawChance(30) {
			request.Condition.Bound = 0
		}
	}
}

// sendFilterDelete resends request, after an insert that its filter may match.
func (w *worker) sendFilterDelete(request Request) {
	firstAttempt := time.Now()
	w.sendRequest(request)
	if w.lateInsert.Operation == Insert && len(w.resends) < maxCatalogueResendCount {
		w.sendWrite(w.lateInsert)
	}
	w.lateInsert, w.resends = w.generatePlainRequest(Insert), append(w.resends, pendingResend{request, firstAttempt})
}

// sendScan repeats a failed page with the same cursor. A raw worker sends each page to a random gateway.
func (w *worker) sendScan(ctx context.Context, request Request) {
	for failureCount := 0; failureCount < maxPageFailureCount && ctx.Err() == nil; {
		response := w.sendRequest(request)
		if response.Failure != nil {
			failureCount++
			waitFor(ctx, retryInterval)
		} else if request.Cursor = response.NextCursor; request.Cursor == "" {
			return
		}
	}
}
