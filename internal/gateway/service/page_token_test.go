package service

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const testCollectionID = 7

// Each search misses other rows, as after any change of the index, its lists or the placement.
func TestPagesWithATokenRepeatAndSkipNoHitWhicheverRowsASearchMisses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topK, groupSize, groupCount := rapid.IntRange(1, 6).Draw(t, "topK"), rapid.IntRange(1, 3).Draw(t, "groupSize"), rapid.SampledFrom([]int{0, 5, 40}).Draw(t, "groupCount")
		rows := make([]*querypb.Hit, rapid.IntRange(0, 80).Draw(t, "rowCount"))
		for index := range rows {
			rows[index] = &querypb.Hit{Key: strconv.Itoa(1000 + index), Distance: float32(index / 2)}
			if group := rapid.IntRange(0, groupCount).Draw(t, "group"); group > 0 {
				rows[index].Group = []byte{byte(group)}
			}
		}
		request, returnedGroups := &veclogv1.SearchRequest{}, newGroupCounts(groupSize)
		var returned []*querypb.Hit
		for range 8 {
			found := slices.DeleteFunc(slices.Clone(rows), func(*querypb.Hit) bool { return rapid.IntRange(0, 3).Draw(t, "isMissed") == 3 })
			ranking, _ := mergeHits([]hitList{{hits: found}}, int(request.Offset)+topK, groupSize)
			var expected []*querypb.Hit
			for _, hit := range found {
				if len(expected) < topK && !slices.Contains(returned, hit) && returnedGroups.admitHit(hit) {
					expected = append(expected, hit)
				}
			}
			token, err := decodePageToken(testCollectionID, request)
			require.NoError(t, err)
			page := token.selectUnreturnedHits(ranking, topK, groupSize)
			require.Equal(t, expected, page)
			returned, request.PageToken = append(returned, page...), token.appendHits(page, int(request.Offset)+topK).encode(feature.Latest)
			request.Offset = rapid.SampledFrom([]uint32{request.Offset + uint32(topK), uint32(len(returned))}).Draw(t, "offset")
		}
	})
}

func TestInvalidPageTokenIsRefused(t *testing.T) {
	first, err := decodePageToken(testCollectionID, &veclogv1.SearchRequest{})
	require.NoError(t, err)
	longest := first.appendHits(slices.Repeat([]*querypb.Hit{{Key: "a", Group: []byte{1}}}, limits.MaxTopK), limits.MaxTopK).encode(feature.Latest)
	_, err = decodePageToken(testCollectionID, &veclogv1.SearchRequest{PageToken: longest, Offset: limits.MaxTopK})
	require.NoError(t, err)

	valid := first.appendHits([]*querypb.Hit{{Key: "a"}, {Key: "b"}}, 3).encode(feature.Latest)
	for _, text := range []string{"!", valid[1:], valid + "AAAA", longest + "AAAA", strings.ToLower(valid), scanCursor{next: &querypb.ScanCursor{}}.encode()} {
		_, err := decodePageToken(testCollectionID, &veclogv1.SearchRequest{PageToken: text, Offset: 3})
		require.ErrorContains(t, err, "page_token: value is")
	}
	for length := 1; length < len(valid); length++ {
		_, err := decodePageToken(testCollectionID, &veclogv1.SearchRequest{PageToken: valid[:length], Offset: 3})
		require.ErrorContains(t, err, "page_token: value is")
	}
	for _, offset := range []uint32{0, 1, 4} {
		_, err := decodePageToken(testCollectionID, &veclogv1.SearchRequest{PageToken: valid, Offset: offset})
		require.ErrorContains(t, err, "expected 3, where the page of page_token ended")
	}
}

func TestPageTokenContinuesOnlyItsOwnSearch(t *testing.T) {
	first := &veclogv1.SearchRequest{Vector: []float32{1, 2}, Filter: "key > 'a'", GroupBy: "shoot"}
	token, err := decodePageToken(testCollectionID, first)
	require.NoError(t, err)
	decodeNextPage := func(collectionID uint64, change func(*veclogv1.SearchRequest)) error {
		next := first.CloneVT()
		next.Offset, next.PageToken = 1, token.appendHits([]*querypb.Hit{{Key: "b"}}, 1).encode(feature.Latest)
		change(next)
		_, err := decodePageToken(collectionID, next)
		return err
	}
	require.NoError(t, decodeNextPage(testCollectionID, func(next *veclogv1.SearchRequest) {
		next.TopK, next.Exact, next.TargetRecall, next.GroupSize = new(uint32(50)), true, new(0.99), new(uint32(1))
		next.IncludeVector, next.OutputAttributes, next.Consistency = true, []string{"title"}, "strong"
	}))
	require.ErrorContains(t, decodeNextPage(testCollectionID+1, func(*veclogv1.SearchRequest) {}), "belongs to the collection with ID")
	for name, change := range map[string]func(*veclogv1.SearchRequest){
		"vector":       func(next *veclogv1.SearchRequest) { next.Vector[1]++ },
		"key":          func(next *veclogv1.SearchRequest) { next.Key = "a" },
		"filter":       func(next *veclogv1.SearchRequest) { next.Filter = "" },
		"max_distance": func(next *veclogv1.SearchRequest) { next.MaxDistance = new(float32(0)) },
		"group_by":     func(next *veclogv1.SearchRequest) { next.GroupBy = "camera" },
		"group_size":   func(next *veclogv1.SearchRequest) { next.GroupSize = new(uint32(2)) },
	} {
		require.ErrorContains(t, decodeNextPage(testCollectionID, change), "belongs to another query", name)
	}
}

// Release 362a797c has issued formatVersion1 for a page with the keys "a" and "b".
func TestPageTokensOfBothFormatsAreStable(t *testing.T) {
	const formatVersion1, formatVersion2 = "AQECAAAAypeBEsobvco-I-gWADlZSlUPLPs", "AgECAAAABwAAAAAAAAAt3Exf_sA2RcqXgRLKG73KPiPoFgA5WUqPZnsp"
	request := &veclogv1.SearchRequest{Vector: []float32{1, 2}}
	expected, err := decodePageToken(testCollectionID, request)
	require.NoError(t, err)
	expected = expected.appendHits([]*querypb.Hit{{Key: "a"}, {Key: "b"}}, 2)
	for version, text := range map[feature.Version]string{feature.Version4: formatVersion1, feature.Version5: formatVersion2} {
		require.Equal(t, text, expected.encode(version))
		request.Offset, request.PageToken = 2, text
		actual, err := decodePageToken(testCollectionID, request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestPageIsFullAfterReturnedRowsChangeTheirGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const topK, groupCount = 4, 60
		groupSize, rows := rapid.IntRange(1, 2).Draw(t, "groupSize"), make([]*querypb.Hit, 3*groupCount)
		for index := range rows {
			rows[index] = &querypb.Hit{Key: strconv.Itoa(1000 + index), Distance: float32(index), Group: []byte{byte(index / 3)}}
		}
		var token pageToken
		var returned []*querypb.Hit
		for offset := 0; offset < 5*topK; offset += topK {
			ranking, _ := mergeHits([]hitList{{hits: rows}}, offset+topK, groupSize)
			page := token.selectUnreturnedHits(ranking, topK, groupSize)
			require.Len(t, page, topK)
			for _, hit := range page {
				require.NotContains(t, returned, hit)
			}
			token, returned = token.appendHits(page, offset+topK), append(returned, page...)
			for _, hit := range rapid.SliceOfN(rapid.SampledFrom(returned), 0, 3).Draw(t, "updated") {
				hit.Group = []byte{byte(rapid.IntRange(0, 2*groupCount).Draw(t, "group"))}
			}
		}
	})
}

func TestReturnedRowThatLeavesTheHitsCountsForItsFormerGroup(t *testing.T) {
	newHit := func(key string, distance float32) *querypb.Hit {
		return &querypb.Hit{Key: key, Distance: distance, Group: []byte(key[:1])}
	}
	token := pageToken{}.appendHits([]*querypb.Hit{newHit("a1", 1), newHit("b1", 3)}, 2)
	remaining := []*querypb.Hit{newHit("a2", 2), newHit("b1", 3), newHit("c1", 4), newHit("d1", 5), newHit("e1", 6)}
	ranking, _ := mergeHits([]hitList{{hits: remaining}}, 4, 1)
	require.Equal(t, remaining[2:4], token.selectUnreturnedHits(ranking, 2, 1))
}
