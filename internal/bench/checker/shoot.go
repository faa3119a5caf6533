package checker

import (
	"math"
	"sync"
)

// shootBlockSize consecutive indexes are divided into shoots of one size and one spread.
const shootBlockSize = 2048

var (
	shootSizes   = []uint64{1, 8, 32, 32, 128, 512, shootBlockSize}
	shootSpreads = []float64{0.02, 0.1, 0.3}
)

// Shoot is a run of consecutive rows that are near-duplicates of one vector, like the photos of one session.
type Shoot struct {
	FirstIndex uint64
	// spread is the Euclidean distance of each photo from that vector.
	spread float64
}

// FindShoot returns the shoot of the row with the given index.
func FindShoot(index uint64) Shoot {
	hash := mixBits(mixBits(index / shootBlockSize))
	return Shoot{index - index%shootSizes[hash%uint64(len(shootSizes))], shootSpreads[hash>>32%uint64(len(shootSpreads))]}
}

// FillPhoto writes the shoot's row of source to output, with isotropic noise that photoSeed determines.
func (s Shoot) FillPhoto(output []float32, source VectorSource, photoSeed uint64) {
	source.FillRow(output, s.FirstIndex)
	s.addNoise(output, photoSeed)
}

func (s Shoot) addNoise(output []float32, photoSeed uint64) {
	// A uniform value in [-1, 1) has a variance of 1/3.
	scale, stream := float32(s.spread*math.Sqrt(3/float64(len(output)))/(1<<31)), mixBits(photoSeed)
	for index := range output {
		output[index] += float32(scale * float32(int32(mixBits(stream+uint64(index)*0x9e3779b97f4a7c15))))
	}
	NormalizeVector(output)
}

// centerCache holds the rows of recent shoots. Consecutive rows, and the hits of a search, mostly share a few.
type centerCache [8]struct {
	source     VectorSource
	firstIndex uint64
	row        []float32
}

// centerCaches holds *centerCache.
var centerCaches = sync.Pool{New: func() any { return new(centerCache) }}

// fillCachedPhoto is FillPhoto for a comparable source.
func (s Shoot) fillCachedPhoto(output []float32, source VectorSource, photoSeed uint64) {
	cache := centerCaches.Get().(*centerCache)
	center := &cache[mixBits(s.FirstIndex)%uint64(len(cache))]
	if center.source == source && center.firstIndex == s.FirstIndex {
		copy(output, center.row)
	} else {
		source.FillRow(output, s.FirstIndex)
		center.source, center.firstIndex, center.row = source, s.FirstIndex, append(center.row[:0], output...)
	}
	centerCaches.Put(cache)
	s.addNoise(output, photoSeed)
}
