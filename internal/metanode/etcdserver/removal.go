package etcdserver

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// removedMemberPanic is that of EtcdServer.IsLearner once the member has applied its own removal. etcd calls that for every
// request, after a separate check that the member exists, and holds no lock afterwards.
const removedMemberPanic = "failed to find local ID in cluster members"

// recoverFromRemoval must be deferred.
func recoverFromRemoval(err *error) {
	if cause := recover(); cause == removedMemberPanic {
		*err = status.Error(codes.Unavailable, "the meta node has been removed from the etcd cluster")
	} else if cause != nil {
		panic(cause)
	}
}

// getRemovalOptions returns interceptors that run before the chained ones of etcd.
func getRemovalOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
			defer recoverFromRemoval(&err)
			return handler(ctx, request)
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
			defer recoverFromRemoval(&err)
			return handler(server, stream)
		}),
	}
}

// CountVoters follows the membership changes that this member has applied.
func (m *Member) CountVoters() (voterCount int) {
	for _, member := range m.Server.Cluster().Members() {
		if !member.IsLearner {
			voterCount++
		}
	}
	return voterCount
}

// IsLearner replaces EtcdServer.IsLearner. It is false for a removed member.
func (m *Member) IsLearner() bool {
	self := m.Server.Cluster().Member(m.Server.MemberID())
	return self != nil && self.IsLearner
}
