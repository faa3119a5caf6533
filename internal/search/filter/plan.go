package filter

import (
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// maxTestCount bounds the work on one row. A constant list is one test.
const maxTestCount = 1500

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

// negateIf applies to outcomeFalse and outcomeTrue only.
func (o outcome) negateIf(condition bool) outcome { return o ^ convertBool(condition) }

// predicate does not allocate, and never returns outcomeError.
type predicate func(key, encodedAttributes []byte) outcome

// plan determines, without cel-go, whether a subexpression has an expected outcome: true, or false below a negation.
type plan struct {
	evaluate predicate
	// selector selects at least the rows that have the expected outcome.
	selector *termquery.Selector
}

// planner builds plans from an expression that has not been type-checked. It must leave to cel-go every
// subexpression that could be a type error.
type planner struct {
	testCount int
	// memberTestCount counts the tests inside loops.
	memberTestCount  int
	readsKey         bool
	needsInterpreter bool
	// isSelectorLoose is set once a selector may select a row without the expected outcome.
	isSelectorLoose bool
	// columnNames holds one copy of each name, which the selectors of all constants of a loop share.
	columnNames map[string]string
}

func (p *planner) internColumnName(o operand) string {
	name := o.getColumnName()
	if interned, exists := p.columnNames[name]; exists {
		return interned
	}
	p.columnNames[name] = name
	return name
}

func (p *planner) buildPlan(expression ast.Expr, expected outcome) plan {
	switch call := expression.AsCall(); call.FunctionName() {
	case operators.LogicalAnd:
		return p.buildLogicalPlan(call.Args(), outcomeFalse, expected)
	case operators.LogicalOr:
		return p.buildLogicalPlan(call.Args(), outcomeTrue, expected)
	case operators.LogicalNot:
		return p.buildPlan(call.Args()[0], expected.negateIf(true))
	}
	if test := buildTest(expression); test.evaluate != nil {
		return p.buildTestPlan(test, expected)
	}
	if q, isQuantifier := getQuantifier(expression); isQuantifier {
		if result := p.buildQuantifierPlan(q, expected); result.evaluate != nil {
			return result
		}
	}
	p.testCount++
	p.needsInterpreter = true
	return plan{evaluate: func(_, _ []byte) outcome { return outcomeUndecided }}
}

func (p *planner) buildTestPlan(test valueTest, expected outcome) (result plan) {
	p.testCount++
	expected = expected.negateIf(test.isNegated)
	p.isSelectorLoose = p.isSelectorLoose || !test.isIndexed
	if test.isIndexed {
		if expected == outcomeFalse {
			test.matches = test.domain.Xor(test.matches)
		}
		result.selector = p.selectStoredForms(test.operand, func(columnName string) *termquery.Selector {
			return termquery.SelectTerms(columnName, test.matches)
		})
	}
	evaluate, path, ifAbsent := test.evaluate, newStoredPath(test.operand.path), convertBool(test.isFalseIfAbsent && expected == outcomeFalse)
	if test.operand.isKey() {
		p.readsKey = true
		result.evaluate = func(key, _ []byte) outcome { return convertBool(evaluate(attributes.NewString(key)) == expected) }
		return result
	}
	result.evaluate = func(_, encodedAttributes []byte) outcome {
		if value, exists := path.lookupValue(encodedAttributes); exists {
			return convertBool(evaluate(value) == expected)
		}
		return ifAbsent
	}
	return result
}

// buildLogicalPlan follows CEL: the deciding outcome of any operand wins, even over an error.
func (p *planner) buildLogicalPlan(operands []ast.Expr, deciding, expected outcome) (result plan) {
	isUnion := deciding == expected
	predicates := make([]predicate, 0, min(len(operands), maxTestCount))
	addPlan := func(operandPlan plan) {
		switch predicates = append(predicates, operandPlan.evaluate); {
		case len(predicates) == 1:
			result.selector = operandPlan.selector
		case isUnion:
			result.selector = termquery.Union(result.selector, operandPlan.selector)
		default:
			result.selector = termquery.Intersect(result.selector, operandPlan.selector)
		}
	}
	for len(operands) > 0 && p.testCount <= maxTestCount {
		if merged, operandCount := mergeMemberships(operands, deciding == outcomeFalse); operandCount > 0 {
			addPlan(p.buildTestPlan(merged.buildTest(), expected))
			operands = operands[operandCount:]
		} else {
			addPlan(p.buildPlan(operands[0], expected))
			operands = operands[1:]
		}
	}
	result.evaluate = combinePredicates(predicates, convertBool(isUnion))
	return result
}

// combinePredicates returns deciding as soon as one of predicates does.
func combinePredicates(predicates []predicate, deciding outcome) predicate {
	if len(predicates) == 1 {
		return predicates[0]
	}
	return func(key, encodedAttributes []byte) outcome {
		result := deciding.negateIf(true)
		for _, evaluate := range predicates {
			switch evaluate(key, encodedAttributes) {
			case deciding:
				return deciding
			case outcomeUndecided:
				result = outcomeUndecided
			}
		}
		return result
	}
}
