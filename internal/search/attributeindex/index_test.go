package attributeindex

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// The filter package compares selections with CEL. These tests cover the life cycle of columns.

// repeatedRows gives every row the same attributes.
type repeatedRows []byte

func (r repeatedRows) GetKey(int) []byte        { return nil }
func (r repeatedRows) GetAttributes(int) []byte { return r }

func newRepeatedRows(t *testing.T) repeatedRows {
	data, err := attributes.EncodeMap(map[string]any{"a": 1})
	require.NoError(t, err)
	return data
}

// countUnindexedRows looks up a value that no row has.
func countUnindexedRows(index *Index, cache *Cache, name string, rows Rows, rowCount int) (count int) {
	masks := slices.Repeat([]uint32{math.MaxUint32}, rowCount/maskRowCount)
	index.FilterMasks(cache, SelectTerms(name, AllStrings), rows, rowCount, 0, masks)
	for _, mask := range masks {
		count += bits.OnesCount32(mask)
	}
	return count
}

func TestNumberTermsOrderAsNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := rapid.Float64().Draw(t, "left"), rapid.Float64().Draw(t, "right")
		require.Equal(t, left < right, EncodeNumber(attributes.Number{Rounded: left}) < EncodeNumber(attributes.Number{Rounded: right}))
		integer := rapid.Int64Range(math.MinInt64+5000, math.MaxInt64-5000).Draw(t, "integer")
		other := integer + rapid.Int64Range(-5000, 5000).Draw(t, "difference")
		require.Equal(t, integer < other, EncodeNumber(attributes.NewInt64(integer)) < EncodeNumber(attributes.NewInt64(other)))
	})
}

func TestGrowingStripeIsRebuiltOnceThatPays(t *testing.T) {
	index, cache, rows := New(4096), NewCache(1<<20), newRepeatedRows(t)
	require.Zero(t, countUnindexedRows(index, cache, "a", rows, 96))
	for _, expected := range []int{32, 32, 32, 0} {
		require.Equal(t, expected, countUnindexedRows(index, cache, "a", rows, 128))
	}
	require.Len(t, index.stripes[0].getColumns(), 1)
}

func TestFullCacheEvictsOnlyUnusedColumns(t *testing.T) {
	index, cache, rows := New(64), NewCache(1), newRepeatedRows(t)
	for range 3 {
		cache.nextEvictionTime = time.Time{}
		require.Zero(t, countUnindexedRows(index, cache, "a", rows, 64))
		require.Equal(t, 64, countUnindexedRows(index, cache, "b", rows, 64))
	}
	cache.nextEvictionTime = time.Time{}
	require.Zero(t, countUnindexedRows(index, cache, "b", rows, 64))
	require.Nil(t, index.stripes[0].findColumn("a"))
}

func TestConcurrentBuildsAreBoundedAndReleased(t *testing.T) {
	index, cache, rows := New(4096), NewCache(1<<30), newRepeatedRows(t)
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for name := range 2 * maxColumnsPerStripe {
				assert.Zero(t, countUnindexedRows(index, cache, strconv.Itoa(name), rows, 4096))
			}
		})
	}
	workers.Wait()
	require.Len(t, index.stripes[1].getColumns(), maxColumnsPerStripe)
	index.Release()
	require.Zero(t, cache.GetByteCount())
	require.Empty(t, cache.stripeSizes)
}
