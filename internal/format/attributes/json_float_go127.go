//go:build goexperiment.jsonv2 && go1.27

package attributes

import "encoding/json/jsontext"

// AppendJSONFloat calls the standard library. From Go 1.27 on, go-json-experiment is a set of aliases for it, which lacks AppendFloat.
func AppendJSONFloat(buffer []byte, number float64, bitSize int) []byte {
	return jsontext.AppendFloat(buffer, number, bitSize)
}
