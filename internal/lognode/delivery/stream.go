// Package delivery queues the records of a consumer's subscriptions, and reads the backlogs of those that lag.
// It starts no goroutine and reads no clock of its own.
package delivery

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

const (
	// maxUnsentBytes is the size of a stream's queue at which its live subscriptions start to lag.
	maxUnsentBytes            = 8 << 20
	maxDeliveryInterval       = 100 * time.Millisecond
	maxSubscriptionsPerStream = 1 << 20
)

// Stream is the state of one Subscribe call. It implements group.Stream.
type Stream struct {
	host   *group.Host
	wakeup wait.Signal
	// scheduleWakeup notifies wakeup after a delay.
	scheduleWakeup func(time.Duration)
	// deliveryInterval is the time.Duration that the last request asked for.
	deliveryInterval atomic.Int64

	mutex sync.Mutex
	// subscriptions is nil once the call has ended.
	subscriptions map[uint64]*group.Subscription
	// lagging holds the subscriptions that the call's goroutine owns, in the order of service.
	lagging           []*group.Subscription
	response          *logpb.SubscribeResponse
	unsentBytes       int
	lastResponseBytes int
	applySampler      applySampler
}

// NewStream returns the state of a new call. After each notification of wakeup, the call's goroutine must run
// AdvanceLagging and TakeResponse.
func NewStream(host *group.Host, wakeup wait.Signal, scheduleWakeup func(time.Duration)) *Stream {
	return &Stream{
		host: host, wakeup: wakeup, scheduleWakeup: scheduleWakeup,
		subscriptions: map[uint64]*group.Subscription{}, response: &logpb.SubscribeResponse{},
	}
}

// HandleRequest starts and cancels subscriptions. It passes each new one to addStart, whose caller must attach it.
func (s *Stream) HandleRequest(request *logpb.SubscribeRequest, addStart func(*group.Subscription)) error {
	s.deliveryInterval.Store(int64(time.Duration(request.DeliveryIntervalUs) * time.Microsecond))
	s.observeApplyLatencies(request)
	for _, start := range request.Starts {
		if sub := group.NewSubscription(&s.host.Catalog, start, s); sub != nil {
			if err := s.register(start.SubscriptionId, sub); err != nil {
				return err
			}
			addStart(sub)
		}
	}
	for _, id := range request.CanceledSubscriptionIds {
		s.cancelSubscription(id)
	}
	return nil
}

func (s *Stream) register(id uint64, sub *group.Subscription) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.subscriptions == nil:
		return context.Canceled
	case s.subscriptions[id] != nil:
		return status.Errorf(codes.InvalidArgument, "subscription_id %d is in use", id)
	case len(s.subscriptions) >= maxSubscriptionsPerStream:
		return status.Errorf(codes.ResourceExhausted, "stream has reached the limit of %d subscriptions", maxSubscriptionsPerStream)
	}
	s.subscriptions[id] = sub
	return nil
}

func (s *Stream) cancelSubscription(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sub := s.subscriptions[id]; sub != nil {
		delete(s.subscriptions, id)
		sub.Cancel()
	}
}

// Close cancels all subscriptions.
func (s *Stream) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sub := range s.subscriptions {
		sub.Cancel()
	}
	s.subscriptions = nil
}

// EndSubscription implements group.Stream.
func (s *Stream) EndSubscription(end *logpb.SubscriptionEnd) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscriptions, end.SubscriptionId)
	s.response.Ends = append(s.response.Ends, end)
	s.wakeup.Notify()
}

// HasCapacity implements group.Stream.
func (s *Stream) HasCapacity() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentBytes < maxUnsentBytes
}

// OfferRecord implements group.Stream.
func (s *Stream) OfferRecord(subscriptionID uint64, r *logentry.Record, uptime time.Duration) (isQueued bool, wakeup wait.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsentBytes >= maxUnsentBytes {
		return false, nil
	}
	if s.unsentBytes == 0 {
		wakeup = s.wakeup
	}
	if s.response.CommitTimeNs == 0 {
		s.response.CommitTimeNs = s.applySampler.sampleCommitTime(uptime)
	}
	s.addRecordLocked(subscriptionID, r)
	return true, wakeup
}

// AddRecord implements group.Stream.
func (s *Stream) AddRecord(subscriptionID uint64, r *logentry.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addRecordLocked(subscriptionID, r)
	s.wakeup.Notify()
}

func (s *Stream) addRecordLocked(subscriptionID uint64, r *logentry.Record) {
	s.response.SubscriptionIds = append(s.response.SubscriptionIds, subscriptionID)
	s.response.FirstPositions = append(s.response.FirstPositions, r.FirstPosition)
	s.response.Records = append(s.response.Records, r.Bytes())
	s.response.EntryTerms = append(s.response.EntryTerms, r.EntryTerm)
	s.response.EntryIndexes = append(s.response.EntryIndexes, r.EntryIndex)
	s.unsentBytes += len(r.Bytes())
}

// TakeResponse returns the queued records and ends, or nil if there are none.
func (s *Stream) TakeResponse() *logpb.SubscribeResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := s.response
	count := len(response.Records)
	if count == 0 && len(response.Ends) == 0 {
		return nil
	}
	s.lastResponseBytes, s.unsentBytes = s.unsentBytes, 0
	s.response = &logpb.SubscribeResponse{
		SubscriptionIds: make([]uint64, 0, count), FirstPositions: make([]uint64, 0, count), Records: make([][]byte, 0, count),
		EntryTerms: make([]uint64, 0, count), EntryIndexes: make([]uint64, 0, count),
	}
	return response
}

// GetDeliveryDelay is 0 while the stream is behind, or if a delay could fill its queue.
func (s *Stream) GetDeliveryDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.lagging) > 0 || s.lastResponseBytes >= maxUnsentBytes/2 {
		return 0
	}
	return min(time.Duration(s.deliveryInterval.Load()), maxDeliveryInterval)
}
