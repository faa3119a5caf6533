package quorumrecovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func buildMembership(voterIDs ...uint64) *peerpb.Membership {
	membership := &peerpb.Membership{}
	for _, id := range voterIDs {
		membership.Members = append(membership.Members, &peerpb.Member{ReplicaId: id, Node: fmt.Sprintf("log-%d", id)})
	}
	return membership
}

// buildReplica returns a replica of a group with voters 1 to 3 whose entries hold one row each. Its unapplied entries have lastTerm.
func buildReplica(id, lastTerm, appliedPosition, lastPosition uint64) replica {
	description := &peerpb.ReplicaDescription{
		ReplicaId: id, Membership: buildMembership(1, 2, 3), AppliedIndex: appliedPosition, AppliedPositions: []uint64{appliedPosition},
		LastPositions: []uint64{lastPosition}, LastPositionTerms: []uint64{lastTerm},
	}
	description.AppendEntry(lastTerm, lastPosition)
	return replica{description, fmt.Sprintf("log-%d", id)}
}

// buildManifest returns a manifest for the logs of buildReplica. It has no CheckpointEntry if term is 0.
func buildManifest(checkpoint, term uint64) manifest.Manifest {
	if term == 0 {
		return manifest.Manifest{Checkpoint: checkpoint}
	}
	return manifest.Manifest{Checkpoint: checkpoint, CheckpointEntry: shard.EntryID{Term: term, Index: checkpoint}}
}

// buildGroupPlan returns the plan of a collection with one log group, and one shard for each of manifests.
func buildGroupPlan(survivors, quarantined []replica, manifests ...manifest.Manifest) *Plan {
	plan := &Plan{
		Collection: &metapb.Collection{LogGroupCount: 1, ShardCount: uint32(len(manifests))}, Shards: make([]ShardPlan, len(manifests)),
		survivors: map[uint32][]replica{0: survivors}, quarantined: map[uint32][]replica{0: quarantined}, manifests: map[uint32]manifest.Manifest{},
	}
	for index, current := range manifests {
		plan.manifests[uint32(index)] = current
	}
	plan.findOutdatedGroups(plan.manifests)
	plan.updateShards()
	return plan
}

func TestPlanShard(t *testing.T) {
	const checkpoint = 10
	growing := buildReplica(1, 2, 12, 15)
	growing.UnappliedMemberships = []*peerpb.Membership{buildMembership(1, 2, 3, 4)}
	for name, test := range map[string]struct {
		survivors []replica
		expected  ShardPlan
	}{
		"no survivor":                    {nil, ShardPlan{CommittedPosition: checkpoint, LastPosition: checkpoint}},
		"minority":                       {[]replica{buildReplica(1, 2, 12, 15)}, ShardPlan{CommittedPosition: 12, LastPosition: 15, SourceNode: "log-1"}},
		"minority behind the checkpoint": {[]replica{buildReplica(1, 2, 9, 15)}, ShardPlan{CommittedPosition: checkpoint, LastPosition: checkpoint}},
		"non-member is no voter":         {[]replica{buildReplica(1, 2, 12, 15), buildReplica(9, 2, 11, 11)}, ShardPlan{CommittedPosition: 12, LastPosition: 15, SourceNode: "log-1"}},
		"unapplied membership counts":    {[]replica{growing, buildReplica(2, 2, 11, 11)}, ShardPlan{CommittedPosition: 12, LastPosition: 15, SourceNode: "log-1"}},
		"later term beats longer log": {
			[]replica{buildReplica(1, 2, 9, 20), buildReplica(2, 3, 9, 14)}, ShardPlan{HasQuorum: true, LastPosition: 14, SourceNode: "log-2"},
		},
	} {
		test.expected.Checkpoint = checkpoint
		require.Equal(t, test.expected, buildGroupPlan(test.survivors, nil, buildManifest(checkpoint, 0)).Shards[0], name)
	}
}

// planAfterRestart plans a shard with the checkpoint 20, whose survivors await the absent log-3.
func planAfterRestart(checkpointTerm uint64, survivors, quarantined []replica) ShardPlan {
	for _, survivor := range survivors {
		survivor.Requirement = &peerpb.ReplicaRequirement{AwaitedNodes: []string{"log-3"}}
	}
	return buildGroupPlan(survivors, quarantined, buildManifest(20, checkpointTerm)).Shards[0]
}

func TestUnappliedRowsAreKeptOnlyIfTheLogHoldsTheCheckpointEntry(t *testing.T) {
	// The entries 15 to termEnd have term 3, and those through 25 have term 5.
	buildReplicaOfTwoTerms := func(termEnd uint64) replica {
		r := buildReplica(1, 3, 14, termEnd)
		r.AppendEntry(5, 25)
		r.LastPositions[0] = 25
		return r
	}
	lagging := buildReplica(2, 2, 11, 11)
	for name, test := range map[string]struct {
		checkpointTerm   uint64
		survivors        []replica
		expectedPosition uint64
	}{
		"waiting majority":                    {3, []replica{buildReplica(1, 3, 14, 21), lagging}, 21},
		"lone survivor":                       {3, []replica{buildReplica(1, 3, 14, 21)}, 21},
		"deposed leader beside an old disk":   {4, []replica{buildReplica(1, 3, 14, 21), lagging}, 20},
		"manifest without a term":             {0, []replica{buildReplica(1, 3, 14, 21), lagging}, 20},
		"later term after the entry":          {3, []replica{buildReplicaOfTwoTerms(20)}, 25},
		"later term in place of the entry":    {3, []replica{buildReplicaOfTwoTerms(19)}, 20},
		"log skips the term":                  {4, []replica{buildReplicaOfTwoTerms(20)}, 20},
		"entry only in an earlier term's log": {3, []replica{buildReplicaOfTwoTerms(19), buildReplica(2, 3, 14, 22)}, 22},
	} {
		plan := planAfterRestart(test.checkpointTerm, test.survivors, nil)
		require.Equal(t, test.expectedPosition, plan.LastPosition, name)
		require.EqualValues(t, 20, plan.CommittedPosition, name)
	}
}

func TestDeposedLeaderBesideAnOldDiskIsNoQuorum(t *testing.T) {
	survivors := []replica{buildReplica(1, 3, 14, 21), buildReplica(2, 2, 11, 11)}
	require.Equal(t, ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 20}, buildGroupPlan(survivors, nil, buildManifest(20, 4)).Shards[0])
}

func TestMismatchInOneShardDiscardsTheUnappliedRowsOfItsGroup(t *testing.T) {
	survivor := buildReplica(1, 3, 14, 30)
	survivor.AppliedPositions, survivor.LastPositions = []uint64{10, 4}, []uint64{22, 8}
	for checkpointTerm, expectedPositions := range map[uint64][]uint64{3: {22, 8}, 4: {20, 4}} {
		shards := buildGroupPlan([]replica{survivor}, nil, buildManifest(20, checkpointTerm), buildManifest(2, 1)).Shards
		require.Equal(t, expectedPositions, []uint64{shards[0].LastPosition, shards[1].LastPosition})
	}
}

func TestCheckpointThatAdvancesAfterThePlanIsVerifiedAgain(t *testing.T) {
	plan := buildGroupPlan([]replica{buildReplica(1, 3, 14, 25)}, nil, buildManifest(10, 2))
	require.EqualValues(t, 25, plan.UpdateShard(0, buildManifest(20, 3)).LastPosition)
	require.EqualValues(t, 20, plan.UpdateShard(0, buildManifest(20, 4)).LastPosition)
}

func TestQuarantineOfALaterTermKeepsItsUnappliedRowsOnlyIfItHoldsTheCheckpointEntry(t *testing.T) {
	quarantined := buildReplica(3, 4, 14, 22)
	quarantined.Quarantine = "q"
	survivors := []replica{buildReplica(1, 3, 14, 21), buildReplica(2, 2, 11, 11)}
	require.Equal(t, ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 22, SourceNode: "log-3", SourceQuarantine: "q"},
		planAfterRestart(4, survivors, []replica{quarantined}))
	require.Equal(t, ShardPlan{Checkpoint: 20, CommittedPosition: 20, LastPosition: 20}, planAfterRestart(5, survivors, []replica{quarantined}))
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
		plan := buildGroupPlan([]replica{first}, nil, buildManifest(10, 0))
		plan.continuations = []continuation{{[]uint64{test.startPosition}, map[uint32][]replica{0: {second}}}}
		require.Equal(t, test.expected, plan.UpdateShard(0, buildManifest(test.checkpoint, 0)).ListSources(), name)
	}
}

func TestQuarantineOfALaterTermReplacesAnUncommittedSuffix(t *testing.T) {
	for name, test := range map[string]struct {
		lastPositionTerms []uint64
		expected          ShardPlan
	}{
		"later rows":                 {[]uint64{3}, ShardPlan{LastPosition: 40, CommittedPosition: 30, SourceNode: "log-2", SourceQuarantine: "q"}},
		"hole before the later term": {[]uint64{2}, ShardPlan{LastPosition: 110, CommittedPosition: 12, SourceNode: "log-1"}},
	} {
		quarantined := buildReplica(2, 3, 30, 40)
		quarantined.Quarantine, quarantined.LastPositionTerms = "q", test.lastPositionTerms
		test.expected.Checkpoint = 10
		require.Equal(t, test.expected, buildGroupPlan([]replica{buildReplica(1, 2, 12, 110)}, []replica{quarantined}, buildManifest(10, 0)).Shards[0], name)
	}
}
