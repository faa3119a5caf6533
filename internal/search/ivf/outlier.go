package ivf

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// An outlier is a row so far from the centroid of its list that the list's rank says nothing about the row's distance from a query. It is
// an isolated row, for which training makes no list, a row unlike those of the training (journal/index-outliers.md), or an inner row.
const (
	// The squared residual of an outlier exceeds outlierResidualRatio times the squared radius of its list. That radius counts as at least the median
	// of all lists, and as at most their wideListQuantile, because a list that consists of outliers has a large radius.
	outlierResidualRatio, wideListQuantile = 4, 0.98
	// maxOutlierCosine is the greatest cosine that is assumed between the residuals of a query and of an outlier from the outlier's centroid. The two
	// are not independent: both point away from the rows that the centroid describes.
	maxOutlierCosine = 0.75
)

// deriveOutlierRadii sets medianListRadius and wideListRadius.
func (c *Codebook) deriveOutlierRadii() {
	radii := make([]float32, 0, c.getOwnListCount())
	for _, list := range c.nodes[len(c.children):] {
		radii = append(radii, list.radius)
	}
	c.medianListRadius, c.wideListRadius = selectQuantile(radii, 0.5), selectQuantile(radii, wideListQuantile)
}

// MeasureOutlier takes a row's first entry. It returns the norm of the row's residual if the row is an outlier, and otherwise 0.
func (c *Codebook) MeasureOutlier(entry *ListEntry) GroupRadius {
	book := c.findLayer(entry.List)
	head, tail, usualTail := book.getHeadNorm(entry.Scanned), getTailNorm(entry.Scanned), float64(book.MaxNorm)
	squaredNorm := float64(head*head) + float64(tail*tail)
	exceedsRadius := func(radius float32) bool {
		return squaredNorm > outlierResidualRatio*(float64(float64(radius)*float64(radius))+float64(usualTail*usualTail))
	}
	// The first test spares a usual row the cache miss of the second.
	isFar := exceedsRadius(book.medianListRadius) && exceedsRadius(min(book.nodes[book.getListNode(entry.List)].radius, book.wideListRadius))
	if norm := math.Sqrt(squaredNorm); isFar || book.isInnerRow(entry, norm) {
		return NewGroupRadius(saturateFloat32(norm))
	}
	return 0
}

// EstimateOutlierDistance returns a distance that the outliers of list are assumed to exceed, if the distance of its centroid is at least
// minListDistance. minNorm and maxNorm bound the results of MeasureOutlier for them.
func (q *Query) EstimateOutlierDistance(list uint32, minListDistance float32, minNorm, maxNorm GroupRadius) float32 {
	layer := &q.layers[q.GetLayer(list)]
	cosine := min(maxOutlierCosine*getAssumptionScale(q.errorMargin), 1)
	minRadius, maxRadius := layer.convertRadius(minNorm.getSeparation()), layer.convertRadius(maxNorm.getSeparation())
	if q.book.space.Metric == vector.Dot {
		return saturateFloat32(float64(minListDistance) - float64(cosine*maxRadius))
	}
	// This is the minimum of the law of cosines over the two residuals' norms.
	queryRadius := max(math.Sqrt(max(float64(minListDistance)-layer.distanceOffset, 0)), float64(cosine*minRadius))
	radius := min(max(float64(cosine*queryRadius), minRadius), maxRadius)
	return saturateFloat32(layer.distanceOffset + float64(queryRadius*queryRadius) + float64(radius*(radius-float64(2*cosine*queryRadius))))
}

// InsertProbe puts probe at rank in the order of GetProbes, which must have returned at least rank lists. The list must not be at an earlier rank.
func (q *Query) InsertProbe(rank int, probe Probe) {
	q.addProbe(probe)
	index := len(q.probes) - 1
	for q.probes[index].List != probe.List {
		index--
	}
	copy(q.probes[rank+1:], q.probes[rank:index])
	q.probes[rank] = probe
}
