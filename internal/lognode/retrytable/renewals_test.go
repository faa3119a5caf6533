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
	renewedPosition, isRenewal := renewal.GetRenewedPosition()
	require.True(t, isRenewal)
	for _, table := range []*Table{&leader, &follower} {
		table.CommitRenewal(&renewal, renewedPosition, encoded.GetCondition(0), now)
		table.Expire(now + limits.RetryWindow)
		restored, err := Decode(table.Encode(5))
		require.NoError(t, err)
		outcome, position := restored.Lookup(&header)
		require.Equal(t, Duplicate, outcome)
		require.EqualValues(t, 5, position)
		require.Equal(t, skipped, restored.GetSkippedRows(position, 2))
	}
}
