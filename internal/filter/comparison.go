package filter

import (
	"bytes"
	"cmp"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// maxExactInteger is the magnitude up to which a float64 holds every integer.
const maxExactInteger = 1 << 53

// resultsByOrder holds each operator's result when its left operand is less than, equal to and greater than its right one.
var resultsByOrder = map[string][3]bool{
	operators.Equals:        {false, true, false},
	operators.Less:          {true, false, false},
	operators.LessEquals:    {true, true, false},
	operators.Greater:       {false, false, true},
	operators.GreaterEquals: {false, true, true},
}

func isVariable(expression ast.Expr) bool { return expression.AsIdent() == variableName }

// getAttributeName recognizes attributes.name and attributes["name"].
func getAttributeName(expression ast.Expr) (name string, isAttribute bool) {
	if expression.Kind() == ast.SelectKind {
		selection := expression.AsSelect()
		return selection.FieldName(), !selection.IsTestOnly() && isVariable(selection.Operand())
	}
	if call := expression.AsCall(); call.FunctionName() == operators.Index && isVariable(call.Args()[0]) {
		name, isAttribute = getConstant(call.Args()[1]).(string)
	}
	return name, isAttribute
}

// getConstant returns the string, float64 or bool that equals a literal, and nil for any other expression.
func getConstant(expression ast.Expr) any {
	switch literal := expression.AsLiteral().(type) {
	case types.String, types.Double, types.Bool:
		return literal.Value()
	case types.Int:
		if -maxExactInteger <= literal && literal <= maxExactInteger {
			return float64(literal)
		}
	}
	return nil
}

func compileComparison(operator string, left, right ast.Expr) plan {
	results := resultsByOrder[operator]
	if getConstant(left) != nil {
		left, right, results[0], results[2] = right, left, results[2], results[0]
	}
	name, isAttribute := getAttributeName(left)
	if !isAttribute {
		return undecidedPlan
	}
	// In CEL, values of different types are unequal, and ordering them is an error.
	buildComparison := func(kind attributes.Kind, kindTerms attributeindex.TermSet, constant attributeindex.Term, test func(attributes.Value) bool) plan {
		var matches attributeindex.TermSet
		for order, terms := range kindTerms.SplitAt(constant) {
			if results[order] {
				matches = matches.Xor(terms)
			}
		}
		if operator == operators.Equals {
			return buildLookup(name, attributeindex.AllValues, matches, buildTypedTest(name, kind, outcomeFalse, test))
		}
		return buildLookup(name, kindTerms, matches, buildTypedTest(name, kind, outcomeError, test))
	}
	switch constant := getConstant(right).(type) {
	case string:
		text := []byte(constant)
		return buildComparison(attributes.KindString, attributeindex.AllStrings, attributeindex.EncodeString(constant),
			func(value attributes.Value) bool { return results[1+bytes.Compare(value.Bytes(), text)] })
	case float64:
		return buildComparison(attributes.KindDouble, attributeindex.AllNumbers, attributeindex.EncodeNumber(constant),
			func(value attributes.Value) bool { return results[1+cmp.Compare(value.Number().Rounded, constant)] })
	case bool:
		if operator == operators.Equals {
			return buildComparison(attributes.KindBool, attributeindex.AllBooleans, attributeindex.EncodeBool(constant),
				func(value attributes.Value) bool { return value.Bool() == constant })
		}
	}
	return undecidedPlan
}

func compileMembership(element, container ast.Expr) plan {
	if name, isAttribute := getAttributeName(element); isAttribute && container.Kind() == ast.ListKind {
		return compileSetTest(name, container.AsList().Elements())
	}
	text, isString := getConstant(element).(string)
	name, isAttribute := getAttributeName(container)
	switch {
	case isString && isVariable(container):
		return buildPresenceTest(text)
	case isString && isAttribute:
		return buildLookup(name, attributeindex.AllLists, attributeindex.NewTermSet(attributeindex.EncodeElement(text)),
			buildTypedTest(name, attributes.KindStringList, outcomeError, func(value attributes.Value) bool { return containsElement(value, text) }))
	default:
		return undecidedPlan
	}
}

func containsElement(list attributes.Value, text string) bool {
	for element := range list.Elements() {
		if string(element.Bytes()) == text {
			return true
		}
	}
	return false
}

// compileSetTest compiles attributes.name in [elements].
func compileSetTest(name string, elements []ast.Expr) plan {
	texts, numbers, booleans := map[string]bool{}, map[float64]bool{}, map[bool]bool{}
	var terms []attributeindex.Term
	for _, element := range elements {
		switch constant := getConstant(element).(type) {
		case string:
			texts[constant], terms = true, append(terms, attributeindex.EncodeString(constant))
		case float64:
			numbers[constant], terms = true, append(terms, attributeindex.EncodeNumber(constant))
		case bool:
			booleans[constant], terms = true, append(terms, attributeindex.EncodeBool(constant))
		default:
			return undecidedPlan
		}
	}
	return buildLookup(name, attributeindex.AllValues, attributeindex.NewTermSet(terms...), func(data []byte) outcome {
		switch value, exists := attributes.Lookup(data, name); {
		case !exists:
			return outcomeError
		case value.Kind == attributes.KindString:
			return convertBool(texts[string(value.Bytes())])
		case value.Kind == attributes.KindDouble:
			return convertBool(numbers[value.Number().Rounded])
		default:
			return convertBool(value.Kind == attributes.KindBool && booleans[value.Bool()])
		}
	})
}
