// Package rowfile converts rows to and from the formats of users' files.
package rowfile

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// ParseAttributes decodes a JSON object. Numbers stay json.Number, so that the client can reject an
// integer that float64 would round.
func ParseAttributes(text []byte) (map[string]any, error) {
	var attributes map[string]any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&attributes); err != nil || len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return nil, fmt.Errorf("%.80q is not a JSON object", text)
	}
	return attributes, nil
}
