package rowfile

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	digitsPattern   = regexp.MustCompile(`\d+`)
	hexDigitPattern = regexp.MustCompile(`[[:xdigit:]]`)
	// polarsPartPattern matches the first million part files of Polars, whose names are eight hexadecimal digits.
	polarsPartPattern = regexp.MustCompile(`^000[0-9a-f]{5}\.`)
	// firstCounterPattern matches the first value of a counter with padding zeros.
	firstCounterPattern = regexp.MustCompile(`0+[01]`)
)

// sortEntries orders the entries of a directory by the decimal numbers in their names, or by a hexadecimal counter.
func sortEntries(entries []fileEntry) {
	sortKeys := map[string]string{}
	for _, entry := range entries {
		sortKeys[entry.path] = digitsPattern.ReplaceAllStringFunc(path.Base(entry.path), func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	slices.SortStableFunc(entries, func(a, b fileEntry) int { return strings.Compare(sortKeys[a.path], sortKeys[b.path]) })

	// A template has a slash, which no name contains, for each hexadecimal digit.
	indexesByTemplate := map[string][]int{}
	for index, entry := range entries {
		template := hexDigitPattern.ReplaceAllString(path.Base(entry.path), "/")
		if polarsPartPattern.MatchString(path.Base(entry.path)) {
			// Another name of the same width, such as a date, is not part of the counter.
			template = "000" + template[len("000"):]
		}
		indexesByTemplate[template] = append(indexesByTemplate[template], index)
	}
	for _, indexes := range indexesByTemplate {
		group := make([]fileEntry, len(indexes))
		for groupIndex, index := range indexes {
			group[groupIndex] = entries[index]
		}
		// At a fixed width, byte order is numeric order in any base.
		slices.SortFunc(group, func(a, b fileEntry) int { return strings.Compare(a.path, b.path) })
		if hasHexadecimalCounter(group) {
			for groupIndex, index := range indexes {
				entries[index] = group[groupIndex]
			}
		}
	}
}

// hasHexadecimalCounter reports whether entries, which are in byte order, are part files of Polars, or differ only in a
// padded hexadecimal number that counts from 0 or 1 without a gap.
func hasHexadecimalCounter(entries []fileEntry) bool {
	if !slices.ContainsFunc(entries, func(entry fileEntry) bool { return !polarsPartPattern.MatchString(path.Base(entry.path)) }) {
		return true
	}
	firstName := path.Base(entries[0].path)
	return slices.ContainsFunc(firstCounterPattern.FindAllStringIndex(firstName, -1), func(bounds []int) bool {
		start, end := bounds[0], bounds[1]
		for index, entry := range entries {
			expectedName := fmt.Sprintf("%s%0*x%s", firstName[:start], end-start, int(firstName[end-1]-'0')+index, firstName[end:])
			if !strings.EqualFold(path.Base(entry.path), expectedName) {
				return false
			}
		}
		return true
	})
}
