package filter

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// binding is a result of bindDeclarations.
type binding struct {
	schema *attributeschema.Schema
	filter *Filter
}

// bindDeclarations returns an error if f reads an attribute that c.Schema lacks, or uses one as another type. Otherwise it
// returns the filter with timestamp() wherever a declared timestamp would be read as text, and inside declaredTimestampsFunction
// if that is not enough, so evaluating the result needs no schema.
// cel-go's checker cannot do this: it would reject comparisons of integers with doubles and of text with timestamps.
func (c *compilation) bindDeclarations(ctx context.Context, f *Filter) (*Filter, error) {
	schema := c.Schema
	if schema == nil {
		return f, nil
	}
	if bound := c.findBound(f); bound != nil {
		return bound, nil
	}
	if err := c.admitParsing(ctx, f.expression); err != nil {
		return nil, err
	}
	if bound := c.findBound(f); bound != nil {
		return bound, nil
	}
	parsed, err := parseExpression(f.expression)
	if err != nil {
		return nil, err
	}
	root := newStoredValue(attributeschema.Object, "")
	root.isAttribute, root.declaresFields = true, true
	checker := declarationChecker{schema: schema, edits: newTextEdits(parsed)}
	variables := scope{attributesVariable: root, newVariable: root, keyVariable: newStoredValue(attributeschema.String, keyVariable)}
	if c.IsRanking {
		variables[distanceVariable], variables[textScoreVariable] = newComputedValue(types.DoubleKind), newComputedValue(types.DoubleKind)
		checker.requireType(checker.inferType(parsed.tree.Expr(), variables), "a number", attributeschema.Number, attributeschema.Integer)
	} else {
		checker.requireType(checker.inferType(parsed.tree.Expr(), variables), "a boolean", attributeschema.Boolean)
	}
	if checker.err != nil {
		return nil, checker.err
	}
	bound, expression := f, f.expression
	if edits := &checker.edits; len(edits.timeRanges)+len(edits.dottedNames)+len(edits.paths) > 0 {
		expression = edits.buildExpression()
	}
	if checker.needsTimestampPaths && f.NeedsInterpreter() {
		if paths := schema.ListTimestampPaths(); len(paths) > 0 {
			expression = addTimestampPaths(expression, paths)
		}
	}
	if expression != f.expression {
		if bound, err = c.compileCached(ctx, expression); err != nil {
			return nil, err
		}
	}
	f.latestBinding.Store(&binding{schema, bound})
	return bound, nil
}

// findBound returns nil unless the latest binding of f had c.Schema.
func (c *compilation) findBound(f *Filter) *Filter {
	if latest := f.latestBinding.Load(); latest != nil && latest.schema == c.Schema {
		return latest.filter
	}
	return nil
}

// scope holds the variables.
type scope map[string]typedValue

// declarationChecker keeps its first error.
type declarationChecker struct {
	schema *attributeschema.Schema
	edits  textEdits
	// needsTimestampPaths is set if only evaluation can tell whether an equality compares a declared timestamp.
	needsTimestampPaths bool
	err                 error
}

func (c *declarationChecker) reportError(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

func (c *declarationChecker) inferType(expression ast.Expr, variables scope) (value typedValue) {
	if c.err != nil {
		return value
	}
	switch expression.Kind() {
	case ast.LiteralKind:
		value = newComputedValue(expression.AsLiteral().Type().(*types.Type).Kind())
		value.literal = expression
	case ast.IdentKind:
		value = variables[getVariableName(expression)]
	case ast.SelectKind:
		value = c.selectField(c.inferType(expression.AsSelect().Operand(), variables), expression.AsSelect().FieldName())
		if expression.AsSelect().IsTestOnly() {
			value = newComputedValue(types.BoolKind)
		}
	case ast.CallKind:
		value = c.inferCallType(expression.AsCall(), variables)
	case ast.ComprehensionKind:
		value = c.inferLoopType(expression.AsComprehension(), variables)
	case ast.ListKind:
		value = newComputedList(c.inferTypes(expression.AsList().Elements(), variables)...)
	case ast.MapKind:
		var keys, values []ast.Expr
		for _, entry := range expression.AsMap().Entries() {
			keys, values = append(keys, entry.AsMapEntry().Key()), append(values, entry.AsMapEntry().Value())
		}
		value = newComputedMap(keys, c.inferTypes(values, variables))
	}
	value.source, value.container = expression, nil
	return value
}

func (c *declarationChecker) inferTypes(expressions []ast.Expr, variables scope) []typedValue {
	values := make([]typedValue, len(expressions))
	for index, expression := range expressions {
		values[index] = c.inferType(expression, variables)
	}
	return values
}

func (c *declarationChecker) selectField(object typedValue, name string) typedValue {
	if field, exists := object.fields[name]; exists {
		return field
	}
	if c.requireType(object, "an object", attributeschema.Object); !object.isAttribute {
		return typedValue{isUnresolved: object.isUnresolved}
	}
	path := strings.TrimPrefix(object.text+"."+name, ".")
	fieldType, err := c.schema.GetType(path)
	if c.err = cmp.Or(c.err, err); strings.Contains(name, ".") && c.schema.DeclaresFields(object.text) {
		c.reportError("attribute %.64q is nested, so no name is %.64q; write attributes.%.64s", path, name, path)
	}
	field := newStoredValue(fieldType, path)
	field.isAttribute, field.declaresFields = true, c.schema.DeclaresFields(path)
	return field
}

func (c *declarationChecker) inferLoopType(loop ast.ComprehensionExpr, variables scope) typedValue {
	container, inner := c.inferType(loop.IterRange(), variables), maps.Clone(variables)
	c.requireContainer(container)
	inner[loop.IterVar()], inner[loop.AccuVar()] = container.getMember(), c.inferType(loop.AccuInit(), variables)
	inner[loop.AccuVar()] = c.inferType(loop.LoopStep(), inner)
	return c.inferType(loop.Result(), inner)
}

func (c *declarationChecker) requireType(value typedValue, expected string, allowedTypes ...attributeschema.Type) {
	if value.valueType != attributeschema.Any && !slices.Contains(allowedTypes, value.valueType) {
		c.reportError("%v has type %s, but is used as %s", value, value.valueType, expected)
	}
}

func (c *declarationChecker) requireContainer(value typedValue) {
	if !value.valueType.IsContainer() {
		c.requireType(value, "a list or an object")
	}
}
