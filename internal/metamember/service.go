package metamember

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

// service implements the Membership RPCs.
type service struct {
	metapb.UnimplementedMembershipServer
	name string

	mutex           sync.Mutex
	createRequested bool // implies initialized
	initialized     bool
	voter           bool
}

func (s *service) GetMemberStatus(context.Context, *metapb.GetMemberStatusRequest) (*metapb.MemberStatus, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &metapb.MemberStatus{Name: s.name, Initialized: s.initialized, Voter: s.voter}, nil
}

func (s *service) CreateCluster(context.Context, *metapb.CreateClusterRequest) (*metapb.CreateClusterResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.initialized {
		return nil, status.Errorf(codes.FailedPrecondition, "meta node %s already has etcd data", s.name)
	}
	s.createRequested, s.initialized = true, true
	return &metapb.CreateClusterResponse{}, nil
}

func (s *service) isCreateRequested() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.createRequested
}

func (s *service) markInitialized() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.initialized = true
}

func (s *service) markVoter() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.voter = true
}
