package objectstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// failureThreshold is the number of consecutive failures from which a target is failing.
	failureThreshold = 3
	// retriesPerSecond and retryBurst limit the requests for all failing targets together.
	retriesPerSecond = 10
	retryBurst       = 20
	// reservedRetryCount is the part of retryBurst that is left to prefixes without a retry in the last reservedRetryInterval.
	reservedRetryCount    = retryBurst / 2
	reservedRetryInterval = time.Second
	// creditsPerRecovery is above 1, so that the rate grows exponentially once the store answers again.
	creditsPerRecovery = 2
	maxRetriesInFlight = 64
	maxTargetCount     = 1 << 16
)

// requestTarget is an operation on a key. A store can throttle uploads and serve downloads of the same key.
type requestTarget struct {
	operation, key string
	// isDirectory marks the target that stands for all keys directly below key.
	isDirectory bool
}

func (t requestTarget) getDirectory() requestTarget {
	return requestTarget{operation: t.operation, key: path.Dir(strings.TrimSuffix(t.key, "/")), isDirectory: true}
}

// getPrefix returns the directory above the target's. For the objects of a shard, that is their collection.
func (t requestTarget) getPrefix() requestTarget { return t.getDirectory().getDirectory() }

// prefixShare is the part of the budget that the failing targets of other prefixes cannot use.
type prefixShare struct {
	lastRetryTime time.Time
	creditCount   int
}

// failureHistory holds the failures of a target since its last success.
type failureHistory struct {
	count     int
	lastError error
}

// retryBudget keeps a failing store from receiving more requests than a healthy one. The backoff of one operation cannot do that:
//
//  1. The store answers the uploads of 256 shards with SlowDown.
//  2. Each upload makes six attempts, and fails after half a second.
//  3. Each shard starts another upload, whose backoff starts at 20 ms again. The store receives 700 requests per second instead of 30.
//
// The budget therefore belongs to the client, and outlives operations. A key is failing after failureThreshold consecutive
// failures. A directory is failing once that many different keys in it have failed, which covers callers that choose a new key for each attempt.
//
// Invariant: while no request succeeds, all failing keys and directories together get retriesPerSecond requests per second. Other
// requests are never limited. A request beyond the budget is not queued, because its caller may hold a permit that
// other uploads need. It fails with the target's last error, so that the caller's backoff and failure reports are unchanged.
//
// Each prefix has a reserved retry, and credits of its own. After an outage, a prefix that keeps failing would otherwise take nearly
// every request, and delay the other prefixes and the node's probe for minutes.
type retryBudget struct {
	limiter *rate.Limiter

	mutex                      sync.Mutex
	histories                  *simplelru.LRU[requestTarget, failureHistory]
	shares                     *simplelru.LRU[requestTarget, *prefixShare]
	creditCount, inFlightCount int
}

func newRetryBudget() *retryBudget {
	histories, _ := simplelru.NewLRU[requestTarget, failureHistory](maxTargetCount, nil) // It refuses only a size below 1.
	shares, _ := simplelru.NewLRU[requestTarget, *prefixShare](maxTargetCount, nil)
	return &retryBudget{limiter: rate.NewLimiter(retriesPerSecond, retryBurst), histories: histories, shares: shares}
}

// sendRequest calls send unless target is failing and the budget is exhausted.
func (b *retryBudget) sendRequest(ctx context.Context, target requestTarget, send func() error) error {
	isRetry, err := b.admitRequest(target)
	if err != nil {
		return err
	}
	err = send()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isRetry {
		b.inFlightCount--
	}
	switch {
	case err == nil || isPermanentS3Error(err):
		// A permanent error is an answer. Callers act on it, so it must never be repeated from memory.
		b.histories.Remove(target)
		b.histories.Remove(target.getDirectory())
		if isRetry {
			b.creditCount = min(b.creditCount+creditsPerRecovery, maxRetriesInFlight)
			share := b.getShare(target)
			share.creditCount = min(share.creditCount+creditsPerRecovery, maxRetriesInFlight)
		}
	case !errors.Is(ctx.Err(), context.Canceled):
		if b.recordFailure(target, err) == 1 {
			b.recordFailure(target.getDirectory(), err)
		}
	}
	return err
}

// admitRequest reports whether the request has used the budget.
func (b *retryBudget) admitRequest(target requestTarget) (isRetry bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	history, _ := b.histories.Get(target)
	if history.count < failureThreshold {
		history, _ = b.histories.Get(target.getDirectory())
	}
	switch {
	case history.count < failureThreshold:
		return false, nil
	case b.inFlightCount == maxRetriesInFlight || !b.takeRetry(b.getShare(target)):
		return false, fmt.Errorf("%w (from an earlier request; retries are rate-limited)", history.lastError)
	}
	b.inFlightCount++
	return true, nil
}

// takeRetry reports whether it has taken a credit or a token for one request of share's prefix.
func (b *retryBudget) takeRetry(share *prefixShare) bool {
	mayUseReserve := time.Since(share.lastRetryTime) >= reservedRetryInterval
	switch {
	case share.creditCount > 0:
		share.creditCount--
	case b.creditCount > 0:
		b.creditCount--
	case !mayUseReserve && b.limiter.Tokens() < reservedRetryCount+1 || !b.limiter.Allow():
		return false
	}
	share.lastRetryTime = time.Now()
	return true
}

func (b *retryBudget) getShare(target requestTarget) *prefixShare {
	share, isFound := b.shares.Get(target.getPrefix())
	if !isFound {
		share = &prefixShare{}
		b.shares.Add(target.getPrefix(), share)
	}
	return share
}

func (b *retryBudget) recordFailure(target requestTarget, err error) (failureCount int) {
	history, _ := b.histories.Get(target)
	b.histories.Add(target, failureHistory{history.count + 1, err})
	return history.count + 1
}
