package headpoll

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// headRead is one ReadHeads call, for the groups of one collection that one log node leads.
type headRead struct {
	collection *polledCollection
	request    *logpb.ReadHeadsRequest
	// requestTime precedes the request, so each head covers every write acknowledged by then.
	requestTime time.Duration
	// groups is keyed by group index.
	groups map[uint32]*groupRead
	// version is the same in every response of a call.
	version uint64
}

type groupRead struct {
	group      *polledGroup
	leadership logclient.Leadership
	// headCount counts the shards whose head has arrived, and appliedCount those that had applied it by then.
	headCount, appliedCount int
}

// startReads starts queued reads up to the node's limit.
func (p *poller) startReads(node *logNode) {
	for len(node.readQueue) > 0 && node.readCount < maxReadsInFlight {
		read := buildRead(node.takeQueuedRead(), node.name, p.ReadClock())
		if len(read.groups) == 0 {
			continue
		}
		node.readCount++
		p.startCall(func(ctx context.Context) func() {
			err := p.Log.ReadNodeHeads(ctx, node.name, read.request, read.observeResponse)
			return func() {
				node.readCount--
				p.finishRead(node, read, err)
				p.finishCall(node, read.requestTime, err)
			}
		})
		if node.isUnreachable {
			return
		}
	}
}

// buildRead takes the groups that are due and that nodeName leads.
func buildRead(collection *polledCollection, nodeName string, now time.Duration) *headRead {
	request := &logpb.ReadHeadsRequest{CollectionId: collection.id, InsertRefusal: collection.insertRefusal}
	read := &headRead{collection: collection, request: request, requestTime: now, groups: map[uint32]*groupRead{}}
	for _, group := range collection.groups {
		if group.leadership.NodeName != nodeName || !collection.isReadDue(group, now) {
			continue
		}
		group.readDueTime = getNextMultiple(now, ReadInterval)
		read.groups[group.index] = &groupRead{group: group, leadership: group.leadership}
		request.Shards = append(request.Shards, group.shardIndexes...)
		for _, shardIndex := range group.shardIndexes {
			if progress := collection.Shards[shardIndex].GetProgress(); progress.IsServing {
				request.ServingShards, request.AppliedPositions = append(request.ServingShards, shardIndex), append(request.AppliedPositions, progress.Applied)
			}
		}
	}
	return read
}

// observeResponse runs on the goroutine of the call, so a head does not wait for the other groups of the request.
func (r *headRead) observeResponse(response *logpb.ReadHeadsResponse) {
	r.version = response.Version
	for index, shardIndex := range response.Shards {
		target, result := r.collection.Shards[shardIndex], r.groups[shard.GetLogGroup(shardIndex, r.collection.LogGroupCount)]
		target.ObserveHead(response.Heads[index], r.requestTime)
		result.headCount++
		if target.GetProgress().Applied >= response.Heads[index] {
			result.appliedCount++
		}
	}
}

// finishRead moves each group of read to its next state.
func (p *poller) finishRead(node *logNode, read *headRead, err error) {
	now, isComplete := p.ReadClock(), true
	var idleGroups []*polledGroup
	for _, result := range read.groups {
		group := result.group
		hasHeads := result.headCount == len(group.shardIndexes)
		isComplete = isComplete && hasHeads
		switch {
		case group.leadership != result.leadership:
		case result.appliedCount == len(group.shardIndexes):
			if group.recordHeads(read.version, now) {
				idleGroups = append(idleGroups, group)
			}
		case hasHeads:
			group.recordHeads(noVersion, now)
		case err != nil:
			group.readDueTime = now
		case group.recordFailure(now) < retryDelay:
			p.scheduleRetry()
		}
	}
	if len(idleGroups) > 0 {
		node.proofs = append(node.proofs, startIdleProof(read, idleGroups))
	}
	if !isComplete {
		p.ReportIncompleteRead()
	}
}
