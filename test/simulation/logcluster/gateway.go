package logcluster

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	keyCount      = 6
	retryInterval = 50 * time.Millisecond
	// maxAttemptTimeout is the time after which a write is sent again although its attempt is still unanswered.
	maxAttemptTimeout = time.Second
	// longPauseRate is low, because a run with such a pause costs as much as 20 others.
	longPauseRate = 0.0001
)

// gateway sends writes and retries them, by the rules of logclient.Client.Append. Half of its writes come from one
// producer with sequence numbers, and the others have a request ID.
type gateway struct {
	process
	producer     record.ProducerID
	lastSequence uint64
	// pending holds the unfinished writes, oldest first.
	pending []*write
}

func (c *cluster) startGateway(index byte) *gateway {
	g := &gateway{process: process{cluster: c, endpoint: c.addEndpoint()}, producer: record.ProducerID{15: index + 1}}
	c.RepeatEvent(c.parameters.faultPhaseDuration, c.parameters.writeInterval, func() { g.startWrite(c.Random.Uint32N(c.schema.ShardCount)) })
	g.repeatHandler(retryInterval, g.sendDueWrites)
	return g
}

func (g *gateway) startWrite(shardIndex uint32) {
	s := g.shards[shardIndex]
	w := &write{id: len(s.writes), shard: s, startTime: g.Now, earlierHead: s.committedHead}
	if w.PayloadHash = uint64(w.id); g.Random.IntN(2) == 0 {
		g.lastSequence++
		w.Producer, w.Sequence = g.producer, g.lastSequence
	} else {
		binary.LittleEndian.PutUint64(w.Producer[:], g.Random.Uint64())
	}
	for index := range 1 + g.Random.IntN(2) {
		row := record.Row{Key: g.drawKey(), Deleted: g.Random.IntN(5) == 0}
		if !row.Deleted {
			row.Vector = vector.AsBytes([]float32{float32(w.id), float32(index)})
		}
		w.Rows = append(w.Rows, row)
	}
	if g.Random.Float64() < g.parameters.conditionRate {
		w.skippedKey = g.drawKey()
	}
	s.writes, g.pending = append(s.writes, w), append(g.pending, w)
}

// closeProducer abandons the producer's pending writes, whose attempts may still be in transit, and begins another.
func (g *gateway) closeProducer() {
	for _, w := range slices.Clone(g.pending) {
		if w.Sequence != 0 {
			g.finishWrite(w)
		}
	}
	for _, s := range g.shards[:g.schema.LogGroupCount] {
		g.pending = append(g.pending, &write{Write: record.Write{WriteHeader: record.NewProducerClose(g.producer)}, id: -1, shard: s, startTime: g.Now})
	}
	g.producer[len(g.producer)-2]++
	g.lastSequence = 0
}

func (g *gateway) drawKey() []byte { return []byte{byte('a' + g.Random.IntN(keyCount))} }

func (g *gateway) getLowestPendingSequence() uint64 {
	return g.pending[slices.IndexFunc(g.pending, func(w *write) bool { return w.Sequence != 0 })].Sequence
}

// sendDueWrites sends one record per shard, which may mix first attempts and retries.
func (g *gateway) sendDueWrites() {
	for _, s := range g.shards {
		var due []*write
		for _, w := range g.pending {
			if w.shard == s && w.nextAttemptTime <= g.Now {
				due = append(due, w)
			}
		}
		if len(due) == 0 {
			continue
		}
		if leader := g.drawLeader(shard.GetLogGroup(s.index, g.schema.LogGroupCount)); leader != nil {
			g.sendWrites(leader, s, due)
		}
	}
}

func (g *gateway) sendWrites(leader *machine, s *shardModel, writes []*write) {
	encoded := make([]record.Write, len(writes))
	for index, w := range writes {
		if encoded[index] = w.Write; w.Sequence != 0 {
			encoded[index].LowestPendingSequence = g.getLowestPendingSequence()
		}
		if w.skippedKey != nil {
			encoded[index].Condition = g.drawCondition(w)
		}
		encoded[index].RetryAgeMillis = uint32((g.Now - w.startTime).Milliseconds())
		w.unresolvedCount++
		w.nextAttemptTime = g.Now + g.DrawDuration(maxAttemptTimeout)
		g.TraceEvent("gateway: send write %d of shard %d to %s", w.id, s.index, leader.name)
	}
	request := &logpb.AppendRequest{CollectionId: collectionID, Shards: []uint32{s.index}, Records: [][]byte{record.Format{Dimension: space.Dimension}.Build(encoded).Bytes()}}
	c, unansweredCount := g.connect(leader, func() {}), len(writes)
	handleResponse := func(response *logpb.AppendResponse, replacementTime time.Duration) {
		if unansweredCount -= g.handleResponse(writes, response, replacementTime); unansweredCount == 0 {
			c.close()
		}
	}
	if g.DrawFault(longPauseRate) {
		// The answer is lost, and the retry comes at about the time that the retry table forgets the write.
		g.pause(limits.MaxRetryAge - time.Minute/2 + g.DrawDuration(3*time.Minute))
		c.isClosed = true
	}
	c.sendRequest(func(n *logNode) {
		wakeup := wait.NewSignal()
		stream := group.NewAppendStream(n.host, wakeup)
		harness.CheckNoError(stream.RouteRequest(request, func(task group.AppendTask) { task.GetWorker().Post(task.Run) }))
		n.addCall(c, func() {
			if takeWakeup(wakeup) {
				if response := stream.TakeResponse(); response != nil {
					var replacementTime time.Duration
					if slices.ContainsFunc(response.Failures, func(failure *logpb.AppendFailure) bool { return failure.Code == logpb.Code_CODE_EXPIRED }) {
						replacementTime = n.getReplacementTime(s)
					}
					c.sendResponse(func() { handleResponse(response, replacementTime) })
				}
			}
		})
	})
}

// handleResponse returns the number of writes that response answers. replacementTime is that of the node at the response.
func (g *gateway) handleResponse(writes []*write, response *logpb.AppendResponse, replacementTime time.Duration) (answeredCount int) {
	for index, writeID := range response.WriteIds {
		w := writes[writeID]
		harness.CheckCondition(w.skippedKey == nil, "the answer to write %d to shard %d omits its skipped row", w.id, w.shard.index)
		g.handleAcknowledgement(w, response.Positions[index])
	}
	for _, result := range response.ConditionResults {
		g.handleConditionResult(writes[result.WriteId], result)
	}
	for _, failure := range response.Failures {
		for _, writeID := range failure.WriteIds {
			g.handleFailure(writes[writeID], failure.Code, replacementTime)
		}
		answeredCount += len(failure.WriteIds)
	}
	return answeredCount + len(response.WriteIds) + len(response.ConditionResults)
}

func (g *gateway) handleAcknowledgement(w *write, position uint64) {
	g.TraceEvent("gateway: write %d of shard %d has position %d", w.id, w.shard.index, position)
	g.RecordBranchIf(w.isFinished, branchDuplicateWrite)
	if w.Kind == record.WriteFence {
		g.fences.acknowledged = append(g.fences.acknowledged, acknowledgedFence{w.GetFence().Epoch, w.shard, position, g.Now})
		g.finishWrite(w)
		return
	}
	if len(w.Rows) == 0 {
		g.RecordBranch(branchClosedProducer)
		g.finishWrite(w)
		return
	}
	if w.observePosition(position); g.fences != nil {
		g.checkFences(w)
	}
	g.result.AcknowledgedCount++
	w.isAcknowledged = w.isAcknowledged || !g.metadata.isFrozen
	g.finishWrite(w)
}

func (g *gateway) handleFailure(w *write, code logpb.Code, replacementTime time.Duration) {
	g.TraceEvent("gateway: write %d of shard %d fails with %s", w.id, w.shard.index, code)
	switch code {
	case logpb.Code_CODE_UNKNOWN_OUTCOME:
		g.RecordBranch(branchUnknownOutcome)
	case logpb.Code_CODE_NOT_LEADER, logpb.Code_CODE_OVERLOADED, logpb.Code_CODE_KEY_RESERVED:
		g.RecordBranchIf(code == logpb.Code_CODE_KEY_RESERVED, branchReservedKey)
		g.RecordBranchIf(code == logpb.Code_CODE_OVERLOADED, branchOverloaded)
		w.unresolvedCount--
	case logpb.Code_CODE_FENCED:
		harness.CheckCondition(g.fences != nil, "write %d to shard %d is fenced in a run without fences", w.id, w.shard.index)
		g.result.FencedCount++
		w.unresolvedCount--
		w.isRefused = w.isRefused || !w.isFinished && w.unresolvedCount == 0
		harness.CheckCondition(!w.isRefused || w.position == 0, "write %d to shard %d has position %d, but was refused", w.id, w.shard.index, w.position)
		g.finishWrite(w)
	default:
		isLate, isOld := w.isFinished && w.Sequence != 0, g.Now-w.startTime >= limits.MaxRetryAge
		mayExpire := isLate || isOld || w.precedesReplacement(replacementTime)
		harness.CheckCondition(code == logpb.Code_CODE_EXPIRED && mayExpire, "write %d to shard %d fails with %s", w.id, w.shard.index, code)
		g.RecordBranchIf(isLate, branchExpiredAttempt)
		g.RecordBranchIf(isOld, branchOldAttempt)
		g.finishWrite(w)
	}
	g.scheduleRetry(w)
}

// scheduleRetry sometimes answers the client instead, whose deadline has passed.
func (g *gateway) scheduleRetry(w *write) {
	if w.nextAttemptTime = g.Now; !w.isFinished && g.DrawFault(0.2) {
		w.isRefused = w.unresolvedCount == 0
		harness.CheckCondition(!w.isRefused || w.position == 0, "write %d to shard %d has position %d, but was refused", w.id, w.shard.index, w.position)
		g.RecordBranchIf(w.isRefused, branchRefusedWrite)
		g.finishWrite(w)
	}
}

func (g *gateway) finishWrite(w *write) {
	w.isFinished = true
	g.pending = slices.DeleteFunc(g.pending, func(other *write) bool { return other == w })
}
