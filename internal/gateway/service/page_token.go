package service

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// docs/formats/page-token.md specifies the layout.
const (
	// A token of unboundPageTokenVersion lacks the binding: the collection ID and the query hash.
	unboundPageTokenVersion, pageTokenVersion = 1, 2
	pageTokenHeaderSize, pageTokenBindingSize = 6, 16
	pageHashSize                              = 8
	maxPageTokenSize                          = pageTokenHeaderSize + pageTokenBindingSize + 2*pageHashSize*limits.MaxTopK + crc32.Size
)

// pageToken names the hits of the earlier pages of a search, so that the next page can omit exactly those.
//
// Invariant: no hit is on two pages, whichever neighbors the search for each page misses. An offset cannot ensure
// that with an index (journal/page-token.md). With pages of two hits, and rows a, b, c and d in ascending order:
//
//  1. The search for page 1 misses row a, and returns b and c.
//  2. The search for page 2 reads more lists, or runs on another mirror, and finds all four rows.
//  3. Skipping two hits would return c again, and never a. Skipping the hits of the token returns a and d.
type pageToken struct {
	// collectionID and queryHash identify the search that the token may continue.
	collectionID, queryHash uint64
	// nextOffset is the offset + top_k of the latest page.
	nextOffset int
	hits       []hitHashes
}

// hitHashes has a group of 0 for a hit without one.
type hitHashes struct{ key, group uint64 }

// computePageHash is cryptographic, so that no writer can choose a key that hides another row.
func computePageHash(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	sum := sha256.Sum256(value)
	return binary.LittleEndian.Uint64(sum[:])
}

func computeHitHashes(hit *querypb.Hit) hitHashes {
	return hitHashes{computePageHash([]byte(hit.Key)), computePageHash(hit.Group)}
}

// computeQueryHash covers the fields of request that define the ranking. The others may change between pages.
func computeQueryHash(request *veclogv1.SearchRequest) uint64 {
	maxDistance := float32(math.Inf(1))
	if request.MaxDistance != nil {
		maxDistance = *request.MaxDistance
	}
	data := make([]byte, 0, 5*8)
	for _, fieldHash := range [...]uint64{
		xxhash.Sum64(vector.AsBytes(request.Vector)), xxhash.Sum64String(request.Key), xxhash.Sum64String(request.Filter), xxhash.Sum64String(request.GroupBy),
		uint64(cmp.Or(request.GetGroupSize(), 1))<<32 | uint64(math.Float32bits(maxDistance)),
	} {
		data = binary.LittleEndian.AppendUint64(data, fieldHash)
	}
	if request.Text != "" {
		data = append(binary.LittleEndian.AppendUint64(data, xxhash.Sum64String(request.Text)), cmp.Or(request.TextOperator, "or")...)
	}
	if isReranked(request) {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, xxhash.Sum64String(request.RankBy)), uint64(countCandidates(request)))
	}
	return xxhash.Sum64(data)
}

// decodePageToken returns the earlier pages of request, which searches the collection with collectionID. There are none without a page_token.
func decodePageToken(collectionID uint64, request *veclogv1.SearchRequest) (pageToken, error) {
	expected := pageToken{collectionID: collectionID, queryHash: computeQueryHash(request)}
	if request.PageToken == "" {
		return expected, nil
	}
	token, offset := expected, int(request.Offset)
	switch isValid := token.parse(request.PageToken); {
	case !isValid:
		return pageToken{}, apierror.NewInvalid("page_token: value is %.64q, expected the next_page_token of the previous page", request.PageToken)
	case token.collectionID != expected.collectionID:
		return pageToken{}, apierror.NewInvalid("page_token: the token belongs to the collection with ID %s, and this search reads ID %s; start again from the first page",
			shard.FormatCollectionID(token.collectionID), shard.FormatCollectionID(collectionID))
	case token.queryHash != expected.queryHash:
		return pageToken{}, apierror.NewInvalid("page_token: the token belongs to another query; send the vector or key, text, rank_by, candidate_count, filter, " +
			"max_distance, group_by and group_size of its page unchanged, or start again from the first page")
	// After a short page, a caller may count either its hits or its top_k.
	case offset < len(token.hits) || offset > token.nextOffset:
		return pageToken{}, apierror.NewInvalid("offset: value is %d, expected %d, where the page of page_token ended", offset, token.nextOffset)
	}
	return token, nil
}

// parse sets the fields of t that text has. A token of unboundPageTokenVersion leaves collectionID and queryHash unchanged.
func (t *pageToken) parse(text string) (isValid bool) {
	data, err := base64.RawURLEncoding.DecodeString(text[:min(len(text), base64.RawURLEncoding.EncodedLen(maxPageTokenSize)+1)])
	size := len(data) - crc32.Size
	if err != nil || size < pageTokenHeaderSize || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return false
	}
	version, hashCount, entries := data[0], int(data[1]), data[pageTokenHeaderSize:size]
	if version == pageTokenVersion && len(entries) >= pageTokenBindingSize {
		t.collectionID, t.queryHash, entries = binary.LittleEndian.Uint64(entries), binary.LittleEndian.Uint64(entries[8:]), entries[pageTokenBindingSize:]
	} else if version != unboundPageTokenVersion {
		return false
	}
	if hashCount < 1 || hashCount > 2 || len(entries)%(hashCount*pageHashSize) != 0 {
		return false
	}
	t.nextOffset = int(binary.LittleEndian.Uint32(data[2:]))
	for entry := range slices.Chunk(entries, hashCount*pageHashSize) {
		hit := hitHashes{key: binary.LittleEndian.Uint64(entry)}
		if hashCount == 2 {
			hit.group = binary.LittleEndian.Uint64(entry[pageHashSize:])
		}
		t.hits = append(t.hits, hit)
	}
	return true
}

// encode returns a token that every gateway of a cluster with featureVersion accepts.
func (t pageToken) encode(featureVersion feature.Version) string {
	hashCount := 1
	if slices.ContainsFunc(t.hits, func(hit hitHashes) bool { return hit.group != 0 }) {
		hashCount = 2
	}
	data := make([]byte, 0, pageTokenHeaderSize+pageTokenBindingSize+hashCount*pageHashSize*len(t.hits)+crc32.Size)
	data = binary.LittleEndian.AppendUint32(append(data, unboundPageTokenVersion, byte(hashCount)), uint32(t.nextOffset))
	if featureVersion >= feature.Version5 {
		data[0] = pageTokenVersion
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, t.collectionID), t.queryHash)
	}
	for _, hit := range t.hits {
		if data = binary.LittleEndian.AppendUint64(data, hit.key); hashCount == 2 {
			data = binary.LittleEndian.AppendUint64(data, hit.group)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// selectUnreturnedHits returns the first topK of the ordered hits that t lacks, with at most groupSize of a group on all pages together.
// It first moves each hit of t to the group that it has in hits. Each then displaces at most one of hits, so len(t.hits)+topK of them fill the page.
func (t pageToken) selectUnreturnedHits(hits []*querypb.Hit, topK, groupSize int) (page []*querypb.Hit) {
	returnedByKey, hashes := make(map[uint64]*hitHashes, len(t.hits)), make([]hitHashes, len(hits))
	for index := range t.hits {
		returnedByKey[t.hits[index].key] = &t.hits[index]
	}
	for index, hit := range hits {
		hashes[index] = computeHitHashes(hit)
		if returned := returnedByKey[hashes[index].key]; returned != nil {
			returned.group = hashes[index].group
		}
	}
	groupCounts := map[uint64]int{}
	for _, returned := range t.hits {
		groupCounts[returned.group]++
	}
	for index, hit := range hashes {
		if len(page) < topK && returnedByKey[hit.key] == nil && (hit.group == 0 || groupCounts[hit.group] < groupSize) {
			page = append(page, hits[index])
			groupCounts[hit.group]++
		}
	}
	return page
}

// appendHits returns the token of a page that ends at nextOffset.
func (t pageToken) appendHits(hits []*querypb.Hit, nextOffset int) pageToken {
	t.nextOffset, t.hits = nextOffset, slices.Grow(t.hits, len(hits))
	for _, hit := range hits {
		t.hits = append(t.hits, computeHitHashes(hit))
	}
	return t
}
