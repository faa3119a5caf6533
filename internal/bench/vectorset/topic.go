package vectorset

import (
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// WithholdTopic divides the rows and queries into eight clusters by spherical k-means. It returns the cluster that is
// farthest from the mean as topic, and the others as rest. Each has at least MinRowCount rows and one query.
func (s *Set) WithholdTopic() (rest, topic *Set, _ error) {
	const clusterCount, sampleRowCount, iterationCount = 8, 20_000, 15
	var sample [][]float32
	for index := 0; index < len(s.Rows); index += 1 + len(s.Rows)/sampleRowCount {
		sample = append(sample, s.Rows[index])
	}
	var centroids [][]float32
	for cluster := range clusterCount {
		centroids = append(centroids, sample[cluster*len(sample)/clusterCount])
	}
	for range iterationCount {
		for cluster, members := range assignVectors(sample, centroids) {
			if len(members) > 0 {
				centroids[cluster] = computeMeanDirection(members)
			}
		}
	}
	rows, queries := assignVectors(s.Rows, centroids), assignVectors(s.Queries, centroids)
	similarities := checker.ComputeDotProducts(slices.Concat(centroids...), [][]float32{computeMeanDirection(sample)})[0]
	chosen := -1
	for cluster, similarity := range similarities {
		rowCount, queryCount := len(rows[cluster]), len(queries[cluster])
		isUsable := min(rowCount, len(s.Rows)-rowCount) >= MinRowCount && min(queryCount, len(s.Queries)-queryCount) >= 1
		if isUsable && (chosen < 0 || similarity < similarities[chosen]) {
			chosen = cluster
		}
	}
	if chosen < 0 {
		return nil, nil, fmt.Errorf("--withhold-topic: no cluster of the %d rows and %d queries has %d rows and a query and leaves as many; pass a larger set, or --withhold-topic=false",
			len(s.Rows), len(s.Queries), MinRowCount)
	}
	topic = &Set{Rows: rows[chosen], Queries: queries[chosen]}
	return &Set{Rows: removeVectors(s.Rows, topic.Rows), Queries: removeVectors(s.Queries, topic.Queries), TextQueries: s.TextQueries}, topic, nil
}

// assignVectors returns, for each centroid, the vectors to which it is the nearest, in their order.
func assignVectors(vectors, centroids [][]float32) [][][]float32 {
	const blockSize = 256
	clusters := make([][][]float32, len(centroids))
	for block := range slices.Chunk(vectors, blockSize) {
		products := checker.ComputeDotProducts(slices.Concat(block...), centroids)
		for index, vector := range block {
			nearest := 0
			for cluster := range products {
				if products[cluster][index] > products[nearest][index] {
					nearest = cluster
				}
			}
			clusters[nearest] = append(clusters[nearest], vector)
		}
	}
	return clusters
}

func computeMeanDirection(vectors [][]float32) []float32 {
	sum := make([]float32, len(vectors[0]))
	for _, vector := range vectors {
		for component, value := range vector {
			sum[component] += value
		}
	}
	checker.NormalizeVector(sum)
	return sum
}

// removeVectors returns vectors without removed, which is a subsequence of the same slices.
func removeVectors(vectors, removed [][]float32) (remaining [][]float32) {
	for _, vector := range vectors {
		if len(removed) > 0 && &removed[0][0] == &vector[0] {
			removed = removed[1:]
		} else {
			remaining = append(remaining, vector)
		}
	}
	return remaining
}
