package bucket

import "strings"

// IsBulkKey is true for segments, index objects and upload probes.
func IsBulkKey(key string) bool {
	return strings.HasSuffix(key, ".arrow") || strings.Contains(key, "/index/")
}
