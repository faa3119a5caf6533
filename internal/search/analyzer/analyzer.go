// Package analyzer turns text into the words of a text index. It splits the text at the word boundaries of Unicode Standard Annex 29,
// removes the differences of case and accents, and stems English words. Rows and queries pass through the same steps.
package analyzer

import (
	"hash/maphash"
	"sync"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/unicode/norm"
)

// Language selects the stemmer.
type Language string

// The values of Language.
const (
	English Language = "english"
	None    Language = "none"
)

// IsValid reports whether this release knows l.
func (l Language) IsValid() bool { return l == English || l == None }

// Version differs between builds that may find different words in one text, so that none uses the term files of another.
// Raise its first part with any change of this package or of its libraries that changes a word.
const Version = "1/" + norm.Version

const (
	// maxWordSize is the number of bytes to which a longer word is shortened, in rows and in queries.
	maxWordSize = 128
	// A cache has stemCacheSize entries of 32 bytes. Up to maxIdleCount analyzers keep theirs between uses.
	stemCacheSize = 1 << 16
	maxIdleCount  = 8
)

// Analyzer is not safe for concurrent use.
type Analyzer struct {
	// stems is nil, or a direct-mapped cache. The stemmer takes ten times as long as all other steps.
	stems  *[stemCacheSize]cachedStem
	folder folder
}

// cachedStem holds a word and its stem, each in the first bytes of an array whose last byte is its size.
type cachedStem struct{ word, stem [16]byte }

var (
	stemSeed = maphash.MakeSeed()
	// idleAnalyzers is a stack, unlike a sync.Pool, so that a goroutine which changes cores keeps the warmest cache.
	idleAnalyzers struct {
		sync.Mutex
		stack []*Analyzer
	}
)

// Acquire returns an analyzer for many words, on which the caller calls Release. For a few words, the zero Analyzer needs less memory.
func Acquire() *Analyzer {
	idleAnalyzers.Lock()
	defer idleAnalyzers.Unlock()
	if count := len(idleAnalyzers.stack); count > 0 {
		a := idleAnalyzers.stack[count-1]
		idleAnalyzers.stack = idleAnalyzers.stack[:count-1]
		return a
	}
	return &Analyzer{stems: new([stemCacheSize]cachedStem)}
}

// Release ends the use of a result of Acquire.
func (a *Analyzer) Release() {
	idleAnalyzers.Lock()
	defer idleAnalyzers.Unlock()
	if len(idleAnalyzers.stack) < maxIdleCount {
		idleAnalyzers.stack = append(idleAnalyzers.stack, a)
	}
}

// AppendWords appends the words of text to buffer, and the end of each in buffer to ends. A word is a segment with a letter or a
// number, so punctuation and symbols only separate words. No word is empty.
func (a *Analyzer) AppendWords(buffer []byte, ends []uint32, language Language, text []byte) ([]byte, []uint32) {
	isStemmed := language == English
	for segments := words.FromBytes(text); segments.Next(); {
		start := len(buffer)
		if buffer = a.folder.appendFolded(buffer, segments.Value()); len(buffer) == start {
			continue
		}
		if end := start + maxWordSize; len(buffer) > end {
			for !utf8.RuneStart(buffer[end]) {
				end--
			}
			buffer = buffer[:end]
		} else if last := buffer[len(buffer)-1]; isStemmed && 'a' <= last && last <= 'z' {
			// Every suffix that the stemmer changes ends with such a letter.
			buffer = a.appendStem(buffer[:start], buffer[start:])
		}
		ends = append(ends, uint32(len(buffer)))
	}
	return buffer, ends
}

// appendStem reads word before it writes to buffer, so the two may overlap.
func (a *Analyzer) appendStem(buffer, word []byte) []byte {
	var key [16]byte
	const sizeIndex = len(key) - 1
	if a.stems == nil || len(word) > sizeIndex {
		return append(buffer, computeStem(word)...)
	}
	key[sizeIndex] = byte(copy(key[:], word))
	cached := &a.stems[maphash.Comparable(stemSeed, key)%stemCacheSize]
	if cached.word != key {
		// No stem is longer than its word.
		cached.word, cached.stem[sizeIndex] = key, byte(copy(cached.stem[:sizeIndex], computeStem(word)))
	}
	return append(buffer, cached.stem[:cached.stem[sizeIndex]]...)
}

func computeStem(word []byte) string {
	environment := snowballstem.NewEnv(string(word))
	if english.Stem(environment); environment.Current() == "" {
		return string(word)
	}
	return environment.Current()
}
