package rowfile

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// polarsPartNumberWidth is the number of hexadecimal digits in the name of a part file of Polars.
const polarsPartNumberWidth = 8

var (
	digitsPattern    = regexp.MustCompile(`\d+`)
	hexDigitPattern  = regexp.MustCompile(`[[:xdigit:]]`)
	hexNumberPattern = regexp.MustCompile(`[[:xdigit:]]+`)
)

// sortEntries orders the entries of a directory by the numbers in their names: decimal ones of any width, and
// hexadecimal ones of a fixed width.
func sortEntries(entries []fileEntry) {
	sortKeys := map[string]string{}
	for _, entry := range entries {
		sortKeys[entry.path] = digitsPattern.ReplaceAllStringFunc(path.Base(entry.path), func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	slices.SortStableFunc(entries, func(a, b fileEntry) int { return strings.Compare(sortKeys[a.path], sortKeys[b.path]) })

	// A template has a slash, which no name contains, for each hexadecimal digit or for each run of them.
	type nameTemplates struct{ fixedWidth, anyWidth string }
	indexesByTemplates, countsByTemplate := map[nameTemplates][]int{}, map[string]int{}
	for index, entry := range entries {
		name := path.Base(entry.path)
		templates := nameTemplates{hexDigitPattern.ReplaceAllString(name, "/"), hexNumberPattern.ReplaceAllString(name, "/")}
		indexesByTemplates[templates] = append(indexesByTemplates[templates], index)
		countsByTemplate[templates.anyWidth]++
	}
	for templates, indexes := range indexesByTemplates {
		// Short numbers of several widths are not padded, as in 2, 2a and 10.
		if len(indexes) < countsByTemplate[templates.anyWidth] && !strings.Contains(templates.fixedWidth, strings.Repeat("/", polarsPartNumberWidth)) {
			continue
		}
		group := make([]fileEntry, len(indexes))
		for groupIndex, index := range indexes {
			group[groupIndex] = entries[index]
		}
		// At a fixed width, byte order is numeric order in any base.
		slices.SortFunc(group, func(a, b fileEntry) int { return strings.Compare(a.path, b.path) })
		for groupIndex, index := range indexes {
			entries[index] = group[groupIndex]
		}
	}
}
