//go:build !(goexperiment.simd && amd64 && !go1.27)

package checker

var multiplyTile = multiplyTilePortable

func computeDotProduct(first, second []float32) float64 {
	return computeDotProductPortable(first, second)
}
