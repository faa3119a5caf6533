package rowfile

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
)

func (o ReadOptions) isVersion(column string) bool {
	return o.VersionColumn != "" && column == o.VersionColumn
}

// selectVersionColumn returns the options for a file with columns. Unless the user has decided, a column named "version"
// holds the versions if the attributes have their own column, as in an export. Among flat attributes it is one of them,
// except that a collection that accepts versions makes it ambiguous.
func (o ReadOptions) selectVersionColumn(columns []string) (ReadOptions, error) {
	switch {
	case o.VersionColumn != "" || o.HasNoVersionColumn || !slices.Contains(columns, versionColumn) || o.isKey(versionColumn) || o.isVector(versionColumn):
	case slices.Contains(columns, attributesColumn):
		o.VersionColumn = versionColumn
	case o.AcceptsVersions:
		return o, fmt.Errorf("the column %q could hold the rows' versions or an attribute; pass --version-column %[1]s, or --version-column= for an attribute", versionColumn)
	}
	return o, nil
}

// parseVersion returns 0 for nil. It accepts decimal text, in which HTTP responses have versions.
func parseVersion(value any) (uint64, error) {
	text, _ := value.(string)
	switch typed := value.(type) {
	case nil:
		return 0, nil
	case json.Number:
		text = string(typed)
	case float64:
		return 0, fmt.Errorf("version is the floating-point number %v, which may have lost digits; convert the column to integers", value)
	}
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return 0, fmt.Errorf("version is %s, expected an integer from 1 to %d", formatValue(value), uint64(math.MaxUint64))
	}
	return version, nil
}
