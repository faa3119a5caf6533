package membership

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// The phases of a service. Only CreateCluster leads from phaseEmpty to phaseCreating.
const (
	phaseStarting int32 = iota
	phaseEmpty
	phaseCreating
	phaseVoter
)

// service implements the Membership RPCs.
type service struct {
	metapb.UnimplementedMembershipServer
	name  string
	state *stateFile
	phase atomic.Int32
}

func (s *service) GetMemberStatus(context.Context, *metapb.GetMemberStatusRequest) (*metapb.MemberStatus, error) {
	phase := s.phase.Load()
	return &metapb.MemberStatus{Name: s.name, Initialized: phase != phaseEmpty, Voter: phase == phaseVoter}, nil
}

func (s *service) CreateCluster(context.Context, *metapb.CreateClusterRequest) (*metapb.CreateClusterResponse, error) {
	if !s.phase.CompareAndSwap(phaseEmpty, phaseCreating) {
		return nil, status.Errorf(codes.FailedPrecondition, "meta node %s already has etcd data", s.name)
	}
	return &metapb.CreateClusterResponse{}, nil
}

func (s *service) ExchangeSyncCounter(_ context.Context, counter *metapb.SyncCounter) (*metapb.SyncCounter, error) {
	state := s.state.getState()
	if counter.Value > state.PeerCounters[counter.MemberId] {
		var err error
		state, err = s.state.updateState(func(state *memberState) {
			state.PeerCounters[counter.MemberId] = max(state.PeerCounters[counter.MemberId], counter.Value)
		})
		if err != nil {
			return nil, err
		}
	}
	return &metapb.SyncCounter{MemberId: counter.MemberId, Value: state.PeerCounters[counter.MemberId]}, nil
}
