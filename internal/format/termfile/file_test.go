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

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
)

// content is what a test has written.
type content struct {
	data []byte
	// positions is indexed by run, and rows holds their row numbers in the same order.
	positions  [][]uint64
	rows       []uint32
	rowsByTerm map[string][]uint32
}

// writeContent gives each row terms from a skewed distribution, so that the file has inline rows, partitions and bitmaps.
func writeContent(t testing.TB, random *rand.Rand, rowsPerRun int, isSingleValued bool) *content {
	var output bytes.Buffer
	c, writer := &content{rowsByTerm: map[string][]uint32{}}, NewWriter(&output, isSingleValued)
	for shardIndex, maxGap := range []uint64{1, 2, 50, 1 << 30} {
		positions := []uint64{100 + maxGap}
		for len(positions) < rowsPerRun {
			positions = append(positions, positions[len(positions)-1]+1+random.Uint64N(maxGap))
		}
		c.positions, c.rows = append(c.positions, positions), writer.AddRun(uint32(shardIndex), 100, positions[len(positions)-1]+1, positions, c.rows)
	}
	for _, row := range c.rows {
		for range 3 - 2*int(convertBool(isSingleValued)) {
			term := fmt.Sprint("term-", int(math.Pow(float64(len(c.rows)), random.Float64())))
			c.rowsByTerm[term] = append(c.rowsByTerm[term], row)
		}
	}
	for _, term := range slices.Sorted(maps.Keys(c.rowsByTerm)) {
		c.rowsByTerm[term] = slices.Compact(c.rowsByTerm[term])
		shuffled := slices.Clone(c.rowsByTerm[term])
		random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
		writer.AddTerm([]byte(term), shuffled)
	}
	require.NoError(t, writer.Finish())
	c.data = output.Bytes()
	return c
}

func (c *content) listRows(bounds []string) (rows []uint32) {
	for term, termRows := range c.rowsByTerm {
		if index, isFound := slices.BinarySearch(bounds, term); (index+int(convertBool(isFound)))%2 == 1 {
			rows = append(rows, termRows...)
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// readSelection returns the selected rows by each way of reading them.
func readSelection(f *File, bounds []string, rows []uint32, scratch *Scratch) (listed, marked, tested []uint32) {
	var s Selection
	f.Select(&s, bounds, scratch)
	middle := f.GetRowCount() / 50
	listed = s.AppendRows(s.AppendRows(nil, 0, middle, scratch), middle, f.GetRowCount(), scratch)
	marks := make([]uint8, len(rows))
	s.MarkRows(rows, marks, scratch)
	for index, row := range rows {
		if marks[index] == 1 {
			marked = append(marked, row)
		}
		if TestRows([]*Selection{&s}, rows[index:index+1]) == 1 {
			tested = append(tested, row)
		}
	}
	return listed, marked, tested
}

func (c *content) hasPositions(f *File) bool {
	rows := c.rows
	for runIndex, positions := range c.positions {
		run := &f.GetRuns()[runIndex]
		for index, position := range positions {
			row, isFound := f.FindRow(run, position)
			_, isNextFound := f.FindRow(run, position+1)
			isNextIndexed := index+1 < len(positions) && positions[index+1] == position+1
			if row != rows[index] || !isFound || f.GetPosition(run, row) != position || isNextFound != (isNextIndexed || run.IsDense()) {
				return false
			}
		}
		rows = rows[len(positions):]
	}
	return slices.Equal(c.rows, f.AppendIndexedRows(nil, 0, f.GetRowCount()))
}

// isCorrectOrAborted reports whether read has returned true, or has been aborted by the corruption of f.
func isCorrectOrAborted(f *File, read func() (isCorrect bool)) (isCorrect bool) {
	f.isCorrupt.Store(false)
	if fault := pagefault.Catch(func() { isCorrect = read() }); fault != nil {
		return f.IsCorrupt() && fault.IsIn(f.GetBytes())
	}
	return isCorrect
}

func (c *content) hasSelection(f *File, bounds []string, expected []uint32, scratch *Scratch) bool {
	listed, marked, tested := readSelection(f, bounds, c.rows, scratch)
	return slices.Equal(expected, listed) && slices.Equal(listed, marked) && slices.Equal(listed, tested)
}

func drawBounds(random *rand.Rand, limit int) (bounds []string) {
	for range 1 + random.IntN(2)*random.IntN(12) {
		term := fmt.Sprint("term-", int(math.Pow(float64(limit), random.Float64())))
		bounds = append(bounds, term, term+[]string{"\x00", "\x00", "5"}[random.IntN(3)])
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	return bounds[:len(bounds)&^1]
}

func TestReadsEqualTheWrittenContent(t *testing.T) {
	random, scratch := rand.New(rand.NewPCG(1, 0)), &Scratch{}
	for _, rowsPerRun := range []int{1, 300, 20_000} {
		for _, isSingleValued := range []bool{false, true} {
			c := writeContent(t, random, rowsPerRun, isSingleValued)
			f, err := Open(c.data)
			require.NoError(t, err)
			require.True(t, c.hasPositions(f))
			require.True(t, maps.EqualFunc(c.rowsByTerm, readTerms(f.NewCursor("")), slices.Equal))
			for range 40 {
				bounds := drawBounds(random, len(c.rows))
				listed, marked, tested := readSelection(f, bounds, c.rows, scratch)
				require.Equal(t, [][]uint32{listed, listed, listed}, [][]uint32{c.listRows(bounds), marked, tested}, bounds)
			}
			require.NoError(t, f.VerifyBody(t.Context().Err))
			require.False(t, f.IsCorrupt())
		}
	}
}

func TestNoCorruptByteGivesAWrongResultUnnoticed(t *testing.T) {
	random, scratch := rand.New(rand.NewPCG(2, 0)), &Scratch{}
	for _, isSingleValued := range []bool{false, true} {
		c := writeContent(t, random, 220, isSingleValued)
		bounds := [][]string{{"", "z"}, {"term-1", "term-1\x00"}, {"term-5", "term-5\x00"}, {"term-13", "term-13\x00"}, {"term-60", "term-7"}}
		var expected [][]uint32
		for _, pair := range bounds {
			expected = append(expected, c.listRows(pair))
		}
		for offset := range c.data {
			data := bytes.Clone(c.data)
			if offset%4 == 0 {
				clear(data[offset:min(offset+64, len(data))])
			}
			data[offset] = c.data[offset] ^ 1<<random.IntN(8)
			f, err := Open(data)
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				continue
			}
			require.True(t, isCorrectOrAborted(f, func() bool { return c.hasPositions(f) }), offset)
			for index, pair := range bounds {
				isCorrect := isCorrectOrAborted(f, func() bool { return c.hasSelection(f, pair, expected[index], scratch) })
				require.True(t, isCorrect, "offset %d, bounds %q", offset, pair)
			}
			require.ErrorIs(t, f.VerifyBody(t.Context().Err), ErrCorrupt)
		}
	}
}

// readTerms returns the rows of each term from the cursor's on.
func readTerms(cursor *Cursor) map[string][]uint32 {
	rowsByTerm := map[string][]uint32{}
	for ; cursor.IsValid(); cursor.Advance() {
		rowsByTerm[string(cursor.GetTerm())] = cursor.AppendRows(nil)
	}
	return rowsByTerm
}

func TestCorruptionOfACursorsBlockGivesNoWrongResultUnnoticed(t *testing.T) {
	c := writeContent(t, rand.New(rand.NewPCG(3, 0)), 20, true)
	for offset := range c.data {
		data := bytes.Clone(c.data)
		f, err := Open(data)
		require.NoError(t, err)
		cursor := f.NewCursor("")
		data[offset] ^= 1
		require.True(t, isCorrectOrAborted(f, func() bool { return maps.EqualFunc(c.rowsByTerm, readTerms(cursor), slices.Equal) }), offset)
	}
}

func TestZeroedWordIsCorruptAtEveryIndex(t *testing.T) {
	words := make([]uint64, 1<<20)
	for wordIndex := range words {
		if _, mismatch := readWord(words, wordIndex); mismatch == 0 {
			t.Fatalf("a zero passes the check of word %d", wordIndex)
		}
	}
}

func TestVerifiedPartitionIsNotReadFromTheFileAgain(t *testing.T) {
	c := writeContent(t, rand.New(rand.NewPCG(4, 0)), 2000, false)
	f, err := Open(c.data)
	require.NoError(t, err)
	cursor := f.NewCursor("term-50")
	list := cursor.getList()
	require.True(t, cursor.count > maxInlineCount && !list.isBitmap())
	deltas := f.readPartition(list, 0, new([]byte))
	require.Positive(t, deltas.count)
	clear(c.data)
	pairs := make([][2]uint32, (deltas.count+1)/2)
	decodeDeltas(pairs, deltas.data, deltas.width, 0)
	require.Equal(t, c.rowsByTerm["term-50"][:deltas.count], cast.Slice[uint32](pairs)[:deltas.count])
}
