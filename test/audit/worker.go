package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	keyCount       = 1000
	hotKeyCount    = 20
	callInterval   = 10 * time.Millisecond
	retryInterval  = 20 * time.Millisecond
	readTimeout    = time.Second
	attemptTimeout = 10 * time.Second
	// maxResendAge is within the 5 minutes for which a request_id is deduplicated.
	maxResendAge = 3 * time.Minute
)

// worker makes one call at a time, through a client library or directly on a random gateway.
type worker struct {
	recorder  *Recorder
	endpoints []*endpoint
	random    *rand.Rand
	// resends holds raw writes to send again after newer ones: all with an unknown outcome, and some others.
	resends []pendingResend
	// lateInsert was generated at the previous delete by filter, so its version can match the next one.
	lateInsert Request
}

type pendingResend struct {
	request      Request
	firstAttempt time.Time
}

func (w *worker) isRaw() bool { return w.endpoints[0].session == "" }

func (w *worker) drawChance(percent int) bool { return w.random.IntN(100) < percent }

func (w *worker) sendRequest(request Request) Response {
	if request.Operation == ReadBucket {
		request.Timeout = attemptTimeout
		return w.recorder.recordCall(w.recorder.bucket, request)
	}
	if lifecycle := w.recorder.lifecycle; lifecycle != nil && w.isRaw() && request.Operation != Flush && request.Operation != ListShards {
		request.Collection, request.ExpectedID = lifecycle.alias, lifecycle.targets[0].ID
	}
	return w.recorder.recordCall(w.endpoints[w.random.IntN(len(w.endpoints))], request)
}

func (w *worker) sendCalls(ctx context.Context) {
	operations := slices.Concat(
		slices.Repeat([]Operation{Insert, Insert, Insert, Delete, Search, Search, Search, Get, Get, Count}, 10), []Operation{Flush})
	if w.endpoints[0].name == "grpc" {
		operations = append(operations, slices.Repeat([]Operation{Export, ListShards}, 5)...)
	}
	if w.sendsText() {
		operations = append(operations, slices.Repeat([]Operation{TextSearch}, 60)...)
	}
	if w.recorder.config.HasCatalogue {
		operations = append(operations, w.listCatalogueOperations()...)
	}
	for ; ctx.Err() == nil; time.Sleep(callInterval) {
		request := w.generateRequest(operations[w.random.IntN(len(operations))])
		switch {
		case request.Operation.isWrite() && w.recorder.config.HasCatalogue && len(w.resends) >= maxCatalogueResendCount:
			w.resendWrites()
		case request.Operation.isWrite():
			w.sendWrite(request)
		case request.Operation == DeleteMatches && !w.recorder.config.IsUpgrade:
			w.sendFilterDelete(request)
		case request.Operation == Scan:
			w.sendScan(ctx, request)
		case request.Operation == Search || request.Operation == TextSearch:
			w.sendSearchPages(request)
		default:
			w.sendRequest(request)
		}
		if request.Operation == Flush && w.recorder.bucket != nil {
			w.sendRequest(Request{Operation: ReadBucket, Shard: w.random.IntN(shardCount)})
		}
		if w.drawChance(10) {
			w.resendWrites()
		}
	}
	w.resendWrites()
}

// sendSearchPages sends request, and sometimes the pages that follow it. A raw worker may send each to another gateway.
func (w *worker) sendSearchPages(request Request) {
	for {
		response := w.sendRequest(request)
		// The hits that an offset alone has skipped are unknown.
		if response.NextPageToken == "" || request.isPagedByOffsetAlone() || len(response.Rows) < request.TopK || !w.drawChance(30) {
			return
		}
		request.Offset, request.PageToken, request.EarlierKeys = request.Offset+request.TopK, response.NextPageToken, slices.Clip(request.EarlierKeys)
		for _, hit := range response.Rows {
			request.EarlierKeys = append(request.EarlierKeys, hit.Key)
		}
	}
}

// sendWrite abandons most refused writes, so that the checker can see whether they were written anyway.
func (w *worker) sendWrite(request Request) {
	if w.isRaw() && w.drawChance(10) {
		request.Timeout = time.Duration(w.random.Int64N(int64(5 * time.Millisecond)))
	}
	firstAttempt := time.Now()
	response := w.sendRequest(request)
	failure := response.Failure
	// An error does not tell which of its acknowledged rows were skipped.
	isUnknown := failure != nil && (len(failure.UnknownRows) > 0 || request.canSkipRows() && len(failure.RefusedRows) < len(request.Keys))
	if w.isRaw() && (isUnknown || w.drawChance(10)) {
		w.resends = append(w.resends, pendingResend{request, firstAttempt})
	}
	if response.Failure == nil && w.drawChance(30) {
		read := w.generateRequest(Get)
		read.Keys = request.Keys
		w.sendRequest(read)
	}
	if response.Failure == nil && request.Operation == Insert && w.drawChance(30) {
		search := w.generateRequest(Search)
		search.Vector, search.Tokens = generateVector(request.Keys[0], request.Version), []string{response.Token}
		if w.sendRequest(search); w.sendsText() {
			search = w.generateRequest(TextSearch)
			search.Words, search.Tokens = generateTitle(request.Version), []string{response.Token}
			w.sendRequest(search)
		}
	}
}

// resendWrites stops at the first failure.
func (w *worker) resendWrites() {
	for ; len(w.resends) > 0; w.resends = w.resends[1:] {
		pending := w.resends[0]
		pending.request.Timeout = attemptTimeout
		if time.Since(pending.firstAttempt) < maxResendAge && w.sendRequest(pending.request).Failure != nil {
			return
		}
	}
}

func (w *worker) sendUntilSuccess(request Request) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(retryInterval) {
		w.resendWrites()
		request.Timeout = max(request.Timeout, attemptTimeout)
		failure := w.sendRequest(request).Failure
		if failure == nil {
			return nil
		}
		if !failure.IsRetryable || time.Now().After(deadline) {
			return fmt.Errorf("%s %s did not succeed within %v: %s", w.endpoints[0].name, request.Operation, recoveryTimeout, failure.Message)
		}
		if request.Operation.isWrite() && !w.isRaw() {
			// A repeated library call is a new write.
			request = w.generateRequest(request.Operation)
		}
	}
}

func (w *worker) generateRequest(operation Operation) Request {
	request := w.generatePlainRequest(operation)
	if w.recorder.config.HasCatalogue {
		w.setCatalogueFields(&request)
	}
	if w.sendsText() && (operation == TextSearch || operation == Count && w.drawChance(70)) {
		w.setTextFields(&request)
	}
	return request
}

func (w *worker) generatePlainRequest(operation Operation) Request {
	request := Request{Operation: operation, Timeout: readTimeout}
	switch operation {
	case Insert, Update, Delete:
		request.Keys, request.Version = w.generateKeys(), int(w.recorder.lastVersion.Add(1))
		request.HasNullElement = operation == Insert && !w.recorder.config.IsUpgrade
		request.HasTitle = operation == Insert && w.recorder.config.HasText
		if w.isRaw() {
			request.RequestID = fmt.Sprint("write-", request.Version)
		} else {
			request.Timeout = recoveryTimeout
		}
		return request
	case DeleteMatches:
		request.RequestID = fmt.Sprint("takedown-", rand.Uint64())
		return request
	case Flush, ListShards:
		return request
	case Get:
		request.Keys = w.generateKeys()
	case Export:
		request.Shard = w.random.IntN(shardCount)
	case Search:
		w.setSearchFields(&request)
	}
	if token := w.recorder.lastToken.Load(); w.drawChance(30) && token != nil {
		request.Tokens = []string{*token}
	}
	request.IsStrong = w.drawChance(20)
	return request
}

func (w *worker) setSearchFields(request *Request) {
	request.Vector, request.TopK = generateVector("query", w.random.Int()), 1+w.random.IntN(30)
	request.IsExact = w.drawChance(10)
	if w.drawChance(3) {
		request.TopK = 2 * keyCount
	}
	if w.drawChance(25) {
		request.Filter = Predicate{Name: versionName, Bound: max(1, int(w.recorder.lastVersion.Load())-w.random.IntN(200))}
	}
	if w.drawChance(15) {
		request.MaxDistance = new(float32(w.random.IntN(3) * 400_000))
	}
}

func (w *worker) generateKeys() []string {
	var keys []string
	for range []int{1, 1, 4, 40}[w.random.IntN(4)] {
		limit := keyCount
		if w.drawChance(30) {
			limit = hotKeyCount
		}
		if key := fmt.Sprint("key-", w.random.IntN(limit)); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
