package retrytable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestRenewalRestoresAnEntryThatAReplicaHasExpired(t *testing.T) {
	var leader, follower Table
	header, skipped := record.WriteHeader{Producer: record.ProducerID{1}, PayloadHash: 7}, record.RowSet{2}
	for _, table := range []*Table{&leader, &follower} {
		table.Insert(&header, 5, 0)
		table.InsertSkippedRows(&header, 5, &record.Condition{SkippedRows: skipped})
	}
	now := 2 * limits.RetryWindow
	follower.Expire(now)
	encoded := record.Format{Dimension: 1}.Build([]record.Write{leader.BuildRenewal(&header, 5)})
	renewal, _ := encoded.GetWrite(0)
	require.Equal(t, record.Renewal, renewal.Kind)
	for _, table := range []*Table{&leader, &follower} {
		table.CommitRenewal(&renewal, encoded.GetCondition(0), now)
		table.Expire(now + limits.RetryWindow)
		restored, err := Decode(table.Encode(5))
		require.NoError(t, err)
		outcome, position := restored.Lookup(&header)
		require.Equal(t, Duplicate, outcome)
		require.EqualValues(t, 5, position)
		require.Equal(t, skipped, restored.GetSkippedRows(position, 2))
	}
}

func TestRepeatedRenewalsDoNotGrowTheTable(t *testing.T) {
	const idCount = 1000
	var table Table
	buildHeader := func(index uint64) *record.WriteHeader {
		return &record.WriteHeader{Producer: record.ProducerID{byte(index), byte(index >> 8)}, PayloadHash: index}
	}
	for index := range uint64(idCount) {
		table.Insert(buildHeader(index), index+1, 0)
	}
	for now := generationSpan; now < 2*limits.RetryWindow; now += generationSpan {
		table.Expire(now)
		for index := range uint64(idCount) {
			outcome, position := table.Lookup(buildHeader(index))
			require.Equal(t, Duplicate, outcome)
			require.Equal(t, index+1, position)
			table.CommitRenewal(new(table.BuildRenewal(buildHeader(index), position).WriteHeader), nil, now)
			require.LessOrEqual(t, table.Len(), idCount*8/7)
		}
		restored, err := Decode(table.Encode(idCount))
		require.NoError(t, err)
		require.Equal(t, idCount, restored.Len())
	}
	table.Expire(4 * limits.RetryWindow)
	require.Zero(t, table.Len())
}
