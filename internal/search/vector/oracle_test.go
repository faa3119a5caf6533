package vector

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

type testRows struct {
	keys   [][]byte
	hidden []bool
}

func (r *testRows) IsVisible(row int) bool { return !r.hidden[row] }
func (r *testRows) GetKey(row int) []byte  { return r.keys[row] }

// computeOracleDistance is the definition of a distance: a plain float32 loop.
func computeOracleDistance(metric Metric, query, row []float32) float32 {
	var squaredDistance, dot, querySquaredNorm, rowSquaredNorm float32
	for index := range query {
		squaredDistance += float32((query[index] - row[index]) * (query[index] - row[index]))
		dot += float32(query[index] * row[index])
		querySquaredNorm += float32(query[index] * query[index])
		rowSquaredNorm += float32(row[index] * row[index])
	}
	switch metric {
	case L2:
		return squaredDistance
	case Cosine:
		return float32(max(0, 1-float64(dot)/math.Sqrt(float64(querySquaredNorm)*float64(rowSquaredNorm))))
	default:
		return -dot
	}
}

func searchOracle(space Space, query Query, sources []Source) []Hit {
	hits := []Hit{}
	var buffer []float32
	for index, source := range sources {
		for row := source.Start; row < source.End; row++ {
			distance := computeOracleDistance(space.Metric, query.Vector, space.Type.Decode(source.Block.GetStoredVector(row), &buffer))
			if source.Rows.IsVisible(row) && (query.Accept == nil || query.Accept(index, row)) && (query.MaxDistance == nil || distance <= *query.MaxDistance) {
				hits = append(hits, Hit{index, row, distance})
			}
		}
	}
	slices.SortFunc(hits, func(left, right Hit) int {
		return cmp.Or(cmp.Compare(left.Distance, right.Distance),
			bytes.Compare(sources[left.Source].Rows.GetKey(left.Row), sources[right.Source].Rows.GetKey(right.Row)))
	})
	return hits[:min(len(hits), query.TopK)]
}

// A distribution fills vector. center is constant within a data set.
type distribution func(random *rand.Rand, center, vector []float32)

func fillGaussian(random *rand.Rand, vector []float32, scale float64) {
	for index := range vector {
		vector[index] = float32(random.NormFloat64() * scale)
	}
}

func newPerturbation(scale float64) distribution {
	return func(random *rand.Rand, center, vector []float32) {
		fillGaussian(random, vector, scale)
		for index := range vector {
			vector[index] += center[index]
		}
	}
}

// normalizeVector leaves a zero vector unchanged.
func normalizeVector(vector []float32, norm float64) {
	scale := norm / max(math.Sqrt(ComputeWideSquaredNorm(vector)), math.SmallestNonzeroFloat32)
	for index, value := range vector {
		vector[index] = float32(float64(value) * scale)
	}
}

func fillClusterMember(random *rand.Rand, vector []float32, clusterCount uint64) {
	center := make([]float32, len(vector))
	fillGaussian(rand.New(rand.NewPCG(3, random.Uint64N(clusterCount))), center, 1)
	newPerturbation(0.5)(random, center, vector)
}

var distributions = map[string]distribution{
	"gaussian": func(random *rand.Rand, _, vector []float32) { fillGaussian(random, vector, 1) },
	"huge": func(random *rand.Rand, _, vector []float32) {
		fillGaussian(random, vector, 5e18/math.Sqrt(float64(len(vector))))
	},
	"small": func(random *rand.Rand, _, vector []float32) {
		fillGaussian(random, vector, 2e-15/math.Sqrt(float64(len(vector))))
	},
	"underflow": func(random *rand.Rand, _, vector []float32) { fillGaussian(random, vector, 1e-22) },
	"subnormal": func(random *rand.Rand, _, vector []float32) { fillGaussian(random, vector, 1e-42) },
	"mixed_scales": func(random *rand.Rand, _, vector []float32) {
		fillGaussian(random, vector, math.Pow(10, -45+61*random.Float64()))
	},
	"dominant_component": func(random *rand.Rand, _, vector []float32) {
		fillGaussian(random, vector, 1)
		vector[0] += 1000
	},
	"ties": func(random *rand.Rand, _, vector []float32) {
		for index := range vector {
			vector[index] = float32(random.IntN(3) - 1)
		}
	},
	"constant": func(random *rand.Rand, _, vector []float32) {
		value := float32(random.NormFloat64())
		for index := range vector {
			vector[index] = value
		}
	},
	// Members of one of 256 clusters have a cosine similarity of about 0.8.
	"clustered": func(random *rand.Rand, _, vector []float32) { fillClusterMember(random, vector, 256) },
	// The same with unit vectors in 1,024 clusters, like the data of the benchmark command.
	"unit_clusters": func(random *rand.Rand, _, vector []float32) {
		fillClusterMember(random, vector, 1024)
		normalizeVector(vector, 1)
	},
	// The same plus a common component, so that unrelated vectors have a cosine similarity of 0.5.
	"offset_clusters": func(random *rand.Rand, center, vector []float32) {
		fillClusterMember(random, vector, 1024)
		normalizeVector(vector, math.Sqrt(ComputeWideSquaredNorm(center)))
		for index := range vector {
			vector[index] += center[index]
		}
		normalizeVector(vector, 1)
	},
	// Like real embeddings, these have a common component, a power-law spectrum and unequal norms.
	"skewed_clusters": func(random *rand.Rand, center, vector []float32) {
		fillClusterMember(random, vector, 1024)
		for index := range vector {
			vector[index] /= computeSqrt(float32(index + 1))
		}
		normalizeVector(vector, math.Sqrt(ComputeWideSquaredNorm(center)))
		for index := range vector {
			vector[index] += center[index]
		}
		normalizeVector(vector, 10*math.Exp(0.2*random.NormFloat64()))
	},
	"one_cluster":      newPerturbation(0.05),
	"near_duplicates":  newPerturbation(1e-6),
	"exact_duplicates": newPerturbation(0),
}

// generateVectors returns count valid row-major vectors.
func generateVectors(random *rand.Rand, space Space, fill distribution, center []float32, count int) []float32 {
	vectors := make([]float32, count*space.Dimension)
	for vector := range slices.Chunk(vectors, space.Dimension) {
		if fill(random, center, vector); space.Validate(vector) != nil {
			clear(vector)
			vector[random.IntN(len(vector))] = 1
		}
		space.Type.Round(vector)
	}
	return vectors
}

func encodeVectors(space Space, vectors []float32) []byte {
	stored := make([]byte, 0, len(vectors)/space.Dimension*space.GetVectorSize())
	for vector := range slices.Chunk(vectors, space.Dimension) {
		stored = space.Type.AppendEncoded(stored, vector)
	}
	return stored
}
