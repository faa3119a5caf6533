package filter

import (
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/parser"
)

// An expression cannot contain these function names.
const (
	hasPathFunction = "@has_path"
	// nestPathFunction is nestPath.
	nestPathFunction = "@nest_path"
	// nestDeclaredPathFunction is nestDeclaredPath.
	nestDeclaredPathFunction = "@nest_declared_path"
	// chargeFunction returns its first argument, and costs its second.
	chargeFunction = "@charge"
	// iterableFunction is requireIterable.
	iterableFunction = "@iterable"
	// eraseTypeFunction is dyn() without a cost.
	eraseTypeFunction = "@erase_type"
	// storedTextFunction is getStoredText, without a cost.
	storedTextFunction = "@stored_text"
)

// maxFreeLiteralCount is the number of literals that the cost of a loop iteration already covers.
const maxFreeLiteralCount = 8

// treeRewriter prepares a parsed expression for the type checker and the interpreter.
type treeRewriter struct {
	ast.ExprFactory
	lastID int64
	// constantSets holds the right operand of each `in` whose list is constant, by the ID of the call.
	constantSets map[int64]*constantSet
	err          error
}

func rewriteTree(tree *ast.AST) (constantSets map[int64]*constantSet, err error) {
	r := treeRewriter{ExprFactory: ast.NewExprFactory(), lastID: ast.MaxID(tree), constantSets: map[int64]*constantSet{}}
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(r.rewriteNode))
	ast.PreOrderVisit(tree.Expr(), ast.NewExprVisitor(r.rewritePath))
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(r.unmarkDeclaredName))
	return r.constantSets, r.err
}

// eraseTypes puts each call that isAffected selects inside eraseTypeFunction. From a dyn operand, cel-go's checker can infer a type that
// the stored value lacks, and then selects overloads that fail on it.
func eraseTypes(tree *ast.AST, isAffected func(call ast.Expr) bool) {
	r := treeRewriter{ExprFactory: ast.NewExprFactory(), lastID: ast.MaxID(tree)}
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(expression ast.Expr) {
		if expression.Kind() == ast.CallKind && isAffected(expression) {
			r.wrapInCall(expression, eraseTypeFunction)
		}
	}))
}

// isMapSubscript reports whether call can only index a map. On a dyn operand, its type would be that of the first overload that takes it.
func isMapSubscript(call ast.Expr) bool {
	if call.AsCall().FunctionName() != operators.Index {
		return false
	}
	container, subscript := call.AsCall().Args()[0], call.AsCall().Args()[1]
	_, isListIndex := subscript.AsLiteral().(types.Int)
	return !isListIndex && !isLiteralContainer(container) && getVariableName(container) != attributesVariable
}

// isListConcatenation excludes the steps of loops. With a dyn operand, call would have the element type of the other.
func isListConcatenation(call ast.Expr, checked *ast.AST) bool {
	return call.AsCall().FunctionName() == operators.Add && checked.GetType(call.ID()).Kind() == types.ListKind &&
		call.AsCall().Args()[0].AsIdent() != parser.HiddenAccumulatorName
}

// wrapInCall replaces expression with function(expression).
func (r *treeRewriter) wrapInCall(expression ast.Expr, function string) {
	original := r.NewUnspecifiedExpr(r.allocateID())
	original.SetKindCase(expression)
	expression.SetKindCase(r.NewCall(expression.ID(), function, original))
}

func (r *treeRewriter) allocateID() int64 {
	r.lastID++
	return r.lastID
}

func (r *treeRewriter) rewriteNode(expression ast.Expr) {
	if root, path, isNegated := getPresenceTest(expression); path != nil {
		if len(path) > 1 || expression.Kind() != ast.SelectKind {
			expression.SetKindCase(r.buildPresenceTest(root, path, isNegated))
		}
		return
	}
	if expression.Kind() == ast.ComprehensionKind {
		r.chargeForLiterals(expression.AsComprehension())
		r.guardLoopRange(expression.AsComprehension().IterRange())
	}
	// In CEL, .matches is another name of the global function matches.
	if name, hasDot := strings.CutPrefix(expression.AsCall().FunctionName(), "."); hasDot {
		expression.SetKindCase(r.NewCall(expression.ID(), name, expression.AsCall().Args()...))
	}
	r.checkTimestampLiteral(expression)
	switch function, arguments := expression.AsCall().FunctionName(), expression.AsCall().Args(); function {
	case operators.Equals, operators.NotEquals, operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		r.convertTimeLiterals(arguments[0], arguments[1:])
		r.convertTimeLiterals(arguments[1], arguments[:1])
	case operators.In:
		if arguments[1].Kind() == ast.ListKind {
			r.convertTimeLiterals(arguments[0], arguments[1].AsList().Elements())
			r.extractConstantSet(expression.ID(), arguments[1])
		}
	}
}

// guardLoopRange makes a loop over the empty string an error, as over any other string. cel-go takes it for an empty list.
func (r *treeRewriter) guardLoopRange(container ast.Expr) {
	if !isLiteralContainer(container) && container.Kind() != ast.ComprehensionKind {
		r.wrapInCall(container, iterableFunction)
	}
}

// chargeForLiterals makes each iteration of loop incur a cost for the literals in its body, which are free in cel-go's cost model.
func (r *treeRewriter) chargeForLiterals(loop ast.ComprehensionExpr) {
	literalCount := 0
	ast.PostOrderVisit(loop.LoopStep(), ast.NewExprVisitor(func(expression ast.Expr) {
		if expression.Kind() == ast.LiteralKind {
			literalCount++
		}
	}))
	if condition := loop.LoopCondition(); literalCount > maxFreeLiteralCount {
		original := r.CopyExpr(condition)
		original.RenumberIDs(func(int64) int64 { return r.allocateID() })
		condition.SetKindCase(r.NewCall(condition.ID(), chargeFunction, original, r.NewLiteral(r.allocateID(), types.Uint(literalCount))))
	}
}

func (r *treeRewriter) rewritePath(expression ast.Expr) { r.wrapPathRoot(splitPath(expression)) }

// wrapPathRoot makes a path into the attributes also find a dotted name, as attributes.Lookup does.
func (r *treeRewriter) wrapPathRoot(root ast.Expr, path []string) {
	if name := getVariableName(root); len(path) > 1 && (name == attributesVariable || name == newVariable) {
		function, arguments := nestPathFunction, []ast.Expr{r.NewIdent(r.allocateID(), root.AsIdent()), r.buildNameList(path)}
		if index := findDeclaredName(path); index >= 0 {
			function, arguments = nestDeclaredPathFunction, append(arguments, r.NewLiteral(r.allocateID(), types.Int(index)))
		}
		root.SetKindCase(r.NewCall(root.ID(), function, arguments...))
	}
}

// unmarkDeclaredName must follow rewritePath. The type checker accepts only UTF-8.
func (r *treeRewriter) unmarkDeclaredName(expression ast.Expr) {
	text, _ := expression.AsLiteral().(types.String)
	if name, isMarked := strings.CutPrefix(string(text), declaredNamePrefix); isMarked {
		expression.SetKindCase(r.NewLiteral(expression.ID(), types.String(name)))
	}
}

func (r *treeRewriter) buildNameList(path []string) ast.Expr {
	names := make([]ast.Expr, len(path))
	for index, name := range path {
		names[index] = r.NewLiteral(r.allocateID(), types.String(name))
	}
	return r.NewList(r.allocateID(), names, nil)
}

// buildPresenceTest makes a path absent if its parent is. In standard CEL, that is an error.
func (r *treeRewriter) buildPresenceTest(root ast.Expr, path []string, isNegated bool) ast.Expr {
	r.wrapPathRoot(root, path)
	test := r.NewCall(r.allocateID(), hasPathFunction, root, r.buildNameList(path))
	if isNegated {
		return r.NewCall(r.allocateID(), operators.LogicalNot, test)
	}
	return test
}

func (r *treeRewriter) checkTimestampLiteral(expression ast.Expr) {
	if argument := getTimestampArgument(expression); argument != nil && argument.Kind() == ast.LiteralKind && r.err == nil &&
		types.IsError(convertToTimestamp(argument.AsLiteral())) {
		r.err = fmt.Errorf("invalid timestamp %.64q, expected an ISO 8601 date or time such as 2026-01-31 or 2026-01-31T12:00:00Z", fmt.Sprint(argument.AsLiteral()))
	}
}

// convertTimeLiterals makes timestamps of the string literals among operands, if other is a timestamp().
func (r *treeRewriter) convertTimeLiterals(other ast.Expr, operands []ast.Expr) {
	for _, operand := range operands {
		if getTimestampArgument(other) != nil && isStringLiteral(operand) {
			operand.SetKindCase(r.NewCall(operand.ID(), overloads.TypeConvertTimestamp, r.NewLiteral(r.allocateID(), operand.AsLiteral())))
			r.checkTimestampLiteral(operand)
		}
	}
}

// extractConstantSet leaves in a constant list one element of each type, which is all that the type checker needs.
func (r *treeRewriter) extractConstantSet(callID int64, list ast.Expr) {
	elements := list.AsList().Elements()
	constants := make([]constant, len(elements))
	var samples []ast.Expr
	for index, element := range elements {
		if constants[index] = getConstant(element); constants[index].kind == kindNone {
			return
		}
		if !slices.ContainsFunc(samples, func(sample ast.Expr) bool { return hasSameType(sample, element) }) {
			samples = append(samples, element)
		}
	}
	r.constantSets[callID] = newConstantSet(constants)
	list.SetKindCase(r.NewList(list.ID(), samples, nil))
}

// hasSameType compares two constants, of which only a timestamp is not a literal.
func hasSameType(left, right ast.Expr) bool {
	return left.Kind() == right.Kind() && (left.Kind() != ast.LiteralKind || left.AsLiteral().Type() == right.AsLiteral().Type())
}
