package postings

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

func TestLocatorTakesFewBytesForSparsePositions(t *testing.T) {
	const rowCount = 20_000
	var l locator
	var memory sizedArena
	memory.initialize(new(epoch.Readers))
	defer memory.close()
	l.initialize(&memory, 100, 1)
	l.addSlot()
	random, positions, lastPosition := rand.New(rand.NewPCG(1, 1)), make([]uint64, rowCount), uint64(1<<40)
	for step := range 30 * rowCount {
		row := random.IntN(rowCount)
		l.replaceWord(newReference(0, positions[row]), false, packGroup(groupID(row)), noWord, false)
		lastPosition++
		positions[row] = lastPosition
		if l.setGroup(newReference(0, lastPosition), groupID(row)); step%(rowCount/5) == 0 {
			l.packSlots()
		}
	}
	l.packSlots()
	countUsedBytes := func() int64 {
		memory.flushRetired()
		byteCount := memory.getByteCount()
		for class := range memory.classes {
			byteCount -= int64(len(memory.classes[class].freePages) * memory.classes[class].pageSize)
		}
		return byteCount
	}
	require.Less(t, countUsedBytes(), int64(7*rowCount))
	for row, position := range positions {
		require.Equal(t, []locatorWord{packGroup(groupID(row))}, l.appendWords(nil, []Slot{0}, []termindex.RowID{termindex.NewRowID(0, position)}))
	}
	l.clearSlot(0)
	require.Zero(t, countUsedBytes())
}
