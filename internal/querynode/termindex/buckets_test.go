package termindex

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketsOfFilesAgreeWithThoseOfRowsAndFilters(t *testing.T) {
	const maxBucketCount, keyCount = 20, 1500
	f, random := newFixture(t, 3, useSmallFiles), rand.New(rand.NewPCG(1, 1))
	key := f.compileFilter("attributes.price == 0").GetSelector().Column
	f.requireIndexed("attributes.price == 0")
	require.Nil(t, f.collection.ChooseBuckets(key, maxBucketCount))
	for step := range 2 * keyCount {
		keyIndex := random.IntN(keyCount)
		// Half of the rows have one value.
		values := []map[string]any{{"price": 500}, {"price": 500}, {"price": 500}, {"price": random.IntN(1000)}, {"price": fmt.Sprint(step)}, {}}[random.IntN(6)]
		if f.writeRows(f.shards[keyIndex%3], f.newRow(fmt.Sprint(keyIndex), values)); step == keyCount {
			f.sealShard(f.shards[0], true)
			f.auditSegments()
		}
	}
	f.waitUntilIdle()
	buckets, r := f.collection.ChooseBuckets(key, maxBucketCount), f.beginRead(nil)
	require.InDelta(t, maxBucketCount-2, len(buckets.starts), 2)
	findBucket := func(row RowID) uint8 {
		stored := f.shards[row.GetShardIndex()].log.GetRow(row.GetPosition())
		return buckets.FindRowBucket(stored.Key, stored.Attributes)
	}
	for _, expression := range []string{"attributes.price == 500", "attributes.price > 500", "attributes.price in [3, 700, '1000']", "attributes.price <= 77"} {
		compiled := f.compileFilter(expression)
		liveRows, isMatch := r.evaluateFilter(t, compiled)
		selected, read := buckets.ListBuckets(compiled.GetSelector().Bounds), make([]uint8, len(liveRows))
		f.collection.NewBucketReader(buckets).ReadBuckets(liveRows, read)
		unreadCount, extraCount := 0, 0
		for index, row := range liveRows {
			if read[index] == 0 {
				unreadCount++
			} else {
				require.Equal(t, findBucket(row), read[index])
			}
			if isSelected := slices.Contains(selected, findBucket(row)); isMatch[row] {
				require.True(t, isSelected, expression)
			} else if isSelected {
				extraCount++
			}
		}
		require.LessOrEqual(t, unreadCount, f.node.memtableRowCount)
		require.Less(t, extraCount, len(liveRows)/10, expression)
	}
}
