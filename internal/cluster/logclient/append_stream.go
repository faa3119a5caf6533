package logclient

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// appendStream coalesces the writes for one log node into frames. The callers' limits on running
// Append calls bound its queue.
type appendStream struct {
	peer      *peer
	startOnce sync.Once
	queued    wait.Signal

	// queueMutex is the only lock that callers take, and it is held only for a copy.
	queueMutex sync.Mutex
	queue      []*pendingWrite
	// leadersVersion is the oldest version of the leader table by which a write of this stream was last routed.
	leadersVersion uint64

	// mutex is taken before queueMutex.
	mutex sync.Mutex
	// unsent holds the writes that precede those of queue.
	unsent     []*pendingWrite
	inFlight   inFlightTable
	sortKeys   []uint64
	frameSizer FrameSizer
}

// enqueueWrites returns false if the peer has been removed.
func (s *appendStream) enqueueWrites(writes []*pendingWrite, leadersVersion uint64) bool {
	s.queueMutex.Lock()
	if s.peer.lifetime.Err() != nil {
		s.queueMutex.Unlock()
		return false
	}
	s.startOnce.Do(func() { s.peer.maintainStream(s.run) })
	if leadersVersion < s.leadersVersion {
		// The writes were routed before the last check for misrouted ones.
		s.leadersVersion = leadersVersion
		s.peer.client.retryNeeded.Notify()
	}
	s.queue = append(s.queue, writes...)
	s.queueMutex.Unlock()
	s.queued.Notify()
	return true
}

// drainQueueLocked moves the writes of queue to unsent.
func (s *appendStream) drainQueueLocked() {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.unsent = append(s.unsent, s.queue...)
	clear(s.queue)
	s.queue = s.queue[:0]
}

// swapLeadersVersion returns the previous value of leadersVersion.
func (s *appendStream) swapLeadersVersion(version uint64) uint64 {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	version, s.leadersVersion = s.leadersVersion, version
	return version
}

// takeMisrouted moves the writes that have another leader to writes, and discards the finished ones. That visits
// every write and stops the stream meanwhile, so it does nothing unless a leader has changed or hasAbortedCalls is set.
func (s *appendStream) takeMisrouted(writes []*pendingWrite, hasAbortedCalls bool) []*pendingWrite {
	leaders := &s.peer.client.leaders
	if version := leaders.getVersion(); s.swapLeadersVersion(version) == version && !hasAbortedCalls {
		return writes
	}
	take := func(write *pendingWrite) bool {
		misrouted := leaders.getPeer(write.group) != s.peer
		if misrouted {
			writes = append(writes, write)
		}
		return misrouted || write.isFinished()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainQueueLocked()
	s.unsent = slices.DeleteFunc(s.unsent, take)
	s.inFlight.removeWrites(take)
	return writes
}

func (s *appendStream) run(ctx context.Context, log logpb.LogClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	stream, err := log.Append(ctx)
	if err != nil {
		return err
	}
	// The previous stream may have ended because the node restarted, or because the sample was too imprecise.
	if err := s.peer.sampleClock(stream.Context()); err != nil {
		return err
	}
	var logClock RemoteClock
	group.Go(func() error { return s.sendFrames(ctx, stream, &logClock) })
	group.Go(func() error { return s.receiveResults(stream, &logClock) })
	err = group.Wait()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inFlight.removeWrites(func(write *pendingWrite) bool {
		s.unsent = append(s.unsent, write)
		return true
	})
	s.queued.Notify()
	return err
}

func (s *appendStream) sendFrames(ctx context.Context, stream logpb.Log_AppendClient, logClock *RemoteClock) error {
	var encoder frameEncoder
	var batch []*pendingWrite
	previousFrameTime := frameEpoch
	for {
		if err := s.queued.Wait(ctx); err != nil {
			return err
		}
		time.Sleep(time.Until(getNextFrameTime(previousFrameTime, s.peer.client.runningCallCount.Load(), s.hasConcurrentWrites(), processors.IsMachineBusy)))
		for hasMore := true; hasMore; clear(batch) {
			var firstWriteID uint64
			if batch, firstWriteID, hasMore = s.takeBatch(batch[:0]); len(batch) == 0 {
				break
			}
			previousFrameTime = time.Now()
			sendTime := s.peer.getSendTime()
			frame := encoder.encodeFrame(batch, firstWriteID)
			frame.SendTime, frame.SendUptimeNs = sendTime, logClock.EstimateUptimeNs(time.Since(frameEpoch))
			if getProcess := s.peer.client.getGatewayProcess; getProcess != nil {
				frame.GatewayProcessId, frame.GatewayRevision = getProcess()
			}
			if err := stream.Send(frame); err != nil {
				return err
			}
		}
	}
}

func (s *appendStream) hasConcurrentWrites() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainQueueLocked()
	return !s.inFlight.isEmpty() && len(s.unsent) > 0
}

// takeBatch moves the queue's leading writes of one collection to the in-flight table, in shard order.
func (s *appendStream) takeBatch(batch []*pendingWrite) (_ []*pendingWrite, firstWriteID uint64, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainQueueLocked()
	// A sort key holds the shard index in its high half and the index in unsent in its low half. The writes of a
	// shard therefore keep their order, in which the log's retry table inserts them fastest.
	size, takenCount, sortKeys := 0, 0, s.sortKeys[:0]
	frameSize := s.frameSizer.GetSize(time.Since(frameEpoch))
	for index, write := range s.unsent {
		if len(sortKeys) > 0 && (size+write.encodedSize > frameSize || write.group.Collection != s.unsent[uint32(sortKeys[0])].group.Collection) {
			break
		}
		size, takenCount = size+write.encodedSize, takenCount+1
		if write.beginAttempt() {
			sortKeys = append(sortKeys, uint64(write.Shard)<<32|uint64(index))
		}
	}
	s.frameSizer.RecordFrame(size)
	slices.Sort(sortKeys)
	for _, sortKey := range sortKeys {
		batch = append(batch, s.unsent[uint32(sortKey)])
	}
	clear(s.unsent[:takenCount])
	s.unsent, s.sortKeys = s.unsent[takenCount:], sortKeys
	if len(batch) > 0 {
		firstWriteID = s.inFlight.addFrame(batch)
	}
	return batch, firstWriteID, len(s.unsent) > 0
}

// frameEncoder reuses its buffers, because Send has marshaled a frame when it returns.
type frameEncoder struct {
	request logpb.AppendRequest
	buffer  []byte
	writes  []record.Write
}

// encodeFrame encodes one record for each shard of batch, which is in shard order.
func (e *frameEncoder) encodeFrame(batch []*pendingWrite, firstWriteID uint64) *logpb.AppendRequest {
	if cap(e.buffer) > 2*maxFrameSize {
		*e = frameEncoder{}
	}
	collection, request, now := batch[0].call.collection, &e.request, clock.Now()
	format := record.Format{Dimension: int(collection.Dimension), VectorType: vectortype.Type(collection.VectorType), IsPacked: true}
	request.CollectionId, request.FirstWriteId = collection.Id, firstWriteID
	request.Shards, request.Records, e.buffer = request.Shards[:0], request.Records[:0], e.buffer[:0]
	for index, pending := range batch {
		write := pending.Write.Write
		write.RetryAgeMillis = uint32(min(int64(write.RetryAgeMillis)+now.Sub(cmp.Or(pending.AgeTime, pending.call.startTime)).Milliseconds(), math.MaxUint32))
		e.writes = append(e.writes, write)
		if index+1 < len(batch) && batch[index+1].Shard == pending.Shard {
			continue
		}
		start := len(e.buffer)
		e.buffer = format.Append(e.buffer, e.writes)
		request.Shards, request.Records = append(request.Shards, pending.Shard), append(request.Records, e.buffer[start:])
		clear(e.writes)
		e.writes = e.writes[:0]
	}
	return request
}

func (s *appendStream) receiveResults(stream logpb.Log_AppendClient, logClock *RemoteClock) error {
	var writes []*pendingWrite
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		logClock.RecordResponse(time.Since(frameEpoch), response)
		writes = s.takeInFlight(writes[:0], response.WriteIds)
		for index, write := range writes {
			if write != nil {
				write.finish(response.Positions[index], nil)
			}
		}
		clear(writes)
		for _, result := range response.ConditionResults {
			if write := s.takeInFlight(nil, []uint64{result.WriteId})[0]; write != nil {
				write.finishWithResult(AppendResult{Position: result.Position, Condition: result.CloneVT()})
			}
		}
		for _, failure := range response.Failures {
			s.handleFailure(failure)
		}
	}
}

// takeInFlight appends the write of each ID to writes, or nil if it has moved to another leader.
func (s *appendStream) takeInFlight(writes []*pendingWrite, writeIDs []uint64) []*pendingWrite {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inFlight.takeWrites(writes, writeIDs)
}

func (s *appendStream) handleFailure(failure *logpb.AppendFailure) {
	writes := slices.DeleteFunc(s.takeInFlight(nil, failure.WriteIds), func(write *pendingWrite) bool { return write == nil })
	if failure.Code != logpb.Code_CODE_UNKNOWN_OUTCOME {
		for _, write := range writes {
			write.rejectAttempt()
		}
	}
	if failure.Code == logpb.Code_CODE_UNKNOWN_OUTCOME || failure.Code == logpb.Code_CODE_NOT_LEADER || failure.Code == logpb.Code_CODE_KEY_RESERVED {
		s.peer.client.deferWrites(writes)
		return
	}
	message := cmp.Or(strings.Clone(failure.Message), failure.Code.String())
	for _, write := range writes {
		write.finish(0, &AppendError{Code: failure.Code, Message: message, RetryDelay: time.Duration(failure.RetryDelayMs) * time.Millisecond})
	}
}
