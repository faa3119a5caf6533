package filter

import (
	"strings"
	"unicode"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
)

// conversion is the text around a subexpression that makes it yield instants.
type conversion struct{ prefix, suffix string }

// A leading space separates the name from a keyword, as in `x in"a"`.
var (
	toInstant = conversion{" timestamp(", ")"}
	// toDynamicInstant passes the type checker beside an operand of any type, but needs the interpreter.
	toDynamicInstant = conversion{" dyn(timestamp(", "))"}
	// toInstantList keeps null elements, for which timestamp() is an error. toNullableInstant does so for one element.
	toInstantList     = conversion{"", ".map(t, dyn(t) == null ? dyn(null) : dyn(timestamp(t)))"}
	toNullableInstant = conversion{" [", "]" + toInstantList.suffix + "[0]"}
)

// textEdits puts subexpressions inside timestamp(), and expands dotted names. It edits the text, which is what query nodes receive:
// cel-go cannot print a tree with expanded macros.
type textEdits struct {
	parsed parsedExpression
	// characters is the expression. The parser's offsets count code points.
	characters  []rune
	timeRanges  map[ast.OffsetRange]conversion
	dottedNames []dottedName
	// paths holds the text that replaces each dotted name that needs no alternatives.
	paths map[ast.OffsetRange]string
	// conversions holds the results of addConversion, which is called for each constant of a list.
	conversions map[conversionKey]bool
}

type conversionKey struct {
	expressionID int64
	form         conversion
}

func newTextEdits(parsed parsedExpression) textEdits {
	return textEdits{
		parsed: parsed, characters: []rune(parsed.source.Content()), timeRanges: map[ast.OffsetRange]conversion{},
		paths: map[ast.OffsetRange]string{}, conversions: map[conversionKey]bool{},
	}
}

// addConversion returns false unless expression is a literal, a variable or a path from one, without parentheses or comments.
func (t *textEdits) addConversion(expression ast.Expr, form conversion) bool {
	if expression == nil {
		return false
	}
	key := conversionKey{expression.ID(), form}
	if isAdded, isKnown := t.conversions[key]; isKnown {
		return isAdded
	}
	extent, isFound := t.findExtent(expression)
	t.conversions[key] = isFound
	if isFound && t.timeRanges[extent] != toDynamicInstant {
		t.timeRanges[extent] = form
	}
	return isFound
}

func (t *textEdits) findExtent(expression ast.Expr) (extent ast.OffsetRange, isFound bool) {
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
func (t *textEdits) skipToken(extent *ast.OffsetRange, token string) bool {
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

// applyEdits returns the edited text of part. An edit lies entirely inside or outside it.
func (t *textEdits) applyEdits(part ast.OffsetRange, replacements map[ast.OffsetRange]string) string {
	insertions := map[int32]string{}
	isInside := func(extent ast.OffsetRange) bool { return extent.Start >= part.Start && extent.Start < part.Stop }
	for extent, form := range t.timeRanges {
		if isInside(extent) {
			insertions[extent.Start] += form.prefix
			insertions[extent.Stop] += form.suffix
		}
	}
	isReplaced := make([]bool, part.Stop-part.Start)
	for extent, text := range replacements {
		if isInside(extent) {
			insertions[extent.Start] += text
			for offset := extent.Start; offset < extent.Stop; offset++ {
				isReplaced[offset-part.Start] = true
			}
		}
	}
	var result strings.Builder
	for offset := part.Start; offset < part.Stop; offset++ {
		if result.WriteString(insertions[offset]); !isReplaced[offset-part.Start] {
			result.WriteRune(t.characters[offset])
		}
	}
	return result.String() + insertions[part.Stop]
}
