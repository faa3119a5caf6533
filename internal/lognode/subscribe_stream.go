package lognode

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	// maxUnsentBytes is the size of a stream's queue at which its live subscriptions start to lag.
	maxUnsentBytes            = 8 << 20
	maxDeliveryInterval       = 100 * time.Millisecond
	maxSubscriptionsPerStream = 1 << 20
	// A send blocks only while the socket's buffer or the client's window is full.
	congestedSendDuration = 10 * time.Millisecond
)

var recordsField = findFieldNumber(&logpb.SubscribeResponse{}, "records")

// subscribeStream is the state of one Subscribe call.
type subscribeStream struct {
	node   *logNode
	wakeup wait.Signal
	// replayTimer notifies wakeup after the pacer has refused a read.
	replayTimer *time.Timer
	// deliveryInterval is the time.Duration that the last request asked for.
	deliveryInterval atomic.Int64

	mutex sync.Mutex
	// subscriptions is nil once the call has ended.
	subscriptions map[uint64]*subscription
	// lagging holds the subscriptions that the call's goroutine owns, in the order of service.
	lagging           []*subscription
	response          *logpb.SubscribeResponse
	unsentBytes       int
	lastResponseBytes int
	applySampler      applySampler
}

// Subscribe implements logpb.LogServer.
func (s *logServer) Subscribe(call logpb.Log_SubscribeServer) error {
	stream := &subscribeStream{node: s.node, wakeup: wait.NewSignal(), subscriptions: map[uint64]*subscription{}, response: &logpb.SubscribeResponse{}}
	stream.replayTimer = time.AfterFunc(0, stream.wakeup.Notify)
	defer stream.close()
	starts := newDispatcher(s.node.workers, func(sub **subscription) { (*sub).group.attachSubscription(*sub) })
	handle := func(request *logpb.SubscribeRequest) error {
		return s.updateSubscriptions(call.Context(), request, stream, starts)
	}
	isCongested := false
	return serveStream(s.node, call.Recv, handle, stream.wakeup, func() error {
		if err := stream.advanceLagging(); err != nil {
			return status.Errorf(codes.Internal, "read log: %v", err)
		}
		response := stream.takeResponse()
		if response == nil {
			return nil
		}
		records := response.Records
		response.Records = nil
		sendTime := s.node.getUptime()
		response.IsCongested, response.IsCatchingUp = isCongested, sendTime < time.Duration(s.node.catchingUpUntil.Load())
		err := call.SendMsg(&codec.PayloadMessage{Header: response, Field: recordsField, Payloads: records})
		isCongested = s.node.getUptime()-sendTime >= congestedSendDuration && !stream.isReplaying()
		time.Sleep(stream.getDeliveryDelay())
		return err
	})
}

func (s *logServer) updateSubscriptions(ctx context.Context, request *logpb.SubscribeRequest, stream *subscribeStream, starts *dispatcher[*subscription]) error {
	stream.deliveryInterval.Store(int64(time.Duration(request.DeliveryIntervalUs) * time.Microsecond))
	s.node.observeApplyLatencies(stream, request)
	for _, start := range request.Starts {
		g := s.node.getCollection(start.CollectionId).getGroupOfShard(start.Shard)
		if g == nil {
			stream.endSubscription(start.SubscriptionId, s.node.explainMissingGroup(start.CollectionId).code)
			continue
		}
		sub := &subscription{id: start.SubscriptionId, stream: stream, group: g, shard: g.getShard(start.Shard), cursor: start.AfterPosition}
		if err := stream.register(sub); err != nil {
			return err
		}
		starts.add(g.worker, sub, 0)
	}
	for _, id := range request.CanceledSubscriptionIds {
		stream.cancelSubscription(id)
	}
	return starts.flush(ctx)
}

func (s *subscribeStream) register(sub *subscription) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.subscriptions == nil:
		return context.Canceled
	case s.subscriptions[sub.id] != nil:
		return status.Errorf(codes.InvalidArgument, "subscription_id %d is in use", sub.id)
	case len(s.subscriptions) >= maxSubscriptionsPerStream:
		return status.Errorf(codes.ResourceExhausted, "stream has reached the limit of %d subscriptions", maxSubscriptionsPerStream)
	}
	s.subscriptions[sub.id] = sub
	return nil
}

func (s *subscribeStream) cancelSubscription(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sub := s.subscriptions[id]; sub != nil {
		delete(s.subscriptions, id)
		sub.cancel()
	}
}

func (s *subscribeStream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sub := range s.subscriptions {
		sub.cancel()
	}
	s.subscriptions = nil
}

func (s *subscribeStream) endSubscription(id uint64, code logpb.Code) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscriptions, id)
	s.response.Ends = append(s.response.Ends, &logpb.SubscriptionEnd{SubscriptionId: id, Code: code})
	s.wakeup.Notify()
}

func (s *subscribeStream) hasCapacity() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentBytes < maxUnsentBytes
}

// offerRecord is addRecord for a worker. It returns false if the queue is full.
func (s *subscribeStream) offerRecord(sub *subscription, r *positionedRecord) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsentBytes >= maxUnsentBytes {
		return false
	}
	if output := sub.group.worker.output; s.unsentBytes == 0 {
		output.wakeups = append(output.wakeups, s.wakeup)
	}
	if s.response.CommitTimeNs == 0 {
		s.response.CommitTimeNs = s.applySampler.sampleCommitTime(sub.group.worker)
	}
	s.addRecordLocked(sub, r)
	return true
}

// addRecord queues a record and advances the cursor of sub, which the caller owns.
func (s *subscribeStream) addRecord(sub *subscription, r *positionedRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addRecordLocked(sub, r)
	s.wakeup.Notify()
}

func (s *subscribeStream) addRecordLocked(sub *subscription, r *positionedRecord) {
	s.response.SubscriptionIds = append(s.response.SubscriptionIds, sub.id)
	s.response.FirstPositions = append(s.response.FirstPositions, r.firstPosition)
	s.response.Records = append(s.response.Records, r.Bytes())
	s.unsentBytes += len(r.Bytes())
	sub.cursor = r.getLastPosition()
}

// takeResponse returns the queued records and ends, or nil if there are none.
func (s *subscribeStream) takeResponse() *logpb.SubscribeResponse {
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
	}
	return response
}

// getDeliveryDelay is 0 while the stream is behind, or if a delay could fill its queue.
func (s *subscribeStream) getDeliveryDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.lagging) > 0 || s.lastResponseBytes >= maxUnsentBytes/2 {
		return 0
	}
	return min(time.Duration(s.deliveryInterval.Load()), maxDeliveryInterval)
}
