package filter

import "github.com/gunnarsen-visual/veclog/internal/attributeindex"

// plan evaluates a subexpression without cel-go, on one row or in bulk.
type plan struct {
	evaluate predicate
	// trueRows and falseRows select at least the rows with that result. An error is neither.
	trueRows, falseRows *attributeindex.Selector
	// needsInterpreter is set if evaluate can return outcomeUndecided.
	needsInterpreter bool
}

var undecidedPlan = plan{evaluate: func([]byte) outcome { return outcomeUndecided }, needsInterpreter: true}

// buildLookup returns the plan of a test that is true for matches, false for the rest of domain, and otherwise an error.
func buildLookup(name string, domain, matches attributeindex.TermSet, evaluate predicate) plan {
	return plan{evaluate: evaluate, trueRows: attributeindex.SelectTerms(name, matches), falseRows: attributeindex.SelectTerms(name, domain.Xor(matches))}
}

func buildAnd(left, right plan) plan {
	return plan{
		evaluate:         buildLogicalOperator(outcomeFalse, left.evaluate, right.evaluate),
		trueRows:         attributeindex.Intersect(left.trueRows, right.trueRows),
		falseRows:        attributeindex.Union(left.falseRows, right.falseRows),
		needsInterpreter: left.needsInterpreter || right.needsInterpreter,
	}
}

func buildOr(left, right plan) plan {
	return plan{
		evaluate:         buildLogicalOperator(outcomeTrue, left.evaluate, right.evaluate),
		trueRows:         attributeindex.Union(left.trueRows, right.trueRows),
		falseRows:        attributeindex.Intersect(left.falseRows, right.falseRows),
		needsInterpreter: left.needsInterpreter || right.needsInterpreter,
	}
}

func buildNot(operand plan) plan {
	return plan{evaluate: buildNegation(operand.evaluate), trueRows: operand.falseRows, falseRows: operand.trueRows, needsInterpreter: operand.needsInterpreter}
}
