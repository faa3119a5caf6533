package attributes

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// HasDottedName reports whether a top-level attribute of data has a dot in its name.
func HasDottedName(data []byte) bool {
	for name := range GetRoot(data).Fields() {
		if slices.Contains(name, '.') {
			return true
		}
	}
	return false
}

// selectDottedName returns the attribute of root whose name joins the longest start of path, and the rest of path.
// It returns its arguments if there is none.
func selectDottedName(root Value, path []string) (Value, []string) {
	name := append(make([]byte, 0, 256), path[0]...)
	value, remainder := root, path
	for index := 1; index < len(path); index++ {
		name = append(append(name, '.'), path[index]...)
		if !bytes.Contains(root.payload, name) {
			break
		}
		if field, exists := root.GetField(string(name)); exists {
			value, remainder = field, path[index+1:]
		}
	}
	return value, remainder
}

// NestDottedNames returns data with each top-level attribute such as "camera.make" moved to that path.
func NestDottedNames(data []byte) ([]byte, error) {
	values, err := DecodeMap(data)
	if err != nil {
		return nil, err
	}
	// An object sorts before the paths into it.
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if value := values[name]; strings.Contains(name, ".") {
			delete(values, name)
			if isReplaced, err := setPath(values, name, value, true); err != nil {
				return nil, err
			} else if isReplaced {
				return nil, fmt.Errorf("attribute %.64q occurs twice, under its dotted name and in an object", name)
			}
		}
	}
	return EncodeMap(values)
}

// ApplyUpdate returns stored with the attributes of set and without those in removedNames, which ascend. A dot in a name leads into
// a nested object, and a change of an object precedes the changes inside it. Unless createsObjects is set, a dotted name
// is a path only if the row has an object under its first part, and no attribute with the whole name.
func ApplyUpdate(stored, set []byte, removedNames []string, createsObjects bool) ([]byte, error) {
	if !HasDottedName(set) && !HasDottedName(stored) && !slices.ContainsFunc(removedNames, func(name string) bool { return strings.Contains(name, ".") }) {
		return AppendMerged(nil, stored, set, removedNames)
	}
	values, err := DecodeMap(stored)
	if err != nil {
		return nil, err
	}
	setValues, err := DecodeMap(set)
	if err != nil {
		return nil, err
	}
	if values == nil {
		values = map[string]any{}
	}
	removePaths(values, "", removedNames)
	removePaths(setValues, "", removedNames)
	setNames := slices.Sorted(maps.Keys(setValues))
	// Lookup prefers a dotted name, which would shadow the new value at its path in an object of set.
	maps.DeleteFunc(values, func(name string, _ any) bool {
		_, isNameSet := setValues[name]
		_, isPathSet := Lookup(set, strings.Split(name, ".")...)
		return isPathSet && !isNameSet
	})
	if createsObjects {
		// Earlier releases stored a declared path as one name, which a change of that path or of its object replaces.
		for _, changed := range slices.Concat(setNames, removedNames) {
			maps.DeleteFunc(values, func(name string, _ any) bool {
				return name == changed && strings.Contains(name, ".") || strings.HasPrefix(name, changed+".")
			})
		}
	}
	for _, name := range setNames {
		if _, err := setPath(values, name, setValues[name], createsObjects); err != nil {
			return nil, err
		}
	}
	return EncodeMap(values)
}

func setPath(object map[string]any, name string, value any, createsObjects bool) (isReplaced bool, err error) {
	for remainder, depth := name, 1; ; depth++ {
		first, rest, isDotted := strings.Cut(remainder, ".")
		if _, isObject := object[first].(map[string]any); depth == 1 && isDotted && (isObject || createsObjects) {
			first, rest = cutLongestName(object, name)
		}
		nested, isObject := object[first].(map[string]any)
		switch _, exists := object[remainder]; {
		// Lookup prefers a dotted name to a path only at the top level.
		case exists && (depth == 1 || !isObject) || !isDotted || !isObject && !createsObjects && depth == 1 && !strings.Contains(first, "."):
			object[remainder] = value
			return exists, nil
		case depth == MaxDepth:
			return false, fmt.Errorf("attribute %.64q: %w", name, ErrTooDeep)
		case object[first] == nil:
			nested = map[string]any{}
			object[first] = nested
		case !isObject:
			return false, fmt.Errorf("attribute %.64q cannot be set, because %.64q is not an object", name, name[:len(name)-len(rest)-1])
		}
		object, remainder = nested, rest
	}
}

// cutLongestName cuts path after its longest start that is a name in object, as Lookup does, or else at its first dot.
func cutLongestName(object map[string]any, path string) (first, rest string) {
	end, firstEnd := strings.LastIndexByte(path, '.'), strings.IndexByte(path, '.')
	for end > firstEnd && object[path[:end]] == nil {
		end = strings.LastIndexByte(path[:end], '.')
	}
	return path[:end], path[end+1:]
}

// removePaths removes what AppendSelected would select by names from the object at prefix, which is empty or ends with a dot.
func removePaths(object map[string]any, prefix string, names []string) {
	for name, value := range object {
		if _, isRemoved := slices.BinarySearch(names, prefix+name); isRemoved {
			delete(object, name)
		} else if nested, isObject := value.(map[string]any); isObject {
			removePaths(nested, prefix+name+".", names)
		}
	}
}
