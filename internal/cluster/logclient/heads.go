package logclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// HeadsRequest selects shards for ReadHeads. OnHead runs on the caller's goroutine.
type HeadsRequest struct {
	Shards []uint32
	// OnHead is called once per shard, as soon as its head is known.
	OnHead func(shard uint32, head uint64)
	// OnFence, unless it is nil, is called once per shard with the write fence of its group, if its leader reports that.
	OnFence func(fence record.Fence)
	// onBranches is called after OnHead with the branch IDs of the shard's branchPositions, if its leader reports those.
	branchPositions map[uint32][]uint64
	onBranches      func(shard uint32, ids []uint32)
}

// A failed request is repeated after a fraction of the call's age, or as soon as the shard has a new leader.
const (
	headBackoffDivisor = 8
	maxHeadBackoff     = 500 * time.Millisecond
)

// headAttempt is the last request for one shard's head. The zero value means none.
type headAttempt struct {
	peer      *peer
	term      uint64
	hasFailed bool
}

// headsReply is a response of one log node.
type headsReply struct {
	*logpb.ReadHeadsResponse
	peer *peer
}

// ReadHeads reads each shard's confirmed head, which covers every write acknowledged before the
// call. It retries across leader changes until all shards are answered or ctx ends.
func (c *Client) ReadHeads(ctx context.Context, collection *metapb.Collection, request HeadsRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unanswered := make(map[uint32]headAttempt, len(request.Shards))
	for _, shard := range request.Shards {
		unanswered[shard] = headAttempt{}
	}
	replies := make(chan headsReply)
	startTime, timer := time.Now(), time.NewTimer(retryInterval)
	defer timer.Stop()
	askLeaders := func(repeatsFailed bool) <-chan struct{} {
		changed := c.leaders.getChanged()
		for p, peerRequest := range c.assignHeadRequests(collection, unanswered, repeatsFailed) {
			peerRequest.IncludesFences = request.OnFence != nil
			peerRequest.BranchQueries = request.selectBranchQueries(peerRequest.Shards)
			go p.readHeads(ctx, peerRequest, replies)
		}
		return changed
	}
	for changed := askLeaders(false); len(unanswered) > 0; {
		select {
		case reply := <-replies:
			applyHeadsReply(reply, request, unanswered)
		case <-changed:
			changed = askLeaders(false)
		case <-timer.C:
			if c.getCatalogState().Dropped[collection.Id] {
				return ErrDropped
			}
			changed = askLeaders(true)
			timer.Reset(min(max(time.Since(startTime)/headBackoffDivisor, retryInterval), maxHeadBackoff))
		case <-ctx.Done():
			return fmt.Errorf("no log leader confirmed the head of %d shards, including shard %d: %w",
				len(unanswered), slices.Min(slices.Collect(maps.Keys(unanswered))), ctx.Err())
		}
	}
	return nil
}

// assignHeadRequests builds requests for the unanswered shards whose current leader has not been asked, or with repeatsFailed has failed.
// The announcements of other groups thus repeat no request: while thousands elect a leader, one arrives every millisecond.
func (c *Client) assignHeadRequests(collection *metapb.Collection, unanswered map[uint32]headAttempt, repeatsFailed bool) map[*peer]*logpb.ReadHeadsRequest {
	peerRequests := map[*peer]*logpb.ReadHeadsRequest{}
	for shard, attempt := range unanswered {
		target := c.leaders.getLeader(getGroupID(collection, shard))
		isRepeatDue := attempt.hasFailed && (repeatsFailed || target.term != attempt.term)
		if target.peer == nil || target.peer == attempt.peer && !isRepeatDue {
			continue
		}
		unanswered[shard] = headAttempt{peer: target.peer, term: target.term}
		peerRequest := peerRequests[target.peer]
		if peerRequest == nil {
			peerRequest = &logpb.ReadHeadsRequest{CollectionId: collection.Id}
			peerRequests[target.peer] = peerRequest
		}
		peerRequest.Shards = append(peerRequest.Shards, shard)
	}
	return peerRequests
}

func applyHeadsReply(reply headsReply, request HeadsRequest, unanswered map[uint32]headAttempt) {
	failedShards := slices.Clip(reply.FailedShards)
	for index, shard := range reply.Shards {
		branches := reply.BranchAnswers[shard]
		if branches != nil && len(branches.BranchIds) == 0 {
			failedShards = append(failedShards, shard)
		} else if _, ok := unanswered[shard]; ok {
			delete(unanswered, shard)
			request.OnHead(shard, reply.Heads[index])
			if branches != nil {
				request.onBranches(shard, branches.BranchIds)
			}
			if index < len(reply.Fences) {
				fence := record.Fence{Epoch: reply.Fences[index].Epoch}
				copy(fence.Writer[:], reply.Fences[index].Writer)
				request.OnFence(fence)
			}
		}
	}
	for _, shard := range failedShards {
		if attempt := unanswered[shard]; attempt.peer == reply.peer {
			attempt.hasFailed = true
			unanswered[shard] = attempt
		}
	}
}

// readHeads forwards the node's responses to replies. If the stream breaks, it reports all shards as failed.
func (p *peer) readHeads(ctx context.Context, request *logpb.ReadHeadsRequest, replies chan<- headsReply) {
	forward := func(response *logpb.ReadHeadsResponse) {
		select {
		case replies <- headsReply{response, p}:
		case <-ctx.Done():
		}
	}
	if err := streamHeads(ctx, p.link, request, forward); err != nil {
		forward(&logpb.ReadHeadsResponse{FailedShards: request.Shards})
	}
}

func streamHeads(ctx context.Context, connection grpc.ClientConnInterface, request *logpb.ReadHeadsRequest, forward func(*logpb.ReadHeadsResponse)) error {
	stream, err := logpb.NewLogClient(connection).ReadHeads(ctx, request)
	if err != nil {
		return err
	}
	for remainingCount := len(request.Shards); remainingCount > 0; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		remainingCount -= len(response.Shards) + len(response.FailedShards)
		forward(response)
	}
	return nil
}

// ReadNodeHeads makes one attempt to read heads from the log node nodeName. It calls onResponse for each response.
// ctx must end after the call.
func (c *Client) ReadNodeHeads(ctx context.Context, nodeName string, request *logpb.ReadHeadsRequest, onResponse func(*logpb.ReadHeadsResponse)) error {
	connection, err := c.GetConnection(nodeName)
	if err != nil {
		return err
	}
	return streamHeads(ctx, connection, request, onResponse)
}

// ConfirmHeads reports for each element of versions whether the heads that the log node nodeName returned under that version
// cover every write acknowledged before the call. It makes one attempt. ctx must end after the call.
func (c *Client) ConfirmHeads(ctx context.Context, nodeName string, versions []*logpb.HeadVersion) (isConfirmed []bool, err error) {
	connection, err := c.GetConnection(nodeName)
	if err != nil {
		return nil, err
	}
	// The unary call is made as a stream, because a link detects a broken route only by its streams.
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, logpb.Log_ConfirmHeads_FullMethodName)
	if err != nil {
		return nil, err
	}
	if err := stream.SendMsg(&logpb.ConfirmHeadsRequest{Versions: versions}); err != nil {
		return nil, err
	}
	var response logpb.ConfirmHeadsResponse
	if err := stream.RecvMsg(&response); err != nil {
		return nil, err
	}
	if len(response.IsConfirmed) != len(versions) {
		return nil, fmt.Errorf("log node %s answered for %d versions, expected %d", nodeName, len(response.IsConfirmed), len(versions))
	}
	return response.IsConfirmed, nil
}
