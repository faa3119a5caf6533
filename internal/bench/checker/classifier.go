package checker

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// Classifier divides the space into classes that hold about equal shares of a source's rows. It is a random
// projection tree, so near rows tend to share a class. The numbers of adjacent classes are unrelated.
type Classifier struct {
	class int
	// direction is nil in a leaf.
	direction    []float32
	threshold    float64
	lower, upper *Classifier
}

// NewClassifier fits a tree with classCount leaves to a sample of the rows of source.
func NewClassifier(source VectorSource, dimension, classCount int) *Classifier {
	const minRowsPerClass, minRowCount = 16, 10_000
	rows := slices.Collect(slices.Chunk(make([]float32, max(minRowCount, minRowsPerClass*classCount)*dimension), dimension))
	for index, row := range rows {
		source.FillRow(row, uint64(index))
	}
	random := rand.New(rand.NewPCG(1, 1))
	return fitClassifier(rows, random.Perm(classCount), random)
}

func fitClassifier(rows [][]float32, classes []int, random *rand.Rand) *Classifier {
	if len(classes) == 1 {
		return &Classifier{class: classes[0]}
	}
	order := random.Perm(len(rows))
	c := &Classifier{direction: slices.Clone(rows[order[0]])}
	for component, value := range rows[order[1]] {
		c.direction[component] -= value
	}
	products, sortedRows := make([]float64, len(rows)), make([][]float32, len(rows))
	for index, row := range rows {
		products[index] = computeDotProduct(row, c.direction)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(products[a], products[b]) })
	for rank, index := range order {
		sortedRows[rank] = rows[index]
	}
	lowerClassCount := len(classes) / 2
	lowerRowCount := len(rows) * lowerClassCount / len(classes)
	c.threshold = products[order[lowerRowCount]]
	c.lower = fitClassifier(sortedRows[:lowerRowCount], classes[:lowerClassCount], random)
	c.upper = fitClassifier(sortedRows[lowerRowCount:], classes[lowerClassCount:], random)
	return c
}

// ClassifyVector returns the class of a unit vector, from 0.
func (c *Classifier) ClassifyVector(vector []float32) int {
	for c.direction != nil {
		// A direction is the difference of two unit vectors, so this bounds the error of the estimate.
		product, maxError := estimateDotProduct(vector, c.direction), 0x1p-22*float64(len(vector))
		if math.Abs(product-c.threshold) <= maxError {
			product = computeDotProduct(vector, c.direction)
		}
		if product < c.threshold {
			c = c.lower
		} else {
			c = c.upper
		}
	}
	return c.class
}
