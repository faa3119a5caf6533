package logclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func newDelete(key string) record.Write {
	return record.Write{Rows: []record.Row{{Key: []byte(key), Deleted: true}}}
}

func startAppend(ctx context.Context, client *Client, key string) <-chan AppendResult {
	result := make(chan AppendResult, 1)
	go func() { result <- client.Append(ctx, testCollection, []Write{{Write: newDelete(key)}})[0] }()
	return result
}

func (f *fakeLog) failNextAppend(t *testing.T, code logpb.Code) {
	writeID := receiveValue(t, f.appendRequests).FirstWriteId
	f.appendResponses <- &logpb.AppendResponse{Failures: []*logpb.AppendFailure{{WriteIds: []uint64{writeID}, Code: code}}}
}

func TestAppendMovesFromUnresponsiveLeader(t *testing.T) {
	client, first, second := startClient(t)
	first.announceLeadership(0, 1)
	result := startAppend(t.Context(), client, "a")
	receiveValue(t, first.appendRequests)

	second.announceLeadership(0, 2)
	request := receiveValue(t, second.appendRequests)
	second.appendResponses <- &logpb.AppendResponse{WriteIds: []uint64{request.FirstWriteId}, Positions: []uint64{42}}
	require.Equal(t, AppendResult{Position: 42}, receiveValue(t, result))
}

func TestAppendIsResentAfterTheStreamBreaks(t *testing.T) {
	client, log, _ := startClient(t)
	log.announceLeadership(0, 1)
	startAppend(t.Context(), client, "resent")
	receiveValue(t, log.appendRequests)

	log.appendResponses <- nil
	require.Contains(t, string(receiveValue(t, log.appendRequests).Records[0]), "resent")
}

func TestRefusalIsDefiniteOnlyIfEveryAttemptWasRejected(t *testing.T) {
	for firstCode, expected := range map[logpb.Code]bool{logpb.Code_CODE_NOT_LEADER: false, logpb.Code_CODE_UNKNOWN_OUTCOME: true} {
		client, log, _ := startClient(t)
		log.announceLeadership(0, 1)
		result := startAppend(t.Context(), client, "a")
		log.failNextAppend(t, firstCode)
		log.failNextAppend(t, logpb.Code_CODE_OVERLOADED)
		err := receiveValue(t, result).Err
		require.Equal(t, logpb.Code_CODE_OVERLOADED, err.Code)
		require.Equal(t, expected, err.MayCommit)
	}
}

func TestWriteReportedAsRefusedIsNeverSent(t *testing.T) {
	client, log, _ := startClient(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.False(t, receiveValue(t, startAppend(ctx, client, "refused")).Err.MayCommit)

	log.announceLeadership(0, 1)
	startAppend(t.Context(), client, "later")
	request := receiveValue(t, log.appendRequests)
	require.Contains(t, string(request.Records[0]), "later")
	require.NotContains(t, string(request.Records[0]), "refused")
}

// scriptedConsumer reports each call, and takes the result of Consume from decisions.
type scriptedConsumer struct {
	positions chan uint64
	decisions chan bool
	failures  chan error
}

func (c scriptedConsumer) Consume(firstPosition uint64, _ shard.EntryID, _ record.Record) bool {
	c.positions <- firstPosition
	return <-c.decisions
}

func (c scriptedConsumer) Fail(err error) { c.failures <- err }

func (f *fakeLog) receiveStart(t *testing.T) *logpb.SubscriptionStart {
	for {
		if request := receiveValue(t, f.subscribeRequests); len(request.Starts) > 0 {
			return request.Starts[0]
		}
	}
}

func (f *fakeLog) sendRecords(start *logpb.SubscriptionStart, positions ...uint64) {
	for _, position := range positions {
		f.subscribeResponses <- &logpb.SubscribeResponse{
			SubscriptionIds: []uint64{start.SubscriptionId},
			FirstPositions:  []uint64{position},
			Records:         [][]byte{record.Format{Dimension: 1}.Build([]record.Write{newDelete("a")}).Bytes()},
		}
	}
}

func TestSubscriptionDeliversEachPositionOnce(t *testing.T) {
	client, first, second := startClient(t)
	consumer := scriptedConsumer{make(chan uint64, 1), make(chan bool), make(chan error, 1)}
	defer close(consumer.decisions)
	subscription := client.Subscribe(testCollection, 0, 10, consumer)
	first.announceLeadership(0, 1)
	first.sendRecords(first.receiveStart(t), 11)
	require.EqualValues(t, 11, receiveValue(t, consumer.positions))

	// The leader changes while position 11 is being consumed, so the new leader sends it again.
	second.announceLeadership(0, 2)
	second.sendRecords(second.receiveStart(t), 11, 12, 13)
	consumer.decisions <- true
	require.EqualValues(t, 12, receiveValue(t, consumer.positions))

	// A Resume during the call that pauses must not be lost.
	subscription.Resume()
	consumer.decisions <- false
	start := second.receiveStart(t)
	require.EqualValues(t, 11, start.AfterPosition)

	second.sendRecords(start, 13)
	require.ErrorContains(t, receiveValue(t, consumer.failures), "record starts at position 13, expected 12")
}

func TestRecordsOfThePreviousSourceAreDeliveredUntilAPause(t *testing.T) {
	client, first, second := startClient(t)
	consumer := scriptedConsumer{make(chan uint64, 1), make(chan bool), make(chan error, 1)}
	defer close(consumer.decisions)
	subscription := client.Subscribe(testCollection, 0, 10, consumer)
	first.announceLeadership(0, 1)
	firstStart := first.receiveStart(t)
	second.announceLeadership(0, 2)
	second.receiveStart(t)
	first.sendRecords(firstStart, 11, 12, 13)
	for index, isAccepted := range []bool{true, false} {
		require.EqualValues(t, 11+index, receiveValue(t, consumer.positions))
		consumer.decisions <- isAccepted
	}
	subscription.Resume()
	second.sendRecords(second.receiveStart(t), 12)
	require.EqualValues(t, 12, receiveValue(t, consumer.positions))
	require.Empty(t, consumer.failures)
}

func TestReadHeadsAnswersShardsIndependently(t *testing.T) {
	client, first, second := startClient(t)
	first.announceLeadership(0, 1)
	heads, result := make(chan [2]uint64, 2), make(chan error, 1)
	go func() {
		result <- client.ReadHeads(t.Context(), testCollection, HeadsRequest{
			Shards: []uint32{0, 1},
			OnHead: func(shard uint32, head uint64) { heads <- [2]uint64{uint64(shard), head} },
		})
	}()
	require.Equal(t, []uint32{0}, receiveValue(t, first.headsRequests).Shards)
	first.headsResponses <- &logpb.ReadHeadsResponse{Shards: []uint32{0}, Heads: []uint64{5}}
	require.Equal(t, [2]uint64{0, 5}, receiveValue(t, heads))
	require.Empty(t, result)

	second.announceLeadership(1, 1)
	require.Equal(t, []uint32{1}, receiveValue(t, second.headsRequests).Shards)
	second.headsResponses <- &logpb.ReadHeadsResponse{Shards: []uint32{1}, Heads: []uint64{9}}
	require.Equal(t, [2]uint64{1, 9}, receiveValue(t, heads))
	require.NoError(t, receiveValue(t, result))
}

func TestAnnouncementRepeatsAFailedReadOnlyForANewTerm(t *testing.T) {
	client, first, _ := startClient(t)
	group := getGroupID(testCollection, 0)
	announceTerm := func(term uint64) {
		first.announceLeadership(0, term)
		require.Eventually(t, func() bool { return client.GetLeadership(group).Term == term }, time.Minute, time.Millisecond)
	}
	unanswered := map[uint32]headAttempt{0: {}}
	failNextRequest := func(repeatsFailed bool) {
		requests := client.assignHeadRequests(testCollection, unanswered, repeatsFailed)
		require.Len(t, requests, 1)
		require.Empty(t, client.assignHeadRequests(testCollection, unanswered, true), "the request is in flight")
		applyHeadsReply(headsReply{&logpb.ReadHeadsResponse{FailedShards: []uint32{0}}, client.leaders.getPeer(group)}, HeadsRequest{}, unanswered)
		require.Empty(t, client.assignHeadRequests(testCollection, unanswered, false), "the leadership is unchanged")
	}
	announceTerm(1)
	failNextRequest(false)
	failNextRequest(true)
	announceTerm(2)
	failNextRequest(false)
}

func TestRecordsArePacked(t *testing.T) {
	write := record.Write{WriteHeader: record.WriteHeader{PayloadHash: 7}, Rows: []record.Row{{Key: []byte("a"), Vector: make([]byte, 4*testCollection.Dimension)}}}
	call := new(Client).newAppendCall(testCollection, []Write{{Write: write}}, nil)
	encoded, err := record.Decode(new(frameEncoder).encodeFrame([]*pendingWrite{&call.pending[0]}, 0).Records[0])
	require.NoError(t, err)
	require.True(t, encoded.Format().IsPacked)
	header, _ := encoded.GetWrite(0)
	require.Equal(t, write.PayloadHash, header.PayloadHash)
}

func TestRetryAgeIncludesSuspension(t *testing.T) {
	call := new(Client).newAppendCall(testCollection, []Write{{Write: newDelete("a")}}, nil)
	call.startTime.Wall -= time.Hour
	encoded, err := record.Decode(new(frameEncoder).encodeFrame([]*pendingWrite{&call.pending[0]}, 0).Records[0])
	require.NoError(t, err)
	header, _ := encoded.GetWrite(0)
	require.GreaterOrEqual(t, int64(header.RetryAgeMillis), (59 * time.Minute).Milliseconds())
}
