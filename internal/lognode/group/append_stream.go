package group

import (
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// maxUnansweredWrites ends the stream of a client that sends writes without reading their results.
const maxUnansweredWrites = 8 << 20

// failure is the reason why a write has no position. Values are immutable.
type failure struct {
	code       logpb.Code
	message    string
	retryDelay time.Duration
}

var (
	failureNotLeader        = &failure{code: logpb.Code_CODE_NOT_LEADER, message: "the log node does not lead the shard"}
	failureUnknownOutcome   = &failure{code: logpb.Code_CODE_UNKNOWN_OUTCOME, message: "the log leader changed after the proposal"}
	failureBehindCheckpoint = &failure{code: logpb.Code_CODE_NOT_LEADER, message: "the leader's log ends before the shard's checkpoint"}
	failureDropped          = &failure{code: logpb.Code_CODE_DROPPED, message: "the collection was dropped"}
	failureMismatch         = &failure{code: logpb.Code_CODE_PAYLOAD_MISMATCH, message: "the request_id or producer.sequence was already used with other rows"}
	failureExpired          = &failure{
		code:    logpb.Code_CODE_EXPIRED,
		message: fmt.Sprintf("the sequence is below the producer's lowest_pending_sequence, the producer is closed, or the first attempt is older than %s", limits.MaxRetryAge),
	}
)

// AppendStream collects the results of one Append call. Workers add results; the call's goroutine sends them.
type AppendStream struct {
	host   *Host
	wakeup wait.Signal

	mutex    sync.Mutex
	response *logpb.AppendResponse
	// unansweredCount is the number of received writes whose result has not been taken for sending.
	unansweredCount int
}

// NewAppendStream returns the state of a new call. wakeup is notified when TakeResponse has results.
func NewAppendStream(host *Host, wakeup wait.Signal) *AppendStream {
	return &AppendStream{host: host, wakeup: wakeup, response: &logpb.AppendResponse{}}
}

// RouteRequest passes each record of request to addTask, or fails its writes if the node holds no replica of its shard.
func (s *AppendStream) RouteRequest(request *logpb.AppendRequest, addTask func(AppendTask)) error {
	if len(request.Shards) != len(request.Records) {
		return status.Errorf(codes.InvalidArgument, "request has %d shards and %d records", len(request.Shards), len(request.Records))
	}
	c := s.host.Catalog.GetCollection(request.CollectionId)
	writeID, size, deadline := request.FirstWriteId, 0, s.host.Now().Add(limits.MaxAppendQueueTime)
	ageTime := s.host.Now()
	if sendTime := request.SendTime; sendTime != nil {
		// The caller refuses a request with a reading of another clock.
		ageTime = ageTime.Add(time.Duration(sendTime.TimeNs) - clock.ReadProcessClock().Time)
	}
	for index, shardIndex := range request.Shards {
		decoded, err := record.Decode(request.Records[index])
		if err != nil {
			return status.Errorf(codes.InvalidArgument, "record %d: %v", index, err)
		}
		if g := c.GetGroupOfShard(shardIndex); g == nil {
			s.failWrites(writeID, decoded.WriteCount(), s.host.Catalog.explainMissingGroup(request.CollectionId))
		} else if err := decoded.CheckVectors(int(c.schema.Dimension), vectortype.Type(c.schema.VectorType)); err != nil {
			return status.Errorf(codes.InvalidArgument, "record %d has %v", index, err)
		} else {
			addTask(AppendTask{group: g, stream: s, firstWriteID: writeID, shardIndex: shardIndex, record: decoded, ageTime: ageTime, deadline: deadline})
		}
		writeID, size = writeID+uint64(decoded.WriteCount()), size+len(decoded.Bytes())
	}
	if request.SendUptimeNs != 0 {
		s.host.slowness.AddArrival(s.host.GetUptime()-time.Duration(request.SendUptimeNs), size)
	}
	if count := s.addUnanswered(int(writeID - request.FirstWriteId)); count > maxUnansweredWrites {
		return status.Errorf(codes.ResourceExhausted, "stream has %d unanswered writes; the limit is %d", count, maxUnansweredWrites)
	}
	return nil
}

func (s *AppendStream) addUnanswered(count int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unansweredCount += count
	return s.unansweredCount
}

// TakeResponse returns the collected results, or nil if there are none.
func (s *AppendStream) TakeResponse() *logpb.AppendResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := s.response
	count := len(response.WriteIds)
	if count == 0 && len(response.Failures) == 0 && len(response.ConditionResults) == 0 {
		return nil
	}
	response.UptimeNs = int64(s.host.GetUptime())
	s.response = &logpb.AppendResponse{WriteIds: make([]uint64, 0, count), Positions: make([]uint64, 0, count)}
	s.unansweredCount -= count + len(response.ConditionResults)
	for _, failed := range response.Failures {
		s.unansweredCount -= len(failed.WriteIds)
	}
	return response
}

// failWrites fails count writes with consecutive IDs.
func (s *AppendStream) failWrites(firstWriteID uint64, count int, reason *failure) {
	s.mutex.Lock()
	failures := s.response.Failures
	if len(failures) == 0 || failures[len(failures)-1].Message != reason.message {
		failures = append(failures, &logpb.AppendFailure{
			Code: reason.code, Message: reason.message, RetryDelayMs: uint32(reason.retryDelay.Milliseconds()),
		})
		s.response.Failures = failures
	}
	last := failures[len(failures)-1]
	for offset := range uint64(count) {
		last.WriteIds = append(last.WriteIds, firstWriteID+offset)
	}
	s.mutex.Unlock()
	s.wakeup.Notify()
}

func failWaiters(waiters []waiter, reason *failure) {
	for _, failed := range waiters {
		failed.stream.failWrites(failed.writeID, 1, reason)
	}
}

// acknowledgeWaiters locks a stream once for each run of its waiters.
func (o *Output) acknowledgeWaiters(waiters []waiter) {
	for len(waiters) > 0 {
		stream := waiters[0].stream
		stream.mutex.Lock()
		for ; len(waiters) > 0 && waiters[0].stream == stream; waiters = waiters[1:] {
			if result := waiters[0].result; result != nil {
				result.WriteId, result.Position = waiters[0].writeID, waiters[0].position
				stream.response.ConditionResults = append(stream.response.ConditionResults, result)
				continue
			}
			stream.response.WriteIds = append(stream.response.WriteIds, waiters[0].writeID)
			stream.response.Positions = append(stream.response.Positions, waiters[0].position)
		}
		stream.mutex.Unlock()
		o.wakeups = append(o.wakeups, stream.wakeup)
	}
}
