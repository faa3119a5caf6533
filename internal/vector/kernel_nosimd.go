//go:build !(goexperiment.simd && amd64)

package vector

func detectSIMDKernels() []kernel { return nil }

func detectSketchKernels() []*sketchKernel { return nil }
