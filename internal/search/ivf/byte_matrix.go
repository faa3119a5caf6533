package ivf

const (
	// A byteMatrix multiplies vectors whose components are rounded to 7 bits, so that the sum of two products with a
	// byte fits an int16. The values from -byteVectorLimit to byteVectorLimit-1 cover byteVectorRange standard deviations each way.
	byteVectorLimit = 64
	byteVectorRange = 4
	// byteVectorError is the mean squared error of that rounding, relative to the vector's squared norm.
	byteVectorError = float64(byteVectorRange*byteVectorRange) / (byteVectorLimit * byteVectorLimit) / 12
	// matrixOffset is added to the stored elements of a matrix, because the instructions multiply unsigned by signed bytes.
	matrixOffset = 128
	// A strip is laneCount rows of a matrix, and a span is spanLength columns of a row, from a multiple of spanLength.
	spanLength = laneCount / 2
)

// matrixTile is four columns of a strip.
type matrixTile [laneCount][4]uint8

// byteMatrix is an int8 matrix whose row and column counts are multiples of laneCount.
type byteMatrix struct {
	// tiles is in row-major order. Of each laneCount columns, tile i has i, i+8, i+16 and i+24, as a byte vector does.
	tiles []matrixTile
	// maxSpanSquaredNorm is the greatest squared norm of a span.
	maxSpanSquaredNorm int
}

func newByteMatrix(rowCount, columnCount int, getValue func(row, column int) int8) byteMatrix {
	m := byteMatrix{tiles: make([]matrixTile, rowCount/laneCount*columnCount/4)}
	for row := range rowCount {
		tiles, squaredNorm := m.tiles[row/laneCount*columnCount/4:], 0
		for column := range columnCount {
			value := int(getValue(row, column))
			tiles[column/laneCount*8+column%8][row%laneCount][column%laneCount/8] = uint8(value + matrixOffset)
			if squaredNorm += value * value; (column+1)%spanLength == 0 {
				m.maxSpanSquaredNorm, squaredNorm = max(m.maxSpanSquaredNorm, squaredNorm), 0
			}
		}
	}
	return m
}

// addProduct adds sign times the product with values to output. The components of values should be close to normally
// distributed. buffer has room for len(values) bytes.
func (m *byteMatrix) addProduct(k *kernel, output, values []float32, sign float64, buffer [][4]int8) {
	step := getDeviation(float64(k.computeDot(values, values)), len(values)) * (float64(byteVectorRange) / byteVectorLimit)
	buffer = buffer[:len(values)/4]
	k.roundToBytes(buffer, values, float32(1/step))
	k.addMatrixProduct(output, m, buffer, float32(sign*step))
}
