package attributes

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendSelected appends the canonical encoding of those attributes of data that names lists. names ascend. A dot in
// one is part of an attribute's name, or leads into a nested object. The result is never longer than data.
func AppendSelected(buffer, data []byte, names []string) []byte {
	start := len(buffer)
	buffer, isExtended := appendSelectedFields(append(buffer, flatVersion), GetRoot(data).payload, "", names)
	if len(buffer) == start+1 {
		return buffer[:start]
	}
	if isExtended {
		buffer[start] = extendedVersion
	}
	return buffer
}

// appendSelectedFields takes the fields of the object at prefix, which is empty or ends with a dot.
func appendSelectedFields(buffer, fields []byte, prefix string, names []string) (_ []byte, isExtended bool) {
	for name, value, size := consumeField(fields); size >= 0; name, value, size = consumeField(fields) {
		if _, isSelected := slices.BinarySearch(names, prefix+string(name)); isSelected {
			buffer, isExtended = append(buffer, fields[:size]...), isExtended || value.Kind >= KindInt64
		} else if value.Kind == KindObject {
			if payload := selectNestedFields(value, prefix+string(name)+".", names); len(payload) > 1 {
				buffer = protowire.AppendVarint(protowire.AppendBytes(buffer, name), uint64(len(payload))<<kindBits|uint64(KindBool))
				buffer, isExtended = append(buffer, payload...), true
			}
		}
		fields = fields[size:]
	}
	return buffer, isExtended
}

// selectNestedFields returns the payload of an object with its kind byte, or nil if no name starts with prefix.
func selectNestedFields(object Value, prefix string, names []string) []byte {
	if index, _ := slices.BinarySearch(names, prefix); index == len(names) || !strings.HasPrefix(names[index], prefix) {
		return nil
	}
	payload, _ := appendSelectedFields([]byte{byte(KindObject)}, object.payload, prefix, names)
	return payload
}
