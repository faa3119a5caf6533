package termquery

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// SplitAttributeName returns the path of a name such as "camera.make". attributes.Lookup also finds a top-level attribute with the whole name.
func SplitAttributeName(name string) []string {
	if strings.Count(name, ".") >= attributes.MaxDepth {
		return []string{name}
	}
	return strings.Split(name, ".")
}

const (
	// In a single-valued column, AbsentTerm is the term of every row without the attribute, and ContainerTerm that of every list and object.
	AbsentTerm, ContainerTerm = Term(tagAbsent), Term(tagContainer)
	// ObjectTerm distinguishes an object from a list in a column of KindElements. No selector looks it up.
	ObjectTerm = ContainerTerm + "\x01"
)

// IsScalar reports whether term, from a single-valued column, is that of a string, a number or a boolean.
func IsScalar(term []byte) bool {
	return len(term) > 0 && term[0] != tagAbsent && term[0] != tagContainer
}

// CompareScalars orders two results of AppendScalarTerm by their values: booleans, then numbers, then all strings by their bytes.
// The terms themselves do not ascend like that, because a string that resembles a time has a tag of its own.
func CompareScalars(left, right Term) int {
	if isString(left) && isString(right) {
		left, right = left[1:], right[1:]
	}
	return strings.Compare(string(left), string(right))
}

func isString(term Term) bool { return term != "" && (term[0] == tagText || term[0] == tagTimeText) }

// DecodeScalar reverses AppendScalarTerm. It returns a bool, an attributes.Number or a string, or nil for any other term.
func DecodeScalar(term Term) any {
	switch {
	case term == "":
		return nil
	case term[0] == tagBool:
		return term == EncodeBool(true)
	case isString(term):
		return string(term[1:])
	case term[0] != tagNumber:
		return nil
	}
	var payload [10]byte
	copy(payload[:], term[1:])
	ordered := binary.BigEndian.Uint64(payload[:])
	number := attributes.Number{Rounded: math.Float64frombits(ordered &^ (1 << 63))}
	if ordered>>63 == 0 {
		number.Rounded = math.Float64frombits(^ordered | 1<<63)
	}
	if math.Abs(number.Rounded) >= attributes.MaxSafeInteger {
		number.Remainder = int16(binary.BigEndian.Uint16(payload[8:]) ^ 1<<15)
	}
	return number
}
