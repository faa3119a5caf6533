package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// distinctKeys is the keyStore of an index to which no key is added twice.
type distinctKeys struct{}

func (distinctKeys) hasKey(uint64, []byte) bool { return false }

func TestKeyIndexGrowsInProportionToItsKeys(t *testing.T) {
	var index keyIndex
	random := rand.New(rand.NewPCG(1, 2))
	for keyCount := uint64(1); keyCount <= 500_000; keyCount++ {
		index.put(random.Uint64(), nil, keyCount, distinctKeys{})
		if keyCount > 50_000 && keyCount%1000 == 0 {
			require.InDelta(t, 17.4, float64(index.getByteCount())/float64(keyCount), 0.9, "bytes per key with %d keys", keyCount)
		}
	}
}
