package analyzer

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

const (
	keycapMark         = '\u20e3'
	emojiSelector      = '\ufe0f'
	prolongedSoundMark = 'ー'
	// No emoji and no letter of an unspaced script precedes firstSpecialCharacter.
	firstSpecialCharacter = '\u0e00'
)

// unspacedScripts have no spaces between words, so Annex 29 would make each letter a word. Besides Hiragana, they are those whose
// letters have the line breaking class SA. Katakana is not among them, because Annex 29 keeps its runs together.
var unspacedScripts = []*unicode.RangeTable{
	unicode.Hiragana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
	unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Tai_Tham, unicode.Tai_Viet, unicode.Ahom,
}

// joiningEmoji are the emoji, other than keycaps, that Annex 29 joins to a word: those that depict letters, and the skin tones.
var joiningEmoji = &unicode.RangeTable{
	R16: []unicode.Range16{{Lo: 0x2139, Hi: 0x2139, Stride: 1}, {Lo: 0x24c2, Hi: 0x24c2, Stride: 1}},
	R32: []unicode.Range32{{Lo: 0x1f170, Hi: 0x1f171, Stride: 1}, {Lo: 0x1f17e, Hi: 0x1f17f, Stride: 1}, {Lo: 0x1f3fb, Hi: 0x1f3ff, Stride: 1}},
}

func isUnspaced(character rune) bool {
	switch {
	case character < firstSpecialCharacter:
		return false
	case unicode.Is(unicode.Han, character):
		// The radicals are symbols, which fold to letters.
		return !unicode.IsMark(character)
	default:
		return unicode.In(character, unspacedScripts...) && unicode.IsLetter(character)
	}
}

// continuesRun includes the zero width space, which only some writers put between the words of Thai and Khmer.
func continuesRun(character rune) bool {
	return isUnspaced(character) || character == prolongedSoundMark || unicode.In(character, unicode.Mark, unicode.Cf)
}

// cutSpans divides text at its first run of unspaced letters, or at its first emoji that Annex 29 would join to a word. spaced precedes
// that, and rest follows it. unspaced is empty for an emoji. spaced is all of text if that has neither.
func cutSpans(text []byte) (spaced, unspaced, rest []byte) {
	for start := 0; start < len(text); {
		if text[start] < utf8.RuneSelf {
			start++
			continue
		}
		character, size := utf8.DecodeRune(text[start:])
		switch {
		case character < firstSpecialCharacter:
		case character == keycapMark:
			return trimKeycapBase(text[:start]), nil, text[start+size:]
		case unicode.Is(joiningEmoji, character):
			return text[:start], nil, text[start+size:]
		case isUnspaced(character):
			rest = bytes.TrimLeftFunc(text[start:], continuesRun)
			return text[:start], text[start : len(text)-len(rest)], rest
		}
		start += size
	}
	return text, nil, nil
}

// trimKeycapBase takes the text before a keycapMark, and removes the digit that the keycap depicts.
func trimKeycapBase(text []byte) []byte {
	text = bytes.TrimSuffix(text, []byte(string(emojiSelector)))
	if last := len(text) - 1; last >= 0 && '0' <= text[last] && text[last] <= '9' {
		return text[:last]
	}
	return text
}

// measureLetter returns the size of the first character of run with its combining marks, or 0 if run is empty.
func measureLetter(run []byte) int {
	_, size := utf8.DecodeRune(run)
	return len(run) - len(bytes.TrimLeftFunc(run[size:], unicode.IsMark))
}

// mayHaveBoundary is false if folded, which folding has made of one segment, is certainly one segment too.
func mayHaveBoundary(folded []byte) bool {
	return bytes.ContainsFunc(folded, func(character rune) bool {
		return !isLetterOrNumber(character) && !unicode.IsMark(character) || isUnspaced(character)
	})
}
