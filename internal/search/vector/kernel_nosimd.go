//go:build !(goexperiment.simd && amd64 && !go1.27)

package vector

func detectSIMDKernels() []kernel { return nil }

func detectSketchKernels() []*sketchKernel { return nil }

func detectChecksumKernels() []checksumKernel { return nil }
