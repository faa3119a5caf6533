package postings

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocatorTakesFewBytesForSparsePositions(t *testing.T) {
	const rowCount = 20_000
	var l locator
	l.initialize(100, 1)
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
	require.Less(t, l.byteCount.Load(), int64(7*rowCount))
	for row, word := range l.appendWords(nil, 0, positions) {
		require.Equal(t, packGroup(groupID(row)), word)
	}
	l.clearSlot(0)
	require.Zero(t, l.byteCount.Load())
}
