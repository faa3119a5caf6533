package topk

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectorKeepsTheFirstElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		selector, elements := Selector[int]{Count: 1 + random.IntN(10), Compare: cmp.Compare[int]}, make([]int, 1+random.IntN(100))
		for index := range elements {
			if elements[index] = random.IntN(50); selector.Accepts(elements[index]) {
				selector.Add(elements[index])
			}
			require.Equal(t, index+1 >= selector.Count, selector.IsFull())
		}
		slices.Sort(elements)
		require.Equal(t, elements[:min(selector.Count, len(elements))], selector.GetSorted())
	}
}
