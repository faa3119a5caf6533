// Package token encodes position tokens, which carry log positions from a write or a read to a later read.
// docs/formats/token.md specifies the layout.
package token

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	formatVersion = 1
	headerSize    = 9
	checksumSize  = 4

	// maxTextLength exceeds the length of the longest valid token.
	maxTextLength = 16 * limits.MaxShardCount
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed position token")

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	textEncoding  = base64.RawURLEncoding.Strict()
)

// Entry is a log position in one shard.
type Entry struct {
	Shard    uint32
	Position uint64
}

// Token holds log positions of one collection.
type Token struct {
	CollectionID uint64
	// Entries strictly ascend by Shard, which is below limits.MaxShardCount. An absent shard has position 0.
	Entries []Entry
}

// FromPositions returns the token in which shard i has positions[i].
func FromPositions(collectionID uint64, positions []uint64) Token {
	return Token{collectionID, appendEntries(make([]Entry, 0, len(positions)), positions)}
}

// buffers is the temporary memory of one encoding or decoding. The 4 KiB of a usual token's entries would be costly on the
// heap, and more so on the stack, which would grow in every call of a gateway (journal/search-fixed-cost.md).
type buffers struct {
	entries    []Entry
	data, text []byte
}

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// EncodePositions is FromPositions followed by Encode.
func EncodePositions(collectionID uint64, positions []uint64) string {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	b.entries = appendEntries(b.entries[:0], positions)
	return b.encodeToken(Token{collectionID, b.entries})
}

func appendEntries(entries []Entry, positions []uint64) []Entry {
	for shardIndex, position := range positions {
		if position != 0 {
			entries = append(entries, Entry{uint32(shardIndex), position})
		}
	}
	return entries
}

// Merge returns a token with each shard's higher position. It fails if the collections differ.
func Merge(first, second Token) (Token, error) {
	if first.CollectionID != second.CollectionID {
		return Token{}, fmt.Errorf("cannot merge position tokens of collections %016x and %016x", first.CollectionID, second.CollectionID)
	}
	left, right := first.Entries, second.Entries
	merged := make([]Entry, 0, max(len(left), len(right)))
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0].Shard < right[0].Shard:
			merged, left = append(merged, left[0]), left[1:]
		case left[0].Shard > right[0].Shard:
			merged, right = append(merged, right[0]), right[1:]
		default:
			merged = append(merged, Entry{left[0].Shard, max(left[0].Position, right[0].Position)})
			left, right = left[1:], right[1:]
		}
	}
	return Token{first.CollectionID, append(append(merged, left...), right...)}, nil
}

// Encode returns the URL-safe text form of t.
func (t Token) Encode() string {
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	return b.encodeToken(t)
}

func (b *buffers) encodeToken(t Token) string {
	data := append(b.data[:0], formatVersion)
	data = binary.LittleEndian.AppendUint64(data, t.CollectionID)
	var nextShard uint32
	var previousPosition uint64
	for entries := t.Entries; len(entries) > 0; {
		runLength := 1
		for runLength < len(entries) && entries[runLength].Shard == entries[runLength-1].Shard+1 {
			runLength++
		}
		data = binary.AppendUvarint(data, uint64(entries[0].Shard-nextShard))
		data = binary.AppendUvarint(data, uint64(runLength))
		for _, entry := range entries[:runLength] {
			data = binary.AppendVarint(data, int64(entry.Position-previousPosition))
			previousPosition = entry.Position
		}
		nextShard, entries = entries[runLength-1].Shard+1, entries[runLength:]
	}
	b.data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	b.text = textEncoding.AppendEncode(b.text[:0], b.data)
	return string(b.text)
}

// Decode parses the text form of a token.
func Decode(text string) (Token, error) {
	decoded, err := Borrow(text)
	defer decoded.Release()
	if err != nil {
		return Token{}, err
	}
	return Token{decoded.CollectionID, append([]Entry{}, decoded.Entries...)}, nil
}

// Borrowed is a token whose entries are valid until Release.
type Borrowed struct {
	Token
	buffers *buffers
}

// Borrow is Decode without an allocation. The caller must release the result, also after an error.
func Borrow(text string) (Borrowed, error) {
	b := bufferPool.Get().(*buffers)
	decoded, err := b.decodeToken(text)
	return Borrowed{decoded, b}, err
}

// Release lets another token overwrite the entries.
func (t Borrowed) Release() { bufferPool.Put(t.buffers) }

func (b *buffers) decodeToken(text string) (Token, error) {
	if len(text) > maxTextLength {
		return Token{}, fmt.Errorf("%w: length %d exceeds %d", ErrMalformed, len(text), maxTextLength)
	}
	b.text = append(b.text[:0], text...)
	data, err := textEncoding.AppendDecode(b.data[:0], b.text)
	if b.data = data; err != nil {
		return Token{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if len(data) < headerSize+checksumSize {
		return Token{}, fmt.Errorf("%w: %d bytes is shorter than the header and checksum", ErrMalformed, len(data))
	}
	if data[0] != formatVersion {
		return Token{}, fmt.Errorf("%w: unsupported format version %d", ErrMalformed, data[0])
	}
	checksumOffset := len(data) - checksumSize
	if crc32.Checksum(data[:checksumOffset], checksumTable) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return Token{}, fmt.Errorf("%w: checksum mismatch", ErrMalformed)
	}
	if b.entries, err = decodeRuns(b.entries[:0], data[headerSize:checksumOffset]); err != nil {
		return Token{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Token{binary.LittleEndian.Uint64(data[1:]), b.entries}, nil
}

func decodeRuns(entries []Entry, data []byte) ([]Entry, error) {
	var nextShard, position uint64
	for len(data) > 0 {
		gap, gapSize := binary.Uvarint(data)
		if gapSize <= 0 || gap > limits.MaxShardCount-nextShard {
			return nil, fmt.Errorf("invalid shard gap at shard %d", nextShard)
		}
		nextShard += gap
		runLength, lengthSize := binary.Uvarint(data[gapSize:])
		if lengthSize <= 0 || runLength == 0 || runLength > limits.MaxShardCount-nextShard {
			return nil, fmt.Errorf("invalid run length at shard %d", nextShard)
		}
		data = data[gapSize+lengthSize:]
		for range runLength {
			delta, deltaSize := binary.Varint(data)
			if deltaSize <= 0 {
				return nil, fmt.Errorf("invalid position of shard %d", nextShard)
			}
			position += uint64(delta)
			entries = append(entries, Entry{uint32(nextShard), position})
			nextShard, data = nextShard+1, data[deltaSize:]
		}
	}
	return entries, nil
}
