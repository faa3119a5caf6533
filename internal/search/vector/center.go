package vector

import (
	"math"
	"slices"
	"sync"
)

const (
	// Each window of samples is longer than the last, so that a tracker publishes few centers in its lifetime.
	firstWindowSize    = 32
	windowGrowthFactor = 4
	// minCenterShift is the squared distance from the current center, relative to the variance, that justifies a new one.
	minCenterShift = 0.05
	// maxScannedCenters limits the tables that a query builds. The blocks of older centers are scanned without sketches.
	maxScannedCenters = 4
)

// CenterTracker estimates the mean direction of a collection's rows. Many embedding models give all vectors a
// large common component, which would use up the two bits of a sketch, so sketches describe the offset from a
// center instead. Any center gives exact results. The zero value is ready for use, and a nil tracker has only the origin.
type CenterTracker struct {
	mutex sync.Mutex
	// centers is append-only. centers[i] has the index i+1, and index 0 is the origin.
	centers [][]float32
	// sums adds the directions of the current window's samples.
	sums                    []float64
	sampleCount, windowSize int
}

// centerList is an immutable snapshot of a tracker's centers.
type centerList [][]float32

func (t *CenterTracker) getCenters() centerList {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.centers
}

func (l centerList) getLatestIndex() int { return len(l) }

// copyCenter returns the center at index, padded with zeros to length.
func (l centerList) copyCenter(index, length int) []float32 {
	center := make([]float32, length)
	if index > 0 {
		copy(center, l[index-1])
	}
	return center
}

func (t *CenterTracker) addSample(row []float32) {
	if t == nil {
		return
	}
	scale := 1 / math.Sqrt(ComputeWideSquaredNorm(row))
	if math.IsInf(scale, 1) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sums == nil {
		t.sums, t.windowSize = make([]float64, len(row)), firstWindowSize
	}
	for index, value := range row {
		t.sums[index] += float64(value) * scale
	}
	if t.sampleCount++; t.sampleCount == t.windowSize {
		t.endWindowLocked()
	}
}

// endWindowLocked publishes the window's mean if it differs from the current center by more than sampling noise.
func (t *CenterTracker) endWindowLocked() {
	shift := centerList(t.centers).copyCenter(len(t.centers), len(t.sums))
	mean := slices.Clone(shift)
	for index, sum := range t.sums {
		mean[index] = float32(sum / float64(t.sampleCount))
		shift[index] -= mean[index]
	}
	variance := 1 - ComputeWideSquaredNorm(mean)
	if ComputeWideSquaredNorm(shift) > variance*(minCenterShift+3/float64(t.sampleCount)) {
		t.centers = append(t.centers, mean)
	}
	clear(t.sums)
	t.sampleCount, t.windowSize = 0, t.windowSize*windowGrowthFactor
}
