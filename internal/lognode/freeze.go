package lognode

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

// FreezeCollection implements peerpb.PeerServer.
func (s *peerServer) FreezeCollection(ctx context.Context, request *peerpb.FreezeCollectionRequest) (*peerpb.FreezeCollectionResponse, error) {
	n := s.node
	c := n.host.Catalog.GetCollection(request.CollectionId)
	if c == nil {
		return nil, status.Errorf(codes.NotFound, "node %s does not know collection %s", n.name, shard.FormatCollectionID(request.CollectionId))
	}
	n.logger.Warn("freezing a collection for recovery", "collection", c.GetSchema().Name)
	n.host.Catalog.FreezeCollection(c)
	// The second pass starts a new round on each worker, so the first round's entries are queued for the sync.
	for range 2 {
		if _, err := collectFromGroups(ctx, n, func(*group.Group) (struct{}, bool) { return struct{}{}, false }); err != nil {
			return nil, err
		}
	}
	return &peerpb.FreezeCollectionResponse{}, n.store.Sync()
}

// ReadFrozenLog implements peerpb.PeerServer.
func (s *peerServer) ReadFrozenLog(request *peerpb.ReadFrozenLogRequest, call peerpb.Peer_ReadFrozenLogServer) error {
	sendRecords := func(entry *raftpb.Entry, records []logentry.Record) error {
		for _, r := range records {
			if r.ShardIndex != request.Shard || r.FirstPosition <= request.AfterPosition {
				continue
			}
			if err := call.Send(&peerpb.FrozenRecord{FirstPosition: r.FirstPosition, Record: r.Bytes(), Term: entry.GetTerm()}); err != nil {
				return err
			}
		}
		return nil
	}
	if request.Quarantine != "" {
		return s.node.visitQuarantinedEntries(request, sendRecords)
	}
	c := s.node.host.Catalog.GetCollection(request.CollectionId)
	g := c.GetGroupOfShard(request.Shard)
	if g == nil || !c.IsFrozen() {
		return status.Errorf(codes.FailedPrecondition, "node %s holds no frozen replica of shard %d", s.node.name, request.Shard)
	}
	firstIndex, err := g.GetStorage().FirstIndex()
	if err != nil {
		return err
	}
	return logentry.VisitStored(g.GetStorage(), firstIndex, sendRecords)
}
