package retrytable

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestSkippedRowsLastAsLongAsTheirWrite(t *testing.T) {
	for _, sequence := range []uint64{0, 1} {
		partial := &record.WriteHeader{Producer: record.ProducerID{1}, Sequence: sequence}
		empty := &record.WriteHeader{Producer: record.ProducerID{2}, Sequence: sequence}
		propose := func(table *Table) {
			table.Insert(partial, 2, 0)
			table.InsertSkippedRows(partial, 2, &record.Condition{SkippedRows: record.RowSet{0b010}})
			table.ProposeEmptyWrite(empty, 0)
		}
		getSkipped := func(table *Table, header *record.WriteHeader) record.RowSet {
			if outcome, position := table.Lookup(header); outcome == Duplicate {
				skipped := table.GetSkippedRows(position, 3)
				require.NotEmpty(t, skipped)
				return skipped
			}
			return nil
		}
		requireDecoded := func(table *Table, maxPosition uint64) *Table {
			decoded, err := Decode(table.Encode(maxPosition))
			require.NoError(t, err)
			return decoded
		}
		table := &Table{}
		propose(table)
		uncommitted := requireDecoded(table, 0)
		table.RollBack(partial, 0)
		table.RollBack(empty, 0)
		for _, reverted := range []*Table{table, uncommitted} {
			require.Nil(t, getSkipped(reverted, partial))
			require.Nil(t, getSkipped(reverted, empty))
			require.Empty(t, reverted.GetSkippedRows(2, 3), "another write will take the position")
		}

		table = &Table{}
		propose(table)
		table.CommitEmptyWrite(empty, 0)
		table = requireDecoded(table, math.MaxUint64-2)
		require.Equal(t, record.RowSet{0b010}, getSkipped(table, partial))
		require.Equal(t, record.RowSet{0b111}, getSkipped(table, empty))
		for now := time.Duration(0); now < 8*time.Minute; now += 10 * time.Second {
			table.Expire(now)
			getSkipped(table, partial)
		}
		require.Zero(t, table.Len())
	}
}
