package replica_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func TestAttributesOfASpilledRowAreIntactOrEveryViewReportsCorruption(t *testing.T) {
	const rowCount = 20
	m := newModel(2, 0, 0)
	for index := range rowCount {
		m.log.Append(m.newInsert(index, index, index%3))
	}
	var corruption error
	r, data := newSpilledReplica(t, m, rowCount, func(err error) { corruption = err })
	views := []replica.View{r.AcquireView(), r.AcquireView()}
	defer replica.ReleaseAll(views)
	require.NoError(t, views[1].GetCorruption())
	var list replica.SourceList
	list.Reset(views[:1])
	var reader replica.AttributeReader
	for offset := range data {
		data[offset] ^= 0x10
		reader.Reset(&list)
		for row := range rowCount {
			if corruption = nil; !bytes.Equal(m.log.GetRow(uint64(row+1)).Attributes, reader.GetAttributes(0, row)) {
				require.ErrorIs(t, corruption, replica.ErrCorrupt, "offset %d", offset)
			}
		}
		data[offset] ^= 0x10
	}
	require.ErrorIs(t, views[1].GetCorruption(), replica.ErrCorrupt)
}
