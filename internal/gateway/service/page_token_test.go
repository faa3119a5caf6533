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
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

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
			token, err := decodePageToken(request)
			require.NoError(t, err)
			page := token.selectUnreturnedHits(ranking, topK, groupSize)
			require.Equal(t, expected, page)
			returned, request.PageToken = append(returned, page...), token.appendHits(page, int(request.Offset)+topK).encode()
			request.Offset = rapid.SampledFrom([]uint32{request.Offset + uint32(topK), uint32(len(returned))}).Draw(t, "offset")
		}
	})
}

func TestInvalidPageTokenIsRefused(t *testing.T) {
	longest := pageToken{limits.MaxTopK, slices.Repeat([]hitHashes{{1, 2}}, limits.MaxTopK)}.encode()
	_, err := decodePageToken(&veclogv1.SearchRequest{PageToken: longest, Offset: limits.MaxTopK})
	require.NoError(t, err)

	valid := pageToken{}.appendHits([]*querypb.Hit{{Key: "a"}, nil, {Key: "b"}}, 3).encode()
	for _, text := range []string{"!", valid[1:], valid + "AAAA", longest + "AAAA", strings.ToLower(valid), scanCursor{next: &querypb.ScanCursor{}}.encode()} {
		_, err := decodePageToken(&veclogv1.SearchRequest{PageToken: text, Offset: 3})
		require.ErrorContains(t, err, "page_token: value is")
	}
	for length := 1; length < len(valid); length++ {
		_, err := decodePageToken(&veclogv1.SearchRequest{PageToken: valid[:length], Offset: 3})
		require.ErrorContains(t, err, "page_token: value is")
	}
	for _, offset := range []uint32{0, 1, 4} {
		_, err := decodePageToken(&veclogv1.SearchRequest{PageToken: valid, Offset: offset})
		require.ErrorContains(t, err, "expected 3, where the page of page_token ended")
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
