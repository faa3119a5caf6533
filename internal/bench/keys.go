package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync/atomic"
)

// keyChooser picks the key indexes of writes. The lowest probeKeyCount indexes are reserved for probes,
// so that no other write replaces a probe's row before a search finds it.
type keyChooser struct {
	probeKeyCount, maxKeyCount uint64
	// overwriteProbability is conditional on the row being an insert.
	overwriteProbability, zipfExponent float64
	sequentialCount, probeCount        atomic.Uint64
}

func newKeyChooser(config Config) *keyChooser {
	return &keyChooser{
		probeKeyCount:        uint64(math.Ceil(config.ProbeRate * min(config.Duration, 10*config.RequestTimeout).Seconds())),
		maxKeyCount:          cmp.Or(config.KeyCount, math.MaxUint64),
		overwriteProbability: config.OverwriteFraction / (1 - config.DeleteFraction),
		zipfExponent:         config.ZipfExponent,
	}
}

func (k *keyChooser) chooseProbeKey() uint64 { return k.probeCount.Add(1) % k.probeKeyCount }

func (k *keyChooser) getUsedKeyCount() uint64 {
	return max(1, min(k.sequentialCount.Load(), k.maxKeyCount))
}

// appendSequentialKeys appends keys that are new, or least recently chosen if the key set is full.
func (k *keyChooser) appendSequentialKeys(keys []uint64, count uint64) []uint64 {
	first := k.sequentialCount.Add(count) - count
	for offset := range count {
		keys = append(keys, k.probeKeyCount+(first+offset)%k.maxKeyCount)
	}
	return keys
}

func (k *keyChooser) chooseInsertKeys(random *rand.Rand, rowCount int) []uint64 {
	keys := make([]uint64, 0, rowCount)
	var zipf *rand.Zipf
	for range rowCount {
		if random.Float64() >= k.overwriteProbability {
			continue
		}
		if zipf == nil {
			zipf = rand.NewZipf(random, k.zipfExponent, 1, k.getUsedKeyCount()-1)
		}
		keys = append(keys, k.probeKeyCount+zipf.Uint64())
	}
	return k.appendSequentialKeys(keys, uint64(rowCount-len(keys)))
}

func (k *keyChooser) chooseUniformKeys(random *rand.Rand, rowCount int) []uint64 {
	keys, usedKeyCount := make([]uint64, rowCount), k.getUsedKeyCount()
	for index := range keys {
		keys[index] = k.probeKeyCount + random.Uint64N(usedKeyCount)
	}
	return keys
}
