package filter

import (
	"bytes"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// valueTest is a test of one operand against constants.
type valueTest struct {
	operand operand
	// evaluate is nil if the test needs cel-go.
	evaluate func(attributes.Value) outcome
	// isFalseIfAbsent is set for a presence test. Any other test of an absent attribute is an error.
	isFalseIfAbsent bool
	// isNegated is set if the expression is the negation of what the other fields describe.
	isNegated bool
	// If isIndexed is set, the test is true for matches, false for the rest of domain, and otherwise an error.
	isIndexed       bool
	domain, matches termquery.TermSet
}

var orderings = map[string]termquery.Ordering{
	operators.Less:          {true, false, false},
	operators.LessEquals:    {true, true, false},
	operators.Greater:       {false, false, true},
	operators.GreaterEquals: {false, true, true},
}

var stringTests = map[string]func(text, argument []byte) bool{
	overloads.StartsWith: bytes.HasPrefix,
	overloads.EndsWith:   bytes.HasSuffix,
	overloads.Contains:   bytes.Contains,
}

func buildTest(expression ast.Expr) valueTest {
	if root, path, isNegated := getPresenceTest(expression); path != nil && root.AsIdent() == attributesVariable {
		return buildPresenceTest(path, isNegated)
	}
	if m, isMembership := getMembership(expression); isMembership {
		return m.buildTest()
	}
	call := expression.AsCall()
	switch function, arguments := call.FunctionName(), call.Args(); function {
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		return buildOrderingTest(orderings[function], arguments[0], arguments[1])
	case operators.In:
		return buildElementTest(getConstant(arguments[0]), arguments[1])
	case overloads.StartsWith, overloads.EndsWith, overloads.Contains:
		return buildStringTest(call)
	default:
		return buildBoolTest(getAttributePath(expression))
	}
}

func buildPresenceTest(path []string, isNegated bool) valueTest {
	return valueTest{
		operand: operand{path: path}, isFalseIfAbsent: true, isNegated: isNegated,
		isIndexed: true, domain: termquery.AllRows, matches: termquery.AllValues,
		evaluate: func(attributes.Value) outcome { return outcomeTrue },
	}
}

func buildBoolTest(path []string) valueTest {
	if path == nil {
		return valueTest{}
	}
	return valueTest{
		operand:   operand{path: path},
		isIndexed: true, domain: termquery.AllBooleans, matches: termquery.NewTermSet(termquery.EncodeBool(true)),
		evaluate: func(value attributes.Value) outcome {
			if value.Kind != attributes.KindBool {
				return outcomeError
			}
			return convertBool(value.Bool())
		},
	}
}

// buildOrderingTest follows CEL, in which ordering values of different types is an error.
func buildOrderingTest(ordering termquery.Ordering, left, right ast.Expr) valueTest {
	o, isOperand := getOperand(left)
	if !isOperand {
		slices.Reverse(ordering[:])
		o, isOperand = getOperand(right)
		right = left
	}
	limit, isValid := o.convertConstant(getConstant(right))
	if !isOperand || !isValid || limit.kind == kindBool {
		return valueTest{}
	}
	test := valueTest{operand: o, isIndexed: true}
	results := [3]outcome{convertBool(ordering[0]), convertBool(ordering[1]), convertBool(ordering[2])}
	if number := limit.number; limit.kind == kindNumber {
		test.domain, test.matches = termquery.AllNumbers, termquery.NewOrderedSet(ordering, limit.getTerm())
		test.evaluate = func(value attributes.Value) outcome {
			if !value.IsNumber() {
				return outcomeError
			}
			return results[1+value.Number().Compare(number)]
		}
		return test
	}
	isText, text, isTime, instant := limit.kind == kindString, []byte(limit.text), limit.isTime, limit.instant
	if isText {
		test.domain, test.matches = termquery.AllStrings, termquery.NewOrderedStringSet(ordering, limit.text)
	} else {
		test.domain, test.matches = termquery.AllTimes, termquery.NewOrderedSet(ordering, limit.getTerm())
	}
	test.evaluate = func(value attributes.Value) outcome {
		if isTime {
			if stored, isStoredTime := value.ParseTime(); isStoredTime {
				return results[1+stored.Compare(instant)]
			}
		}
		if !isText || value.Kind != attributes.KindString {
			return outcomeError
		}
		return results[1+bytes.Compare(value.Bytes(), text)]
	}
	return test
}

// buildElementTest tests whether a list has an element, or an object a name, that equals element.
func buildElementTest(element constant, container ast.Expr) valueTest {
	if element.kind == kindString && container.AsIdent() == attributesVariable {
		return buildPresenceTest([]string{element.text}, false)
	}
	path := getAttributePath(container)
	if element.kind == kindNone || path == nil {
		return valueTest{}
	}
	return valueTest{
		operand:   operand{path: path},
		isIndexed: true, domain: termquery.AllContainers, matches: termquery.NewTermSet(termquery.EncodeElement(element.getTerm())),
		evaluate: func(value attributes.Value) outcome { return findMember(value, &element) },
	}
}

func findMember(container attributes.Value, element *constant) outcome {
	if !container.IsContainer() {
		return outcomeError
	}
	for member := range container.Members() {
		if element.equalsValue(member) {
			return outcomeTrue
		}
	}
	return outcomeFalse
}

func buildStringTest(call ast.CallExpr) valueTest {
	o, isOperand := getOperand(call.Target())
	if !isOperand || o.isTimestamp || len(call.Args()) != 1 || !isStringLiteral(call.Args()[0]) {
		return valueTest{}
	}
	argument := getConstant(call.Args()[0]).text
	testString, text := stringTests[call.FunctionName()], []byte(argument)
	test := valueTest{operand: o, evaluate: func(value attributes.Value) outcome {
		if value.Kind != attributes.KindString {
			return outcomeError
		}
		return convertBool(testString(value.Bytes(), text))
	}}
	if call.FunctionName() == overloads.StartsWith {
		test.isIndexed, test.domain, test.matches = true, termquery.AllStrings, termquery.NewPrefixSet(argument)
	}
	return test
}
