//go:build !(goexperiment.simd && amd64 && !go1.27)

package ivf

func detectSIMDKernels() []*kernel { return nil }
