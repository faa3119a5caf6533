package attributes

import (
	"bytes"
	"fmt"
	"slices"
)

// AppendMerged appends the canonical encoding of stored with the top-level attributes of set added or replaced, and
// without those in removedNames, which ascend. It copies encoded values, so every kept value stays bit for bit.
func AppendMerged(buffer, stored, set []byte, removedNames []string) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, flatVersion)
	storedFields, setFields := GetRoot(stored).payload, GetRoot(set).payload
	for len(storedFields)+len(setFields) > 0 {
		storedName, _, storedSize := consumeField(storedFields)
		setName, _, setSize := consumeField(setFields)
		source := &storedFields
		if order := bytes.Compare(setName, storedName); setSize >= 0 && (storedSize < 0 || order <= 0) {
			if source = &setFields; order == 0 && storedSize >= 0 {
				storedFields = storedFields[storedSize:]
			}
		}
		name, value, size := consumeField(*source)
		if size < 0 {
			return nil, fmt.Errorf("%w: truncated attribute in the last %d bytes", ErrMalformed, len(storedFields)+len(setFields))
		}
		if _, isRemoved := slices.BinarySearch(removedNames, string(name)); !isRemoved {
			if buffer = append(buffer, (*source)[:size]...); value.Kind >= KindInt64 {
				buffer[start] = extendedVersion
			}
		}
		*source = (*source)[size:]
	}
	switch size := len(buffer) - start; {
	case size > MaxSize:
		return nil, fmt.Errorf("%w: the merged attributes have %d bytes", ErrTooLarge, size)
	case size == 1:
		return buffer[:start], nil
	default:
		return buffer, nil
	}
}
