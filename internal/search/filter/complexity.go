package filter

import (
	"errors"
	"fmt"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	// maxNodeCount and maxTextSize bound the time of the type checker, and of one step of the interpreter.
	maxNodeCount = 8192
	maxTextSize  = 48 << 10
	// maxTypeConstructorCount bounds the depth of any type in an expression.
	maxTypeConstructorCount = 64
)

// checkPaths refuses a path that no row can have, before it becomes the name of an index column. The type checker
// also builds the qualified name of every prefix of a path.
func checkPaths(parsed *ast.AST) (err error) {
	ast.PreOrderVisit(parsed.Expr(), ast.NewExprVisitor(func(expression ast.Expr) {
		if err == nil {
			err = checkPath(getReadPath(expression))
		}
	}))
	return err
}

// getReadPath returns the constant names that expression selects, or whose presence it tests.
func getReadPath(expression ast.Expr) []string {
	if call := expression.AsCall(); call.FunctionName() == operators.In && call.Args()[1].AsIdent() == attributesVariable {
		return []string{getConstant(call.Args()[0]).text}
	}
	_, path, _ := getPresenceTest(expression)
	if path == nil {
		_, path = splitPath(expression)
	}
	return path
}

func checkPath(path []string) error {
	if len(path) > attributes.MaxDepth {
		return fmt.Errorf("a path has %d names, expected at most %d", len(path), attributes.MaxDepth)
	}
	size := 0
	for _, name := range path {
		size += len(name)
	}
	if size > attributes.MaxSize {
		return fmt.Errorf("a path has %d bytes of names, expected at most %d, the size of a row's attributes", size, attributes.MaxSize)
	}
	return nil
}

// checkComplexity must precede cel-go's type checker, which has no cost limit. Its time is exponential in
// the length of [1].map(x, {x: x}).map(x, {x: x})..., and more than quadratic in the depth of a list type.
func checkComplexity(parsed *ast.AST) error {
	if nodeCount := ast.NodeCount(parsed); nodeCount > maxNodeCount {
		return fmt.Errorf("%d operators and operands exceed the limit of %d for an interpreted filter; "+
			"write many values as one list of constants, such as attributes.id in [1, 2]", nodeCount, maxNodeCount)
	}
	root := ast.NavigateAST(parsed)
	textSize := 0
	for _, expression := range ast.MatchDescendants(root, ast.AllMatcher()) {
		textSize += len(expression.AsIdent()) + len(expression.AsSelect().FieldName()) + len(expression.AsCall().FunctionName()) +
			len(expression.AsStruct().TypeName()) + getByteCount(expression.AsLiteral())
	}
	if textSize > maxTextSize {
		return fmt.Errorf("%d bytes of names and strings outside constant lists exceed the limit of %d for an interpreted filter", textSize, maxTextSize)
	}
	if len(ast.MatchDescendants(root, hasComputedMapKey)) > 0 {
		return errors.New("a map has a computed key, expected only literal keys")
	}
	if count := len(ast.MatchDescendants(root, isTypeConstructor)); count > maxTypeConstructorCount {
		return fmt.Errorf("%d maps, computed lists and type() calls exceed the limit of %d", count, maxTypeConstructorCount)
	}
	return nil
}

func isComputed(expression ast.Expr) bool { return expression.Kind() != ast.LiteralKind }

func hasComputedMapKey(expression ast.NavigableExpr) bool {
	return expression.Kind() == ast.MapKind &&
		slices.ContainsFunc(expression.AsMap().Entries(), func(entry ast.EntryExpr) bool { return isComputed(entry.AsMapEntry().Key()) })
}

// isTypeConstructor reports whether the type of expression can enclose another container type.
func isTypeConstructor(expression ast.NavigableExpr) bool {
	switch expression.Kind() {
	case ast.ListKind:
		return slices.ContainsFunc(expression.AsList().Elements(), isComputed)
	case ast.CallKind:
		return expression.AsCall().FunctionName() == overloads.TypeConvertType
	default:
		return expression.Kind() == ast.MapKind
	}
}
