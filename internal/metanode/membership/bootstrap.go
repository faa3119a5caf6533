package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Bootstrap forms a cluster from the running meta nodes at config.Endpoints and returns its cluster ID.
// It creates an etcd cluster only if every endpoint answers and none has data, so repeating it completes
// an interrupted call and changes nothing in an existing cluster.
func Bootstrap(ctx context.Context, config metastore.Config) (string, error) {
	store, err := metastore.Open(ctx, config)
	if err != nil {
		return "", err
	}
	defer store.Close()
	peers := newPeerPool(config.DialOptions)
	defer peers.close()
	if err := pollUntilSuccess(ctx, func() error { return formEtcdCluster(ctx, peers, config.Endpoints) }); err != nil {
		return "", err
	}
	return store.InitializeCluster(ctx, feature.Latest)
}

// formEtcdCluster succeeds once every peer is a voter.
func formEtcdCluster(ctx context.Context, peers *peerPool, endpoints []string) error {
	statuses, err := peers.getStatuses(ctx, endpoints)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(statuses, (*metapb.MemberStatus).GetInitialized) {
		// Concurrent calls choose the same node, whatever the order of their endpoints.
		first := slices.MinFunc(statuses, func(a, b *metapb.MemberStatus) int { return strings.Compare(a.Name, b.Name) })
		client := metapb.NewMembershipClient(peers.clients[endpoints[slices.Index(statuses, first)]].ActiveConnection())
		if _, err := client.CreateCluster(ctx, &metapb.CreateClusterRequest{}); err != nil {
			return fmt.Errorf("create the etcd cluster on %s: %w", first.Name, err)
		}
	}
	for _, status := range statuses {
		if !status.Voter {
			return fmt.Errorf("meta node %s is not a voting etcd member", status.Name)
		}
	}
	return nil
}
