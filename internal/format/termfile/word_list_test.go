package termfile

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// wordContent is a file of words, and what a test has written to it. frequencies is indexed by word and by row number.
type wordContent struct {
	data        []byte
	rows        []uint32
	lengths     []uint16
	frequencies map[string][]uint8
}

// writeWords draws words from a skewed distribution. The words that end in an odd digit are never repeated in a row.
func writeWords(t testing.TB, random *rand.Rand, rowCount int) *wordContent {
	var output bytes.Buffer
	c, writer := &wordContent{frequencies: map[string][]uint8{}}, NewWriter(&output, false)
	positions := make([]uint64, rowCount)
	for index := range positions {
		positions[index], c.lengths = uint64(index+1), append(c.lengths, 0)
		for range 1 + random.IntN(12) {
			rank := int(math.Pow(float64(rowCount), random.Float64()))
			word, frequency := fmt.Sprint("word-", rank), uint8(1+(1-rank%2)*random.IntN(2)*random.IntN(2)*random.IntN(MaxFrequency))
			if c.frequencies[word] == nil {
				c.frequencies[word] = make([]uint8, rowCount)
			}
			c.frequencies[word][index], c.lengths[index] = frequency, c.lengths[index]+uint16(frequency)
		}
	}
	c.rows = writer.AddRun(0, 0, uint64(rowCount), positions, nil)
	writer.AddRowLengths(c.rows, c.lengths)
	for _, word := range slices.Sorted(maps.Keys(c.frequencies)) {
		rows, frequencies := c.listPostings(word)
		random.Shuffle(len(rows), func(left, right int) {
			rows[left], rows[right], frequencies[left], frequencies[right] = rows[right], rows[left], frequencies[right], frequencies[left]
		})
		writer.AddWord([]byte(word), rows, frequencies)
	}
	require.NoError(t, writer.Finish())
	c.data = output.Bytes()
	return c
}

func (c *wordContent) listPostings(word string) (rows []uint32, frequencies []uint8) {
	for row, frequency := range c.frequencies[word] {
		if frequency > 0 {
			rows, frequencies = append(rows, uint32(row)), append(frequencies, frequency)
		}
	}
	return rows, frequencies
}

// hasWord reports whether every way of reading word returns what was written.
func (c *wordContent) hasWord(f *File, word string, scratch *Scratch) bool {
	var list WordList
	if f.FindWord(&list, word, 10, scratch); list.GetCount() == 0 {
		return false
	}
	expectedRows, expectedFrequencies := c.listPostings(word)
	var rows []uint32
	var frequencies []uint8
	for next := uint32(0); next < f.GetRowCount(); {
		rows, frequencies, next = list.AppendPostings(rows, frequencies, next, f.GetRowCount(), math.MaxFloat32, len(rows)+100)
	}
	probed, cursor := make([]uint8, len(c.rows)), f.NewCursor(word)
	list.ReadFrequencies(c.rows, probed)
	return slices.Equal(expectedRows, rows) && slices.Equal(expectedFrequencies, frequencies) && slices.Equal(c.frequencies[word], probed) &&
		slices.Equal(expectedRows, cursor.AppendRows(nil)) && slices.Equal(expectedFrequencies, cursor.AppendFrequencies(nil))
}

func (c *wordContent) hasLengths(f *File) bool {
	lengths := make([]uint16, len(c.rows))
	f.ReadRowLengths(c.rows, lengths)
	return slices.Equal(c.lengths, lengths)
}

func TestWordsEqualTheWrittenContent(t *testing.T) {
	random, scratch := rand.New(rand.NewPCG(1, 0)), &Scratch{}
	for _, rowCount := range []int{1, 100, 5000} {
		c := writeWords(t, random, rowCount)
		f, err := Open(c.data)
		require.NoError(t, err)
		require.True(t, c.hasLengths(f))
		for word := range c.frequencies {
			require.True(t, c.hasWord(f, word, scratch), word)
		}
		require.False(t, c.hasWord(f, "word-", scratch))
		require.False(t, f.IsCorrupt())
	}
}

func TestBlocksAreSkippedOnlyAboveTheCostLimit(t *testing.T) {
	c := writeWords(t, rand.New(rand.NewPCG(2, 0)), 20_000)
	f, err := Open(c.data)
	require.NoError(t, err)
	for _, word := range []string{"word-1", "word-2", "word-41", "word-42"} {
		for _, meanLength := range []float32{1, f.footer.getMeanLength(), 1000} {
			var list WordList
			f.FindWord(&list, word, meanLength, &Scratch{})
			allRows, allFrequencies := c.listPostings(word)
			var costs []float32
			for index, row := range allRows {
				costs = append(costs, ComputeCost(allFrequencies[index], c.lengths[row], meanLength))
			}
			_, minCost := list.GetBounds()
			require.LessOrEqual(t, minCost, slices.Min(costs))
			maxCost := slices.Min(costs) * 1.001
			rows, _, _ := list.AppendPostings(nil, nil, 0, f.GetRowCount(), maxCost, math.MaxInt)
			for index, row := range allRows {
				require.True(t, costs[index] > maxCost || slices.Contains(rows, row), "%s in row %d", word, row)
			}
			if meanLength == f.footer.getMeanLength() && word == "word-2" {
				require.Less(t, len(rows), len(allRows)/2)
			}
		}
	}
}

func TestNoCorruptByteGivesWrongWordsUnnoticed(t *testing.T) {
	random, scratch := rand.New(rand.NewPCG(3, 0)), &Scratch{}
	c := writeWords(t, random, 1000)
	for offset := 0; offset < len(c.data); offset += 1 + random.IntN(3) {
		data := bytes.Clone(c.data)
		data[offset] ^= 1 << random.IntN(8)
		if f, err := Open(data); err == nil {
			require.True(t, isCorrectOrAborted(f, func() bool { return c.hasLengths(f) }), offset)
			for _, word := range []string{"word-2", "word-30", "word-32", "word-100"} {
				require.True(t, isCorrectOrAborted(f, func() bool { return c.hasWord(f, word, scratch) }), "offset %d, %s", offset, word)
			}
		}
	}
}
