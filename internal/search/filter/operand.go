package filter

import (
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	attributesVariable = "attributes"
	keyVariable        = "key"
	newVariable        = "new"
)

// getVariableName returns the empty string unless expression is an identifier. In CEL, .key is another name of the global key.
func getVariableName(expression ast.Expr) string {
	return strings.TrimPrefix(expression.AsIdent(), ".")
}

// operand is the key or an attribute, as a direct test reads it.
type operand struct {
	// path is nil for the key.
	path []string
	// isTimestamp is set for an operand inside timestamp().
	isTimestamp bool
}

func (o operand) isKey() bool { return o.path == nil }

func (o operand) getColumnName() string {
	if o.isKey() {
		return termquery.KeyColumnName
	}
	return termquery.GetColumnName(o.path)
}

// convertConstant returns c as it compares with o. isValid is false if the comparison is a type error.
func (o operand) convertConstant(c constant) (converted constant, isValid bool) {
	switch {
	case o.isTimestamp:
		return constant{kind: kindTimestamp, instant: c.instant, isTime: true}, c.isTime
	case o.isKey():
		return c, c.kind == kindString
	default:
		return c, c.kind != kindNone
	}
}

// getOperand recognizes key and attributes.name, and each inside timestamp().
func getOperand(expression ast.Expr) (o operand, isOperand bool) {
	if argument := getTimestampArgument(expression); argument != nil {
		expression, o.isTimestamp = argument, true
	}
	if expression.AsIdent() == keyVariable {
		return o, true
	}
	o.path = getAttributePath(expression)
	return o, o.path != nil
}

// getAttributePath recognizes attributes.camera.make and attributes["camera"]["make"], and otherwise returns nil.
func getAttributePath(expression ast.Expr) []string {
	if root, path := splitPath(expression); root.AsIdent() == attributesVariable {
		return path
	}
	return nil
}

// splitPath returns the constant names that expression selects, and the expression that it selects them from.
func splitPath(expression ast.Expr) (root ast.Expr, path []string) {
	for {
		if selection := expression.AsSelect(); expression.Kind() == ast.SelectKind && !selection.IsTestOnly() {
			expression, path = selection.Operand(), append(path, selection.FieldName())
		} else if call := expression.AsCall(); call.FunctionName() == operators.Index && isStringLiteral(call.Args()[1]) {
			expression, path = call.Args()[0], append(path, string(call.Args()[1].AsLiteral().(types.String)))
		} else {
			slices.Reverse(path)
			return expression, path
		}
	}
}

// getPresenceTest recognizes has(root.path) and root.path != null, and root.path == null as their negation.
// path is nil for any other expression.
func getPresenceTest(expression ast.Expr) (root ast.Expr, path []string, isNegated bool) {
	if selection := expression.AsSelect(); selection.IsTestOnly() {
		root, path = splitPath(selection.Operand())
		return root, append(path, selection.FieldName()), false
	}
	call := expression.AsCall()
	if function := call.FunctionName(); function == operators.Equals || function == operators.NotEquals {
		for index, argument := range call.Args() {
			if _, isNull := argument.AsLiteral().(types.Null); isNull {
				root, path = splitPath(call.Args()[1-index])
				return root, path, function == operators.Equals
			}
		}
	}
	return nil, nil, false
}

// getTimestampArgument returns x for timestamp(x), and otherwise nil.
func getTimestampArgument(expression ast.Expr) ast.Expr {
	if call := expression.AsCall(); call.FunctionName() == overloads.TypeConvertTimestamp && !call.IsMemberFunction() && len(call.Args()) == 1 {
		return call.Args()[0]
	}
	return nil
}

func isStringLiteral(expression ast.Expr) bool {
	_, isString := expression.AsLiteral().(types.String)
	return isString
}
