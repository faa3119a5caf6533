package lognode

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// DescribeReplicas implements peerpb.PeerServer.
func (s *peerServer) DescribeReplicas(ctx context.Context, request *peerpb.DescribeReplicasRequest) (*peerpb.DescribeReplicasResponse, error) {
	type replica struct {
		group       *group
		description *peerpb.ReplicaDescription
	}
	replicas, err := collectFromGroups(ctx, s.node, func(g *group) (replica, bool) {
		if g.id.Collection != request.CollectionId {
			return replica{}, false
		}
		description := &peerpb.ReplicaDescription{
			Group: g.id.Index, ReplicaId: g.replicaID, AppliedIndex: g.appliedIndex, Membership: g.membership,
		}
		for _, s := range g.shards {
			description.AppliedPositions = append(description.AppliedPositions, s.head)
			description.LastPositions = append(description.LastPositions, s.head)
		}
		return replica{g, description}, true
	})
	if err != nil {
		return nil, err
	}
	response := &peerpb.DescribeReplicasResponse{}
	for _, r := range replicas {
		if err := r.group.describeUnappliedEntries(r.description); err != nil {
			return nil, status.Errorf(codes.Unavailable, "read group %s: %v", formatGroupID(r.group.id), err)
		}
		response.Replicas = append(response.Replicas, r.description)
	}
	return response, nil
}

// describeUnappliedEntries may be called from any goroutine.
func (g *group) describeUnappliedEntries(description *peerpb.ReplicaDescription) (err error) {
	description.LastIndex = description.AppliedIndex
	if description.LastTerm, err = g.storage.Term(description.AppliedIndex); err != nil {
		return err
	}
	return visitStoredEntries(g.storage, description.AppliedIndex+1, func(entry *raftpb.Entry, records []positionedRecord) error {
		description.LastIndex, description.LastTerm = entry.GetIndex(), entry.GetTerm()
		for index := range records {
			description.LastPositions[g.getShardSlot(records[index].shardIndex)] = records[index].getLastPosition()
		}
		if entry.GetType() != raftpb.EntryConfChange {
			return nil
		}
		_, membership, err := decodeMembershipChange(entry.Data)
		description.UnappliedMemberships = append(description.UnappliedMemberships, membership)
		return err
	})
}

// entryVisitor receives an entry and its records, if it has any.
type entryVisitor func(*raftpb.Entry, []positionedRecord) error

func decodeBeforeVisit(visit entryVisitor) func(*raftpb.Entry) error {
	return func(entry *raftpb.Entry) error {
		if !holdsRecords(entry) {
			return visit(entry, nil)
		}
		_, records, err := decodeEntry(entry.Data, nil)
		if err != nil {
			return err
		}
		return visit(entry, records)
	}
}

// visitStoredEntries visits the entries from startIndex to the current end of the log.
func visitStoredEntries(storage *logstore.Group, startIndex uint64, visit entryVisitor) error {
	visitEntry := decodeBeforeVisit(visit)
	lastIndex, err := storage.LastIndex()
	for err == nil && startIndex <= lastIndex {
		var entries []*raftpb.Entry
		entries, err = storage.Entries(startIndex, lastIndex+1, catchUpReadBytes)
		for index := 0; err == nil && index < len(entries); index++ {
			err = visitEntry(entries[index])
		}
		startIndex += uint64(len(entries))
	}
	return err
}

// freezeCollection stops the collection's replicas from changing. The catalog keeps them frozen across a restart.
func (n *logNode) freezeCollection(c *collection) {
	c.frozen.Store(true)
	n.postToGroups(func(g *group) {
		if g.collection == c {
			g.endLeadership()
		}
	})
}

// FreezeCollection implements peerpb.PeerServer.
func (s *peerServer) FreezeCollection(ctx context.Context, request *peerpb.FreezeCollectionRequest) (*peerpb.FreezeCollectionResponse, error) {
	n := s.node
	c := n.getCollection(request.CollectionId)
	if c == nil {
		return nil, status.Errorf(codes.NotFound, "node %s does not know collection %s", n.name, shard.FormatCollectionID(request.CollectionId))
	}
	n.logger.Warn("freezing a collection for recovery", "collection", c.schema.Name)
	n.freezeCollection(c)
	// The second pass starts a new round on each worker, so the first round's entries are queued for the sync.
	for range 2 {
		if _, err := collectFromGroups(ctx, n, func(*group) (struct{}, bool) { return struct{}{}, false }); err != nil {
			return nil, err
		}
	}
	return &peerpb.FreezeCollectionResponse{}, n.store.Sync()
}

// ReadFrozenLog implements peerpb.PeerServer.
func (s *peerServer) ReadFrozenLog(request *peerpb.ReadFrozenLogRequest, call peerpb.Peer_ReadFrozenLogServer) error {
	sendRecords := func(_ *raftpb.Entry, records []positionedRecord) error {
		for _, r := range records {
			if r.shardIndex != request.Shard || r.firstPosition <= request.AfterPosition {
				continue
			}
			if err := call.Send(&peerpb.FrozenRecord{FirstPosition: r.firstPosition, Record: r.Bytes()}); err != nil {
				return err
			}
		}
		return nil
	}
	if request.Quarantine != "" {
		return s.node.visitQuarantinedEntries(request, sendRecords)
	}
	g := s.node.getCollection(request.CollectionId).getGroupOfShard(request.Shard)
	if g == nil || !g.collection.frozen.Load() {
		return status.Errorf(codes.FailedPrecondition, "node %s holds no frozen replica of shard %d", s.node.name, request.Shard)
	}
	firstIndex, err := g.storage.FirstIndex()
	if err != nil {
		return err
	}
	return visitStoredEntries(g.storage, firstIndex, sendRecords)
}
