package analyzer

import (
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"
)

func listWords(a *Analyzer, language Language, text string) []string {
	return splitWords(a.AppendWords(nil, []uint32{0}, Settings{LatestVersion, language}, []byte(text)))
}

func listQueryWords(language Language, text string) []string {
	return splitWords(new(Analyzer).AppendQueryWords(nil, []uint32{0}, Settings{LatestVersion, language}, []byte(text)))
}

func splitWords(buffer []byte, ends []uint32) (words []string) {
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
		{"Korean", English, "빨간 자전거", "빨간 자전거"},
		{"vowel signs", None, "किताब", "किताब"},
		{"combining mark of the Han script", None, "a\U00016ff0b", "a\U00016ff0b"},
		{"vowel points", None, "كِتَاب", "كتاب"},
		{"numbers", English, "3.14 1,000 4k t-shirt", "3.14 1,000 4k t shirt"},
		{"operators are words or separators", None, `red AND -blue "x" title: y* (z)~2`, "red and blue x title y z 2"},
		{"no words", English, " ?! _ \x00 🚲 ™ \u0301", ""},
	} {
		// The second use of cached reads its cache.
		for _, a := range []*Analyzer{{}, cached, cached} {
			require.Equal(t, test.expected, strings.Join(listWords(a, test.language, test.text), " "), test.name)
		}
		require.Equal(t, test.expected, joinOriginalWords(test.language, test.text), test.name)
	}
}

func joinOriginalWords(language Language, text string) string {
	return strings.Join(splitWords(new(Analyzer).AppendWords(nil, []uint32{0}, Settings{OriginalVersion, language}, []byte(text))), " ")
}

// The original words must stay those of the stored term files, and of the nodes of the previous release.
func TestWordsOfEachVersion(t *testing.T) {
	for _, test := range []struct{ text, original, row, query string }{
		{"«\u202fplages\u202f» 85\u202fmm", " plages  85 mm", "plage 85 mm", "plage 85 mm"},
		{"⑴ ㈠", "(1) (一)", "1 一", "1 一"},
		{"1\ufe0f\u20e3Sunrise 23\u20e3 \U0001f17f\ufe0fparking ℹ\ufe0f", "1sunris 23 \U0001f17fpark i", "sunris 2 park", "sunris 2 park"},
		{"wave🏽 bike\u200d🚲", "wave🏽 bike🚲", "wave bike", "wave bike"},
		{"ᏣᎳᎩ ꮳꮃꭹ", "ꮳꮃꭹ ᏣᎳᎩ", "ᏣᎳᎩ ᏣᎳᎩ", "ᏣᎳᎩ ᏣᎳᎩ"},
		{"自行车。猫", "自 行 车 猫", "自 自行 行 行车 车 猫", "自行 行车 猫"},
		{"赤いカメラが", "赤 い カメラ が", "赤 赤い い カメラ が", "赤い カメラ が"},
		{"らーめん4k", "ら ー め ん 4k", "ら らー ー ーめ め めん ん 4k", "らー ーめ めん 4k"},
		{"แม่\u200bค้า ๑๒", "แ ม่ ค้ า ๑๒", "แ แม่ ม่ ม่ค้ ค้ ค้า า ๑๒", "แม่ ม่ค้ ค้า ๑๒"},
	} {
		require.Equal(t, test.original, joinOriginalWords(English, test.text))
		require.Equal(t, test.row, strings.Join(listWords(new(Analyzer), English, test.text), " "))
		require.Equal(t, test.query, strings.Join(listQueryWords(English, test.text), " "))
	}
	require.Equal(t, "1/"+norm.Version, OriginalVersion.GetName())
}

func TestLongWordsWithOnePrefixDiffer(t *testing.T) {
	prefix := strings.Repeat("ж", maxWordSize)
	words := listWords(new(Analyzer), English, prefix+"_1 "+prefix+"_2 "+strings.ToUpper(prefix)+"_1 "+prefix[:maxWordSize])
	require.Equal(t, words[0], words[2])
	require.NotContains(t, []string{words[1], words[3]}, words[0])
	require.Equal(t, prefix[:maxWordSize], joinOriginalWords(English, prefix+"s"))
}

func TestEveryLetterIsFoundByItsOtherCasesAndForms(t *testing.T) {
	a := new(Analyzer)
	for character := range rune(unicode.MaxRune) {
		// The compatibility forms of a few letters are only combining marks.
		text := string(character)
		if !isLetterOrNumber(character) || unicode.Is(joiningEmoji, character) || !strings.ContainsFunc(norm.NFKC.String(text), isLetterOrNumber) {
			continue
		}
		for _, form := range []string{text, strings.ToUpper(text), strings.ToLower(text), norm.NFKC.String(text), norm.NFD.String(text)} {
			if words := listWords(a, None, text); !slices.Equal(words, listWords(a, None, form)) {
				t.Errorf("%U has the words %+q, but %+q has %+q", character, words, form, listWords(a, None, form))
			}
		}
	}
}

func TestRowWithoutSpacesHasTheWordsOfEachOfItsParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := rapid.SliceOfN(rapid.SampledFrom([]string{"猫", "黑", "々", "が", "か", "แ", "ม", "ม่", "น้ำ", "ក្", "မြ"}), 1, 12).Draw(t, "letters")
		start := rapid.IntRange(0, len(letters)-1).Draw(t, "start")
		queryWords := listQueryWords(None, strings.Join(letters[start:rapid.IntRange(start+1, len(letters)).Draw(t, "end")], ""))
		require.NotEmpty(t, queryWords)
		require.Subset(t, listWords(new(Analyzer), None, strings.Join(letters, "")), queryWords)
	})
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
			require.Subset(t, words, listQueryWords(language, text))
			for _, word := range words {
				require.True(t, 0 < len(word) && len(word) <= maxWordSize, "%q", word)
				require.True(t, utf8.ValidString(word) || !utf8.ValidString(text), "%q", word)
			}
		}
	})
}
