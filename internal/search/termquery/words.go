package termquery

import (
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

// settingSeparator divides the name of a column of words. It is not UTF-8, so no attribute name holds it.
const settingSeparator = "\xfd"

// NewWordColumn returns the column of a text index. Its name holds everything that determines the words of a row.
func NewWordColumn(settings analyzer.Settings, attributeNames []string) Column {
	return Column{strings.Join(append([]string{settings.Version.GetName(), string(settings.Language)}, attributeNames...), settingSeparator), KindWords}
}

// wordSource is the decoded name of a column of words.
type wordSource struct {
	settings analyzer.Settings
	paths    [][]string
}

func parseWordSource(name string) (source wordSource) {
	for index, setting := range strings.Split(name, settingSeparator) {
		switch {
		case index == 0 && setting == analyzer.OriginalVersion.GetName():
			source.settings.Version = analyzer.OriginalVersion
		case index == 0:
			source.settings.Version = analyzer.LatestVersion
		case index == 1:
			source.settings.Language = analyzer.Language(setting)
		default:
			source.paths = append(source.paths, strings.Split(setting, "."))
		}
	}
	return source
}

// addWords adds the words of the strings, and of the strings in lists, that the attributes of the column hold. It ignores other values.
func (e *Extractor) addWords(encodedAttributes []byte) {
	words := analyzer.Acquire()
	defer words.Release()
	addString := func(value attributes.Value) {
		if value.Kind == attributes.KindString {
			e.terms, e.ends = words.AppendWords(e.terms, e.ends, e.words.settings, value.Bytes())
		}
	}
	for _, path := range e.words.paths {
		switch value, exists := attributes.Lookup(encodedAttributes, path...); {
		case !exists:
		case value.Kind == attributes.KindStringList || value.Kind == attributes.KindList:
			for element := range value.Members() {
				addString(element)
			}
		default:
			addString(value)
		}
	}
}
