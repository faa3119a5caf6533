package termfile

import "slices"

const (
	probeTableBitCount = 16
	// Fewer rows than minRadixSortCount do not repay the counters of a radix sort.
	minRadixSortCount = 64
	radixBitCount     = 9
)

// Scratch holds the buffers of reads. The zero value is ready for use, by one goroutine at a time.
type Scratch struct {
	cursor                    Cursor
	partitionRows, sortedRows []uint32
	partitionBuffer           []byte
	probeNumber               uint8
	probeTable                [1 << probeTableBitCount]uint8
}

// sortRows sorts row numbers below MaxRowCount.
func sortRows(rows []uint32, buffer *[]uint32) {
	if slices.IsSorted(rows) {
		return
	} else if len(rows) < minRadixSortCount {
		slices.Sort(rows)
		return
	}
	const digitCount = 1 << radixBitCount
	var starts [3][digitCount]uint32
	for _, row := range rows {
		starts[0][row%digitCount]++
		starts[1][row>>radixBitCount%digitCount]++
		starts[2][row>>(2*radixBitCount)%digitCount]++
	}
	*buffer = slices.Grow((*buffer)[:0], len(rows))[:len(rows)]
	input, output := rows, *buffer
	for pass := range starts {
		passStarts, shift, sum := &starts[pass], uint32(pass*radixBitCount)%32, uint32(0)
		if int(passStarts[input[0]>>shift%digitCount]) == len(rows) {
			continue
		}
		for digit, count := range passStarts {
			passStarts[digit], sum = sum, sum+count
		}
		for _, row := range input {
			output[passStarts[row>>shift%digitCount]] = row
			passStarts[row>>shift%digitCount]++
		}
		input, output = output, input
	}
	copy(rows, input)
}
