package filter

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	_ "time/tzdata" // getHours("Europe/Berlin") must not depend on the zone files of a node.

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"
	exprpb "google.golang.org/genproto/googleapis/api/expr/v1alpha1"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

var getEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		cel.Variable(attributesVariable, cel.MapType(cel.StringType, cel.DynType)),
		cel.Variable(keyVariable, cel.StringType),
		cel.Function(hasPathFunction, cel.Overload(hasPathFunction, []*cel.Type{cel.DynType, cel.ListType(cel.StringType)}, cel.BoolType,
			cel.BinaryBinding(hasPath))),
		cel.Function(nestPathFunction, cel.Overload(nestPathFunction, []*cel.Type{cel.DynType, cel.ListType(cel.StringType)}, cel.DynType,
			cel.BinaryBinding(nestPath))),
		cel.Function(nestDeclaredPathFunction, cel.Overload(nestDeclaredPathFunction, []*cel.Type{cel.DynType, cel.ListType(cel.StringType), cel.IntType}, cel.DynType,
			cel.FunctionBinding(func(arguments ...ref.Val) ref.Val {
				return nestDeclaredPath(arguments[0], convertNames(arguments[1]), int(arguments[2].(types.Int)))
			}))),
		cel.Function(chargeFunction, cel.Overload(chargeFunction, []*cel.Type{cel.BoolType, cel.UintType}, cel.BoolType,
			cel.BinaryBinding(func(value, _ ref.Val) ref.Val { return value }))),
		cel.Function(iterableFunction, cel.Overload(iterableFunction, []*cel.Type{cel.TypeParamType("T")}, cel.TypeParamType("T"),
			cel.UnaryBinding(requireIterable))),
		cel.Function(eraseTypeFunction, cel.Overload(eraseTypeFunction, []*cel.Type{cel.DynType}, cel.DynType,
			cel.UnaryBinding(func(value ref.Val) ref.Val { return value }))),
		cel.Function(storedTextFunction, cel.Overload(storedTextFunction, []*cel.Type{cel.TypeParamType("T")}, cel.TypeParamType("T"),
			cel.UnaryBinding(getStoredText))),
		cel.CrossTypeNumericComparisons(true),
		cel.ASTValidators(cel.ValidateDurationLiterals()),
	)
})

var getConditionEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	environment, err := getEnvironment()
	if err != nil {
		return nil, err
	}
	return environment.Extend(cel.Variable(newVariable, cel.MapType(cel.StringType, cel.DynType)))
})

// program evaluates an expression in cel-go's interpreter, with the operators of operators.go.
type program struct {
	interpreter cel.Program
	readsKey    bool
	readsNew    bool
	declaresNew bool
	// These are set only in a ranking.
	readsDistance, readsTextScore bool
	// timestamps is nil unless the expression was inside declaredTimestampsFunction.
	timestamps timestampPaths
}

// compileProgram modifies parsed.
func compileProgram(parsed parsedExpression, options Options, timestamps timestampPaths) (*program, error) {
	constantSets, err := rewriteTree(parsed.tree)
	if err != nil {
		return nil, err
	}
	if err := checkComplexity(parsed.tree); err != nil {
		return nil, err
	}
	patterns, err := compilePatterns(parsed.tree)
	if err != nil {
		return nil, err
	}
	environment, err := getEnvironment()
	if options.DeclaresNew {
		environment, err = getConditionEnvironment()
	} else if options.IsRanking {
		environment, err = getRankingEnvironment()
	}
	if err != nil {
		return nil, err
	}
	if timestamps != nil {
		restoreStoredTexts(parsed.tree)
	}
	eraseTypes(parsed.tree, isMapSubscript)
	checked, err := checkTypes(environment, parsed, options.IsRanking)
	if err == nil && concatenatesDynamicList(checked.NativeRep()) {
		eraseTypes(parsed.tree, func(call ast.Expr) bool { return isListConcatenation(call, checked.NativeRep()) })
		checked, err = checkTypes(environment, parsed, options.IsRanking)
	}
	if err != nil {
		return nil, err
	}
	if len(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), storedValues{}.isIntegerArithmeticOnAttribute)) > 0 {
		return nil, errors.New("arithmetic on an attribute and an integer fails for every value up to 2^53, because those are doubles in arithmetic; " +
			"write 2.0 for 2, or convert with int(attributes.name)")
	}
	if options.IsRanking && len(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), isArithmeticOnIntegerDefault)) > 0 {
		return nil, errors.New("arithmetic on a choice between an attribute and an integer fails for the rows that take the integer; " +
			"write 0.0 for 0, or convert with double()")
	}
	replacer := operatorReplacer{checked: checked.NativeRep(), constantSets: constantSets, patterns: patterns}
	compiled := &program{
		declaresNew: options.DeclaresNew, timestamps: timestamps, readsKey: readsVariable(parsed.tree, keyVariable), readsNew: readsVariable(parsed.tree, newVariable),
		readsDistance: readsVariable(parsed.tree, distanceVariable), readsTextScore: readsVariable(parsed.tree, textScoreVariable),
	}
	compiled.interpreter, err = environment.Program(checked, append(buildLimitOptions(patterns), cel.CustomDecoratorV2(replacer.replaceOperator))...)
	return compiled, err
}

func concatenatesDynamicList(checked *ast.AST) bool {
	return len(ast.MatchDescendants(ast.NavigateAST(checked), func(call ast.NavigableExpr) bool {
		return isListConcatenation(call, checked) && slices.ContainsFunc(call.Children(), func(operand ast.NavigableExpr) bool { return operand.Type().Kind() == types.DynKind })
	})) > 0
}

func readsVariable(tree *ast.AST, name string) bool {
	return len(ast.MatchDescendants(ast.NavigateAST(tree), func(expression ast.NavigableExpr) bool { return getVariableName(expression) == name })) > 0
}

func checkTypes(environment *cel.Env, parsed parsedExpression, isRanking bool) (*cel.Ast, error) {
	// A cel.Ast can be built only from the protobuf form.
	message, err := ast.ToProto(parsed.tree)
	if err != nil {
		return nil, err
	}
	checked, issues := environment.Check(cel.ParsedExprToAstWithSource(&exprpb.ParsedExpr{Expr: message.Expr, SourceInfo: message.SourceInfo}, parsed.source))
	if err := describeFirstIssue(parsed.source, issues.Errors()); err != nil {
		return nil, err
	}
	switch kind := checked.OutputType().Kind(); {
	case kind == types.DynKind:
	case isRanking && !slices.Contains(numberKinds, kind):
		return nil, fmt.Errorf("result type is %s, expected a number", checked.OutputType())
	case !isRanking && kind != types.BoolKind:
		return nil, fmt.Errorf("result type is %s, expected bool", checked.OutputType())
	}
	return checked, nil
}

var arithmeticOperators = []string{operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo, operators.Negate}

// storedValues caches the results of mayHoldStoredValue by expression ID, because many variables can lead to one range of a loop.
type storedValues map[int64]bool

func (s storedValues) isIntegerArithmeticOnAttribute(expression ast.NavigableExpr) bool {
	function := expression.AsCall().FunctionName()
	isInteger := func(operand ast.NavigableExpr) bool {
		return operand.Type().Kind() == types.IntKind || operand.Type().Kind() == types.UintKind
	}
	return slices.Contains(arithmeticOperators, function) && (function == operators.Modulo || slices.ContainsFunc(expression.Children(), isInteger)) &&
		slices.ContainsFunc(expression.Children(), s.mayHoldStoredValue)
}

// mayHoldStoredValue reports whether an attribute can reach the value of expression, or a member of it, without a conversion to a static type.
func (s storedValues) mayHoldStoredValue(expression ast.NavigableExpr) bool {
	function := expression.AsCall().FunctionName()
	// The element type of a concatenation may be that of only one operand.
	isConcatenation := function == operators.Add && expression.Type().Kind() == types.ListKind
	if isStored, isKnown := s[expression.ID()]; isKnown || !isConcatenation && !mayHoldDynamicValue(expression.Type()) {
		return isStored
	}
	sources := expression.Children()
	switch {
	case function == operators.Index:
		sources = sources[:1]
	case function == operators.Conditional:
		sources = sources[1:]
	case expression.Kind() == ast.ComprehensionKind:
		sources = slices.DeleteFunc(sources, func(part ast.NavigableExpr) bool { return part.ID() != expression.AsComprehension().LoopStep().ID() })
	case expression.Kind() == ast.IdentKind:
		container := findLoopRange(expression)
		if container == nil {
			return getVariableName(expression) == attributesVariable || getVariableName(expression) == newVariable
		}
		sources = []ast.NavigableExpr{container}
	}
	s[expression.ID()] = slices.ContainsFunc(sources, s.mayHoldStoredValue)
	return s[expression.ID()]
}

// findLoopRange returns the container whose members variable takes, or nil if no loop declares variable.
func findLoopRange(variable ast.NavigableExpr) ast.NavigableExpr {
	child := variable
	for parent, exists := child.Parent(); exists; parent, exists = child.Parent() {
		if loop := parent.AsComprehension(); parent.Kind() == ast.ComprehensionKind && loop.IterVar() == variable.AsIdent() && loop.IterRange().ID() != child.ID() {
			return parent.Children()[0]
		}
		child = parent
	}
	return nil
}

func mayHoldDynamicValue(valueType *types.Type) bool {
	return valueType.Kind() == types.DynKind || slices.ContainsFunc(valueType.Parameters(), mayHoldDynamicValue)
}

func requireIterable(value ref.Val) ref.Val {
	if _, isIterable := value.(traits.Iterable); !isIterable {
		return types.NoSuchOverloadErr()
	}
	return value
}

func (p *program) evaluate(key, encodedAttributes, newAttributes []byte) (bool, error) {
	variables := map[string]any{}
	if p.declaresNew {
		variables[newVariable] = p.timestamps.convertObject(attributes.GetRoot(newAttributes), "")
	}
	result, err := p.computeValue(variables, key, encodedAttributes)
	return result == types.True, err
}

// computeValue adds the key and the attributes to variables. It fails only if a limit is exceeded.
func (p *program) computeValue(variables map[string]any, key, encodedAttributes []byte) (ref.Val, error) {
	variables[keyVariable], variables[attributesVariable] = types.String(key), p.timestamps.convertObject(attributes.GetRoot(encodedAttributes), "")
	result, _, err := p.interpreter.Eval(variables)
	if cancellation, isOverLimit := errors.AsType[interpreter.EvalCancelledError](err); isOverLimit {
		if cancellation.Cause == interpreter.MemoryLimitExceeded {
			return nil, errMemoryLimit
		}
		return nil, errCostLimit
	}
	return result, nil
}

func convertToCEL(value attributes.Value) ref.Val {
	switch value.Kind {
	case attributes.KindString:
		return types.String(value.Bytes())
	case attributes.KindDouble:
		return types.Double(value.Number().Rounded)
	case attributes.KindBool:
		return types.Bool(value.Bool())
	case attributes.KindInt64:
		return types.Int(value.Uint64())
	case attributes.KindUint64:
		return types.Uint(value.Uint64())
	case attributes.KindNull:
		return types.NullValue
	case attributes.KindStringList, attributes.KindList:
		var elements []ref.Val
		for element := range value.Members() {
			elements = append(elements, convertToCEL(element))
		}
		return types.NewRefValList(types.DefaultTypeAdapter, elements)
	default:
		fields := map[string]ref.Val{}
		for name, field := range value.Fields() {
			fields[string(name)] = convertToCEL(field)
		}
		return types.NewMap(types.DefaultTypeAdapter, fields)
	}
}
