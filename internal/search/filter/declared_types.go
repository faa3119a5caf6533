package filter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// CheckDeclarations returns an error if the filter reads an attribute that schema lacks, or uses one as another type.
// cel-go's checker cannot do this: it would reject comparisons of integers with doubles and of text with timestamps.
func (f *Filter) CheckDeclarations(schema *attributeschema.Schema) error {
	if schema == nil || f.checkedSchema.Load() == schema {
		return nil
	}
	parsed, err := parseExpression(f.expression)
	if err != nil {
		return err
	}
	root := typedValue{valueType: attributeschema.Object, isAttribute: true}
	checker := declarationChecker{schema: schema}
	checker.requireType(checker.inferType(parsed.tree.Expr(), scope{attributesVariable: root, newVariable: root, keyVariable: {valueType: attributeschema.String, text: keyVariable}}),
		"a boolean", attributeschema.Boolean)
	if checker.err == nil {
		f.checkedSchema.Store(schema)
	}
	return checker.err
}

// typedValue is what is known of a subexpression. The zero value can have any type.
type typedValue struct {
	valueType attributeschema.Type
	// If isAttribute is set, text is its dotted path. Otherwise it describes the value in an error.
	isAttribute bool
	text        string
	literal     ast.Expr
}

func (v typedValue) String() string {
	switch {
	case v.isAttribute:
		return fmt.Sprintf("attribute %q", v.text)
	case v.literal != nil && v.valueType == attributeschema.String:
		return fmt.Sprintf("the value %.64q", v.literal.AsLiteral().Value())
	case v.literal != nil:
		return fmt.Sprintf("the value %v", v.literal.AsLiteral().Value())
	default:
		return cmp.Or(v.text, "a computed value")
	}
}

// getMember returns an element of a list, or a name of an object.
func (v typedValue) getMember() typedValue {
	if v.valueType == attributeschema.Object {
		return typedValue{valueType: attributeschema.String, text: "a name in " + v.String()}
	}
	element, _ := v.valueType.GetElement()
	return typedValue{valueType: element, text: "an element of " + v.String()}
}

// scope holds the variables.
type scope map[string]typedValue

// declarationChecker keeps its first error.
type declarationChecker struct {
	schema *attributeschema.Schema
	err    error
}

func (c *declarationChecker) inferType(expression ast.Expr, variables scope) typedValue {
	if c.err != nil {
		return typedValue{}
	}
	switch expression.Kind() {
	case ast.LiteralKind:
		literalTypes := [...]attributeschema.Type{kindString: attributeschema.String, kindNumber: attributeschema.Number, kindBool: attributeschema.Boolean, kindTimestamp: attributeschema.Timestamp}
		return typedValue{valueType: literalTypes[getConstant(expression).kind], literal: expression}
	case ast.IdentKind:
		return variables[expression.AsIdent()]
	case ast.SelectKind:
		field := c.selectField(c.inferType(expression.AsSelect().Operand(), variables), expression.AsSelect().FieldName())
		if expression.AsSelect().IsTestOnly() {
			return typedValue{valueType: attributeschema.Boolean}
		}
		return field
	case ast.CallKind:
		return c.inferCallType(expression.AsCall(), variables)
	case ast.ComprehensionKind:
		c.checkLoop(expression.AsComprehension(), variables)
	case ast.ListKind:
		c.inferTypes(expression.AsList().Elements(), variables)
	case ast.MapKind:
		for _, entry := range expression.AsMap().Entries() {
			c.inferType(entry.AsMapEntry().Value(), variables)
		}
	}
	return typedValue{}
}

func (c *declarationChecker) inferTypes(expressions []ast.Expr, variables scope) []typedValue {
	values := make([]typedValue, len(expressions))
	for index, expression := range expressions {
		values[index] = c.inferType(expression, variables)
	}
	return values
}

func (c *declarationChecker) selectField(object typedValue, name string) typedValue {
	if c.requireType(object, "an object", attributeschema.Object); !object.isAttribute {
		return typedValue{}
	}
	if object.text != "" {
		name = object.text + "." + name
	}
	fieldType, err := c.schema.GetType(name)
	c.err = cmp.Or(c.err, err)
	return typedValue{valueType: fieldType, isAttribute: true, text: name}
}

func (c *declarationChecker) checkLoop(loop ast.ComprehensionExpr, variables scope) {
	container, inner := c.inferType(loop.IterRange(), variables), maps.Clone(variables)
	c.requireContainer(container)
	inner[loop.IterVar()] = container.getMember()
	if elements := loop.IterRange().AsList().Elements(); len(elements) > 0 && elements[0].Kind() == ast.LiteralKind && hasOneLiteralType(elements) {
		inner[loop.IterVar()] = typedValue{valueType: c.inferType(elements[0], variables).valueType, text: "the variable " + loop.IterVar()}
	}
	c.inferType(loop.LoopStep(), inner)
}

func hasOneLiteralType(elements []ast.Expr) bool {
	return !slices.ContainsFunc(elements, func(element ast.Expr) bool { return !hasSameType(element, elements[0]) })
}

func (c *declarationChecker) inferCallType(call ast.CallExpr, variables scope) typedValue {
	expressions := call.Args()
	if call.IsMemberFunction() {
		expressions = append([]ast.Expr{call.Target()}, expressions...)
	}
	if call.FunctionName() == operators.In && expressions[1].Kind() == ast.ListKind {
		left := c.inferType(expressions[0], variables)
		for _, element := range expressions[1].AsList().Elements() {
			c.requireEquatable(left, c.inferType(element, variables))
		}
		return typedValue{valueType: attributeschema.Boolean}
	}
	arguments := c.inferTypes(expressions, variables)
	switch call.FunctionName() {
	case operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot:
		for _, argument := range arguments {
			c.requireType(argument, "a boolean", attributeschema.Boolean)
		}
	case operators.Equals, operators.NotEquals:
		c.requireEquatable(arguments[0], arguments[1])
		if _, isList := arguments[0].valueType.GetElement(); !isList && expressions[1].Kind() == ast.ListKind {
			c.requireType(arguments[0], "a list")
		}
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		c.requireComparable(arguments[0], arguments[1])
	case operators.In:
		c.requireContainer(arguments[1])
		if c.requireEquatable(arguments[1].getMember(), arguments[0]); arguments[1].valueType == attributeschema.Object && isStringLiteral(expressions[0]) {
			c.selectField(arguments[1], getConstant(expressions[0]).text)
		}
	case overloads.StartsWith, overloads.EndsWith, overloads.Contains, overloads.Matches:
		for _, argument := range arguments {
			c.requireType(argument, "a string", attributeschema.String, attributeschema.Timestamp)
		}
	default:
		return c.inferOperationType(call.FunctionName(), expressions, arguments)
	}
	return typedValue{valueType: attributeschema.Boolean}
}

// inferOperationType takes a call whose result need not be a boolean.
func (c *declarationChecker) inferOperationType(function string, expressions []ast.Expr, arguments []typedValue) typedValue {
	if len(arguments) == 0 {
		return typedValue{}
	}
	switch first := arguments[0]; function {
	case operators.Index:
		if isStringLiteral(expressions[1]) {
			return c.selectField(first, getConstant(expressions[1]).text)
		}
		if c.requireContainer(first); first.valueType != attributeschema.Object {
			return first.getMember()
		}
	case operators.Conditional:
		c.requireType(first, "a boolean", attributeschema.Boolean)
	case operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo:
		if c.requireComparable(first, arguments[1]); getComparisonClass(first.valueType) == attributeschema.Number {
			return typedValue{valueType: attributeschema.Number}
		}
	case overloads.Size:
		if !first.valueType.IsContainer() {
			c.requireType(first, "a string, a list or an object", attributeschema.String, attributeschema.Timestamp)
		}
	case overloads.TypeConvertTimestamp:
		return typedValue{valueType: attributeschema.Timestamp, text: "timestamp(" + first.String() + ")"}
	}
	return typedValue{}
}

func (c *declarationChecker) requireType(value typedValue, expected string, allowedTypes ...attributeschema.Type) {
	if c.err == nil && value.valueType != attributeschema.Any && !slices.Contains(allowedTypes, value.valueType) {
		c.err = fmt.Errorf("%v has type %s, but is used as %s", value, value.valueType, expected)
	}
}

func (c *declarationChecker) requireContainer(value typedValue) {
	if !value.valueType.IsContainer() {
		c.requireType(value, "a list or an object")
	}
}

// getComparisonClass returns one type for all those whose values can be equal.
func getComparisonClass(valueType attributeschema.Type) attributeschema.Type {
	if element, isList := valueType.GetElement(); isList {
		return "list<" + getComparisonClass(element) + ">"
	}
	switch valueType {
	case attributeschema.Integer:
		return attributeschema.Number
	case attributeschema.Timestamp:
		return attributeschema.String
	default:
		return valueType
	}
}

func (c *declarationChecker) requireComparable(left, right typedValue) {
	if c.err == nil && left.valueType != attributeschema.Any && right.valueType != attributeschema.Any && getComparisonClass(left.valueType) != getComparisonClass(right.valueType) {
		c.err = fmt.Errorf("%v has type %s, but %v has type %s", left, left.valueType, right, right.valueType)
	}
}

// requireEquatable also rejects text that equals no time. An ordering can compare a time with a prefix such as "2024".
func (c *declarationChecker) requireEquatable(left, right typedValue) {
	if left.literal != nil {
		left, right = right, left
	}
	if c.requireComparable(left, right); c.err == nil && left.valueType == attributeschema.Timestamp && right.literal != nil && right.valueType == attributeschema.String && !getConstant(right.literal).isTime {
		c.err = fmt.Errorf("%v has type %s, but %v is no ISO 8601 date or time", left, left.valueType, right)
	}
}
