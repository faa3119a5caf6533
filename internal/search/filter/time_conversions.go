package filter

import (
	"strings"
	"unicode"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
)

// timeConversions puts subexpressions inside timestamp(). It edits the text, which is what query nodes receive:
// cel-go cannot print a tree with expanded macros.
type timeConversions struct {
	parsed parsedExpression
	// characters is the expression. The parser's offsets count code points.
	characters []rune
	ranges     map[ast.OffsetRange]bool
}

// addConversion returns false unless expression is a literal, a variable or a path from one, without parentheses or comments.
func (t *timeConversions) addConversion(expression ast.Expr) bool {
	if t.ranges == nil {
		t.characters, t.ranges = []rune(t.parsed.source.Content()), map[ast.OffsetRange]bool{}
	}
	extent, isFound := t.findExtent(expression)
	if isFound {
		t.ranges[extent] = true
	}
	return isFound
}

func (t *timeConversions) findExtent(expression ast.Expr) (extent ast.OffsetRange, isFound bool) {
	switch call := expression.AsCall(); {
	case expression.Kind() == ast.LiteralKind:
		return t.parsed.tree.SourceInfo().GetOffsetRange(expression.ID())
	case expression.Kind() == ast.IdentKind:
		extent, _ = t.parsed.tree.SourceInfo().GetOffsetRange(expression.ID())
		extent.Stop = extent.Start
		isFound = t.skipToken(&extent, expression.AsIdent())
	case expression.Kind() == ast.SelectKind:
		extent, isFound = t.findExtent(expression.AsSelect().Operand())
		isFound = isFound && t.skipToken(&extent, ".") && t.skipToken(&extent, expression.AsSelect().FieldName())
	case call.FunctionName() == operators.Index:
		index, hasIndex := t.findExtent(call.Args()[1])
		extent, isFound = t.findExtent(call.Args()[0])
		isFound = isFound && hasIndex && t.skipToken(&extent, "[") && t.skipToken(&extent, string(t.characters[index.Start:index.Stop])) && t.skipToken(&extent, "]")
	}
	return extent, isFound
}

// skipToken extends extent over white space and token, and reports whether that follows.
func (t *timeConversions) skipToken(extent *ast.OffsetRange, token string) bool {
	for int(extent.Stop) < len(t.characters) && unicode.IsSpace(t.characters[extent.Stop]) {
		extent.Stop++
	}
	for _, character := range token {
		if int(extent.Stop) == len(t.characters) || t.characters[extent.Stop] != character {
			return false
		}
		extent.Stop++
	}
	return true
}

func (t *timeConversions) buildExpression() string {
	insertions := map[int]string{}
	for extent := range t.ranges {
		// The space separates the name from a keyword, as in `x in"a"`.
		insertions[int(extent.Start)] += " " + overloads.TypeConvertTimestamp + "("
		insertions[int(extent.Stop)] += ")"
	}
	var result strings.Builder
	for offset, character := range t.characters {
		result.WriteString(insertions[offset])
		result.WriteRune(character)
	}
	return strings.TrimSpace(result.String() + insertions[len(t.characters)])
}
