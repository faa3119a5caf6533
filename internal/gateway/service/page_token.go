package service

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// docs/formats/page-token.md specifies the layout.
const (
	pageTokenVersion    = 1
	pageTokenHeaderSize = 6
	pageHashSize        = 8
	maxPageTokenSize    = pageTokenHeaderSize + 2*pageHashSize*limits.MaxTopK + crc32.Size
)

// pageToken names the hits of the earlier pages of a search. A page that omits them needs no agreement with the searches
// that found them (journal/bugs/pages-across-index-changes.md).
type pageToken struct {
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

// decodePageToken returns the zero value for a request without a page_token.
func decodePageToken(request *veclogv1.SearchRequest) (pageToken, error) {
	text, offset := request.PageToken, int(request.Offset)
	if text == "" {
		return pageToken{}, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text[:min(len(text), base64.RawURLEncoding.EncodedLen(maxPageTokenSize)+1)])
	size := len(data) - crc32.Size
	if err != nil || size < pageTokenHeaderSize || data[0] != pageTokenVersion || data[1] < 1 || data[1] > 2 ||
		(size-pageTokenHeaderSize)%(int(data[1])*pageHashSize) != 0 || binary.LittleEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return pageToken{}, apierror.NewInvalid("page_token: value is %.64q, expected the next_page_token of the previous page", text)
	}
	token := pageToken{nextOffset: int(binary.LittleEndian.Uint32(data[2:]))}
	for entry := range slices.Chunk(data[pageTokenHeaderSize:size], int(data[1])*pageHashSize) {
		hit := hitHashes{key: binary.LittleEndian.Uint64(entry)}
		if len(entry) > pageHashSize {
			hit.group = binary.LittleEndian.Uint64(entry[pageHashSize:])
		}
		token.hits = append(token.hits, hit)
	}
	// After a short page, a caller may count either its hits or its top_k.
	if offset < len(token.hits) || offset > token.nextOffset {
		return pageToken{}, apierror.NewInvalid("offset: value is %d, expected %d, where the page of page_token ended", offset, token.nextOffset)
	}
	return token, nil
}

func (t pageToken) encode() string {
	hashCount := 1
	if slices.ContainsFunc(t.hits, func(hit hitHashes) bool { return hit.group != 0 }) {
		hashCount = 2
	}
	data := append(make([]byte, 0, pageTokenHeaderSize+hashCount*pageHashSize*len(t.hits)+crc32.Size), pageTokenVersion, byte(hashCount))
	data = binary.LittleEndian.AppendUint32(data, uint32(t.nextOffset))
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

// appendHits returns the token of a page that ends at nextOffset. It ignores nil hits.
func (t pageToken) appendHits(hits []*querypb.Hit, nextOffset int) pageToken {
	next := pageToken{nextOffset, slices.Grow(t.hits, len(hits))}
	for _, hit := range hits {
		if hit != nil {
			next.hits = append(next.hits, computeHitHashes(hit))
		}
	}
	return next
}
