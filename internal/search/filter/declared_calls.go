package filter

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/decls"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/stdlib"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

var getStandardOverloads = sync.OnceValue(func() map[string][]*decls.OverloadDecl {
	overloadsByFunction := map[string][]*decls.OverloadDecl{}
	for _, function := range stdlib.Functions() {
		overloadsByFunction[function.Name()] = function.OverloadDecls()
	}
	return overloadsByFunction
})

// textFunctions read a declared timestamp as its stored text. Every other function reads its instant.
var textFunctions = []string{overloads.TypeConvertString, overloads.TypeConvertTimestamp, overloads.TypeConvertBytes}

func (c *declarationChecker) inferCallType(call ast.CallExpr, variables scope) typedValue {
	function, expressions := strings.TrimPrefix(call.FunctionName(), "."), call.Args()
	if call.IsMemberFunction() {
		expressions = append([]ast.Expr{call.Target()}, expressions...)
	}
	if function == operators.In && expressions[1].Kind() == ast.ListKind {
		left := c.inferType(expressions[0], variables)
		for _, element := range expressions[1].AsList().Elements() {
			if containsMapLiteral(element) && left.kind != types.NullTypeKind {
				c.checkEquality(left, element, variables)
			} else {
				c.requireEquatable(left, c.inferType(element, variables))
			}
		}
		return newComputedValue(types.BoolKind)
	}
	if function == operators.Equals || function == operators.NotEquals {
		if isLiteralContainer(expressions[0]) {
			expressions = []ast.Expr{expressions[1], expressions[0]}
		}
		c.checkEquality(c.inferType(expressions[0], variables), expressions[1], variables)
		return newComputedValue(types.BoolKind)
	}
	arguments := c.inferTypes(expressions, variables)
	if len(arguments) == 0 || c.err != nil {
		return typedValue{}
	}
	switch function {
	case operators.LogicalAnd, operators.LogicalOr, operators.LogicalNot:
		for _, argument := range arguments {
			c.requireType(argument, "a boolean", attributeschema.Boolean)
		}
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		c.requireOrdered(arguments[0], arguments[1])
	case operators.In:
		c.requireContainer(arguments[1])
		if c.requireEquatable(arguments[1].getMember(), arguments[0]); arguments[1].valueType == attributeschema.Object && isStringLiteral(expressions[0]) {
			c.selectName(arguments[1], expressions[0], true)
		}
	case overloads.StartsWith, overloads.EndsWith, overloads.Contains, overloads.Matches:
		for _, argument := range arguments {
			c.requireType(argument, "a string", attributeschema.String, attributeschema.Timestamp)
		}
	default:
		return c.inferOperationType(function, arguments)
	}
	return newComputedValue(types.BoolKind)
}

// inferOperationType takes a call whose result need not be a boolean.
func (c *declarationChecker) inferOperationType(function string, arguments []typedValue) typedValue {
	switch first, last := arguments[0], arguments[len(arguments)-1]; {
	case function == operators.Index && isStringLiteral(last.source):
		return c.selectName(first, last.source, false)
	case function == operators.Index && first.kind == types.ListKind:
		c.requireType(last, "an index of a list", attributeschema.Number, attributeschema.Integer)
		return first.getMember()
	case function == operators.Index && first.anyField != nil:
		return *first.anyField
	case function == operators.Index:
		if c.requireContainer(first); first.isStored && first.kind == types.MapKind {
			c.requireComparable(first.getMember(), last)
		}
		return typedValue{isUnresolved: first.isUnresolved || first.declaresFields}
	case function == operators.Conditional:
		c.requireType(first, "a boolean", attributeschema.Boolean)
		return joinValues(arguments[1], last)
	case function == operators.Add && first.kind == types.ListKind && last.kind == types.ListKind:
		return joinValues(first, last)
	case unaryFunctions[function] != nil || function == powFunction:
		return c.inferRankingCallType(function, arguments)
	case function == overloads.TypeConvertDyn:
		return first
	case function == overloads.Size:
		if !first.valueType.IsContainer() {
			c.requireType(first, "a string, a list or an object", attributeschema.String, attributeschema.Timestamp, computedTypes[types.BytesKind])
		}
		return newComputedValue(types.IntKind)
	case function == overloads.TypeConvertType && (first.isTimeText() || first.valueType == attributeschema.Integer):
		c.reportError("type() of %v would not yield its declared type %s", first, first.valueType)
	case function == overloads.TypeConvertTimestamp && first.literal != nil && first.isUncheckedText():
		c.reportError("%v is no ISO 8601 date or time", first)
	case len(arguments) == 2 && strings.HasPrefix(function, "get") && isStringLiteral(last.source):
		if types.IsError(types.Timestamp{}.Receive(function, "", []ref.Val{last.source.AsLiteral()})) {
			c.reportError("%v is no time zone, expected a name such as \"Europe/Berlin\" or an offset such as \"+01:00\"", last)
		}
	}
	return c.resolveOverload(function, arguments)
}

// resolveOverload requires that function has an overload for the types that its arguments have in evaluation.
func (c *declarationChecker) resolveOverload(function string, arguments []typedValue) typedValue {
	if slices.ContainsFunc(arguments, typedValue.isTimeText) && !slices.Contains(textFunctions, function) {
		if result, exists := findResultType(function, arguments, types.TimestampKind); exists {
			for _, argument := range arguments {
				if argument.isTimeText() {
					c.convertToInstant(argument)
				}
			}
			return result
		}
		if function != operators.Add {
			return c.reportMissingOverload(function, arguments)
		}
	}
	result, exists := findResultType(function, arguments, types.StringKind)
	if !exists {
		return c.reportMissingOverload(function, arguments)
	}
	for index, argument := range arguments {
		if argument.isUnresolved && argument.kind == types.UnspecifiedKind && requiresInstant(function, arguments, index) {
			c.reportTimeAsText(argument)
		}
	}
	return result
}

// requiresInstant reports whether function accepts a timestamp as arguments[index], but no kind of stored value.
func requiresInstant(function string, arguments []typedValue, index int) bool {
	arguments = slices.Clone(arguments)
	acceptsKind := func(kind types.Kind) bool {
		arguments[index] = typedValue{kind: kind}
		_, exists := findResultType(function, arguments, types.StringKind)
		return exists
	}
	// A stored integer above 2^53 is an int or a uint.
	otherKinds := []types.Kind{types.StringKind, types.DoubleKind, types.IntKind, types.UintKind, types.BoolKind, types.ListKind, types.MapKind}
	return acceptsKind(types.TimestampKind) && !slices.ContainsFunc(otherKinds, acceptsKind)
}

// findResultType takes each declared timestamp to have timeKind.
func findResultType(function string, arguments []typedValue, timeKind types.Kind) (result typedValue, exists bool) {
	for _, overload := range getStandardOverloads()[function] {
		if slices.EqualFunc(overload.ArgTypes(), arguments, func(parameter *types.Type, argument typedValue) bool {
			if argument.isTimeText() {
				argument.kind = timeKind
			}
			return argument.kind == types.UnspecifiedKind || parameter.Kind() == types.TypeParamKind || parameter.Kind() == argument.kind
		}) {
			if exists && result.kind != overload.ResultType().Kind() {
				return typedValue{}, true
			}
			result, exists = newComputedValue(overload.ResultType().Kind()), true
		}
	}
	return result, exists
}

func (c *declarationChecker) reportMissingOverload(function string, arguments []typedValue) typedValue {
	descriptions, hint := make([]string, len(arguments)), ""
	for index, argument := range arguments {
		if descriptions[index] = fmt.Sprintf("%v of type %s", argument, cmp.Or(argument.valueType, "dyn")); argument.kind == types.DoubleKind {
			hint = "; a number attribute is a double in calls and arithmetic, so write 2.0 for 2, or convert it with int()"
		}
	}
	symbol, _ := operators.FindReverse(function)
	c.reportError("%q is not defined for %s%s", cmp.Or(symbol, function), strings.Join(descriptions, " and "), hint)
	return typedValue{}
}

func isLiteralContainer(expression ast.Expr) bool {
	return expression.Kind() == ast.ListKind || expression.Kind() == ast.MapKind
}

// containsMapLiteral reports whether expression is a map literal, or a list literal with one at any depth.
func containsMapLiteral(expression ast.Expr) bool {
	return expression.Kind() == ast.MapKind || expression.Kind() == ast.ListKind && slices.ContainsFunc(expression.AsList().Elements(), containsMapLiteral)
}

// checkEquality compares left with each member of right if that is a list or map literal.
func (c *declarationChecker) checkEquality(left typedValue, right ast.Expr, variables scope) {
	switch right.Kind() {
	case ast.ListKind:
		if left.kind != types.ListKind {
			c.requireType(left, "a list")
		}
		member := left.getMember()
		for _, element := range right.AsList().Elements() {
			c.checkEquality(member, element, variables)
		}
	case ast.MapKind:
		c.requireType(left, "an object", attributeschema.Object)
		for _, entry := range right.AsMap().Entries() {
			if key := entry.AsMapEntry().Key(); left.anyField != nil && !isStringLiteral(key) {
				c.checkEquality(typedValue{isUnresolved: left.anyField.mayHoldTimeText()}, entry.AsMapEntry().Value(), variables)
			} else {
				c.checkEquality(c.selectField(left, getConstant(key).text), entry.AsMapEntry().Value(), variables)
			}
		}
	default:
		c.requireEquatable(left, c.inferType(right, variables))
	}
}

func (c *declarationChecker) requireComparable(left, right typedValue) {
	if left.valueType != attributeschema.Any && right.valueType != attributeschema.Any && left.getComparisonClass() != right.getComparisonClass() {
		c.reportError("%v has type %s, but %v has type %s", left, left.valueType, right, right.valueType)
	}
	for _, pair := range [...][2]typedValue{{left, right}, {right, left}} {
		if pair[0].valueType == attributeschema.Timestamp && pair[1].isUncheckedText() && (pair[0].isTimeText() || pair[1].literal != nil) {
			c.reportError("%v has type %s, but %v is no ISO 8601 date or time such as 2027-02-01", pair[0], pair[0].valueType, pair[1])
		}
		// CEL compares the result of arithmetic on times with no string.
		if pair[0].kind == types.TimestampKind && pair[0].source != nil && getTimestampArgument(pair[0].source) == nil && pair[1].isTimeLiteral() {
			c.convertToInstant(pair[1])
		}
	}
}

func (c *declarationChecker) requireOrdered(left, right typedValue) {
	c.requireComparable(left, right)
	for _, pair := range [...][2]typedValue{{left, right}, {right, left}} {
		if pair[0].valueType.IsContainer() {
			c.reportError("%v has type %s, which has no order", pair[0], pair[0].valueType)
		}
		// Two times already compare as instants, but a time and other text would compare as text.
		if pair[0].isTimeText() && pair[1].valueType != attributeschema.Timestamp && !pair[1].isTimeLiteral() {
			c.convertToInstant(pair[0], pair[1])
		}
	}
}

func (c *declarationChecker) requireEquatable(left, right typedValue) {
	if left.kind == types.NullTypeKind || right.kind == types.NullTypeKind {
		return
	}
	c.requireComparable(left, right)
	for _, pair := range [...][2]typedValue{{left, right}, {right, left}} {
		if pair[0].valueType == attributeschema.Integer && pair[1].literal != nil {
			if number := getConstant(pair[1].literal).number.Rounded; number != math.Trunc(number) {
				c.reportError("%v has type %s, but %v has a fraction", pair[0], pair[0].valueType, pair[1])
			}
		}
	}
	switch {
	case left.kind == types.ListKind && right.kind == types.ListKind:
		c.requireEquatable(left.getMember(), right.getMember())
	case left.isTimeText() && right.kind != types.TimestampKind || right.isTimeText() && left.kind != types.TimestampKind:
		c.equateInstants(left, right)
	case left.isUnresolved && right.isTimeLiteral() || right.isUnresolved && left.isTimeLiteral():
		c.reportError("an attribute whose declared type depends on the row is compared with a time, expected it inside timestamp() or string()")
	case left.isOpaque() && right.mayEqualTime() || right.isOpaque() && left.mayEqualTime():
		c.needsTimestampPaths = true
	}
}

// equateInstants converts an operand that is certain to be a time or null. timestamp() of any other value would be an evaluation error.
func (c *declarationChecker) equateInstants(left, right typedValue) {
	pairs := [...][2]typedValue{{left, right}, {right, left}}
	form := toDynamicInstant
	if isDirectOperand(left, right) || isDirectOperand(right, left) {
		form = toInstant
	}
	for _, pair := range pairs {
		if pair[0].isAlwaysTime() && !pair[0].mayBeNull && c.edits.addConversion(pair[0].source, form) {
			return
		}
	}
	for _, pair := range pairs {
		if pair[0].isAlwaysTime() && c.edits.addConversion(pair[0].source, toNullableInstant) {
			return
		}
	}
	for _, pair := range pairs {
		if pair[0].isAlwaysTime() && !pair[1].isAlwaysTime() && c.edits.addConversion(pair[0].container, toInstantList) {
			return
		}
	}
	if !left.isTimeText() {
		left = right
	}
	c.reportTimeAsText(left)
}

// isDirectOperand reports whether value is stored and is compared with a string literal, which needs no interpreter.
func isDirectOperand(value, other typedValue) bool {
	return value.isStored && other.source != nil && isStringLiteral(other.source)
}

func (c *declarationChecker) reportTimeAsText(value typedValue) {
	c.reportError("%v would be read as text, expected it inside timestamp()", value)
}

// convertToInstant puts the first of values that it can inside timestamp().
func (c *declarationChecker) convertToInstant(values ...typedValue) {
	if c.err == nil && !slices.ContainsFunc(values, func(value typedValue) bool { return c.edits.addConversion(value.source, toInstant) }) {
		c.reportTimeAsText(values[0])
	}
}
