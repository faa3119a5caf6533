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

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// announceInterval bounds how far a disk can go back in time without its sync counter showing it.
	announceInterval  = 200 * time.Millisecond
	hashCheckInterval = time.Minute
)

// monitorVoter returns when ctx ends or the local data turns out to be corrupt.
func (m *Member) monitorVoter(ctx context.Context) error {
	var defragmentation sync.WaitGroup
	defer defragmentation.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defragmentation.Go(func() { m.GetEtcd().DefragmentPeriodically(ctx, m.config.Logger) })

	announcements, hashChecks := time.Tick(announceInterval), time.Tick(hashCheckInterval)
	for {
		select {
		case <-announcements:
			if err := errors.Join(m.checkDiskWithLatePeers(ctx), m.recordProgress()); err != nil {
				m.waitLog.Do(func() { m.config.Logger.Error("cannot advance the sync counter", "error", err) })
			}
			m.announceCounter(ctx)
		case <-hashChecks:
			if err := m.compareHashes(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// recordProgress stores the member's identity and peers, and advances its sync counter if Raft has moved.
func (m *Member) recordProgress() error {
	server := m.GetEtcd().Server
	var peerEndpoints []string
	for _, member := range server.Cluster().Members() {
		if endpoint := metastore.GetMemberEndpoint(member.ClientURLs); member.ID != server.MemberID() && endpoint != "" {
			peerEndpoints = append(peerEndpoints, endpoint)
		}
	}
	_, err := m.state.updateState(func(state *memberState) {
		state.EtcdClusterID, state.MemberID = uint64(server.Cluster().ID()), uint64(server.MemberID())
		state.PeerEndpoints, state.UnfinishedStartCount = peerEndpoints, 0
		maps.DeleteFunc(state.PeerCounters, func(id, _ uint64) bool { return server.IsIDRemoved(id) })
		maps.DeleteFunc(state.UnconfirmedCounters, func(endpoint string, _ uint64) bool { return !slices.Contains(peerEndpoints, endpoint) })
		if term, index := server.Term(), server.AppliedIndex(); term != state.Term || index != state.AppliedIndex {
			state.Term, state.AppliedIndex = term, index
			state.SyncCounter++
		}
	})
	return err
}

// announceCounter sends the durable sync counter to the peers, unless all of them have confirmed it.
func (m *Member) announceCounter(ctx context.Context) {
	state := m.state.getState()
	counter := &metapb.SyncCounter{MemberId: state.MemberID, Value: state.SyncCounter}
	if counter.EqualVT(m.confirmedCounter) {
		return
	}
	// A paused peer must not delay the next announcement to the others.
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	endpoints := slices.DeleteFunc(slices.Clone(state.PeerEndpoints), func(endpoint string) bool {
		_, isUnconfirmed := state.UnconfirmedCounters[endpoint]
		return isUnconfirmed
	})
	if _, err := m.peers.exchangeCounter(ctx, endpoints, counter); err == nil {
		m.confirmedCounter = counter
	}
}

// compareHashes returns errMustRejoin if a majority of the members agree on a hash of the key space that
// differs from the local one. A peer that is unreachable, behind or compacted differently has no say.
func (m *Member) compareHashes(ctx context.Context) error {
	local, _, err := m.GetEtcd().Server.KV().HashStorage().HashByRev(0)
	if err != nil {
		return fmt.Errorf("hash the etcd database: %w", err)
	}
	endpoints := m.state.getState().PeerEndpoints
	responses, _ := callPeers(ctx, m.peers, endpoints, func(ctx context.Context, client *clientv3.Client) (*etcdserverpb.HashKVResponse, error) {
		// The linearizable read makes the peer apply local.Revision first.
		if _, err := readMemberList(ctx, client); err != nil {
			return nil, err
		}
		return etcdserverpb.NewMaintenanceClient(client.ActiveConnection()).HashKV(ctx, &etcdserverpb.HashKVRequest{Revision: local.Revision})
	})
	voteCounts := map[uint32]int{}
	for _, response := range responses {
		if response == nil || response.CompactRevision != local.CompactRevision || response.Hash == local.Hash {
			continue
		}
		if voteCounts[response.Hash]++; 2*voteCounts[response.Hash] > len(endpoints)+1 {
			return fmt.Errorf("%w: the database hash at revision %d is %08x, but the other members have %08x",
				errMustRejoin, local.Revision, local.Hash, response.Hash)
		}
	}
	return nil
}
