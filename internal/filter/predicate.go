package filter

import (
	"bytes"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// outcome is the result of a subexpression in a boolean context.
type outcome uint8

const (
	outcomeFalse outcome = iota
	outcomeTrue
	// outcomeError is a CEL error value. Unlike false, it stays an error under negation.
	outcomeError
	// outcomeUndecided means that the result depends on a subexpression that only cel-go evaluates.
	outcomeUndecided
)

func convertBool(value bool) outcome {
	if value {
		return outcomeTrue
	}
	return outcomeFalse
}

// predicate evaluates a subexpression on encoded attributes without allocating.
type predicate func(encodedAttributes []byte) outcome

var stringTests = map[string]func(text, argument []byte) bool{
	overloads.StartsWith: bytes.HasPrefix,
	overloads.EndsWith:   bytes.HasSuffix,
	overloads.Contains:   bytes.Contains,
}

func compilePlan(expression ast.Expr) plan {
	if name, isAttribute := getAttributeName(expression); isAttribute {
		return buildLookup(name, attributeindex.AllBooleans, attributeindex.NewTermSet(attributeindex.EncodeBool(true)),
			buildTypedTest(name, attributes.KindBool, outcomeError, attributes.Value.Bool))
	}
	if selection := expression.AsSelect(); selection.IsTestOnly() && isVariable(selection.Operand()) {
		return buildPresenceTest(selection.FieldName())
	}
	call := expression.AsCall()
	switch function, arguments := call.FunctionName(), call.Args(); function {
	case operators.LogicalAnd:
		return buildAnd(compilePlan(arguments[0]), compilePlan(arguments[1]))
	case operators.LogicalOr:
		return buildOr(compilePlan(arguments[0]), compilePlan(arguments[1]))
	case operators.LogicalNot:
		return buildNot(compilePlan(arguments[0]))
	case operators.NotEquals:
		return buildNot(compileComparison(operators.Equals, arguments[0], arguments[1]))
	case operators.Equals, operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		return compileComparison(function, arguments[0], arguments[1])
	case operators.In:
		return compileMembership(arguments[0], arguments[1])
	case overloads.StartsWith, overloads.EndsWith, overloads.Contains:
		return compileStringTest(function, call.Target(), arguments[0])
	default:
		return undecidedPlan
	}
}

// buildLogicalOperator follows CEL: the deciding outcome of either operand wins, even over an error.
func buildLogicalOperator(deciding outcome, left, right predicate) predicate {
	return func(data []byte) outcome {
		leftOutcome := left(data)
		if leftOutcome == deciding {
			return deciding
		}
		if rightOutcome := right(data); rightOutcome != deciding {
			return max(leftOutcome, rightOutcome)
		}
		return deciding
	}
}

func buildNegation(operand predicate) predicate {
	return func(data []byte) outcome {
		result := operand(data)
		if result >= outcomeError {
			return result
		}
		return convertBool(result == outcomeFalse)
	}
}

func buildPresenceTest(name string) plan {
	return buildLookup(name, attributeindex.AllRows, attributeindex.AllValues, func(data []byte) outcome {
		_, exists := attributes.Lookup(data, name)
		return convertBool(exists)
	})
}

// buildTypedTest applies test to an attribute of the given kind. An attribute of another kind yields mismatch.
func buildTypedTest(name string, kind attributes.Kind, mismatch outcome, test func(attributes.Value) bool) predicate {
	return func(data []byte) outcome {
		switch value, exists := attributes.Lookup(data, name); {
		case !exists:
			return outcomeError
		case value.Kind != kind:
			return mismatch
		default:
			return convertBool(test(value))
		}
	}
}

func compileStringTest(function string, target, argument ast.Expr) plan {
	name, isAttribute := getAttributeName(target)
	text, isString := getConstant(argument).(string)
	if !isAttribute || !isString {
		return undecidedPlan
	}
	test, constant := stringTests[function], []byte(text)
	evaluate := buildTypedTest(name, attributes.KindString, outcomeError, func(value attributes.Value) bool { return test(value.Bytes(), constant) })
	if function != overloads.StartsWith {
		return plan{evaluate: evaluate}
	}
	return buildLookup(name, attributeindex.AllStrings, attributeindex.NewPrefixSet(attributeindex.EncodeString(text)), evaluate)
}
