package ivf

import "math"

// centerAxis is the direction of the rows' center, in the working space or among the heads.
//
// Under Dot, queries share the rows' center, so a row's component along the center has a greater effect on its
// rank than any other. Rows are stretched along the axis, so that lists and codes resolve that component, and queries
// are shrunk by the same factor, which preserves every dot product. Under other metrics, stretch is 1 and the rest is 0.
type centerAxis struct {
	kernel    *kernel
	direction []float32
	stretch   float64
	// centerNorm is the norm of the center, in units.
	centerNorm float64
}

func (a *centerAxis) computeComponent(values []float32) float64 {
	return float64(a.kernel.computeDot(values, a.direction))
}

func (a *centerAxis) addComponent(values []float32, component float64) {
	a.kernel.combine(values, values, a.direction, 1, float32(component))
}

func (a *centerAxis) scaleComponent(values []float32, factor float64) {
	if factor != 1 {
		a.addComponent(values, (factor-1)*a.computeComponent(values))
	}
}

// convertCentroid turns a centroid from a row's working vector into that of a query in the same direction from the
// collection's origin. That query's norm is at most that of a typical row, for which a scorer chooses its weight.
func (a *centerAxis) convertCentroid(centroid []float32) {
	stretched := a.computeComponent(centroid)
	position := a.centerNorm + stretched/a.stretch
	squaredNorm := float64(position*position) + max(0, float64(a.kernel.computeDot(centroid, centroid))-float64(stretched*stretched))
	scale := math.Sqrt(a.getTypicalSquaredNorm() / max(squaredNorm, a.getTypicalSquaredNorm()))
	shift := (float64(scale*position)-a.centerNorm)/a.stretch - float64(scale*stretched)
	a.kernel.combine(centroid, centroid, a.direction, float32(scale), float32(shift))
}

// getTypicalSquaredNorm returns the squared norm, in units, of a row at a distance of one unit from the center.
func (a *centerAxis) getTypicalSquaredNorm() float64 { return float64(a.centerNorm*a.centerNorm) + 1 }

// computeCenterDot returns the dot product of a row's working vector with that of a query at the center.
func (a *centerAxis) computeCenterDot(values []float32) float64 {
	return float64(a.centerNorm / a.stretch * a.computeComponent(values))
}
