package analyzer

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func listWords(a *Analyzer, language Language, text string) (words []string) {
	buffer, ends := a.AppendWords(nil, []uint32{0}, language, []byte(text))
	for index := range len(ends) - 1 {
		words = append(words, string(buffer[ends[index]:ends[index+1]]))
	}
	return words
}

func TestWords(t *testing.T) {
	cached := Acquire()
	defer cached.Release()
	for _, test := range []struct {
		name           string
		language       Language
		text, expected string
	}{
		{"case and punctuation", None, "Red, BICYCLES!\n(new)", "red bicycles new"},
		{"stems", English, "Running bicycles, the dog's skies", "run bicycl the dog sky"},
		{"typographic apostrophe", English, "the dog’s", "the dog"},
		{"composed and decomposed accents", None, "Café CAFE\u0301 naïve Ångström İstanbul", "cafe cafe naive angstrom istanbul"},
		{"accents before stemming", English, "cafés", "cafe"},
		{"letters without a decomposition", None, "Straße Łódź SØREN œuvre", "strasse lodz soren oeuvre"},
		{"compatibility forms", None, "ﬁne ＡＢＣ１ ｶﾞﾗｽ", "fine abc1 ガラス"},
		{"invisible characters", None, "bi\u00adcycle", "bicycle"},
		{"Greek and Cyrillic", None, "ΟΔΌΣ οδός Ёлка", "οδοσ οδοσ елка"},
		{"Chinese", English, "红色自行车。", "红 色 自 行 车"},
		{"Japanese", English, "赤いカメラが", "赤 い カメラ が"},
		{"Korean", English, "빨간 자전거", "빨간 자전거"},
		{"vowel signs", None, "किताब", "किताब"},
		{"vowel points", None, "كِتَاب", "كتاب"},
		{"numbers", English, "3.14 1,000 4k t-shirt", "3.14 1,000 4k t shirt"},
		{"operators are words or separators", None, `red AND -blue "x" title: y* (z)~2`, "red and blue x title y z 2"},
		{"no words", English, " ?! _ \x00 🚲 ™ \u0301", ""},
		{"long word", English, strings.Repeat("ж", 100) + "s", strings.Repeat("ж", maxWordSize/2)},
	} {
		// The second use of cached reads its cache.
		for _, a := range []*Analyzer{{}, cached, cached} {
			require.Equal(t, test.expected, strings.Join(listWords(a, test.language, test.text), " "), test.name)
		}
	}
}

func TestCacheChangesNoWordOfAnyText(t *testing.T) {
	cached := Acquire()
	defer cached.Release()
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.String(), rapid.StringMatching(`([a-zé'ʼ]{1,14}(s|ing|ied|ational|y)? ){1,20}`)).Draw(t, "text")
		words := listWords(cached, English, text)
		require.Equal(t, listWords(&Analyzer{}, English, text), words)
		for _, word := range words {
			require.True(t, word != "" && len(word) <= maxWordSize && utf8.ValidString(word), "%q", word)
		}
	})
}

// A query has no stem cache, and must find the words of a row that has the same text.
func FuzzAppendWords(f *testing.F) {
	for _, text := range []string{"Running dogs' café", "東京 ﬁnal İstanbul 3.5 l’été", strings.Repeat("é", 200), "a\xffb\u0301\u200d"} {
		f.Add(text)
	}
	cached := Acquire()
	defer cached.Release()
	f.Fuzz(func(t *testing.T, text string) {
		for _, language := range []Language{English, None} {
			words := listWords(new(Analyzer), language, text)
			require.Equal(t, words, listWords(cached, language, text))
			for _, word := range words {
				require.True(t, 0 < len(word) && len(word) <= maxWordSize, "%q", word)
				require.True(t, utf8.ValidString(word) || !utf8.ValidString(text), "%q", word)
			}
		}
	})
}
