package checker

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// VectorSource derives unit vectors from indexes. Different indexes give different rows, and no query is a row.
type VectorSource interface {
	FillRow(output []float32, index uint64)
	FillQuery(output []float32, index uint64)
}

// Dataset derives the key, vector and attributes of every version. It is safe for concurrent use.
type Dataset struct {
	seed              uint64
	dimension         int
	metric, keyPrefix string
	source            VectorSource
	// rounder is nil for float32.
	rounder func(vector []float32)
	// firstRowIndex is the index in source of the version with sequence 1.
	firstRowIndex       uint64
	drifts              atomic.Pointer[drift]
	getProjection       func() *projection
	hasShoots, hasTerms bool
	// subjects is nil without Config.HasSubjects.
	subjects *Classifier
}

// drift replaces the source of a fraction of the versions from firstSequence on.
type drift struct {
	firstSequence uint64
	source        VectorSource
	fraction      float64
	previous      *drift
}

func newDataset(config Config) *Dataset {
	d := &Dataset{seed: config.Seed, dimension: config.Dimension, metric: config.Metric, keyPrefix: config.KeyPrefix, source: config.Source, rounder: roundersByVectorType[config.VectorType]}
	for _, character := range config.KeyPrefix {
		d.seed = mixBits(d.seed + uint64(character))
	}
	if config.SharedCollection {
		d.firstRowIndex = mixBits(d.seed)
	}
	d.getProjection = sync.OnceValue(func() *projection { return newProjection(d.source, d.dimension) })
	if config.HasAttributes {
		d.getProjection() // It would otherwise delay the first writes.
	}
	if d.hasShoots, d.hasTerms = config.HasShoots, config.HasTerms; config.HasSubjects {
		d.subjects = NewClassifier(d.source, d.dimension, subjectCount)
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
	switch {
	case d.hasShoots:
		d.fillPhoto(output, versionID{key, sequence}, hash)
	case sequence == 0:
		d.source.FillRow(output, hash)
	default:
		d.selectSource(sequence, hash).FillRow(output, d.firstRowIndex+sequence-1)
	}
	d.roundVector(output)
}

// fillPhoto writes a photo of the shoot of a version. Consecutive versions, or planted keys, share a shoot.
// It returns the source of the shoot.
func (d *Dataset) fillPhoto(output []float32, id versionID, photoSeed uint64) VectorSource {
	shoot := FindShoot(d.firstRowIndex + id.sequence - 1)
	if id.sequence == 0 {
		shoot = FindShoot(id.key)
	}
	source := d.selectSource(id.sequence, mixBits(mixBits(shoot.FirstIndex)))
	shoot.fillCachedPhoto(output, source, photoSeed)
	return source
}

// selectSource returns the source of a row or query at sequence. The top bits of hash make the random choice.
func (d *Dataset) selectSource(sequence, hash uint64) VectorSource {
	current := d.drifts.Load()
	for current != nil && current.firstSequence > sequence {
		current = current.previous
	}
	if current != nil && float64(hash>>11)/(1<<53) < current.fraction {
		return current.source
	}
	return d.source
}

// hasVector reports whether vector is that of v, which must be an insert. It overwrites buffer.
func (d *Dataset) hasVector(v *version, vector, buffer []float32) bool {
	d.FillVector(buffer, v.key, v.sequence)
	return !v.deleted && slices.Equal(buffer, vector)
}

// ComputeDistance returns the distance between two rounded unit vectors under the collection's metric.
func (d *Dataset) ComputeDistance(first, second []float32) float64 {
	product := computeDotProduct(first, second)
	if !d.isRounded() || d.metric == "dot" {
		return d.convertCosine(product)
	}
	firstSquaredNorm, secondSquaredNorm := computeDotProduct(first, first), computeDotProduct(second, second)
	if d.metric == "cosine" {
		return 1 - product/math.Sqrt(firstSquaredNorm*secondSquaredNorm)
	}
	return firstSquaredNorm + secondSquaredNorm - 2*product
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

func (d *Dataset) hashVersion(key, sequence uint64) uint64 {
	return mixBits(mixBits(d.seed+key*0x9e3779b97f4a7c15) + sequence*0xd1b54a32d192ed03)
}

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0xa0761d6478bd642f, value^0xe7037ed1a0b428db)
	return high ^ low
}

// NormalizeVector scales vector, which must not be zero, to unit length.
func NormalizeVector(vector []float32) {
	scaleValues(vector, float32(1/math.Sqrt(computeDotProduct(vector, vector))))
}
