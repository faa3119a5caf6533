package logclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

const maxUnsentConfirmations = 1024

// subscriptionStream carries all subscriptions that one log node serves.
type subscriptionStream struct {
	peer      *peer
	startOnce sync.Once
	queued    wait.Signal
	// request holds the unsent changes. subscriptionTable.mutex guards it.
	request *logpb.SubscribeRequest
}

func (s *subscriptionStream) queueStartLocked(start *logpb.SubscriptionStart) {
	s.startOnce.Do(func() { s.peer.maintainStream(s.run) })
	s.request.Starts = append(s.request.Starts, start)
	s.queued.Notify()
}

// queueCancellationLocked removes an unsent start instead, so that the request stays bounded while the node is down.
func (s *subscriptionStream) queueCancellationLocked(id uint64) {
	starts := s.request.Starts
	if index := slices.IndexFunc(starts, func(start *logpb.SubscriptionStart) bool { return start.SubscriptionId == id }); index >= 0 {
		s.request.Starts = slices.Delete(starts, index, index+1)
		return
	}
	s.request.CanceledSubscriptionIds = append(s.request.CanceledSubscriptionIds, id)
	s.queued.Notify()
}

func (s *subscriptionStream) run(ctx context.Context, log logpb.LogClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := log.Subscribe(ctx)
	if err != nil {
		return err
	}
	group.Go(func() error { return s.sendRequests(ctx, stream) })
	group.Go(func() error { return s.receiveRecords(stream) })
	err = group.Wait()

	table := &s.peer.client.subscriptions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, subscription := range table.attached {
		if subscription.peer == s.peer {
			subscription.detachLocked()
		}
	}
	s.request = new(logpb.SubscribeRequest)
	s.peer.client.retryNeeded.Notify()
	return err
}

func (s *subscriptionStream) sendRequests(ctx context.Context, stream logpb.Log_SubscribeClient) error {
	table := &s.peer.client.subscriptions
	for {
		if err := s.queued.Wait(ctx); err != nil {
			return err
		}
		table.mutex.Lock()
		request := s.request
		request.DeliveryIntervalUs = uint32(table.config.DeliveryInterval.Microseconds())
		request.ConfirmsApplies = table.config.ConfirmsApplies
		s.request = new(logpb.SubscribeRequest)
		table.mutex.Unlock()
		if err := stream.Send(request); err != nil {
			return err
		}
	}
}

func (s *subscriptionStream) receiveRecords(stream logpb.Log_SubscribeClient) error {
	table := &s.peer.client.subscriptions
	var subscriptions []*Subscription
	for {
		response := &logpb.SubscribeResponse{}
		received := codec.Borrowed{Message: response}
		if err := stream.RecvMsg(&received); err != nil {
			return err
		}
		table.mutex.Lock()
		maxWorkerCount := table.config.MaxDeliveryConcurrency
		table.mutex.Unlock()
		subscriptions = table.findAttached(subscriptions[:0], response.SubscriptionIds...)
		deliverRecords(response, subscriptions, maxWorkerCount)
		clear(subscriptions)
		if response.CommitTimeNs != 0 {
			s.confirmApply(response.CommitTimeNs)
		}
		for _, end := range response.Ends {
			s.handleEnd(end)
		}
		received.Release()
	}
}

// confirmApply returns a sampled response's commit time to the log node.
func (s *subscriptionStream) confirmApply(commitTime int64) {
	table := &s.peer.client.subscriptions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(s.request.AppliedCommitTimesNs) < maxUnsentConfirmations {
		s.request.AppliedCommitTimesNs = append(s.request.AppliedCommitTimesNs, commitTime)
		s.queued.Notify()
	}
}

// findAttached appends the subscription of each ID to subscriptions, or nil if it has been detached.
func (t *subscriptionTable) findAttached(subscriptions []*Subscription, ids ...uint64) []*Subscription {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		subscriptions = append(subscriptions, t.attached[id])
	}
	return subscriptions
}

// handleEnd accepts only the leader's word that a log is truncated, because a follower that has received a snapshot
// holds less.
func (s *subscriptionStream) handleEnd(end *logpb.SubscriptionEnd) {
	client := s.peer.client
	client.subscriptions.mutex.Lock()
	subscription := client.subscriptions.attached[end.SubscriptionId]
	isCurrent := subscription != nil && subscription.id == end.SubscriptionId
	client.subscriptions.mutex.Unlock()
	if !isCurrent {
		return
	}
	switch leader := client.leaders.getPeer(subscription.group); {
	case end.Code == logpb.Code_CODE_TRUNCATED && leader == s.peer:
		subscription.fail(&TruncatedError{Position: end.TruncatedPosition})
	case end.Code == logpb.Code_CODE_DIVERGED:
		subscription.fail(fmt.Errorf("%w: the last consumed position is %d", ErrDiverged, subscription.position.Load()))
	case end.Code == logpb.Code_CODE_DROPPED:
		subscription.fail(ErrDropped)
	default:
		client.subscriptions.mutex.Lock()
		defer client.subscriptions.mutex.Unlock()
		if leader != s.peer {
			client.subscriptions.exclusionEnds[subscription.group] = time.Now().Add(exclusionDuration)
		}
		subscription.detachLocked()
		client.retryNeeded.Notify()
	}
}

var unpackBuffers bufferpool.Pool[[]byte]

// deliverRecord passes a record that arrived under subscription ID id to the consumer.
func (s *Subscription) deliverRecord(id, firstPosition uint64, entry shard.EntryID, data []byte) error {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if id < s.minValidID.Load() {
		return nil
	}
	decoded, err := record.Decode(data)
	if err != nil {
		return fmt.Errorf("record at position %d: %w", firstPosition, err)
	}
	position, lastPosition := s.position.Load(), firstPosition+uint64(decoded.RowCount())-1
	// The source has verified only the entry that was consumed when it was chosen. The previous source may have delivered more since.
	if consumed := s.consumed.load(); firstPosition <= position && consumed.Term != 0 && entry.Term > consumed.Term {
		return fmt.Errorf("%w: position %d has term %d, but position %d was consumed with term %d", ErrDiverged, firstPosition, entry.Term, position, consumed.Term)
	}
	if lastPosition <= position {
		// The other source has delivered this record.
		return nil
	}
	if firstPosition != position+1 {
		return fmt.Errorf("record starts at position %d, expected %d", firstPosition, position+1)
	}
	if err := s.client.faults.Inject(context.Background(), "subscription.deliver", ""); err != nil {
		return err
	}
	resumeCount := s.resumeCount.Load()
	buffer := unpackBuffers.Get()
	defer unpackBuffers.Put(buffer)
	if s.consumer.Consume(firstPosition, entry, decoded.Unpack(buffer)) {
		s.position.Store(lastPosition)
		s.consumed.store(entry)
		return nil
	}
	s.update(func() {
		s.detachLocked()
		s.paused = s.resumeCount.Load() == resumeCount
	})
	return nil
}
