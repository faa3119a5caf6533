package logcluster

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/delivery"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// subscriber keeps one shard's subscription attached, mostly to the leader, as logclient.Subscription does.
type subscriber struct {
	process
	shard *shardModel
	// getPosition returns the position after which the consumer expects a record.
	getPosition func() (position uint64, isReady bool)
	consume     func(firstPosition uint64, r record.Record)
	onTruncated func()
	// connection is nil while the subscription is detached.
	connection *connection
	// sourceExpiry is when the subscription moves to another replica.
	sourceExpiry time.Duration
	// consumedEntry holds the last record that was passed to consume.
	consumedEntry shard.EntryID
}

func (s *subscriber) getGroupIndex() uint32 {
	return shard.GetLogGroup(s.shard.index, s.schema.LogGroupCount)
}

func (s *subscriber) detach() {
	if s.connection != nil {
		s.connection.close()
		s.connection = nil
	}
}

// reconcile must be called periodically.
func (s *subscriber) reconcile() {
	if s.connection != nil && s.Now < s.sourceExpiry {
		return
	}
	s.detach()
	source := s.drawLeader(s.getGroupIndex())
	if s.DrawFault(0.3) {
		source = harness.DrawChoice(s.Random, s.machines...)
	}
	if position, isReady := s.getPosition(); source != nil && isReady {
		s.connection, s.sourceExpiry = s.connect(source, s.detach), s.Now+s.DrawDuration(maxFaultDuration)
		s.attach(s.connection, position)
	}
}

func (s *subscriber) attach(c *connection, position uint64) {
	start := &logpb.SubscriptionStart{SubscriptionId: 1, CollectionId: collectionID, Shard: s.shard.index, AfterPosition: position}
	start.ConsumedTerm, start.ConsumedIndex = s.consumedEntry.Term, s.consumedEntry.Index
	c.sendRequest(func(n *logNode) {
		wakeup := wait.NewSignal()
		stream := delivery.NewStream(n.host, wakeup, func(delay time.Duration) { n.scheduleHandler(delay, wakeup.Notify) })
		addStart := func(sub *group.Subscription) { sub.GetGroup().GetWorker().Post(sub.Attach) }
		harness.CheckNoError(stream.HandleRequest(&logpb.SubscribeRequest{Starts: []*logpb.SubscriptionStart{start}}, addStart))
		n.addCall(c, func() {
			if !takeWakeup(wakeup) {
				return
			}
			n.RecordBranchIf(stream.IsReplaying(), branchReplay)
			harness.CheckNoError(stream.AdvanceLagging())
			if response := stream.TakeResponse(); response != nil {
				c.sendResponse(func() { s.handleResponse(response) })
			}
		})
	})
}

func (s *subscriber) handleResponse(response *logpb.SubscribeResponse) {
	for index, data := range response.Records {
		r, err := record.Decode(data)
		harness.CheckNoError(err)
		position, _ := s.getPosition()
		first := response.FirstPositions[index]
		harness.CheckCondition(first == position+1, "a subscription of shard %d continues at position %d, expected %d", s.shard.index, first, position+1)
		s.shard.observeRecord(first, r)
		s.consumedEntry = shard.EntryID{Term: response.EntryTerms[index], Index: response.EntryIndexes[index]}
		s.consume(first, r)
	}
	for _, end := range response.Ends {
		harness.CheckCondition(end.Code != logpb.Code_CODE_DIVERGED, "the log of shard %d lacks entry %d of term %d", s.shard.index, s.consumedEntry.Index, s.consumedEntry.Term)
		if s.detach(); end.Code == logpb.Code_CODE_TRUNCATED {
			position, _ := s.getPosition()
			checkpoint := s.shard.manifest.Checkpoint
			harness.CheckCondition(position < checkpoint, "position %d of shard %d is truncated at checkpoint %d", position+1, s.shard.index, checkpoint)
			s.onTruncated()
		}
	}
}
