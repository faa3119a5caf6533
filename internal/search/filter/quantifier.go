package filter

import (
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// memberName stands for a loop's variable as if it were an attribute. It is not UTF-8, so no expression holds it.
	memberName = "\xfd"
	// maxMemberTestCount bounds the direct tests of all loops, because each runs on every element of a list.
	maxMemberTestCount = 16
	// maxExpandedCount bounds the constants of a loop that become separate tests or index lookups.
	maxExpandedCount = 256
)

// quantifier is container.exists(variable, predicate) or container.all(variable, predicate).
type quantifier struct {
	container, predicate ast.Expr
	variable             string
	// deciding is the outcome of one member that decides the loop: true for exists, and false for all.
	deciding outcome
}

// getQuantifier recognizes the expansions of the two macros, whose steps are result || predicate and result && predicate.
func getQuantifier(expression ast.Expr) (q quantifier, isQuantifier bool) {
	if expression.Kind() != ast.ComprehensionKind {
		return q, false
	}
	loop := expression.AsComprehension()
	step := loop.LoopStep().AsCall()
	if function := step.FunctionName(); function != operators.LogicalOr && function != operators.LogicalAnd || len(step.Args()) != 2 {
		return q, false
	}
	return quantifier{loop.IterRange(), step.Args()[1], loop.IterVar(), convertBool(step.FunctionName() == operators.LogicalOr)}, true
}

// buildQuantifierPlan returns a plan without evaluate if the loop needs cel-go.
func (p *planner) buildQuantifierPlan(q quantifier, expected outcome) plan {
	if operands := q.expandConstants(); operands != nil && p.testCount+len(operands) <= maxExpandedCount {
		return p.buildLogicalPlan(operands, q.deciding, expected)
	}
	path := getAttributePath(q.container)
	if path == nil {
		return plan{}
	}
	// A member with the deciding outcome is enough for that outcome. The other one needs all members to have it.
	members, needsOneMember := memberPlanner{testCount: p.memberTestCount}, expected == q.deciding
	predicate := q.renameVariable()
	hasOutcome := members.buildPredicate(predicate, expected)
	if hasOutcome == nil {
		return plan{}
	}
	p.testCount, p.memberTestCount = p.testCount+1, members.testCount
	forms, selector := newStoredPath(path), p.selectStoredForms(operand{path: path}, func(columnName string) *termquery.Selector {
		return selectByMembers(columnName, predicate, q.deciding, needsOneMember)
	})
	return plan{selector: selector, evaluate: func(_, encodedAttributes []byte) outcome {
		container, exists := forms.lookupValue(encodedAttributes)
		if !exists || !container.IsContainer() {
			return outcomeFalse
		}
		for member := range container.Members() {
			if hasOutcome(member) == needsOneMember {
				return convertBool(needsOneMember)
			}
		}
		return convertBool(!needsOneMember)
	}}
}

// expandConstants returns a in attributes.list, b in attributes.list for [a, b].exists(t, t in attributes.list), or nil.
func (q quantifier) expandConstants() (operands []ast.Expr) {
	call := q.predicate.AsCall()
	if call.FunctionName() != operators.In || call.Args()[0].AsIdent() != q.variable || q.variable == attributesVariable || getAttributePath(call.Args()[1]) == nil {
		return nil
	}
	for _, element := range q.container.AsList().Elements() {
		if getConstant(element).kind == kindNone {
			return nil
		}
		operands = append(operands, ast.NewExprFactory().NewCall(0, operators.In, element, call.Args()[1]))
	}
	return operands
}

// renameVariable returns a copy of the predicate in which the attribute memberName replaces the variable.
func (q quantifier) renameVariable() ast.Expr {
	factory := ast.NewExprFactory()
	renamed := factory.CopyExpr(q.predicate)
	ast.PostOrderVisit(renamed, ast.NewExprVisitor(func(expression ast.Expr) {
		if expression.AsIdent() == q.variable {
			expression.SetKindCase(factory.NewSelect(0, factory.NewIdent(0, attributesVariable), memberName))
		}
	}))
	return renamed
}

// memberPlanner builds the direct form of a predicate that reads only its loop's variable.
type memberPlanner struct{ testCount int }

// buildPredicate returns whether a member has the expected outcome, or nil if that needs cel-go.
func (p *memberPlanner) buildPredicate(expression ast.Expr, expected outcome) func(attributes.Value) bool {
	test, call := valueTest{}, expression.AsCall()
	switch m, isMembership := getMergedMembership(expression); {
	case isMembership:
		test = m.buildTest()
	case call.FunctionName() == operators.LogicalNot:
		return p.buildPredicate(call.Args()[0], expected.negateIf(true))
	case call.FunctionName() == operators.LogicalAnd || call.FunctionName() == operators.LogicalOr:
		return p.buildLogicalPredicate(call.Args(), expected, expected == convertBool(call.FunctionName() == operators.LogicalOr))
	default:
		test = buildTest(expression)
	}
	path := test.operand.path
	if p.testCount++; test.evaluate == nil || test.isFalseIfAbsent || len(path) == 0 || path[0] != memberName || p.testCount > maxMemberTestCount {
		return nil
	}
	evaluate, expected := test.evaluate, expected.negateIf(test.isNegated)
	return func(value attributes.Value) (exists bool) {
		for _, name := range path[1:] {
			if value, exists = value.GetField(name); !exists {
				return false
			}
		}
		return evaluate(value) == expected
	}
}

func (p *memberPlanner) buildLogicalPredicate(operands []ast.Expr, expected outcome, isUnion bool) func(attributes.Value) bool {
	var predicates []func(attributes.Value) bool
	for _, operand := range operands {
		predicate := p.buildPredicate(operand, expected)
		if predicate == nil {
			return nil
		}
		predicates = append(predicates, predicate)
	}
	return func(value attributes.Value) bool {
		for _, predicate := range predicates {
			if predicate(value) == isUnion {
				return isUnion
			}
		}
		return !isUnion
	}
}

// getMergedMembership is getMembership, and also recognizes a whole a == 1 || a == 2 || ... or a != 1 && a != 2 && ...
func getMergedMembership(expression ast.Expr) (_ membership, isMembership bool) {
	if call := expression.AsCall(); call.FunctionName() == operators.LogicalOr || call.FunctionName() == operators.LogicalAnd {
		merged, operandCount := mergeMemberships(call.Args(), call.FunctionName() == operators.LogicalAnd)
		return merged, operandCount == len(call.Args())
	}
	return getMembership(expression)
}

// selectByMembers returns a selector of the containers in columnName in which one member, or none, gives predicate the
// deciding outcome. It is nil unless those members are a list of constants.
func selectByMembers(columnName string, predicate ast.Expr, deciding outcome, needsOneMember bool) (selector *termquery.Selector) {
	for predicate.AsCall().FunctionName() == operators.LogicalNot {
		predicate, deciding = predicate.AsCall().Args()[0], deciding.negateIf(true)
	}
	m, isMembership := getMergedMembership(predicate)
	if !isMembership || len(m.operand.path) != 1 || m.operand.isTimestamp || deciding.negateIf(m.isNegated) != outcomeTrue || len(m.constants) > maxExpandedCount {
		return nil
	}
	for index := range m.constants {
		terms, combine := termquery.NewTermSet(termquery.EncodeElement(m.constants[index].getTerm())), termquery.Union
		if !needsOneMember {
			terms, combine = termquery.AllContainers.Xor(terms), termquery.Intersect
		}
		if lookup := termquery.SelectTerms(columnName, terms); index == 0 {
			selector = lookup
		} else {
			selector = combine(selector, lookup)
		}
	}
	return selector
}
