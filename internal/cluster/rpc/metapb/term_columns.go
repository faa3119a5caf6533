package metapb

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxTermColumnCount and MaxTermColumnNameSize bound Index.TermColumns.
	MaxTermColumnCount, MaxTermColumnNameSize = 64, 256
	// MaxTermColumnIdleTime is the time without a filter after which query nodes drop a column.
	MaxTermColumnIdleTime = 7 * 24 * time.Hour

	// TermColumnSeparator divides the columns in a result of FormatTermColumns.
	TermColumnSeparator = ","
)

// FormatTermColumns returns the columns that are in use at now, each as its kind, a colon and its escaped name.
func (x *Index) FormatTermColumns(now time.Time) string {
	var columns []string
	for _, column := range x.GetTermColumns() {
		if now.Sub(time.Unix(column.UseTime, 0)) < MaxTermColumnIdleTime {
			columns = append(columns, fmt.Sprintf("%d:%s", column.Kind, url.QueryEscape(string(column.Name))))
		}
	}
	slices.Sort(columns)
	return strings.Join(columns, TermColumnSeparator)
}

// ParseTermColumns takes a result of FormatTermColumns, and returns its columns as used at now.
func ParseTermColumns(text string, now time.Time) (columns []*TermColumn, _ error) {
	if text == "" {
		return nil, nil
	}
	for element := range strings.SplitSeq(text, TermColumnSeparator) {
		kindText, escapedName, hasColon := strings.Cut(element, ":")
		kind, kindErr := strconv.ParseUint(kindText, 10, 8)
		name, nameErr := url.QueryUnescape(escapedName)
		if !hasColon || kindErr != nil || nameErr != nil || len(name) > MaxTermColumnNameSize || len(columns) == MaxTermColumnCount {
			return nil, fmt.Errorf("value is %.64q, expected the term_columns of an index", text)
		}
		columns = append(columns, &TermColumn{Name: []byte(name), Kind: uint32(kind), UseTime: now.Unix()})
	}
	return columns, nil
}

// AddTermColumns puts columns before the others, of which it drops those beyond MaxTermColumnCount.
func (x *Index) AddTermColumns(columns []*TermColumn) {
	var merged []*TermColumn
	for _, column := range slices.Concat(columns, x.TermColumns) {
		isSame := func(other *TermColumn) bool { return other.Kind == column.Kind && bytes.Equal(other.Name, column.Name) }
		if len(merged) < MaxTermColumnCount && !slices.ContainsFunc(merged, isSame) {
			merged = append(merged, column)
		}
	}
	x.TermColumns = merged
}

// SumTermUseTimes returns a number that changes with TermColumns.
func (x *Index) SumTermUseTimes() (sum int64) {
	for _, column := range x.GetTermColumns() {
		sum += column.UseTime
	}
	return sum
}
