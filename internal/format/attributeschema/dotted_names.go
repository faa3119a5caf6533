package attributeschema

import (
	"slices"
	"strings"
)

// NestDeclaredPaths moves each attribute of a stored row whose dotted name is a declared path to that path, so that
// BindRow accepts the row. Earlier releases stored such names literally. Of two values for one path, it keeps the one
// that filters read: the dotted name at the top level, and otherwise the nested one.
func (s *Schema) NestDeclaredPaths(values map[string]any) {
	if s != nil {
		s.nestFields(values, "")
	}
}

// nestFields takes the object at prefix, which is empty or ends with a dot.
func (s *Schema) nestFields(object map[string]any, prefix string) {
	var dottedNames []string
	for name, value := range object {
		found, isDeclared := s.declarations[prefix+name]
		if nested, isObject := value.(map[string]any); isObject && found.fieldPrefix != "" {
			s.nestFields(nested, found.fieldPrefix)
		}
		if isDeclared && strings.Contains(name, ".") {
			dottedNames = append(dottedNames, name)
		}
	}
	// An object sorts before the paths into it.
	slices.Sort(dottedNames)
	for _, name := range dottedNames {
		parent, path := object, strings.Split(name, ".")
		for ; len(path) > 1; path = path[1:] {
			child, _ := parent[path[0]].(map[string]any)
			if child == nil {
				child = map[string]any{}
				parent[path[0]] = child
			}
			parent = child
		}
		if _, exists := parent[path[0]]; !exists || prefix == "" {
			parent[path[0]] = object[name]
		}
		delete(object, name)
	}
}
