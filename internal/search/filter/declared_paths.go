package filter

import (
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// A bound filter reads attributes.a[_declared_name("b.c")] as attributes.a["b.c"] in a row that has that name, and as
	// attributes.a.b.c in any other.
	declaredNameFunction = "_declared_name"
	// declaredNamePrefix marks such a name in a path. It is not UTF-8, so no expression holds it.
	declaredNamePrefix = "\xfc"
)

func findDeclaredName(path []string) int {
	return slices.IndexFunc(path, func(name string) bool { return strings.HasPrefix(name, declaredNamePrefix) })
}

// acceptsDeclaredName reports whether declaredNameFunction may be a subscript of path from root. A path has at most one.
func acceptsDeclaredName(root ast.Expr, path []string) bool {
	return (root.AsIdent() == attributesVariable || root.AsIdent() == newVariable) && len(path) > 0 && findDeclaredName(path) < 0
}

// markDeclaredNames replaces each valid call of declaredNameFunction with a marked name. The type checker rejects any other.
func markDeclaredNames(tree *ast.AST) error {
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(expression ast.Expr) {
		if expression.AsCall().FunctionName() != operators.Index {
			return
		}
		container, subscript := expression.AsCall().Args()[0], expression.AsCall().Args()[1]
		if call := subscript.AsCall(); call.FunctionName() == declaredNameFunction && !call.IsMemberFunction() && len(call.Args()) == 1 &&
			isStringLiteral(call.Args()[0]) && acceptsDeclaredName(splitPath(container)) {
			subscript.SetKindCase(ast.NewExprFactory().NewLiteral(subscript.ID(), declaredNamePrefix+call.Args()[0].AsLiteral().(types.String)))
		}
	}))
	return checkPaths(tree)
}

// storedPath has the forms in which a row can hold a path.
type storedPath struct {
	// A row that has namePath holds the value at whole, and any other at nested. Only whole is set for a path without a marked name.
	namePath, whole, nested []string
}

func newStoredPath(path []string) storedPath {
	index := findDeclaredName(path)
	if index < 0 {
		return storedPath{whole: path}
	}
	return splitDeclaredName(slices.Concat(path[:index], []string{path[index][len(declaredNamePrefix):]}, path[index+1:]), index)
}

// splitDeclaredName takes a path without a mark, and the index of its declared name.
func splitDeclaredName(path []string, index int) storedPath {
	return storedPath{path[:index+1], path, slices.Concat(path[:index], strings.Split(path[index], "."), path[index+1:])}
}

func (s *storedPath) lookupValue(encodedAttributes []byte) (_ attributes.Value, exists bool) {
	if s.nested != nil {
		if _, exists := attributes.Lookup(encodedAttributes, s.namePath...); !exists {
			return attributes.Lookup(encodedAttributes, s.nested...)
		}
	}
	return attributes.Lookup(encodedAttributes, s.whole...)
}

// selectStoredForms returns the union of selectColumn over the columns of the forms of o.
func (p *planner) selectStoredForms(o operand, selectColumn func(columnName string) *termquery.Selector) *termquery.Selector {
	forms := newStoredPath(o.path)
	selector := selectColumn(p.internColumnName(operand{path: forms.whole}))
	p.isSelectorLoose = p.isSelectorLoose || selector == nil || forms.nested != nil
	if forms.nested != nil {
		return termquery.Union(selector, selectColumn(p.internColumnName(operand{path: forms.nested})))
	}
	return selector
}

// nestDeclaredPath returns the value of path, whose declared name is at index, inside one object for each name, or else an empty object.
func nestDeclaredPath(root ref.Val, path []string, index int) ref.Val {
	findValue := func(names []string) (value ref.Val, exists bool) {
		value = nestNames(root, names)
		for _, name := range names {
			object, isObject := value.(traits.Mapper)
			if !isObject {
				return nil, false
			}
			if value, exists = object.Find(types.String(name)); !exists {
				return nil, false
			}
		}
		return value, true
	}
	forms := splitDeclaredName(path, index)
	if _, exists := findValue(forms.namePath); !exists {
		forms.whole = forms.nested
	}
	if value, exists := findValue(forms.whole); exists {
		return wrapInObjects(value, path)
	}
	return types.NewMap(types.DefaultTypeAdapter, map[string]ref.Val{})
}
