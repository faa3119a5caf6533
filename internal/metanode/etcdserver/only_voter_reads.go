package etcdserver

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
)

// refuseStaleRead fails a linearizable read of an only voter retryably, unless that had applied an entry of its current term before.
// Raft gives an only voter its commit index as the read index, even before it has committed in its term. Otherwise:
//
//  1. A leads A and B. It commits its own removal and then a write, which it acknowledges.
//  2. B has stored the write, but knows only that the removal is committed. It elects itself.
//  3. B answers a read without the write. A node that has seen the write concludes that committed state is lost, and ignores the meta nodes.
func (m *Member) refuseStaleRead(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	appliedTerm := m.Server.Term()
	response, err := handler(ctx, request)
	// Raft applies a removal just before the member list does.
	if err != nil || !isLinearizableRead(request) || m.CountVoters() > 2 {
		return response, err
	}
	if raftStatus := m.raftNode.Status(); len(raftStatus.Config.Voters.IDs()) <= 1 && raftStatus.GetTerm() != appliedTerm {
		return nil, rpctypes.ErrGRPCLeaderChanged
	}
	return response, nil
}

func isLinearizableRead(request any) bool {
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		return !request.Serializable
	case *etcdserverpb.TxnRequest:
		return txn.IsTxnReadonly(request) && !txn.IsTxnSerializable(request)
	}
	return false
}
