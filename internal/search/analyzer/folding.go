package analyzer

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// optionalMarks are the combining marks that writers of one language use inconsistently: accents, and the vowel points of Hebrew
// and Arabic. Other marks, such as the vowel signs of Devanagari and the voicing marks of Japanese, distinguish words and are kept.
var optionalMarks = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1}, {Lo: 0x0591, Hi: 0x05c7, Stride: 1}, {Lo: 0x0610, Hi: 0x061a, Stride: 1}, {Lo: 0x064b, Hi: 0x065f, Stride: 1},
	{Lo: 0x0670, Hi: 0x0670, Stride: 1}, {Lo: 0x1ab0, Hi: 0x1aff, Stride: 1}, {Lo: 0x1dc0, Hi: 0x1dff, Stride: 1}, {Lo: 0x20d0, Hi: 0x20ff, Stride: 1},
	{Lo: 0xfe20, Hi: 0xfe2f, Stride: 1},
}}

// replacements has the lowercase Latin letters that Unicode does not decompose into a base and an accent, and the typographic apostrophes.
var replacements = map[rune]string{
	'æ': "ae", 'ð': "d", 'đ': "d", 'ħ': "h", 'ı': "i", 'ł': "l", 'ø': "o", 'œ': "oe", 'þ': "th", 'ŧ': "t", '‘': "'", '’': "'", 'ʼ': "'",
}

// caseFolder is stateless, and so safe for concurrent use.
var caseFolder = cases.Fold()

// folder holds the buffers of appendFolded.
type folder struct{ decomposed, stripped []byte }

// appendFolded appends segment without case, accents and compatibility forms, or nothing if it has neither a letter nor a number.
func (f *folder) appendFolded(buffer, segment []byte, version Version) (_ []byte, isASCII bool) {
	start, isWord := len(buffer), false
	for _, character := range segment {
		switch {
		case character >= utf8.RuneSelf:
			if buffer = buffer[:start]; bytes.ContainsFunc(segment, isLetterOrNumber) {
				buffer = append(buffer, f.foldUnicode(segment, version)...)
			}
			return buffer, false
		case (character|0x20)-'a' < 26:
			character, isWord = character|0x20, true
		case character-'0' < 10:
			isWord = true
		}
		buffer = append(buffer, character)
	}
	if !isWord {
		return buffer[:start], true
	}
	return buffer, true
}

func isLetterOrNumber(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsNumber(character)
}

// foldUnicode returns segment without case, accents and compatibility forms. The result is valid until the next call.
func (f *folder) foldUnicode(segment []byte, version Version) []byte {
	// Case folding can produce a composed letter, and a decomposition an uppercase one.
	f.decomposed = norm.NFKD.Append(f.decomposed[:0], segment...)
	f.decomposed, f.stripped = norm.NFKD.Append(f.decomposed[:0], caseFolder.Bytes(f.decomposed)...), f.stripped[:0]
	for _, character := range string(f.decomposed) {
		if replacement, exists := replacements[character]; exists {
			f.stripped = append(f.stripped, replacement...)
		} else if version != OriginalVersion && unicode.Is(unicode.Cherokee, character) {
			// caseFolder exchanges the two cases of Cherokee.
			f.stripped = utf8.AppendRune(f.stripped, unicode.ToUpper(character))
		} else if !unicode.In(character, optionalMarks, unicode.Cf, unicode.Variation_Selector) {
			f.stripped = utf8.AppendRune(f.stripped, character)
		}
	}
	return norm.NFC.Bytes(f.stripped)
}
