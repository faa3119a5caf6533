package ivf

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// GetRadius returns the radius of list, in a unit that is equal in all layers.
func (q *Query) GetRadius(list uint32) float64 {
	layer := &q.layers[q.GetLayer(list)]
	return layer.convertRadius(layer.book.nodes[layer.book.getListNode(list)].radius)
}

// GetMaxRadius returns the greatest result of GetRadius.
func (q *Query) GetMaxRadius() (radius float64) {
	for index := range q.layers {
		radius = max(radius, q.layers[index].convertRadius(q.layers[index].book.maxListRadius))
	}
	return radius
}

func (l *layerQuery) convertRadius(radius float32) float64 {
	if l.objective == dotObjective {
		return float64(radius) * float64(-l.rankWeight/dotRadiusWeight) * l.distanceUnit
	}
	return float64(radius) * math.Sqrt(l.distanceUnit)
}

// EstimateMinDistance returns the lowest distance of a row that lies deviationCount standard deviations from its centroid towards the query,
// among lists with orderKey and a radius from minRadius to maxRadius. It assumes that rows vary equally in all dimensions.
func (q *Query) EstimateMinDistance(orderKey, minRadius, maxRadius, deviationCount float64) float64 {
	cosine := math.Sqrt(1 - math.Exp(-deviationCount*deviationCount/float64(q.book.space.Dimension)))
	if q.book.space.Metric == vector.Dot {
		weight := dotRadiusWeight - cosine
		return orderKey + min(float64(weight*minRadius), float64(weight*maxRadius))
	}
	// This is the law of cosines. orderKey already has a part of the squared radius.
	linearWeight, squareWeight := 2*cosine*math.Sqrt(max(orderKey-q.layers[0].distanceOffset, 0)), 1-float64(q.layers[0].rankWeight)
	radius := min(max(linearWeight/(2*squareWeight), minRadius), maxRadius)
	return orderKey + float64(radius*(float64(squareWeight*radius)-linearWeight))
}
