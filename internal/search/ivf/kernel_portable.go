package ivf

import (
	"math"
	"math/bits"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

var portableKernel = kernel{
	name: "portable", combine: combinePortable, multiply: multiplyPortable, computeDot: computeDotPortable, applyButterflies: applyButterfliesPortable,
	roundValues: roundValuesPortable, addOffset: addScaledPortable[int8], addFixedPoint: addScaledPortable[int16], computeOffsetDot: computeOffsetDotPortable,
	roundToBytes: roundToBytesPortable, addMatrixProduct: addMatrixProductPortable,
	encodeLevels: encodeLevelsPortable, fillTable: fillTablePortable, tableSizePerByte: len(byteTable{}), scanRuns: scanRunsPortable,
	compareSigns: compareSignsPortable, subtractRadii: subtractRadiiPortable,
	sumDifferences: sumDifferencesPortable, findMinimum: findMinimumPortable, countAtMost: countAtMostPortable, appendIndexesAtMost: appendIndexesAtMostPortable,
}

func combinePortable(output, left, right []float32, leftWeight, rightWeight float32) {
	left, right = left[:len(output)], right[:len(output)]
	for index := range output {
		output[index] = float32(left[index]*leftWeight) + float32(right[index]*rightWeight)
	}
}

// computeDotPortable keeps laneCount partial sums, and adds them as a tree.
func multiplyPortable(output, left, right []float32) {
	for index := range output {
		output[index] = left[index] * right[index]
	}
}

func computeDotPortable(left, right []float32) float32 {
	var lanes [laneCount]float32
	for ; len(left) > 0; left, right = left[laneCount:], right[laneCount:] {
		leftLanes, rightLanes := (*[laneCount]float32)(left), (*[laneCount]float32)(right)
		for lane := range lanes {
			lanes[lane] += float32(leftLanes[lane] * rightLanes[lane])
		}
	}
	var sums [8]float32
	for lane := range sums {
		sums[lane] = (lanes[lane] + lanes[lane+8]) + (lanes[lane+16] + lanes[lane+24])
	}
	return addOctet(&sums)
}

func addOctet(values *[8]float32) float32 {
	return ((values[0] + values[1]) + (values[2] + values[3])) + ((values[4] + values[5]) + (values[6] + values[7]))
}

func applyButterfliesPortable(output, input, signs []float32) {
	quads := cast.Slice[[4]float32](output)
	count := len(quads)
	for index := range quads {
		a, b := float32(input[index]*signs[index]), float32(input[count+index]*signs[count+index])
		c, d := float32(input[2*count+index]*signs[2*count+index]), float32(input[3*count+index]*signs[3*count+index])
		a, b, c, d = a+b, a-b, c+d, c-d
		quads[index] = [4]float32{a + c, b + d, a - c, b - d}
	}
}

func roundValuesPortable(output []int16, values []float32, multiplier float32) {
	for index, value := range values[:len(output)] {
		output[index] = int16(math.Float32bits(float32(value*multiplier) + roundingBias))
	}
}

func addScaledPortable[T int8 | int16](values []float32, offset []T, scale float32) {
	for index, value := range offset[:len(values)] {
		values[index] += float32(float32(value) * scale)
	}
}

func computeOffsetDotPortable(values []int16, offset []int8) (sum int32) {
	for ; len(values) >= 4 && len(offset) >= 4; values, offset = values[4:], offset[4:] {
		sum += int32(values[0])*int32(offset[0]) + int32(values[1])*int32(offset[1]) + int32(values[2])*int32(offset[2]) + int32(values[3])*int32(offset[3])
	}
	return sum
}

func roundToBytesPortable(output [][4]int8, values []float32, multiplier float32) {
	for index, value := range values {
		level := truncateToRange(float32(value*multiplier)+(byteVectorLimit+0.5), 2*byteVectorLimit-1)
		output[index/laneCount*8+index%8][index%laneCount/8] = int8(level - byteVectorLimit)
	}
}

func addMatrixProductPortable(output []float32, matrix *byteMatrix, values [][4]int8, scale float32) {
	var offsetProduct int32
	for _, value := range cast.Slice[int8](values) {
		offsetProduct += matrixOffset * int32(value)
	}
	for row := range output {
		tiles, sum := matrix.tiles[row/laneCount*len(values):][:len(values)], -offsetProduct
		for index := range values {
			left, right := &tiles[index][row%laneCount], &values[index]
			sum += int32(left[0])*int32(right[0]) + int32(left[1])*int32(right[1]) + int32(left[2])*int32(right[2]) + int32(left[3])*int32(right[3])
		}
		output[row] += float32(float32(sum) * scale)
	}
}

// truncateToRange truncates value, whose magnitude is below 2^31, and limits it to [0, limit].
func truncateToRange(value float32, limit int32) int32 { return max(0, min(int32(value), limit)) }

func encodeLevelsPortable(code []byte, levels, values []float32, multiplier float32) {
	planeSize := len(values) / 8
	bitCount := len(code) / planeSize
	maxLevel, middle := int32(1)<<bitCount-1, float32(int32(1)<<(bitCount-1))
	for index := range planeSize {
		var packedLevels uint64
		for member, value := range values[8*index:][:8] {
			level := truncateToRange(float32(value*multiplier)+middle, maxLevel)
			levels[8*index+member] = float32(2*level - maxLevel)
			packedLevels |= uint64(level) << (8 * member)
		}
		for plane := range bitCount {
			// The multiplication gathers the lowest bit of each byte in the highest byte.
			code[plane*planeSize+index] = byte((packedLevels >> plane & 0x0101010101010101) * 0x0102040810204080 >> 56)
		}
	}
}

// byteTable holds the sum of the two table entries of each value of a code byte.
type byteTable [256]byte

// computeNibbleTable returns the entry of each value of four bits. A set bit adds its component, and a clear bit subtracts it.
func computeNibbleTable(values []float32, multiplier float32) (entries [16]byte) {
	a, b, c, d := float32(values[0]*multiplier), float32(values[1]*multiplier), float32(values[2]*multiplier), float32(values[3]*multiplier)
	for high, highSum := range [4]float32{-c - d, c - d, d - c, c + d} {
		highSum += tableMean + 0.5
		for low, lowSum := range [4]float32{-(a + b), a - b, -(a - b), a + b} {
			entries[4*high+low] = byte(truncateToRange(highSum+lowSum, maxTableEntry))
		}
	}
	return entries
}

func fillTablePortable(table []byte, values []float32, multiplier float32) {
	tables := cast.Slice[[16][2]uint64](table)
	for index := range tables {
		lowEntries := computeNibbleTable(values[8*index:], multiplier)
		lowWords := cast.Pointer[[2]uint64](&lowEntries)
		for high, entry := range computeNibbleTable(values[8*index+4:], multiplier) {
			repeated := uint64(entry) * 0x0101010101010101
			tables[index][high] = [2]uint64{lowWords[0] + repeated, lowWords[1] + repeated}
		}
	}
}

//go:norace
func scanBlocksPortable(estimates []float32, blocks, table []byte, terms *scanTerms) {
	tables := cast.Slice[byteTable](table)
	for ; len(estimates) > 0; estimates, blocks = estimates[BlockRowCount:], blocks[blockHeaderSize+BlockRowCount*len(tables):] {
		halves, biases := cast.Slice[[2]uint16](blocks[:lineSize]), cast.Slice[float32](blocks[lineSize:blockHeaderSize])
		columns := cast.Slice[[BlockRowCount / 4][4]byte](blocks[blockHeaderSize:])[:len(tables)]
		for quad := range BlockRowCount / 4 {
			var sum0, sum1, sum2, sum3 int32
			for index := range tables {
				entries, codes := &tables[index], &columns[index][quad]
				sum0, sum1 = sum0+int32(entries[codes[0]]), sum1+int32(entries[codes[1]])
				sum2, sum3 = sum2+int32(entries[codes[2]]), sum3+int32(entries[codes[3]])
			}
			for member, sum := range [4]int32{sum0, sum1, sum2, sum3} {
				row := 4*quad + member
				score := float32((float32(sum)-terms.zeroSum)*terms.step*expandBfloat16(halves[row][1])) + float32(biases[row]*terms.weight) -
					terms.tail.computeBound(expandBfloat16(halves[row][0]))
				estimates[row] = max(-math.MaxFloat32, min(float32(score*terms.unit)+terms.base, math.MaxFloat32))
			}
		}
	}
}

func findMinimumPortable(values []float32) float32 {
	minimum := -negativeInfinity
	for _, value := range values {
		if value < minimum {
			minimum = value
		}
	}
	return minimum
}

func sumDifferencesPortable(sketch []byte, levels *sketchLevels) (sum int) {
	words := cast.Slice[uint64](sketch)
	for plane := range sketchPlaneCount {
		planeWords := levels.planes[plane*len(words):][:len(words)]
		count := bits.OnesCount64((words[0] ^ planeWords[0]) >> normBitCount)
		for index := 1; index < len(words); index++ {
			count += bits.OnesCount64(words[index] ^ planeWords[index])
		}
		sum += count << plane
	}
	return sum
}

func countAtMostPortable(values []float32, limit float32) (count int) {
	for _, value := range values {
		if value <= limit {
			count++
		}
	}
	return count
}

func appendIndexesAtMostPortable(indexes []uint32, values []float32, limit float32) []uint32 {
	return appendIndexesFrom(indexes, values, 0, limit)
}

func appendIndexesFrom(indexes []uint32, values []float32, start int, limit float32) []uint32 {
	for index := start; index < len(values); index++ {
		if values[index] <= limit {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func scanRunsPortable(estimates []float32, runs []Run, table []byte, terms *scanTerms) float32 {
	rest := estimates
	for _, run := range runs {
		output := rest[:len(run.Blocks)/terms.blockSize*BlockRowCount]
		scanBlocksPortable(output, run.Blocks, table, terms)
		for rows := run.ExcludedRows & (1<<len(output) - 1); rows != 0; rows &= rows - 1 {
			output[bits.TrailingZeros64(rows)] = float32(math.NaN())
		}
		rest = rest[len(output):]
	}
	return findMinimumPortable(estimates[:len(estimates)-len(rest)])
}
