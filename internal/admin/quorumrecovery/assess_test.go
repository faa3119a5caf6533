package quorumrecovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

func buildMembership(voterIDs ...uint64) *peerpb.Membership {
	membership := &peerpb.Membership{}
	for _, id := range voterIDs {
		membership.Members = append(membership.Members, &peerpb.Member{ReplicaId: id, Node: fmt.Sprintf("log-%d", id)})
	}
	return membership
}

// buildReplica returns a replica of a group with voters 1 to 3 whose entries hold one row each.
func buildReplica(id, lastTerm, appliedPosition, lastPosition uint64) replica {
	return replica{node: fmt.Sprintf("log-%d", id), ReplicaDescription: &peerpb.ReplicaDescription{
		ReplicaId: id, Membership: buildMembership(1, 2, 3), LastTerm: lastTerm,
		AppliedIndex: appliedPosition, AppliedPositions: []uint64{appliedPosition},
		LastIndex: lastPosition, LastPositions: []uint64{lastPosition},
	}}
}

func TestPlanShard(t *testing.T) {
	const checkpoint = 10
	growing := buildReplica(1, 2, 12, 15)
	growing.UnappliedMemberships = []*peerpb.Membership{buildMembership(1, 2, 3, 4)}
	for name, test := range map[string]struct {
		survivors []replica
		expected  ShardPlan
	}{
		"no survivor":                    {nil, ShardPlan{LastPosition: checkpoint}},
		"minority":                       {[]replica{buildReplica(1, 2, 12, 15)}, ShardPlan{LastPosition: 15, SourceNode: "log-1"}},
		"minority behind the checkpoint": {[]replica{buildReplica(1, 2, 9, 15)}, ShardPlan{LastPosition: checkpoint}},
		"non-member is no voter":         {[]replica{buildReplica(1, 2, 12, 15), buildReplica(9, 2, 11, 11)}, ShardPlan{LastPosition: 15, SourceNode: "log-1"}},
		"unapplied membership counts":    {[]replica{growing, buildReplica(2, 2, 11, 11)}, ShardPlan{LastPosition: 15, SourceNode: "log-1"}},
		"later term beats longer log": {
			[]replica{buildReplica(1, 2, 9, 20), buildReplica(2, 3, 9, 14)}, ShardPlan{HasQuorum: true, LastPosition: 14, SourceNode: "log-2", UnverifiedRowCount: 1},
		},
	} {
		test.expected.Checkpoint = checkpoint
		require.Equal(t, test.expected, planShard(test.survivors, 0, checkpoint), name)
	}
}

// planAfterRestart plans a shard with the checkpoint 20, whose survivors await the absent log-3.
func planAfterRestart(survivors, quarantined []replica) ShardPlan {
	for _, survivor := range survivors {
		survivor.Requirement = &peerpb.ReplicaRequirement{AwaitedNodes: []string{"log-3"}}
	}
	plan := &Plan{
		Collection: &metapb.Collection{LogGroupCount: 1}, Shards: make([]ShardPlan, 1), PresentNodes: []string{"log-1", "log-2"},
		survivors: map[uint32][]replica{0: survivors}, quarantined: map[uint32][]replica{0: quarantined},
	}
	return plan.UpdateShard(0, 20)
}

func TestWaitingMajorityKeepsItsUnappliedRows(t *testing.T) {
	first, second, nonMember := buildReplica(1, 3, 14, 21), buildReplica(2, 2, 11, 11), buildReplica(9, 2, 11, 11)
	require.Equal(t, ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 21, SourceNode: "log-1", UnverifiedRowCount: 6}, planAfterRestart([]replica{first, second}, nil))
	flushedOnly := ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 20}
	require.Equal(t, flushedOnly, planAfterRestart([]replica{first}, nil), "the survivor is a minority")
	require.Equal(t, flushedOnly, planAfterRestart([]replica{first, nonMember}, nil), "the voters are a minority")
}

func TestQuarantineOfALaterTermBesideAWaitingMajorityKeepsItsUnappliedRows(t *testing.T) {
	quarantined := buildReplica(3, 4, 14, 22)
	quarantined.Quarantine = "q"
	require.Equal(t, ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 22, SourceNode: "log-3", SourceQuarantine: "q", UnverifiedRowCount: 6},
		planAfterRestart([]replica{buildReplica(1, 3, 14, 21), buildReplica(2, 2, 11, 11)}, []replica{quarantined}))
}

func TestContinuationFollowsOnlyCommittedPositions(t *testing.T) {
	first, second := buildReplica(1, 2, 20, 25), buildReplica(2, 2, 35, 40)
	for name, test := range map[string]struct {
		checkpoint, startPosition uint64
		expected                  []LogSource
	}{
		"start at the committed position":    {10, 20, []LogSource{{"log-1", "", 20}, {"log-2", "", 40}}},
		"start after the committed position": {10, 21, []LogSource{{"log-1", "", 25}}},
		"checkpoint past the first source":   {30, 20, []LogSource{{"log-2", "", 40}}},
		"checkpoint past both sources":       {40, 20, nil},
	} {
		plan := &Plan{
			Collection: &metapb.Collection{LogGroupCount: 1}, Shards: make([]ShardPlan, 1), survivors: map[uint32][]replica{0: {first}},
			continuations: []continuation{{[]uint64{test.startPosition}, map[uint32][]replica{0: {second}}}},
		}
		require.Equal(t, test.expected, plan.UpdateShard(0, test.checkpoint).ListSources(), name)
	}
}

func TestQuarantineOfALaterTermReplacesAnUncommittedSuffix(t *testing.T) {
	for name, test := range map[string]struct {
		lastPositionTerms []uint64
		expected          ShardPlan
	}{
		"later rows":                   {[]uint64{3}, ShardPlan{LastPosition: 40, CommittedPosition: 30, SourceNode: "log-2", SourceQuarantine: "q"}},
		"hole before the later term":   {[]uint64{2}, ShardPlan{LastPosition: 110, CommittedPosition: 12, SourceNode: "log-1"}},
		"report of an earlier release": {nil, ShardPlan{LastPosition: 40, CommittedPosition: 30, SourceNode: "log-2", SourceQuarantine: "q"}},
	} {
		quarantined := buildReplica(2, 3, 30, 40)
		quarantined.Quarantine, quarantined.LastPositionTerms = "q", test.lastPositionTerms
		plan := &Plan{
			Collection: &metapb.Collection{LogGroupCount: 1}, Shards: make([]ShardPlan, 1),
			survivors: map[uint32][]replica{0: {buildReplica(1, 2, 12, 110)}}, quarantined: map[uint32][]replica{0: {quarantined}},
		}
		test.expected.Checkpoint = 10
		require.Equal(t, test.expected, plan.UpdateShard(0, 10), name)
	}
}
