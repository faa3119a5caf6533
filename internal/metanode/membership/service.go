package membership

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// The phases of a service. Only CreateCluster leads from phaseEmpty to phaseCreating.
const (
	phaseStarting int32 = iota
	phaseEmpty
	phaseCreating
	phaseVoter
	// phaseRejoining replaces the local data.
	phaseRejoining
)

// lastEntryCacheDuration is too short for a member to gain a leader and lose it again.
const lastEntryCacheDuration = time.Second

// service implements the Membership RPCs.
type service struct {
	metapb.UnimplementedMembershipServer
	name  string
	state *stateFile
	phase atomic.Int32
	// getEtcd returns nil until etcd has started. runsEtcd is set from the decision to start it.
	getEtcd      func() *etcdserver.Member
	runsEtcd     atomic.Bool
	readmitPeers func(context.Context) error
	contacts     contactTable
	// laterMemberID is a starting member that has shown the disk of this only voter to be old, or zero.
	laterMemberID atomic.Uint64

	configuredEndpoints []string

	// The next eight fields belong to the calls of a recovery.
	lostEndpoints        lostEndpoints
	offers               offerTable
	announcement         atomic.Pointer[metapb.Lineage]
	compareLineage       func(*metapb.MemberStatus) error
	isRestarting         atomic.Bool
	installationMutex    sync.Mutex
	prepareRecoveredData func(*metapb.InstallMetadataRequest) error
	requestRestart       func(reason error)

	// lastEntryRead lets a caller that timed out get the result of a slow read at its next attempt.
	lastEntryRead rate.Sometimes
	// lastEntry is nil after a failed read.
	lastEntry atomic.Pointer[metapb.RaftEntryID]
}

func (s *service) GetMemberStatus(_ context.Context, request *metapb.GetMemberStatusRequest) (*metapb.MemberStatus, error) {
	phase := s.phase.Load()
	response := &metapb.MemberStatus{Name: s.name, Initialized: phase != phaseEmpty, Voter: phase == phaseVoter, HasHungDisk: s.state.isHung()}
	last := s.state.getLastState()
	response.ConfiguredEndpoints = s.configuredEndpoints
	response.Lineage = &metapb.Lineage{ClusterId: last.Lineage.ClusterID, Generation: last.Lineage.Generation, EtcdClusterId: last.getLatestEtcdClusterID()}
	if !last.IsSuperseded {
		response.MemberId = last.MemberID
	}
	if !request.IncludesLastEntry || phase == phaseRejoining {
		return response, nil
	}
	// A learner has not stored its member ID.
	state, isHung := s.state.getDurableState()
	if state.MemberID == 0 {
		return response, nil
	}
	response.RunsEtcd = s.runsEtcd.Load()
	// A member whose Raft loop is blocked in a write keeps its last leader.
	if etcd := s.getEtcd(); etcd != nil && etcd.Server.Lead() != 0 && !isHung {
		response.AcknowledgedIndexes = etcd.GetAcknowledgedIndexes()
		return response, nil
	}
	s.lastEntryRead.Do(func() {
		entry, err := etcdserver.ReadLastEntry(s.state.directory)
		if err != nil {
			entry = nil
		}
		s.lastEntry.Store(entry)
	})
	if response.LastEntry = s.lastEntry.Load(); response.LastEntry == nil {
		return nil, status.Errorf(codes.Unavailable, "meta node %s cannot read its etcd log", s.name)
	}
	return response, nil
}

func (s *service) CreateCluster(context.Context, *metapb.CreateClusterRequest) (*metapb.CreateClusterResponse, error) {
	if !s.phase.CompareAndSwap(phaseEmpty, phaseCreating) {
		return nil, status.Errorf(codes.FailedPrecondition, "meta node %s already has etcd data", s.name)
	}
	return &metapb.CreateClusterResponse{}, nil
}

func (s *service) ExchangeSyncCounter(ctx context.Context, counter *metapb.SyncCounter) (*metapb.SyncCounter, error) {
	// The caller waits until this member has stopped, because its forked log can crash the caller's leader.
	if counter.EtcdClusterId != 0 && s.phase.Load() == phaseVoter {
		if etcd := s.getEtcd(); etcd != nil && isLaterMember(etcd, counter.EtcdClusterId, counter.MemberId) {
			s.laterMemberID.Store(counter.MemberId)
			return nil, status.Errorf(codes.Aborted, "meta node %s is stopping, because its disk is older than member %x", s.name, counter.MemberId)
		}
	}
	s.contacts.recordExchange(counter.MemberId, counter.Value)
	state, isHung := s.state.getDurableState()
	if isHung && counter.Value == 0 {
		return &metapb.SyncCounter{MemberId: counter.MemberId, Value: state.PeerCounters[counter.MemberId]}, nil
	}
	// A node without a log may have no directory for a record, and will not vote beside an old copy of the caller's disk.
	if !etcdserver.HasData(s.state.directory) {
		return &metapb.SyncCounter{MemberId: counter.MemberId, Value: max(state.PeerCounters[counter.MemberId], counter.Value)}, nil
	}
	if _, isAbsent := state.listAbsentPeers()[counter.MemberId]; isAbsent || counter.Value > state.PeerCounters[counter.MemberId] {
		var err error
		state, err = s.state.updateState(func(state *memberState) {
			// On a slow disk, one write serves all the calls that have queued.
			if counter.Value > state.PeerCounters[counter.MemberId] {
				state.PeerCounters[counter.MemberId] = s.contacts.getContact(counter.MemberId).receivedCounter
			}
			state.endAbsence(counter.MemberId)
		})
		if err != nil {
			return nil, err
		}
	}
	// A starting member only reads. Its readmission precedes its readiness, after which the third member may stop.
	if counter.Value == 0 && state.isExcluded(counter.MemberId) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
		defer cancel()
		_ = s.readmitPeers(ctx) // maintainExclusions repeats it.
	}
	return &metapb.SyncCounter{MemberId: counter.MemberId, Value: state.PeerCounters[counter.MemberId]}, nil
}
