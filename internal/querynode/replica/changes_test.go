package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func TestChangesOfASpilledChunkAreCorrectOrReportCorruption(t *testing.T) {
	const writeCount = 24
	m := newModel(2, 0, 0)
	for index := range writeCount {
		if index%3 == 1 {
			m.log.Append(m.newInsert(index, index, 2))
		} else {
			m.log.Append(record.Row{Key: formatKey(index), Deleted: true})
		}
	}
	formatWrite := func(position uint64, write *record.Row) string {
		return fmt.Sprintf("%d %t %q %q %q", position, write.Deleted, write.Key, write.Attributes, write.Vector)
	}
	var expected []string
	for position := uint64(1); position <= writeCount; position++ {
		expected = append(expected, formatWrite(position, new(m.log.GetRow(position))))
	}
	for offset, size := -1, 0; offset < size; offset++ {
		r, data := newSpilledReplica(t, m, writeCount, func(error) {})
		if size = len(data); offset >= 0 {
			data[offset] ^= 0x10
		}
		view := r.AcquireView()
		for start := range writeCount {
			var actual []string
			end, err := view.ReadChanges(replica.ChangeRead{Start: uint64(start), VectorCount: 1, Visit: func(position uint64, write *record.Row) bool {
				actual = append(actual, formatWrite(position, write))
				return true
			}})
			if offset >= 0 && err != nil {
				require.ErrorIs(t, err, replica.ErrCorrupt)
				break
			}
			require.NoError(t, err)
			require.EqualValues(t, writeCount, end)
			require.Equal(t, expected[start:], actual, "offset %d", offset)
		}
		view.Release()
	}
}
