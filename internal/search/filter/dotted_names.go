package filter

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/ast"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// maxDottedNameCount limits the bound expression, a part of which doubles with each name.
const maxDottedNameCount = 4

// dottedName is a declared path that a filter reads as one name, as in attributes["camera.make"]. Rows of feature
// version 2 can hold it under that name, and later rows hold it in nested objects, so the filter reads whichever a row has.
type dottedName struct {
	// wholeName is the expression that reads the one name.
	wholeName string
	// nestedForms holds the text that replaces each use in a row without that name.
	nestedForms map[ast.OffsetRange]string
}

// selectName is selectField for object[name], or for `name in object` if isPresenceTest is set. name is a string literal.
func (c *declarationChecker) selectName(object typedValue, name ast.Expr, isPresenceTest bool) typedValue {
	parts := strings.Split(getConstant(name).text, ".")
	if len(parts) == 1 || !object.isAttribute || object.valueType != attributeschema.Object || !c.schema.DeclaresFields(object.text) ||
		!c.edits.addDottedName(object.source, name, parts, isPresenceTest) {
		return c.selectField(object, getConstant(name).text)
	}
	for _, part := range parts {
		object = c.selectField(object, part)
	}
	return object
}

func formatPath(path []string) (subscripts string) {
	for _, name := range path {
		subscripts += "[" + strconv.Quote(name) + "]"
	}
	return subscripts
}

// addDottedName returns false if it cannot edit the use of name.
func (t *textEdits) addDottedName(object, name ast.Expr, parts []string, isPresenceTest bool) bool {
	root, path := splitPath(object)
	if root.AsIdent() != attributesVariable && root.AsIdent() != newVariable {
		return false
	}
	extent, isFound := t.findExtent(name)
	objectText, subscripts := root.AsIdent()+formatPath(path), formatPath(parts)
	// Only the first dotted name of a path can use declaredNameFunction.
	usesFunction := len(path) > 0 && !slices.ContainsFunc(path, func(name string) bool { return strings.Contains(name, ".") })
	if usesFunction {
		subscripts = "[" + declaredNameFunction + "(" + strconv.Quote(strings.Join(parts, ".")) + ")]"
	}
	// Several subscripts cannot replace a name inside parentheses.
	if following := extent; !usesFunction && t.skipToken(&following, ")") {
		return false
	}
	nestedForm := subscripts[1 : len(subscripts)-1]
	if isPresenceTest {
		objectExtent, hasObject := t.findExtent(object)
		isFound = isFound && hasObject && t.skipToken(&extent, "in") && t.skipToken(&extent, string(t.characters[objectExtent.Start:objectExtent.Stop]))
		nestedForm = "(" + objectText + subscripts + " != null)"
	}
	// A path reads a top-level dotted name too, and prefers it.
	if isFound && (usesFunction || len(path) == 0) {
		t.paths[extent] = nestedForm
		return true
	}
	wholeName := objectText + formatPath([]string{strings.Join(parts, ".")})
	index := slices.IndexFunc(t.dottedNames, func(other dottedName) bool { return other.wholeName == wholeName })
	if !isFound || index < 0 && len(t.dottedNames) == maxDottedNameCount {
		return false
	}
	if index < 0 {
		index, t.dottedNames = len(t.dottedNames), append(t.dottedNames, dottedName{wholeName, map[ast.OffsetRange]string{}})
	}
	t.dottedNames[index].nestedForms[extent] = nestedForm
	return true
}

// buildExpression returns the edited expression. It repeats only the logical operands from the first to the last use of a dotted name.
func (t *textEdits) buildExpression() string {
	end := int32(len(t.characters))
	if len(t.dottedNames) == 0 {
		return strings.TrimSpace(t.applyEdits(ast.OffsetRange{Stop: end}, t.paths))
	}
	uses := ast.OffsetRange{Start: end}
	for _, name := range t.dottedNames {
		for extent := range name.nestedForms {
			uses.Start, uses.Stop = min(uses.Start, extent.Start), max(uses.Stop, extent.Stop)
		}
	}
	operands := findLogicalOperands(string(t.characters), uses)
	return t.applyEdits(ast.OffsetRange{Stop: operands.Start}, t.paths) + "(" + t.buildAlternatives(operands, t.dottedNames, t.paths) + ")" +
		t.applyEdits(ast.OffsetRange{Start: operands.Stop, Stop: end}, t.paths)
}

// buildAlternatives returns the edited operands with replacements, once for each form of each of names.
func (t *textEdits) buildAlternatives(operands ast.OffsetRange, names []dottedName, replacements map[ast.OffsetRange]string) string {
	if len(names) == 0 {
		return t.applyEdits(operands, replacements)
	}
	nested := maps.Clone(names[0].nestedForms)
	maps.Copy(nested, replacements)
	// The line breaks end any comment.
	return fmt.Sprintf("%[1]s != null && (%[2]s\n) || %[1]s == null && (%[3]s\n)",
		names[0].wholeName, t.buildAlternatives(operands, names[1:], replacements), t.buildAlternatives(operands, names[1:], nested))
}
