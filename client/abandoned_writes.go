package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// A write is abandoned if its call has ended with unknown rows. Its attempts may still be in transit.
//
// Invariant: an abandoned row never replaces a row that the Client writes in a later call. A shard rejects the sequences below
// the lowest pending sequence of any write that it has accepted, so a later write of the same key normally fences the row by
// itself. That fails while an older write is pending:
//
//  1. Goroutine A sends sequence 1, which stays pending.
//  2. Goroutine B sends key k as sequence 2, and abandons it.
//  3. Goroutine B sends k again as sequence 3, with a lowest pending sequence of 1. It succeeds.
//  4. Sequence 2 arrives, and replaces k.
//
// So step 3 waits until sequence 1 has ended. Writes of other keys do not wait (journal/client-key-fence.md).
//
// The same rule covers the other ways to abandon a write (journal/abandoned-calls.md). A write with a request ID has a sequence too.
// A delete by filter has its own producer, which a later write closes first. A call whose context has ended counts as abandoned
// even before it returns, so a later write first waits for it.

const (
	// fenceRetryInterval is the time for which writes omit the fence after a log group has missed it, and so do not wait for that group.
	fenceRetryInterval = 10 * time.Second
	// pendingPollInterval is the interval at which a write checks whether the older writes have ended.
	pendingPollInterval = 10 * time.Millisecond
	// fenceBatchSize keeps the stored attributes of a fence's keys within one response, whatever their size.
	fenceBatchSize = 1000
)

// fencedProducer numbers writes, and makes the log reject those that it has abandoned.
type fencedProducer struct {
	*producer.Producer
	// targets maps the ID of each collection that the producer has written to its *producerTarget. NOT_FOUND removes none,
	// because an alias can return to a collection in which an abandoned write can still commit.
	targets sync.Map
}

// producerTarget is a collection that a producer has written to.
type producerTarget struct {
	name string
	// Every log group rejects the sequences up to highestFenced.
	highestAbandoned, highestFenced atomic.Uint64
	// fenceRetryTime is nil unless a log group has missed a fence.
	fenceRetryTime atomic.Pointer[time.Time]
	// hasSentHeader is false while the collection cannot know the producer.
	hasSentHeader atomic.Bool
	runningCalls  runningCallTable

	mutex sync.Mutex
	// abandonedByKey holds the highest abandoned sequence of a key, at least until no older write is pending.
	abandonedByKey map[string]uint64
	// sweptKeyCount is the size of abandonedByKey after the last removal of its obsolete entries.
	sweptKeyCount int
}

// keyList gives the key of each row of a write without copying them.
type keyList struct {
	count  int
	getKey func(rowIndex int) string
}

func (p *fencedProducer) addTarget(name, collectionID string) *producerTarget {
	target, isKnown := p.targets.Load(collectionID)
	if !isKnown {
		target, _ = p.targets.LoadOrStore(collectionID, &producerTarget{name: name})
	}
	return target.(*producerTarget)
}

// findUnfencedTarget returns nil unless an abandoned write may still commit in the collection with collectionID.
func (p *fencedProducer) findUnfencedTarget(collectionID string) *producerTarget {
	if stored, isKnown := p.targets.Load(collectionID); isKnown && stored.(*producerTarget).hasUnfencedWrites() {
		return stored.(*producerTarget)
	}
	return nil
}

func (t *producerTarget) hasUnfencedWrites() bool {
	return t.highestAbandoned.Load() > t.highestFenced.Load()
}

// fillHeader prepares header for an attempt. Unless options.requiresFence is set, it omits a fence that a log group has just missed.
func (p *fencedProducer) fillHeader(header *veclogv1.Producer, target *producerTarget, options *writeOptions) {
	if !target.hasSentHeader.Load() {
		target.hasSentHeader.Store(true)
	}
	// A write is marked as abandoned before it finishes, so this order misses none below the sequence.
	header.LowestPendingSequence = p.GetLowestPendingSequence()
	retryTime, hasUnfencedWrites := target.fenceRetryTime.Load(), target.hasUnfencedWrites()
	header.HasNoAbandonedWrites = !hasUnfencedWrites || !options.requiresFence && retryTime != nil && time.Now().Before(*retryTime)
	if options.requestID != "" && !hasUnfencedWrites {
		// Beside a request ID, this field costs a commit.
		header.LowestPendingSequence = 0
	}
}

// recordAttempt takes the result of an attempt whose header fillHeader has prepared.
func (t *producerTarget) recordAttempt(header *veclogv1.Producer, err error) {
	switch {
	case header.HasNoAbandonedWrites:
	case err == nil:
		parallel.StoreMaximum(&t.highestFenced, header.LowestPendingSequence-1)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !t.hasUnfencedWrites() {
			t.abandonedByKey, t.sweptKeyCount = nil, 0
		}
	case convertError(err).isFenceMissing:
		t.fenceRetryTime.Store(new(time.Now().Add(fenceRetryInterval)))
	}
}

// recordAbandonedWrite must precede the FinishWrite of sequence.
func (p *fencedProducer) recordAbandonedWrite(t *producerTarget, sequence uint64, keys keyList, unknownRows []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	parallel.StoreMaximum(&t.highestAbandoned, sequence)
	lowestPending := p.GetLowestPendingSequence()
	if lowestPending == sequence {
		return
	}
	if t.abandonedByKey == nil {
		t.abandonedByKey = map[string]uint64{}
	}
	for _, rowIndex := range unknownRows {
		key := keys.getKey(rowIndex)
		t.abandonedByKey[key] = max(t.abandonedByKey[key], sequence)
	}
	if len(t.abandonedByKey) > 2*t.sweptKeyCount {
		maps.DeleteFunc(t.abandonedByKey, func(_ string, abandoned uint64) bool { return abandoned < lowestPending })
		t.sweptKeyCount = len(t.abandonedByKey)
	}
}

// waitUntilKeysAreFenceable returns once the write with sequence would fence every earlier abandoned write of its keys.
func (p *fencedProducer) waitUntilKeysAreFenceable(ctx context.Context, t *producerTarget, sequence uint64, keys keyList, mayWait bool) *Error {
	if t.highestAbandoned.Load() < p.GetLowestPendingSequence() {
		return nil
	}
	var highest uint64
	t.mutex.Lock()
	for rowIndex := range keys.count {
		// A higher sequence began after this write, and has itself waited for the key's earlier ones.
		if abandoned := t.abandonedByKey[keys.getKey(rowIndex)]; abandoned < sequence {
			highest = max(highest, abandoned)
		}
	}
	t.mutex.Unlock()
	return p.waitUntilFenceable(ctx, highest, mayWait)
}

// waitUntilFenceable returns once the lowest pending sequence exceeds abandoned.
func (p *fencedProducer) waitUntilFenceable(ctx context.Context, abandoned uint64, mayWait bool) *Error {
	isFenceable := func() bool { return p.GetLowestPendingSequence() > abandoned }
	if isFenceable() {
		return nil
	}
	code := codes.ResourceExhausted
	if mayWait {
		if wait.PollUntil(ctx, pendingPollInterval, isFenceable) == nil {
			return nil
		}
		code = codes.Unavailable
	}
	return preferCancellation(ctx, &Error{Code: code, Retryable: true, Message: fmt.Sprintf(
		"the call was not sent, because the client's write %d has an unknown outcome and could replace its rows; that write is fenced once write %d has ended",
		abandoned, p.GetLowestPendingSequence())})
}

// endAbandonedCalls precedes a write of keys. It ends the abandoned calls that the header of that write does not fence.
func (c *Client) endAbandonedCalls(ctx context.Context, name, collectionID string, keys keyList, hasProducer bool, options *writeOptions) *Error {
	// A late delete cannot undo a delete.
	if !options.isDelete {
		if failure := c.closeAbandonedDeletes(ctx, name, collectionID, options); failure != nil {
			return failure
		}
	}
	if !hasProducer {
		return c.fenceAbandonedKeys(ctx, name, collectionID, keys, options)
	}
	return nil
}

// fenceAbandonedKeys precedes a write of keys with a request ID, in a cluster that refuses a producer beside it.
func (c *Client) fenceAbandonedKeys(ctx context.Context, name, collectionID string, keys keyList, options *writeOptions) *Error {
	if c.producer.findUnfencedTarget(collectionID) == nil {
		return nil
	}
	allKeys := make([]string, keys.count)
	for rowIndex := range allKeys {
		allKeys[rowIndex] = keys.getKey(rowIndex)
	}
	for batch := range slices.Chunk(allKeys, fenceBatchSize) {
		if failure := c.sendFence(ctx, name, batch, writeOptions{expectedID: collectionID, retriesDisabled: options.retriesDisabled}); failure != nil {
			return failure
		}
	}
	return nil
}

// fenceAllAbandonedWrites precedes a delete by filter, which may match any key.
func (c *Client) fenceAllAbandonedWrites(ctx context.Context, name, collectionID string, options *writeOptions) *Error {
	target := c.producer.findUnfencedTarget(collectionID)
	if target == nil {
		return nil
	}
	if failure := c.producer.waitUntilFenceable(ctx, target.highestAbandoned.Load(), !options.retriesDisabled); failure != nil {
		return failure
	}
	return c.sendFence(ctx, name, []string{"any key"}, writeOptions{expectedID: collectionID, retriesDisabled: options.retriesDisabled, requiresFence: true})
}

// sendFence passes the lowest pending sequence to the shards of keys, in a delete that skips every row.
func (c *Client) sendFence(ctx context.Context, name string, keys []string, options writeOptions) *Error {
	options.condition, options.maySkipRows = "false", true
	_, err := c.deleteKeys(ctx, name, keys, options)
	failure, _ := errors.AsType[*Error](err)
	if failure != nil {
		// These lists describe the fence, not the caller's rows.
		failure.RefusedRows, failure.UnknownRows, failure.Position = nil, nil, ""
	}
	return failure
}
