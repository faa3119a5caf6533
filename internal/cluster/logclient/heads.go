package logclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// HeadsRequest selects shards for ReadHeads. Its functions run on the caller's goroutine.
type HeadsRequest struct {
	Shards []uint32
	// GetApplied, if not nil, reports a query replica's progress to the leader's admission control.
	GetApplied func(shard uint32) (position uint64, serving bool)
	// OnHead is called once per shard, as soon as its head is known.
	OnHead func(shard uint32, head uint64)
	// InsertRefusal, if not empty, makes the leaders refuse the collection's inserts with this message.
	InsertRefusal string
	// Versions, if not nil, receives what ConfirmHeads needs.
	Versions HeadVersions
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
	// unanswered maps a shard to the peer that is being asked, or to nil.
	unanswered := make(map[uint32]*peer, len(request.Shards))
	for _, shard := range request.Shards {
		unanswered[shard] = nil
	}
	replies := make(chan headsReply)
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	askLeaders := func() <-chan struct{} {
		changed := c.leaders.getChanged()
		for p, peerRequest := range c.assignHeadRequests(collection, request, unanswered) {
			go p.readHeads(ctx, peerRequest, replies)
		}
		return changed
	}
	for changed := askLeaders(); len(unanswered) > 0; {
		select {
		case reply := <-replies:
			applyHeadsReply(collection, reply, request, unanswered)
		case <-changed:
			changed = askLeaders()
		case <-ticker.C:
			if c.getCatalogState().Dropped[collection.Id] {
				return ErrDropped
			}
			changed = askLeaders()
		case <-ctx.Done():
			return fmt.Errorf("no log leader confirmed the head of %d shards, including shard %d: %w",
				len(unanswered), slices.Min(slices.Collect(maps.Keys(unanswered))), ctx.Err())
		}
	}
	return nil
}

// assignHeadRequests builds requests for the unanswered shards whose current leader is not being asked.
func (c *Client) assignHeadRequests(collection *metapb.Collection, request HeadsRequest, unanswered map[uint32]*peer) map[*peer]*logpb.ReadHeadsRequest {
	peerRequests := map[*peer]*logpb.ReadHeadsRequest{}
	for shard, asked := range unanswered {
		target := c.leaders.getPeer(getGroupID(collection, shard))
		if target == nil || target == asked {
			continue
		}
		unanswered[shard] = target
		peerRequest := peerRequests[target]
		if peerRequest == nil {
			peerRequest = &logpb.ReadHeadsRequest{CollectionId: collection.Id, InsertRefusal: request.InsertRefusal}
			peerRequests[target] = peerRequest
		}
		peerRequest.Shards = append(peerRequest.Shards, shard)
		if request.GetApplied == nil {
			continue
		}
		if position, serving := request.GetApplied(shard); serving {
			peerRequest.ServingShards = append(peerRequest.ServingShards, shard)
			peerRequest.AppliedPositions = append(peerRequest.AppliedPositions, position)
		}
	}
	return peerRequests
}

func applyHeadsReply(collection *metapb.Collection, reply headsReply, request HeadsRequest, unanswered map[uint32]*peer) {
	if request.Versions != nil && len(reply.Shards) > 0 {
		request.Versions.addReply(collection, reply)
	}
	for index, shard := range reply.Shards {
		if _, ok := unanswered[shard]; ok {
			delete(unanswered, shard)
			request.OnHead(shard, reply.Heads[index])
		}
	}
	for _, shard := range reply.FailedShards {
		if unanswered[shard] == reply.peer {
			unanswered[shard] = nil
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
	if err := p.streamHeads(ctx, request, forward); err != nil {
		forward(&logpb.ReadHeadsResponse{FailedShards: request.Shards})
	}
}

func (p *peer) streamHeads(ctx context.Context, request *logpb.ReadHeadsRequest, forward func(*logpb.ReadHeadsResponse)) error {
	stream, err := logpb.NewLogClient(p.link).ReadHeads(ctx, request)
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
