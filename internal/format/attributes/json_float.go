//go:build !(goexperiment.jsonv2 && go1.27)

package attributes

import "github.com/go-json-experiment/json/jsontext"

// AppendJSONFloat appends the shortest JSON number that reads back as the same finite float of bitSize bits.
func AppendJSONFloat(buffer []byte, number float64, bitSize int) []byte {
	return jsontext.AppendFloat(buffer, number, bitSize)
}
