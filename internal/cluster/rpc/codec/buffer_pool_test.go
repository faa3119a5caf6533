package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferPoolReturnsTheRequestedLengthAfterAnyPut(t *testing.T) {
	lengths := []int{0, 1, 1023, 1024, 1025, 1500, 2048, 1 << maxPooledSizeClass, 1<<maxPooledSizeClass + 1}
	var pool unclearedPool
	for _, foreignLength := range lengths {
		pool.Put(new(make([]byte, foreignLength)))
		for _, length := range lengths {
			first, second := pool.Get(length), pool.Get(length)
			require.NotSame(t, first, second)
			for _, buffer := range []*[]byte{first, second} {
				require.Equal(t, length, len(*buffer))
				require.LessOrEqual(t, cap(*buffer), max(2*length, 1))
			}
			pool.Put(first)
		}
	}
}
