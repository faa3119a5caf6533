package membership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// SetAddresses stores new addresses of all meta nodes in the etcd directory of the stopped node named nodeName.
// Every meta node needs the call before any of them starts. It is safe to repeat, and skips a missing or
// corrupt database, which the node replaces when it rejoins.
func SetAddresses(directory, nodeName string, addressesByName map[string]etcdserver.MemberAddresses) error {
	if _, err := etcdserver.VerifyData(directory, etcdserver.Checksum{}); err == nil {
		if err := etcdserver.SetMemberAddresses(directory, addressesByName); err != nil {
			return err
		}
	}
	file := &stateFile{directory: directory}
	if err := file.load(); err != nil || file.getState().MemberID == 0 {
		return err
	}
	_, err := file.updateState(func(state *memberState) {
		state.PeerEndpoints, state.LearnerEndpoints, state.AbsentPeers, state.PeerURLs = nil, nil, nil, nil
		for _, name := range slices.Sorted(maps.Keys(addressesByName)) {
			if name != nodeName {
				state.PeerEndpoints = append(state.PeerEndpoints, addressesByName[name].Client)
			}
		}
	})
	return err
}

// correctReplayedPeerURLs returns nil once this member, if it is a learner, has the voters' peer address for each member.
//
// SetAddresses changes only databases, so a learner that replays the log from its start adds each member at its former address.
// It could then never ask the leader for its promotion. An update to the current address changes nothing on the voters, and
// corrects every member that replays it. Nothing else changes the peer address of a running member, so the update cannot be outdated.
func (m *Member) correctReplayedPeerURLs(ctx context.Context) error {
	etcd := m.GetEtcd()
	if !etcd.IsLearner() {
		return nil
	}
	cluster, err := m.findQuorum(ctx)
	if err != nil {
		return err
	}
	for _, member := range cluster.Members {
		if replayed := etcd.Server.Cluster().Member(types.ID(member.ID)); replayed != nil && !slices.Equal(replayed.PeerURLs, member.PeerURLs) {
			ctx, cancel := m.withChangeTimeout(ctx)
			defer cancel()
			_, err := cluster.client.MemberUpdate(ctx, member.ID, member.PeerURLs)
			return cmp.Or(err, fmt.Errorf("member %s has the peer address %v, expected %v", member.Name, replayed.PeerURLs, member.PeerURLs))
		}
	}
	return nil
}
