//go:build !(goexperiment.simd && amd64 && !go1.27)

package checker

var multiplyTile = multiplyTilePortable
