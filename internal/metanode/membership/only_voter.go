package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// A disk that says "this member is the only voter" needs no other member to serve, and cannot know of those that joined later.
// Only the node's --meta-endpoints can name them, because the flag is not on the disk.
//
// Invariant: an only voter serves after a start only once each of its endpoints has answered, and no member joins an only voter
// whose endpoints omit it. Otherwise:
//
//  1. A is the only voter, and its disk is copied.
//  2. B and C join, and commit changes.
//  3. All three stop. A starts from the copy, is its own quorum, and serves metadata without those changes.

// checkOnlyVoterListsJoiner refuses to join an only voter that would not ask this node at its next start.
func (m *Member) checkOnlyVoterListsJoiner(ctx context.Context, cluster *quorum) error {
	voters := slices.DeleteFunc(slices.Clone(cluster.Members), func(member *etcdserverpb.Member) bool { return member.IsLearner })
	if len(voters) != 1 {
		return nil
	}
	statuses, err := m.peers.getStatuses(ctx, []string{metastore.GetMemberEndpoint(voters[0].ClientURLs)})
	if err != nil {
		// The voter's advertised address may be unknown or unreachable here, unlike the one that has answered.
		if statuses, err = m.peers.getStatuses(ctx, cluster.client.Endpoints()); err != nil {
			return err
		}
	}
	// A voter below feature version 5 reports no endpoints.
	endpoints := statuses[0].ConfiguredEndpoints
	if len(endpoints) == 0 || slices.Contains(endpoints, m.config.Etcd.ClientAddress) {
		return nil
	}
	// The flag can name this node by another host name.
	listed, _ := m.peers.getStatuses(ctx, endpoints)
	if slices.ContainsFunc(listed, func(peer *metapb.MemberStatus) bool { return peer.GetName() == m.config.Etcd.Name }) {
		return nil
	}
	return fmt.Errorf("the only voter, %s, has --meta-endpoints %v: restart it with %s in that list, by which it recognizes a disk from before this node joined",
		statuses[0].Name, endpoints, m.config.Etcd.ClientAddress)
}

// checkOnlyVoterAtStart fails while this member is the only voter, and an endpoint that is not declared lost is silent.
func (m *Member) checkOnlyVoterAtStart(ctx context.Context) error {
	if err := m.checkForLaterMembers(ctx); err != nil {
		return err
	}
	if endpoints := slices.DeleteFunc(slices.Clone(m.GetSilentEndpoints()), m.mayStartWithout); len(endpoints) > 0 {
		return newOnlyVoterWaitError(endpoints)
	}
	return nil
}

func newOnlyVoterWaitError(endpoints []string) error {
	return fmt.Errorf("this disk has only one voter, but the meta nodes at %v may have joined since: start them, remove them from "+
		"--meta-endpoints if they were drained, or run `veclog declare-lost` if they are lost", endpoints)
}

// GetSilentEndpoints returns the endpoints for which the next start would wait, if this member is the only voter. It may be called concurrently.
func (m *Member) GetSilentEndpoints() []string {
	if endpoints := m.silentEndpoints.Load(); endpoints != nil {
		return *endpoints
	}
	return nil
}

// checkForLaterMembers returns errMustRejoin if this member is the only voter, and one of its endpoints has a member of
// the same etcd cluster that it has never known. It sets silentEndpoints.
func (m *Member) checkForLaterMembers(ctx context.Context) error {
	etcd, silentEndpoints := m.GetEtcd(), []string(nil)
	defer func() { m.silentEndpoints.Store(&silentEndpoints) }()
	if etcd.CountVoters() > 1 {
		return nil
	}
	statuses, _ := callPeers(ctx, m.peers, m.config.Endpoints, func(ctx context.Context, client *clientv3.Client) (*metapb.MemberStatus, error) {
		peer, err := metapb.NewMembershipClient(client.ActiveConnection()).GetMemberStatus(ctx, &metapb.GetMemberStatusRequest{})
		if isLearnerRefusal(err) {
			return &metapb.MemberStatus{}, nil
		}
		return peer, err
	})
	for index, peer := range statuses {
		endpoint := m.config.Endpoints[index]
		if peer == nil && endpoint != m.config.Etcd.ClientAddress {
			silentEndpoints = append(silentEndpoints, endpoint)
		}
		if err := m.compareLineage(peer); err != nil {
			return err
		}
		if id := peer.GetMemberId(); id != 0 && isLaterMember(etcd, peer.GetLineage().GetEtcdClusterId(), id) {
			return fmt.Errorf("%w: the meta node at %s is unknown member %x", m.recordLaterMember(id), endpoint, id)
		}
	}
	return nil
}

// recordLaterMember marks the disk as old, also for later starts, and returns errMustRejoin.
func (m *Member) recordLaterMember(memberID uint64) error {
	_, err := m.state.updateState(func(state *memberState) { state.LaterMemberID = memberID })
	return errors.Join(fmt.Errorf("%w: %w", errMustRejoin, newLaterMemberError(memberID)), err)
}

// isLaterMember reports whether etcd is an only voter, which has applied every addition, and has never known memberID of its cluster.
func isLaterMember(etcd *etcdserver.Member, clusterID, memberID uint64) bool {
	cluster := etcd.Server.Cluster()
	return clusterID == uint64(cluster.ID()) && cluster.Member(types.ID(memberID)) == nil && !etcd.Server.IsIDRemoved(memberID) && etcd.CountVoters() == 1
}
