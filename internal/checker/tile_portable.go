//go:build !(goexperiment.simd && amd64)

package checker

var multiplyTile = multiplyTilePortable
