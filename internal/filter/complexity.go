package filter

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
)

const (
	// maxTypeConstructorCount bounds the depth of any type in an expression.
	maxTypeConstructorCount = 64
	// maxTotalRegexSize bounds the work of compiling all regular expressions of a filter.
	maxTotalRegexSize = 10 * maxRegexProgramSize
)

// checkComplexity must precede cel-go's type checker, which has no cost limit. Its time is exponential in
// the length of [1].map(x, {x: x}).map(x, {x: x})..., and more than quadratic in the depth of a list type.
// It also compiles each regular expression before it applies maxRegexProgramSize.
func checkComplexity(parsed *ast.AST) error {
	root := ast.NavigateAST(parsed)
	if len(ast.MatchDescendants(root, hasComputedMapKey)) > 0 {
		return errors.New("a map has a computed key, expected only literal keys")
	}
	if count := len(ast.MatchDescendants(root, isTypeConstructor)); count > maxTypeConstructorCount {
		return fmt.Errorf("%d maps, computed lists and type() calls exceed the limit of %d", count, maxTypeConstructorCount)
	}
	regexSize := 0
	for _, call := range ast.MatchDescendants(root, ast.FunctionMatcher(overloads.Matches)) {
		arguments := call.AsCall().Args()
		if len(arguments) == 0 {
			continue
		}
		pattern, isLiteral := getConstant(arguments[len(arguments)-1]).(string)
		if !isLiteral {
			return errors.New("the pattern of matches is not a string literal")
		}
		if tree, err := syntax.Parse(pattern, syntax.Perl); err == nil {
			regexSize += estimateRegexSize(tree)
		}
	}
	if regexSize > maxTotalRegexSize {
		return fmt.Errorf("the regular expressions expand to %d instructions, expected at most %d", regexSize, maxTotalRegexSize)
	}
	return nil
}

func estimateRegexSize(tree *syntax.Regexp) int {
	size := 0
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, operand := range tree.Sub {
		size += estimateRegexSize(operand)
	}
	if tree.Op == syntax.OpRepeat {
		size *= max(tree.Min, tree.Max, 1)
	}
	return size + 1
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
