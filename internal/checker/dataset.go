package checker

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"strings"
)

const (
	clusterCount = 1024
	// noiseLength is the length of the offset added to a unit cluster center before normalization.
	// The angle between a vector and its center is therefore at most asin(noiseLength).
	noiseLength = 0.5
)

// Dataset derives keys and clustered unit vectors from a seed. It is immutable.
type Dataset struct {
	seed      uint64
	dimension int
	metric    string
	keyPrefix string
	centers   []float32
}

// NewDataset returns the dataset of config. Datasets with equal seeds share their cluster centers, and their
// vectors differ if their key prefixes do.
func NewDataset(config Config) *Dataset {
	d := &Dataset{seed: config.Seed, dimension: config.Dimension, metric: config.Metric, keyPrefix: config.KeyPrefix}
	for _, character := range config.KeyPrefix {
		d.seed = mixBits(d.seed + uint64(character))
	}
	d.centers = make([]float32, clusterCount*d.dimension)
	random := rand.New(rand.NewPCG(config.Seed, 0))
	for cluster := range clusterCount {
		center := d.getCenter(cluster)
		for index := range center {
			center[index] = float32(random.NormFloat64())
		}
		normalizeVector(center)
	}
	return d
}

// FormatKey returns the primary key with the given index.
func (d *Dataset) FormatKey(key uint64) string { return string(d.appendKey(nil, key)) }

func (d *Dataset) appendKey(buffer []byte, key uint64) []byte {
	return strconv.AppendUint(append(buffer, d.keyPrefix...), key, 10)
}

// ParseKey is the inverse of FormatKey.
func (d *Dataset) ParseKey(name string) (key uint64, ok bool) {
	digits, ok := strings.CutPrefix(name, d.keyPrefix)
	key, err := strconv.ParseUint(digits, 10, 64)
	return key, ok && err == nil && (digits[0] != '0' || len(digits) == 1)
}

// NewVector returns the vector of one version of key.
func (d *Dataset) NewVector(key, sequence uint64) []float32 {
	vector := make([]float32, d.dimension)
	d.FillVector(vector, key, sequence)
	return vector
}

// FillVector writes the vector of one version of key to output, whose length is the dimension.
func (d *Dataset) FillVector(output []float32, key, sequence uint64) {
	hash := d.hashVersion(key, sequence)
	center := d.getCenter(int(hash % clusterCount))[:len(output)]
	noiseScale := float32(noiseLength / math.Sqrt(fillNoise(output, hash)))
	var squaredLength float32
	for index, noise := range output {
		value := center[index] + float32(noise*noiseScale)
		output[index] = value
		squaredLength += float32(value * value)
	}
	scale := float32(1 / math.Sqrt(float64(squaredLength)))
	for index := range output {
		output[index] *= scale
	}
}

// fillNoise fills output with odd 16-bit integers and returns the sum of their squares.
func fillNoise(output []float32, state uint64) float64 {
	var squareSum int64
	for ; len(output) > 0; output = output[min(4, len(output)):] {
		state += 0x9e3779b97f4a7c15
		randomBits := mixBits(state) | 0x0001_0001_0001_0001
		a, b, c, d := int64(int16(randomBits)), int64(int16(randomBits>>16)), int64(int16(randomBits>>32)), int64(randomBits)>>48
		if len(output) >= 4 {
			output[0], output[1], output[2], output[3] = float32(a), float32(b), float32(c), float32(d)
			squareSum += a*a + b*b + c*c + d*d
			continue
		}
		for index, value := range []int64{a, b, c}[:len(output)] {
			output[index] = float32(value)
			squareSum += value * value
		}
	}
	return float64(squareSum)
}

// ComputeDistance returns the distance between two unit vectors under the collection's metric.
func (d *Dataset) ComputeDistance(first, second []float32) float64 {
	return d.convertCosine(computeDotProduct(first, second))
}

// GetTolerance returns a bound on the float32 rounding error of a distance between unit vectors.
func (d *Dataset) GetTolerance() float64 { return 1e-5 + 2.5e-7*float64(d.dimension) }

func (d *Dataset) convertCosine(cosine float64) float64 {
	switch d.metric {
	case "cosine":
		return 1 - cosine
	case "dot":
		return -cosine
	default:
		return 2 - 2*cosine
	}
}

// findNearClusters marks the clusters that can hold a vector within maxDistance of query, by the triangle
// inequality on angles.
func (d *Dataset) findNearClusters(query []float32, maxDistance float64) (isNear [clusterCount]bool) {
	const roundingMargin = 0.01
	radius := math.Asin(noiseLength) + roundingMargin
	for cluster := range isNear {
		angle := math.Acos(max(-1, min(1, computeDotProduct(query, d.getCenter(cluster)))))
		isNear[cluster] = d.convertCosine(math.Cos(max(0, angle-radius))) <= maxDistance
	}
	return isNear
}

func (d *Dataset) getCenter(cluster int) []float32 {
	return d.centers[cluster*d.dimension:][:d.dimension]
}

func (d *Dataset) hashVersion(key, sequence uint64) uint64 {
	return mixBits(mixBits(d.seed+key*0x9e3779b97f4a7c15) + sequence*0xd1b54a32d192ed03)
}

// RankCount is the number of values of the uniformly distributed rank attribute.
const RankCount = 100_000

func (d *Dataset) computeRank(key, sequence uint64) int {
	return int(mixBits(d.hashVersion(key, sequence)) % RankCount)
}

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0xa0761d6478bd642f, value^0xe7037ed1a0b428db)
	return high ^ low
}

func computeDotProduct(first, second []float32) float64 {
	var sum0, sum1, sum2, sum3 float64
	for ; len(first) >= 4 && len(second) >= 4; first, second = first[4:], second[4:] {
		sum0 += float64(first[0]) * float64(second[0])
		sum1 += float64(first[1]) * float64(second[1])
		sum2 += float64(first[2]) * float64(second[2])
		sum3 += float64(first[3]) * float64(second[3])
	}
	for index, value := range first {
		sum0 += float64(value) * float64(second[index])
	}
	return sum0 + sum1 + sum2 + sum3
}

func normalizeVector(vector []float32) {
	scale := float32(1 / math.Sqrt(computeDotProduct(vector, vector)))
	for index := range vector {
		vector[index] *= scale
	}
}
