// Package fusion defines the reciprocal rank fusion of a hybrid search.
package fusion

// rankOffset is the constant k of the method. It keeps the first few ranks of one ranking from outweighing a row that both rank well.
const rankOffset = 60

// ComputeScore returns what a ranking adds to the score of the row with rank, which counts from 1.
func ComputeScore(rank float64) float64 { return 1 / (rankOffset + rank) }
