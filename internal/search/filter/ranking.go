package filter

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	distanceVariable  = "distance"
	textScoreVariable = "text_score"
	powFunction       = "pow"
)

// FailedScore is the score of a row for which a ranking yields an error, NaN or no number. Every other score is finite.
var FailedScore = math.Inf(-1)

// unaryFunctions and powFunction are the functions that only a ranking has. They take numbers of any type, and return a double.
var unaryFunctions = map[string]func(float64) float64{"log": math.Log, "exp": math.Exp, "sqrt": math.Sqrt}

var numberKinds = []types.Kind{types.DoubleKind, types.IntKind, types.UintKind}

var getRankingEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	environment, err := getEnvironment()
	if err != nil {
		return nil, err
	}
	options := []cel.EnvOption{cel.Variable(distanceVariable, cel.DoubleType), cel.Variable(textScoreVariable, cel.DoubleType)}
	numberTypes := []*cel.Type{cel.DoubleType, cel.IntType, cel.UintType}
	for _, first := range numberTypes {
		for name, function := range unaryFunctions {
			options = append(options, cel.Function(name, cel.Overload(fmt.Sprint(name, "_", first), []*cel.Type{first}, cel.DoubleType,
				cel.UnaryBinding(func(value ref.Val) ref.Val { return types.Double(function(convertToFloat(value))) }))))
		}
		for _, second := range numberTypes {
			options = append(options, cel.Function(powFunction, cel.Overload(fmt.Sprint(powFunction, "_", first, "_", second), []*cel.Type{first, second}, cel.DoubleType,
				cel.BinaryBinding(func(base, exponent ref.Val) ref.Val {
					return types.Double(math.Pow(convertToFloat(base), convertToFloat(exponent)))
				}))))
		}
	}
	return environment.Extend(options...)
})

// convertToFloat returns NaN unless value is a number.
func convertToFloat(value ref.Val) float64 {
	switch number := value.(type) {
	case types.Double:
		return float64(number)
	case types.Int:
		return float64(number)
	case types.Uint:
		return float64(number)
	default:
		return math.NaN()
	}
}

// RankedRow is the input of a ranking.
type RankedRow struct {
	Key, Attributes     []byte
	Distance, TextScore float64
}

// ReadsDistance reports whether ComputeScore needs RankedRow.Distance.
func (f *Filter) ReadsDistance() bool { return f.program.readsDistance }

// ReadsTextScore reports whether ComputeScore needs RankedRow.TextScore.
func (f *Filter) ReadsTextScore() bool { return f.program.readsTextScore }

// compileRanking modifies parsed. cel-go checks the types of every ranking, also if it evaluates none of the rows.
func (c *compilation) compileRanking(ctx context.Context, expression string, parsed parsedExpression, timestamps timestampPaths) (_ *Filter, err error) {
	if err := c.acquirePermit(ctx, selectInterpretedQueue(len(expression)), len(expression)); err != nil {
		return nil, err
	}
	p := planner{columnNames: map[string]string{}}
	compiled := &Filter{expression: expression, formula: p.buildFormula(parsed.tree.Expr()), readNames: listReadNames(parsed.tree)}
	compiled.program, err = compileProgram(parsed, c.Options, timestamps)
	return compiled, err
}

// isArithmeticOnIntegerDefault finds text_score + (has(attributes.a) ? attributes.a : 0). Its types pass the check, but CEL does not
// add an integer to a double, so every row without the attribute would rank last.
func isArithmeticOnIntegerDefault(expression ast.NavigableExpr) bool {
	return slices.Contains(arithmeticOperators, expression.AsCall().FunctionName()) && slices.ContainsFunc(expression.Children(), func(operand ast.NavigableExpr) bool {
		return hasIntegerBranch(operand) && storedValues{}.mayHoldStoredValue(operand)
	})
}

func hasIntegerBranch(expression ast.NavigableExpr) bool {
	return expression.AsCall().FunctionName() == operators.Conditional && slices.ContainsFunc(expression.Children()[1:], func(branch ast.NavigableExpr) bool {
		return branch.Type().Kind() == types.IntKind || branch.Type().Kind() == types.UintKind || hasIntegerBranch(branch)
	})
}

// listReadNames returns the ascending dotted names of every path into the attributes, and of its parents. It returns nil if tree
// can read an attribute in another way, or has too many paths for a selection to pay off.
func listReadNames(tree *ast.AST) []string {
	const maxNameCount = 64
	names, indirectUseCount := []string{}, 0
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(expression ast.Expr) {
		root, path := splitPath(expression)
		if expression.AsSelect().IsTestOnly() {
			root, path, _ = getPresenceTest(expression)
		}
		if getVariableName(root) != attributesVariable {
			return
		}
		// The variable itself has no path, and exactly one path of one name encloses it if its use is direct.
		if len(path) == 0 {
			indirectUseCount++
			return
		} else if len(path) == 1 {
			indirectUseCount--
		}
		names = append(names, strings.Join(path, "."))
	}))
	slices.Sort(names)
	// A name that markDeclaredNames has marked is not UTF-8.
	if names = slices.Compact(names); indirectUseCount > 0 || len(names) > maxNameCount || !utf8.ValidString(strings.Join(names, "")) {
		return nil
	}
	return names
}

// ComputeScore evaluates an expression that was compiled with Options.IsRanking. An infinite result becomes the largest
// finite number of its sign. It fails only if the result is undetermined, as when the cost limit is exceeded.
func (f *Filter) ComputeScore(row *RankedRow) (float64, error) {
	score, result := f.formula(row)
	if result == outcomeUndecided {
		encoded := row.Attributes
		if f.readNames != nil {
			// cel-go converts all attributes that it is given, such as long lists of keywords.
			encoded = attributes.AppendSelected(nil, encoded, f.readNames)
		}
		value, err := f.program.computeValue(map[string]any{distanceVariable: types.Double(row.Distance), textScoreVariable: types.Double(row.TextScore)}, row.Key, encoded)
		if err != nil {
			return 0, err
		}
		score = convertToFloat(value)
	}
	if result == outcomeError || math.IsNaN(score) {
		return FailedScore, nil
	}
	// Adding zero turns -0 into 0.
	return min(max(score, -math.MaxFloat64), math.MaxFloat64) + 0, nil
}

// formula computes a subexpression of a ranking without cel-go, which converts all attributes of a row first. The number
// is valid with outcomeTrue, and is then the double that cel-go would return.
type formula func(*RankedRow) (float64, outcome)

func leaveUndecided(*RankedRow) (float64, outcome) { return 0, outcomeUndecided }

var binaryOperators = map[string]func(left, right float64) float64{
	operators.Add:      func(left, right float64) float64 { return left + right },
	operators.Subtract: func(left, right float64) float64 { return left - right },
	operators.Multiply: func(left, right float64) float64 { return left * right },
	operators.Divide:   func(left, right float64) float64 { return left / right },
}

// buildFormula takes an expression that has not been type-checked. It covers arithmetic on doubles, and conditions of direct tests.
func (p *planner) buildFormula(expression ast.Expr) formula {
	call := expression.AsCall()
	name, arguments := call.FunctionName(), call.Args()
	if path := getAttributePath(expression); len(path) > 0 {
		return buildAttributeFormula(newStoredPath(path))
	}
	switch literal, isDouble := expression.AsLiteral().(types.Double); {
	case isDouble:
		return func(*RankedRow) (float64, outcome) { return float64(literal), outcomeTrue }
	case expression.AsIdent() == distanceVariable:
		return func(row *RankedRow) (float64, outcome) { return row.Distance, outcomeTrue }
	case expression.AsIdent() == textScoreVariable:
		return func(row *RankedRow) (float64, outcome) { return row.TextScore, outcomeTrue }
	case call.IsMemberFunction():
	case name == operators.Conditional:
		return p.buildConditionalFormula(arguments[0], p.buildFormula(arguments[1]), p.buildFormula(arguments[2]))
	case name == operators.Negate:
		return applyUnary(func(value float64) float64 { return -value }, p.buildFormula(arguments[0]))
	case unaryFunctions[name] != nil && len(arguments) == 1:
		return applyUnary(unaryFunctions[name], p.buildArgumentFormula(arguments[0]))
	case name == powFunction && len(arguments) == 2:
		return applyBinary(math.Pow, p.buildArgumentFormula(arguments[0]), p.buildArgumentFormula(arguments[1]))
	case binaryOperators[name] != nil && len(arguments) == 2:
		return applyBinary(binaryOperators[name], p.buildFormula(arguments[0]), p.buildFormula(arguments[1]))
	}
	return leaveUndecided
}

// buildArgumentFormula is buildFormula for the argument of a function that also takes an integer.
func (p *planner) buildArgumentFormula(expression ast.Expr) formula {
	if literal, isInteger := expression.AsLiteral().(types.Int); isInteger {
		return func(*RankedRow) (float64, outcome) { return float64(literal), outcomeTrue }
	}
	return p.buildFormula(expression)
}

func buildAttributeFormula(path storedPath) formula {
	return func(row *RankedRow) (float64, outcome) {
		switch value, exists := path.lookupValue(row.Attributes); {
		case !exists:
			return 0, outcomeError
		case value.Kind == attributes.KindDouble:
			return value.Number().Rounded, outcomeTrue
		default:
			return 0, outcomeUndecided
		}
	}
}

func (p *planner) buildConditionalFormula(condition ast.Expr, ifTrue, ifFalse formula) formula {
	isTrue, isFalse := p.buildPlan(condition, outcomeTrue).evaluate, p.buildPlan(condition, outcomeFalse).evaluate
	if p.testCount > maxTestCount {
		// A plan omits the tests beyond its limit.
		return leaveUndecided
	}
	return func(row *RankedRow) (float64, outcome) {
		switch {
		case isTrue(row.Key, row.Attributes) == outcomeTrue:
			return ifTrue(row)
		case isFalse(row.Key, row.Attributes) == outcomeTrue:
			return ifFalse(row)
		default:
			return 0, outcomeUndecided
		}
	}
}

func applyUnary(function func(float64) float64, argument formula) formula {
	return func(row *RankedRow) (float64, outcome) {
		value, result := argument(row)
		return function(value), result
	}
}

func applyBinary(function func(left, right float64) float64, left, right formula) formula {
	return func(row *RankedRow) (float64, outcome) {
		leftValue, result := left(row)
		if result != outcomeTrue {
			return 0, result
		}
		rightValue, result := right(row)
		return function(leftValue, rightValue), result
	}
}

// inferRankingCallType checks a call of one of the functions of a ranking against the declarations.
func (c *declarationChecker) inferRankingCallType(function string, arguments []typedValue) typedValue {
	for _, argument := range arguments {
		if argument.kind != types.UnspecifiedKind && !slices.Contains(numberKinds, argument.kind) {
			return c.reportMissingOverload(function, arguments)
		}
	}
	return newComputedValue(types.DoubleKind)
}
