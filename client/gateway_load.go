package client

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A probe does no work, so one that takes slowProbeLatency shows a slow machine or link. The gateway then has a
	// penalty until its probes have been quick for penaltyDuration.
	slowProbeLatency = 25 * time.Millisecond
	penaltyDuration  = time.Second
	// After one slow probe, a gateway is used only once the others have slowPenalty more attempts in progress.
	slowPenalty = 256
	// After congestionDuration without a quick probe, it is used only if the others are congested too.
	congestionDuration = 200 * time.Millisecond
	congestionPenalty  = 1 << 30
	// A retry returns to the same gateway only if the others are congested.
	retryPenalty = congestionPenalty / 2
)

// gatewayLoad is the load of one gateway, as far as this client can see it (journal/gateway-choice.md).
type gatewayLoad struct {
	attemptCount, penalty atomic.Int64

	mutex sync.Mutex
	// attempts holds an *attempt for each one in progress, oldest first.
	attempts list.List
	// slowSince is the start of the first probe after the last quick one, or zero if the last probe was quick.
	slowSince, penaltyExpiry time.Time
}

type attempt struct {
	endpoint  *endpoint
	startTime time.Time
	// isMovable allows a cancellation although the gateway responds.
	isMovable bool
	// followsFailover is set if the balancer has canceled an earlier attempt of the call; see cancelAttempts.
	followsFailover bool
	// hasProbed is set once the connection has answered the probe that precedes such an attempt.
	hasProbed atomic.Bool
	cancel    context.CancelFunc
}

func (l *gatewayLoad) getCost() int64 { return l.attemptCount.Load() + l.penalty.Load() }

func (l *gatewayLoad) recordProbe(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(startTime) < slowProbeLatency {
		if l.slowSince = (time.Time{}); !now.Before(l.penaltyExpiry) {
			l.penalty.Store(0)
		}
		return
	}
	l.penaltyExpiry = now.Add(penaltyDuration)
	// A pause of this process delays one probe, by any time, so congestion takes at least two.
	if l.slowSince.IsZero() {
		l.slowSince = startTime
		l.penalty.CompareAndSwap(0, slowPenalty)
	} else if now.Sub(l.slowSince) >= congestionDuration {
		l.penalty.Store(congestionPenalty)
	}
}

// addAttempt returns the argument of removeAttempt.
func (l *gatewayLoad) addAttempt(a *attempt) *list.Element {
	l.attemptCount.Add(1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.attempts.PushBack(a)
}

func (l *gatewayLoad) removeAttempt(element *list.Element) {
	l.attemptCount.Add(-1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.attempts.Remove(element)
}

// listAttempts returns the attempts whose age is from minAge to maxAge, oldest first.
func (l *gatewayLoad) listAttempts(minAge, maxAge time.Duration) (attempts []*attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for now, element := time.Now(), l.attempts.Front(); element != nil; element = element.Next() {
		a := element.Value.(*attempt)
		if age := now.Sub(a.startTime); age < minAge {
			break
		} else if age <= maxAge {
			attempts = append(attempts, a)
		}
	}
	return attempts
}
