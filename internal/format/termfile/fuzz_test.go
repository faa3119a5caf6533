package termfile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// applyDamage returns a copy of data in which damage overwrites the bytes from offset on, and whose last removedCount bytes are missing.
func applyDamage(data []byte, offset uint16, damage []byte, removedCount uint8) []byte {
	data = bytes.Clone(data)
	copy(data[int(offset)%len(data):], damage)
	return data[:len(data)-int(removedCount)]
}

func FuzzDamagedValuesAreCorrectOrCorrupt(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	contents := map[bool]*content{false: writeContent(f, random, 220, false), true: writeContent(f, random, 220, true)}
	for isSingleValued, c := range contents {
		for offset := 0; offset < len(c.data); offset += 500 {
			f.Add(isSingleValued, uint16(offset), []byte{0xff, 0, 0x80}, uint8(0), "term-1", "term-5")
		}
	}
	f.Fuzz(func(t *testing.T, isSingleValued bool, offset uint16, damage []byte, removedCount uint8, first, second string) {
		c, bounds := contents[isSingleValued], []string{min(first, second), max(first, second) + "\x00"}
		file, err := Open(applyDamage(c.data, offset, damage, removedCount))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.True(t, isCorrectOrAborted(file, func() bool { return c.hasPositions(file) }))
		require.True(t, isCorrectOrAborted(file, func() bool { return c.hasSelection(file, bounds, c.listRows(bounds), &Scratch{}) }))
	})
}

func FuzzDamagedWordsAreCorrectOrCorrupt(f *testing.F) {
	c := writeWords(f, rand.New(rand.NewPCG(3, 0)), 1000)
	for offset := 0; offset < len(c.data); offset += 500 {
		f.Add(uint16(offset), []byte{0xff, 0, 0x80}, uint8(0))
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, removedCount uint8) {
		file, err := Open(applyDamage(c.data, offset, damage, removedCount))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.True(t, isCorrectOrAborted(file, func() bool { return c.hasLengths(file) }))
		for _, word := range []string{"word-2", "word-30", "word-32", "word-100"} {
			require.True(t, isCorrectOrAborted(file, func() bool { return c.hasWord(file, word, &Scratch{}) }), word)
		}
	})
}
