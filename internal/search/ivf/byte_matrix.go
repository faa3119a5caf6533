package ivf

const (
	// A byteMatrix multiplies vectors whose components are rounded to 7 bits, so that the sum of two products with an
	// int8 fits an int16. The values from 0 to 2*byteVectorOffset-1 cover byteVectorRange standard deviations each way.
	byteVectorOffset = 64
	byteVectorRange  = 4
	// byteVectorError is the mean squared error of that rounding, relative to the vector's squared norm.
	byteVectorError = float64(byteVectorRange*byteVectorRange) / (byteVectorOffset * byteVectorOffset) / 12
)

// matrixTile is four columns of laneCount rows.
type matrixTile [laneCount][4]int8

// byteMatrix is an int8 matrix whose row and column counts are multiples of laneCount.
type byteMatrix struct {
	// tiles is in row-major order. Of each laneCount columns, tile i has i, i+8, i+16 and i+24, as a byte vector does.
	tiles []matrixTile
	// zeroSums holds the product with a vector of zeros, each of which is stored as byteVectorOffset.
	zeroSums []int32
}

func newByteMatrix(rowCount, columnCount int, getValue func(row, column int) int8) byteMatrix {
	m := byteMatrix{make([]matrixTile, rowCount/laneCount*columnCount/4), make([]int32, rowCount)}
	for row := range rowCount {
		tiles := m.tiles[row/laneCount*columnCount/4:]
		for column := range columnCount {
			value := getValue(row, column)
			tiles[column/laneCount*8+column%8][row%laneCount][column%laneCount/8] = value
			m.zeroSums[row] += byteVectorOffset * int32(value)
		}
	}
	return m
}

// addProduct adds sign times the product with values to output. The components of values should be close to normally
// distributed. buffer has room for len(values) bytes.
func (m *byteMatrix) addProduct(k *kernel, output, values []float32, sign float64, buffer [][4]uint8) {
	step := getDeviation(float64(k.computeDot(values, values)), len(values)) * (float64(byteVectorRange) / byteVectorOffset)
	buffer = buffer[:len(values)/4]
	k.roundToBytes(buffer, values, float32(1/step))
	k.addMatrixProduct(output, m, buffer, float32(sign*step))
}
