package filter

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// membership is operand in [constants], operand == constant or, if isNegated is set, operand != constant.
type membership struct {
	operand   operand
	constants []constant
	isNegated bool
}

func getMembership(expression ast.Expr) (m membership, isMembership bool) {
	var elements []ast.Expr
	switch function, arguments := expression.AsCall().FunctionName(), expression.AsCall().Args(); {
	case function == operators.In && arguments[1].Kind() == ast.ListKind:
		m.operand, isMembership = getOperand(arguments[0])
		elements = arguments[1].AsList().Elements()
	case function == operators.Equals || function == operators.NotEquals:
		m.isNegated, elements = function == operators.NotEquals, arguments[1:]
		if m.operand, isMembership = getOperand(arguments[0]); !isMembership {
			m.operand, isMembership = getOperand(arguments[1])
			elements = arguments[:1]
		}
	}
	if !isMembership {
		return m, false
	}
	m.constants = make([]constant, len(elements))
	for index, element := range elements {
		if m.constants[index], isMembership = m.operand.convertConstant(getConstant(element)); !isMembership {
			break
		}
	}
	return m, isMembership
}

// mergeMemberships merges the leading operands of a == 1 || a == 2 || ..., or if isNegated is set, of
// a != 1 && a != 2 && ..., so that their number does not affect the time of a test.
func mergeMemberships(operands []ast.Expr, isNegated bool) (merged membership, operandCount int) {
	for _, expression := range operands {
		if isNegated && expression.AsCall().FunctionName() != operators.NotEquals {
			break
		}
		next, isMembership := getMembership(expression)
		if !isMembership || next.isNegated != isNegated {
			break
		}
		if operandCount == 0 {
			merged = next
		} else if next.operand.isTimestamp == merged.operand.isTimestamp && slices.Equal(next.operand.path, merged.operand.path) {
			merged.constants = append(merged.constants, next.constants...)
		} else {
			break
		}
		operandCount++
	}
	return merged, operandCount
}

// buildTest follows CEL, in which values of different types are unequal.
func (m membership) buildTest() valueTest {
	test := valueTest{operand: m.operand, isNegated: m.isNegated, isIndexed: true, domain: termquery.AllValues}
	if len(m.constants) == 1 {
		only := &m.constants[0]
		test.matches = termquery.NewTermSet(only.getTerm())
		test.evaluate = func(value attributes.Value) outcome { return convertBool(only.equalsValue(value)) }
	} else {
		set := newConstantSet(m.constants)
		test.matches = set.getTerms()
		test.evaluate = func(value attributes.Value) outcome { return convertBool(set.containsValue(value)) }
	}
	if evaluate := test.evaluate; m.operand.isTimestamp {
		test.domain = termquery.AllTimes
		test.evaluate = func(value attributes.Value) outcome {
			if _, isTime := value.ParseTime(); !isTime {
				return outcomeError
			}
			return evaluate(value)
		}
	}
	return test
}
