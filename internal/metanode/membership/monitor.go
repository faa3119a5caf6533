package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// announceInterval bounds how far a disk can go back in time without its sync counter showing it.
	announceInterval  = 200 * time.Millisecond
	hashCheckInterval = time.Minute
	scrubInterval     = 5 * time.Second
)

// monitorVoter returns when ctx ends or the local data turns out to be corrupt or old.
func (m *Member) monitorVoter(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { m.probePeers(ctx, m.GetEtcd()) })
	background.Go(func() { m.GetEtcd().DefragmentPeriodically(ctx, m.config.Logger) })
	background.Go(func() {
		for wait.Sleep(ctx, scrubInterval) == nil {
			m.GetEtcd().ScrubDatabase()
		}
	})
	outdatedDisk := make(chan error, 1)
	background.Go(func() {
		for wait.Sleep(ctx, time.Second) == nil {
			if err := m.checkForLaterMembers(ctx); err != nil {
				outdatedDisk <- err
				return
			}
		}
	})

	announcements, hashChecks := time.Tick(announceInterval), time.Tick(hashCheckInterval)
	for {
		select {
		case <-announcements:
			if id := m.service.laterMemberID.Swap(0); id != 0 {
				return m.recordLaterMember(id)
			}
			if err := m.verifyDatabase(ctx); err != nil {
				return err
			}
			if err := m.recordProgress(); err != nil {
				m.waitLog.Do(func() { m.config.Logger.Error("cannot advance the sync counter", "error", err) })
			}
			m.announceCounter(ctx)
			if err := m.recordAbsentPeers(ctx); err != nil {
				m.waitLog.Do(func() { m.config.Logger.Error("cannot record the absent meta nodes", "error", err) })
			}
		case <-hashChecks:
			if err := m.compareHashes(ctx); errors.Is(err, errMustRejoin) {
				return err
			}
		case err := <-outdatedDisk:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// handleCorruption returns errMustRejoin once the other voters that serve are a quorum. Until then they need this member, which
// votes with its log, because that has its own checksums. It already refuses reads, so two corrupt members never count each other.
func (m *Member) handleCorruption(ctx context.Context, evidence error) error {
	// A leader sends its database to new members. A failed transfer is repeated by the next call.
	_ = m.GetEtcd().Server.TryTransferLeadershipOnShutdown()
	endpoints := m.state.getState().listVoterEndpoints()
	results, err := callPeers(ctx, m.peers, endpoints, func(ctx context.Context, client *clientv3.Client) (*etcdserverpb.RangeResponse, error) {
		request := &etcdserverpb.RangeRequest{Key: []byte(metastore.FormatDrainKey(m.config.Etcd.Name))}
		return etcdserverpb.NewKVClient(client.ActiveConnection()).Range(clientv3.WithRequireLeader(ctx), request)
	})
	servingCount := len(slices.DeleteFunc(results, func(result *etcdserverpb.RangeResponse) bool { return result == nil }))
	if len(endpoints) == 0 || servingCount >= getQuorumSize(endpoints) {
		return fmt.Errorf("%w: %w", errMustRejoin, evidence)
	}
	m.waitLog.Do(func() {
		m.config.Logger.Error("the database is corrupt: start or add meta nodes until the others have a quorum, so that this one can rejoin", "reason", evidence, "error", err)
	})
	return nil
}

// recordProgress stores the member's identity, peers and checksum, and advances its sync counter if Raft has moved.
func (m *Member) recordProgress() error {
	server := m.GetEtcd().Server
	checksum := m.state.getState().Checksum
	// The checksum must not cover data that no peer has confirmed.
	if m.GetEtcd().IsConfirmed() {
		var err error
		if checksum, err = m.GetEtcd().UpdateChecksum(); err != nil {
			return err
		}
	}
	var peerEndpoints, learnerEndpoints []string
	peerIDs, peerURLs := map[string]uint64{}, map[uint64]string{}
	for _, member := range server.Cluster().Members() {
		peerURLs[uint64(member.ID)] = member.PeerURLs[0]
		if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); member.ID != server.MemberID() && endpoint != "" {
			peerEndpoints = append(peerEndpoints, endpoint)
			peerIDs[endpoint] = uint64(member.ID)
			if member.IsLearner {
				learnerEndpoints = append(learnerEndpoints, endpoint)
			}
		}
	}
	_, err := m.state.updateState(func(state *memberState) {
		state.EtcdClusterID, state.MemberID = uint64(server.Cluster().ID()), uint64(server.MemberID())
		state.PeerEndpoints, state.PeerIDs, state.CrashedStartCount = peerEndpoints, peerIDs, 0
		maps.DeleteFunc(state.PeerCounters, func(id, _ uint64) bool { return server.IsIDRemoved(id) })
		state.LearnerEndpoints, state.PeerURLs, state.Checksum = learnerEndpoints, peerURLs, checksum
		if term, index := server.Term(), server.AppliedIndex(); term != state.Term || index != state.AppliedIndex {
			state.Term, state.AppliedIndex = term, index
			state.SyncCounter++
		}
	})
	if err != nil || !m.GetEtcd().IsConfirmed() {
		return err
	}
	return m.recordServedLineage()
}

// announceCounter sends the durable sync counter to the peers, and records which of them answer.
func (m *Member) announceCounter(ctx context.Context) {
	state := m.state.getState()
	// A paused peer must not delay the next announcement to the others.
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	answers, _ := m.peers.exchangeCounter(ctx, state.PeerEndpoints, &metapb.SyncCounter{MemberId: state.MemberID, Value: state.SyncCounter})
	for _, member := range m.GetEtcd().Server.Cluster().Members() {
		if index := slices.Index(state.PeerEndpoints, metastore.GetMemberEndpoint(member.ClientURLs)); index >= 0 && answers[index] != nil {
			m.service.contacts.recordExchange(uint64(member.ID), 0)
		}
	}
}
