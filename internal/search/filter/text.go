package filter

import (
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

// RequireText returns a filter of the rows that both base and text match. base may be nil. The result serves reads, not conditions of writes.
func RequireText(base *Filter, text *textquery.Query) *Filter {
	combined := &Filter{base: base, text: text, isExpensive: true, isSelectorExact: true}
	if combined.selector = text.BuildSelector(); base != nil {
		combined.selector = termquery.Intersect(base.selector, combined.selector)
		combined.readsKey, combined.isSelectorExact = base.readsKey, base.isSelectorExact
	}
	return combined
}

func (f *Filter) matchText(key, encodedAttributes []byte) (bool, error) {
	if f.base != nil {
		if isMatch, err := f.base.Match(key, encodedAttributes); !isMatch || err != nil {
			return false, err
		}
	}
	return f.text.ScoreAttributes(encodedAttributes) > 0, nil
}
