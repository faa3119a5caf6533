//go:build !(goexperiment.simd && amd64)

package vector

func detectSIMDKernels() []kernel { return nil }

func detectSketchKernel() *sketchKernel { return nil }
