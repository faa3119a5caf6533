package attributeindex

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

type signatureEncoding uint8

const (
	// encodingHash is a hash of a scalar, or containerFlag and a Bloom filter of a container's members.
	// A time is hashed as its instant.
	encodingHash signatureEncoding = iota
	// encodingInstantOrder and encodingTextOrder preserve the order of terms. They differ only for times.
	encodingInstantOrder
	encodingTextOrder
)

const (
	containerFlag = 1 << 63
	// maxScalarTermSize holds the term of any number or instant.
	maxScalarTermSize = 16
)

// SignatureKey names a function from a row to a signature: 64 bits that let a SignatureFilter exclude the row without
// reading it. A signature is never 0, which callers can use for a row whose signature is not computed.
type SignatureKey struct {
	columnName string
	encoding   signatureEncoding
}

// NewSignatureKey is the inverse of GetFields. It returns false for an unknown encoding.
func NewSignatureKey(columnName string, encoding uint32) (_ SignatureKey, isValid bool) {
	return SignatureKey{columnName, signatureEncoding(encoding)}, encoding <= uint32(encodingTextOrder)
}

// GetFields returns the form in which the metadata stores k.
func (k SignatureKey) GetFields() (columnName string, encoding uint32) {
	return k.columnName, uint32(k.encoding)
}

// ReadsKey reports whether Encode needs its key parameter.
func (k SignatureKey) ReadsKey() bool { return k.columnName == KeyColumnName }

// Encode returns the signature of a row. It does not allocate.
func (k SignatureKey) Encode(key, encodedAttributes []byte) uint64 {
	value, exists := attributes.NewString(key), true
	if !k.ReadsKey() {
		value, exists = lookupColumn(encodedAttributes, k.columnName)
	}
	switch {
	case !exists:
		return k.encoding.computeTermSignature(tagAbsent, nil)
	case k.encoding != encodingHash || !value.IsContainer():
		return k.encoding.computeValueSignature(value)
	}
	signature := uint64(containerFlag)
	for member := range value.Members() {
		signature |= getBloomBits(encodingHash.computeValueSignature(member))
	}
	return signature
}

func (e signatureEncoding) computeValueSignature(value attributes.Value) uint64 {
	term := make([]byte, 0, maxScalarTermSize)
	if value.Kind != attributes.KindString {
		term = appendNonStringTerm(term, value)
		return e.computeTermSignature(term[0], term[1:])
	}
	switch instant, isTime := value.ParseTime(); {
	case !isTime:
		return e.computeTermSignature(tagText, value.Bytes())
	case e == encodingTextOrder:
		return e.computeTermSignature(tagTimeText, value.Bytes())
	default:
		return e.computeTermSignature(tagTimeText, appendInstantTerm(term, instant)[1:])
	}
}

// computeTermSignature returns a hash, or else 3 bits of tag, 60 bits of payload and a last bit. That bit is clear
// only for the least term with the other bits, so that a range excludes a short value that equals its limit.
func (e signatureEncoding) computeTermSignature(tag byte, payload []byte) uint64 {
	if e == encodingHash {
		return (xxhash.Sum64(payload)^uint64(tag)<<1)&^containerFlag | 1
	}
	var padded [8]byte
	size := copy(padded[:], payload)
	prefix := binary.BigEndian.Uint64(padded[:])
	signature := uint64(tag+1)<<61 | prefix>>4<<1
	if size < len(payload) || prefix&0xf != 0 || size > 0 && payload[size-1] == 0 {
		signature |= 1
	}
	return signature
}

// hashTermForSignature returns the encodingHash signature of the scalars that have term.
func hashTermForSignature(term Term) uint64 {
	switch tag, payload := term[0], []byte(term[1:]); tag {
	case tagTimeText:
		return encodingHash.computeValueSignature(attributes.NewString(payload))
	case tagInstant:
		return encodingHash.computeTermSignature(tagTimeText, payload)
	default:
		return encodingHash.computeTermSignature(tag, payload)
	}
}

func getBloomBits(hash uint64) uint64 {
	return 1<<(hash>>4%64) | 1<<(hash>>10%64) | 1<<(hash>>16%64)
}
