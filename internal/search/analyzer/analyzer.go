// Package analyzer turns text into the words of a text index. It splits the text at the word boundaries of Unicode Standard Annex 29,
// removes the differences of case and accents, and stems English words. In scripts without spaces, each pair of adjacent letters is a
// word. Rows and queries pass through the same steps, except that only a row also has the single letters of those pairs.
package analyzer

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"sync"
	"unicode"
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

// Version selects the rules that find the words of a text. The catalog stores it with each text index, because gateways and query nodes
// must apply the same rules. Any change of this package or of its libraries that changes a word needs a new Version.
type Version uint32

const (
	// OriginalVersion serves a text index from before feature version 6 until that has been rebuilt. It only folds the segments of
	// Annex 29, and truncates long words.
	OriginalVersion Version = iota
	// LatestVersion requires feature version 6.
	LatestVersion
)

// GetName differs between versions and builds that may find different words in one text, so that none uses the term files of another.
func (v Version) GetName() string { return fmt.Sprintf("%d/%s", v+1, norm.Version) }

// Settings determines the words of a text.
type Settings struct {
	Version  Version
	Language Language
}

const (
	// maxWordSize is the number of bytes to which a longer word is shortened, in rows and in queries. The result ends with a space,
	// which no other word has, and wordHashSize bytes of the whole word's hash in hexadecimal.
	maxWordSize, wordHashSize = 128, 16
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

// AppendWords appends the words of a row's text to buffer, and the end of each in buffer to ends. A word is a segment with a letter or a
// number, so punctuation and symbols only separate words. No word is empty.
func (a *Analyzer) AppendWords(buffer []byte, ends []uint32, settings Settings, text []byte) ([]byte, []uint32) {
	w := wordWriter{Analyzer: a, Settings: settings, buffer: buffer, ends: ends}
	w.writeText(text, false)
	return w.buffer, w.ends
}

// AppendQueryWords is AppendWords for the text of a query. It has a single letter of a script without spaces only if that stands alone.
func (a *Analyzer) AppendQueryWords(buffer []byte, ends []uint32, settings Settings, text []byte) ([]byte, []uint32) {
	w := wordWriter{Analyzer: a, Settings: settings, isQuery: true, buffer: buffer, ends: ends}
	w.writeText(text, false)
	return w.buffer, w.ends
}

// wordWriter holds the arguments and the results of AppendWords.
type wordWriter struct {
	*Analyzer
	Settings
	isQuery bool
	buffer  []byte
	ends    []uint32
}

// writeText takes isFolded if text is the result of folding one segment.
func (w *wordWriter) writeText(text []byte, isFolded bool) {
	if w.Version == OriginalVersion {
		w.writeSegments(text, false)
		return
	}
	for len(text) > 0 {
		spaced, unspaced, rest := cutSpans(text)
		w.writeSegments(spaced, !isFolded)
		w.writeLetterPairs(unspaced)
		text = rest
	}
}

// writeSegments splits each segment again after its folding if splitsFolded is set. Folding turns a narrow no-break space, which
// Annex 29 joins to a word, into a space, and "⑴" into "(1)".
func (w *wordWriter) writeSegments(text []byte, splitsFolded bool) {
	for segments := words.FromBytes(text); segments.Next(); {
		start := len(w.buffer)
		var isASCII bool
		if w.buffer, isASCII = w.folder.appendFolded(w.buffer, segments.Value(), w.Version); len(w.buffer) == start {
			continue
		}
		if !isASCII && splitsFolded && mayHaveBoundary(w.buffer[start:]) {
			folded := bytes.Clone(w.buffer[start:])
			w.buffer = w.buffer[:start]
			w.writeText(folded, true)
		} else {
			w.endWord(start)
		}
	}
}

// writeLetterPairs takes a run of a script without spaces, which may be empty. Without a dictionary, a word there is known only by
// the sequence of its letters. A row also gets each letter, so that a query finds a word of one letter inside any run.
func (w *wordWriter) writeLetterPairs(run []byte) {
	if len(run) == 0 {
		return
	}
	// The Thai vowel U+0E33 folds to a mark and a letter, and that mark needs an earlier letter.
	run = bytes.TrimLeftFunc(w.folder.foldUnicode(run, w.Version), unicode.IsMark)
	for size, isFirst := measureLetter(run), true; size > 0; isFirst = false {
		nextSize := measureLetter(run[size:])
		if !w.isQuery || isFirst && nextSize == 0 {
			w.writeWord(run[:size])
		}
		if nextSize > 0 {
			w.writeWord(run[:size+nextSize])
		}
		run, size = run[size:], nextSize
	}
}

func (w *wordWriter) writeWord(word []byte) {
	w.buffer = append(w.buffer, word...)
	w.endWord(len(w.buffer) - len(word))
}

// endWord shortens or stems the folded word at w.buffer[start:].
func (w *wordWriter) endWord(start int) {
	word := w.buffer[start:]
	switch last := word[len(word)-1]; {
	case len(word) > maxWordSize && w.Version == OriginalVersion:
		w.buffer = w.buffer[:start+measurePrefix(word, maxWordSize)]
	case len(word) > maxWordSize:
		hash := sha256.Sum256(word)
		w.buffer = hex.AppendEncode(append(w.buffer[:start+measurePrefix(word, maxWordSize-1-2*wordHashSize)], ' '), hash[:wordHashSize])
	case w.Language == English && 'a' <= last && last <= 'z':
		// Every suffix that the stemmer changes ends with such a letter.
		w.buffer = w.appendStem(w.buffer[:start], word)
	}
	w.ends = append(w.ends, uint32(len(w.buffer)))
}

// measurePrefix returns the size of the whole characters in the first maxSize bytes of word, which is longer.
func measurePrefix(word []byte, maxSize int) int {
	for !utf8.RuneStart(word[maxSize]) {
		maxSize--
	}
	return maxSize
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
