package bucket

import "strings"

// IsBulkKey is true for segments and index objects.
func IsBulkKey(key string) bool {
	return strings.HasSuffix(key, ".arrow") || strings.Contains(key, "/index/")
}
