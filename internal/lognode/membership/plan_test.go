package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

func TestRemovedReplicaStaysUntilEveryVoterHasAppliedItsRemoval(t *testing.T) {
	describeReplica := func(replicaID uint64, memberIDs ...uint64) *peerpb.ReplicaDescription {
		membership := &peerpb.Membership{}
		for _, id := range memberIDs {
			membership.Members = append(membership.Members, &peerpb.Member{ReplicaId: id})
		}
		return &peerpb.ReplicaDescription{ReplicaId: replicaID, AppliedIndex: 9, Membership: membership}
	}
	remotes := []*peerpb.ReplicaDescription{describeReplica(2, 2, 3, 4), describeReplica(3, 2, 3, 4), describeReplica(4, 1, 2, 3, 4)}
	require.False(t, IsRemovalComplete(1, remotes[:1]))
	require.False(t, IsRemovalComplete(1, remotes))
	remotes[2] = describeReplica(4, 2, 3, 4)
	require.True(t, IsRemovalComplete(1, remotes))
	require.False(t, IsRemovalComplete(BuildReplicaID(10, &metapb.LogDisk{}), remotes), "the voters have not applied its addition")
}
