package attributeindex

import (
	"math/bits"
	"slices"
)

// maxComparedHashCount is the size up to which comparing with each hash of a set is faster than a table.
const maxComparedHashCount = 3

// SignatureFilter applies a Selector to the signatures of rows. It is safe for concurrent use.
type SignatureFilter struct {
	keys []SignatureKey
	root signatureNode
}

// signatureNode returns one bit for each of the at most 64 rows in [firstRow, endRow). Its higher bits are undefined.
type signatureNode func(columns [][]uint64, firstRow, endRow int) uint64

// signatureTest returns one bit for each of at most 64 signatures. It is set for a signature of 0.
type signatureTest func(signatures []uint64) uint64

// NewSignatureFilter returns nil if s is nil.
func (s *Selector) NewSignatureFilter() *SignatureFilter {
	if s == nil {
		return nil
	}
	f := &SignatureFilter{}
	f.root = f.buildNode(s)
	return f
}

// Keys returns the keys of the columns that FilterRows reads.
func (f *SignatureFilter) Keys() []SignatureKey { return f.keys }

// FilterRows sets bit r%64 of masks[r/64] for at least the rows r that the selector selects, and clears the
// other bits of masks. columns[i] holds rowCount signatures of Keys()[i], or is nil if they are all unknown.
// It does not allocate.
func (f *SignatureFilter) FilterRows(columns [][]uint64, rowCount int, masks []uint64) {
	for firstRow := 0; firstRow < rowCount; firstRow += 64 {
		endRow := min(firstRow+64, rowCount)
		masks[firstRow/64] = f.root(columns, firstRow, endRow) & (1<<(endRow-firstRow) - 1)
	}
	clear(masks[(rowCount+63)/64:])
}

func (f *SignatureFilter) buildNode(s *Selector) signatureNode {
	if s.left == nil {
		encoding, test := buildSignatureTest(s)
		key := SignatureKey{s.name, encoding}
		if !slices.Contains(f.keys, key) {
			f.keys = append(f.keys, key)
		}
		index := slices.Index(f.keys, key)
		return func(columns [][]uint64, firstRow, endRow int) uint64 {
			if columns[index] == nil {
				return ^uint64(0)
			}
			return test(columns[index][firstRow:endRow])
		}
	}
	left, right, isUnion := f.buildNode(s.left), f.buildNode(s.right), s.isUnion
	return func(columns [][]uint64, firstRow, endRow int) uint64 {
		switch mask := left(columns, firstRow, endRow); {
		case isUnion:
			return mask | right(columns, firstRow, endRow)
		case mask != 0:
			return mask & right(columns, firstRow, endRow)
		default:
			return 0
		}
	}
}

// buildSignatureTest converts a lookup. One with both terms and bounds selects a range without those terms.
func buildSignatureTest(lookup *Selector) (signatureEncoding, signatureTest) {
	isNegated := len(lookup.bounds) > 0
	hasElements := slices.ContainsFunc(lookup.terms, func(t hashedTerm) bool { return t.term[0] == tagElement })
	switch {
	case len(lookup.terms) == 0 || hasElements && isNegated:
		return buildRangeTest(lookup.bounds)
	case hasElements:
		// A row may have several elements, so a TermSet has only one.
		bloomBits := containerFlag | getBloomBits(hashTermForSignature(lookup.terms[0].term[1:]))
		return encodingHash, func(signatures []uint64) uint64 { return testBloomBits(signatures, bloomBits) }
	}
	hashes := make([]uint64, 0, len(lookup.terms)+1)
	for _, t := range lookup.terms {
		// Another text of the same instant has the same hash, and must not be excluded. Any other collision
		// has a probability of 2^-62.
		if !isNegated || t.term[0] != tagTimeText {
			hashes = append(hashes, hashTermForSignature(t.term))
		}
	}
	if !isNegated {
		return encodingHash, buildHashTest(hashes)
	}
	if !slices.Contains(lookup.bounds, Term(tagAbsent)) {
		hashes = append(hashes, hashTermForSignature(Term(tagAbsent)))
	}
	testExcluded := buildHashTest(hashes)
	return encodingHash, func(signatures []uint64) uint64 { return ^testExcluded(signatures) | testRange(signatures, 0, 0) }
}

func buildRangeTest(bounds []Term) (signatureEncoding, signatureTest) {
	encoding := encodingTextOrder
	if !slices.ContainsFunc(bounds, func(bound Term) bool { return bound[0] == tagTimeText && len(bound) > 1 }) {
		encoding, bounds = encodingInstantOrder, moveInstantBounds(bounds)
	}
	var ranges [][2]uint64
	for pair := range slices.Chunk(slices.Sorted(slices.Values(bounds)), 2) {
		first, last := encoding.computeTermSignature(pair[0][0], []byte(pair[0][1:])), encoding.computeTermSignature(pair[1][0], []byte(pair[1][1:]))
		// The end of a range is exclusive, and no term before it has its signature if that is even.
		if last -= ^last & 1; first <= last {
			ranges = append(ranges, [2]uint64{first, last})
		}
	}
	return encoding, buildUnionTest(ranges)
}

// moveInstantBounds returns bounds that select the same rows if a time has its instant as the payload of tagTimeText.
func moveInstantBounds(bounds []Term) []Term {
	var moved TermSet
	for _, bound := range bounds {
		// The rows below a bound from tagInstant on are all rows XOR the times below it.
		switch {
		case bound[0] < tagInstant:
			moved = moved.Xor(TermSet{bounds: []Term{bound}})
		case bound[0] == tagInstant:
			moved = moved.Xor(TermSet{bounds: []Term{Term(tagInstant), Term(tagTimeText), Term(tagTimeText) + bound[1:]}})
		default:
			moved = moved.Xor(TermSet{bounds: []Term{Term(tagInstant), Term(tagTimeText), Term(tagContainer)}})
		}
	}
	return moved.bounds
}

// buildUnionTest tests for inclusive ranges.
func buildUnionTest(ranges [][2]uint64) signatureTest {
	if len(ranges) == 0 {
		ranges = [][2]uint64{{0, 0}}
	}
	return func(signatures []uint64) (mask uint64) {
		for _, limits := range ranges {
			mask |= testRange(signatures, limits[0], limits[1])
		}
		return mask
	}
}

func buildHashTest(hashes []uint64) signatureTest {
	if len(hashes) <= maxComparedHashCount {
		ranges := make([][2]uint64, len(hashes))
		for index, hash := range hashes {
			ranges[index] = [2]uint64{hash, hash}
		}
		return buildUnionTest(ranges)
	}
	return newHashSet(hashes).testSignatures
}

// hashSet is a set of signatures that includes 0.
type hashSet struct {
	// bitmap rejects all but 1 in 16 other hashes without a branch. cells is a sparse table with linear probing.
	bitmap, cells []uint64
}

// A signature selects a bit of a word of hashSet.bitmap, and that word or a cell, by its bits from these on.
const bitIndexShift, wordIndexShift = 4, 10

// minBitmapWordCount words fit two AVX-512 registers.
const minBitmapWordCount = 16

func newHashSet(hashes []uint64) *hashSet {
	size := 1 << bits.Len(uint(len(hashes)))
	s := &hashSet{make([]uint64, max(size/4, minBitmapWordCount)), make([]uint64, 16*size)}
	for _, hash := range append(hashes, 0) {
		s.bitmap[hash>>wordIndexShift&uint64(len(s.bitmap)-1)] |= 1 << (hash >> bitIndexShift % 64)
		*s.findCell(hash) = hash
	}
	return s
}

// findCell returns the cell of hash, or the empty one that ends its probe sequence.
func (s *hashSet) findCell(hash uint64) *uint64 {
	for index := hash >> wordIndexShift; ; index++ {
		if cell := &s.cells[index&uint64(len(s.cells)-1)]; *cell == hash || *cell == 0 {
			return cell
		}
	}
}

func (s *hashSet) testSignatures(signatures []uint64) uint64 {
	mask := testBitmap(signatures, s.bitmap)
	for rows := mask; rows != 0; rows &= rows - 1 {
		if signature := signatures[bits.TrailingZeros64(rows)]; *s.findCell(signature) != signature {
			mask &^= rows & -rows
		}
	}
	return mask
}

func testBitmapPortable(signatures, bitmap []uint64) (mask uint64) {
	for _, signature := range slices.Backward(signatures) {
		mask = 2*mask + bitmap[signature>>wordIndexShift&uint64(len(bitmap)-1)]>>(signature>>bitIndexShift%64)&1
	}
	return mask
}

// testRangePortable and testBloomBits use borrows, because a branch would be mispredicted.
func testRangePortable(signatures []uint64, first, last uint64) uint64 {
	var outside, known uint64
	span := last - first
	for row := len(signatures) - 1; row >= 0; row-- {
		_, isOutside := bits.Sub64(span, signatures[row]-first, 0)
		outside, _ = bits.Add64(outside, outside, isOutside)
		_, isKnown := bits.Sub64(0, signatures[row], 0)
		known, _ = bits.Add64(known, known, isKnown)
	}
	return ^(outside & known)
}

func testBloomBits(signatures []uint64, bloomBits uint64) uint64 {
	var excluded uint64
	for row := len(signatures) - 1; row >= 0; row-- {
		_, isExcluded := bits.Sub64(0, min(bloomBits&^signatures[row], signatures[row]), 0)
		excluded, _ = bits.Add64(excluded, excluded, isExcluded)
	}
	return ^excluded
}
