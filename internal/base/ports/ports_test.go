package ports

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentAllocatorsReturnDisjointPortsBelowTheEphemeralRange(t *testing.T) {
	allocations := make([][]int, 16)
	var tasks errgroup.Group
	for index := range allocations {
		allocator := NewAllocator(t.TempDir())
		defer allocator.ReleaseBlocks()
		tasks.Go(func() (err error) {
			allocations[index], err = allocator.AllocatePorts(2*portBlockSize, nil)
			return err
		})
	}
	require.NoError(t, tasks.Wait())
	ports := slices.Compact(slices.Sorted(slices.Values(slices.Concat(allocations...))))
	require.Len(t, ports, len(allocations)*2*portBlockSize)
	require.Less(t, slices.Max(ports), 32768)
}

func TestBlocksBelowAWideEphemeralRangeComeFirst(t *testing.T) {
	blocks := listPortBlocks("16384\t65535\n")
	require.ElementsMatch(t, listPortBlocks(""), blocks)
	for _, block := range blocks[:(16384-firstBlockPort)/portBlockSize] {
		require.LessOrEqual(t, block+portBlockSize, 16384)
	}
}
