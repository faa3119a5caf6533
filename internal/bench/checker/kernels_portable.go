//go:build !(goexperiment.simd && amd64 && !go1.27)

package checker

var (
	multiplyTile       = multiplyTilePortable
	estimateDotProduct = computeDotProductPortable
	scaleValues        = scaleValuesPortable
)

func (p precision) roundValues(values []float32) { p.roundValuesPortable(values) }

func computeDotProduct(first, second []float32) float64 {
	return computeDotProductPortable(first, second)
}
