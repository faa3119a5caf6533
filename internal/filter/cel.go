package filter

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/interpreter"

	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

const (
	variableName = "attributes"
	// maxRowCost is in CEL cost units, which are about one per operation. It allows one pass over the longest list.
	maxRowCost = 200_000
	// maxRowMemory is in list elements, or tens of string bytes. It stops values that double in size at a constant cost.
	maxRowMemory        = 1 << 17
	maxRegexProgramSize = 2000
)

var errTooExpensive = fmt.Errorf("evaluation on one row exceeds the cost limit of %d or the memory limit of %d", maxRowCost, maxRowMemory)

var getEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	return cel.NewEnv(
		cel.Variable(variableName, cel.MapType(cel.StringType, cel.DynType)),
		cel.CrossTypeNumericComparisons(true),
		cel.RegexProgramSizeLimit(maxRegexProgramSize),
		cel.ASTValidators(cel.ValidateRegexLiterals(), cel.ValidateTimestampLiterals(), cel.ValidateDurationLiterals()),
	)
})

func compileProgram(expression string) (*cel.Ast, cel.Program, error) {
	environment, err := getEnvironment()
	if err != nil {
		return nil, nil, err
	}
	checked, issues := environment.Parse(expression)
	if checked != nil {
		if err := checkComplexity(checked.NativeRep()); err != nil {
			return nil, nil, err
		}
		checked, issues = environment.Check(checked)
	}
	if issues != nil && len(issues.Errors()) > 0 {
		first := issues.Errors()[0]
		return nil, nil, fmt.Errorf("line %d, column %d: %.300s", max(first.Location.Line(), 1), first.Location.Column()+1, first.Message)
	}
	if kind := checked.OutputType().Kind(); kind != types.BoolKind && kind != types.DynKind {
		return nil, nil, fmt.Errorf("result type is %s, expected bool", checked.OutputType())
	}
	if len(ast.MatchDescendants(ast.NavigateAST(checked.NativeRep()), isIntegerArithmeticOnAttribute)) > 0 {
		return nil, nil, errors.New("arithmetic on an attribute and an integer fails on every row, because numeric attributes are doubles; " +
			"write 2.0 for 2, or convert with int(attributes.name)")
	}
	// By default, a list of over 10,000 elements counts as infinitely large.
	sizes := types.NewSizeCalculator(types.SizeCalculatorMaxTraversal(maxRowMemory))
	program, err := environment.Program(checked,
		cel.CostLimit(maxRowCost), cel.MemoryTracking(types.MemoryTrackerSizeCalculator(sizes)), cel.MemoryLimit(maxRowMemory),
		cel.OptimizeRegex(interpreter.MatchesRegexOptimization))
	return checked, program, err
}

func isIntegerArithmeticOnAttribute(expression ast.NavigableExpr) bool {
	switch expression.AsCall().FunctionName() {
	case operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo:
		operands := expression.Children()
		return slices.ContainsFunc(operands, func(operand ast.NavigableExpr) bool { return operand.Type().Kind() == types.IntKind }) &&
			slices.ContainsFunc(operands, func(operand ast.NavigableExpr) bool {
				_, isAttribute := getAttributeName(operand)
				return isAttribute
			})
	default:
		return false
	}
}

func evaluateProgram(program cel.Program, encodedAttributes []byte) (bool, error) {
	object, err := attributes.Decode(encodedAttributes)
	if err != nil {
		return false, err
	}
	result, _, err := program.Eval(map[string]any{variableName: object.Values})
	if _, isOverLimit := errors.AsType[interpreter.EvalCancelledError](err); isOverLimit {
		return false, errTooExpensive
	}
	return result == types.True, nil
}
