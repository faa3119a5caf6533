package filter

import (
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/parser"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// declaredTimestampsFunction encloses a bound filter with an equality that no timestamp() in its text can correct, as in
// _declared_timestamps(["a.t", "b.t"], attributes.a == attributes.b). The interpreter reads the attributes at those dotted
// paths as declaredTimestamp.
const declaredTimestampsFunction = "_declared_timestamps"

// declaredTimestamp is an instant in every equality, also inside a list, a map or a loop variable. Other functions read its text.
type declaredTimestamp struct {
	types.Timestamp
	text types.String
}

// timestampPaths holds the dotted path of each declared timestamp or list of them, in order.
type timestampPaths []string

// addTimestampPaths returns expression inside declaredTimestampsFunction.
func addTimestampPaths(expression string, paths []string) string {
	literals := make([]string, len(paths))
	for index, path := range paths {
		literals[index] = strconv.Quote(path)
	}
	// The line break ends any comment.
	return declaredTimestampsFunction + "([" + strings.Join(literals, ",") + "], " + expression + "\n)"
}

// extractTimestampPaths removes a valid call of declaredTimestampsFunction from the root of tree, or returns nil.
// The type checker rejects any other call.
func extractTimestampPaths(tree *ast.AST) timestampPaths {
	call := tree.Expr().AsCall()
	if call.FunctionName() != declaredTimestampsFunction || call.IsMemberFunction() || len(call.Args()) != 2 || call.Args()[0].Kind() != ast.ListKind {
		return nil
	}
	var paths timestampPaths
	for _, literal := range call.Args()[0].AsList().Elements() {
		path, isString := literal.AsLiteral().(types.String)
		if !isString {
			return nil
		}
		paths = append(paths, string(path))
	}
	slices.Sort(paths)
	tree.Expr().SetKindCase(call.Args()[1])
	return paths
}

// convertObject is convertToCEL for the object at prefix, which is empty or ends with a dot.
func (p timestampPaths) convertObject(object attributes.Value, prefix string) ref.Val {
	if index, _ := slices.BinarySearch(p, prefix); index == len(p) || !strings.HasPrefix(p[index], prefix) {
		return convertToCEL(object)
	}
	fields := map[string]ref.Val{}
	for name, field := range object.Fields() {
		path := prefix + string(name)
		if field.Kind == attributes.KindObject {
			fields[string(name)] = p.convertObject(field, path+".")
		} else if _, isTimestamp := slices.BinarySearch(p, path); isTimestamp {
			fields[string(name)] = convertDeclaredTimestamps(field)
		} else {
			fields[string(name)] = convertToCEL(field)
		}
	}
	return types.NewMap(types.DefaultTypeAdapter, fields)
}

// convertDeclaredTimestamps is convertToCEL for a timestamp or a list of them.
func convertDeclaredTimestamps(value attributes.Value) ref.Val {
	if instant, isTime := value.ParseTime(); isTime {
		return declaredTimestamp{types.Timestamp{Time: instant}, types.String(value.Bytes())}
	}
	if value.Kind != attributes.KindStringList && value.Kind != attributes.KindList {
		return convertToCEL(value)
	}
	var elements []ref.Val
	for element := range value.Members() {
		elements = append(elements, convertDeclaredTimestamps(element))
	}
	return types.NewRefValList(types.DefaultTypeAdapter, elements)
}

// getStoredText returns the text of a declaredTimestamp, and any other value unchanged.
func getStoredText(value ref.Val) ref.Val {
	if timestamp, isDeclared := value.(declaredTimestamp); isDeclared {
		return timestamp.text
	}
	return value
}

var (
	equalityOperators = []string{operators.Equals, operators.NotEquals, operators.In}
	// forwardingFunctions return an argument, or a member of one, unchanged.
	forwardingFunctions = []string{operators.Conditional, operators.Index, overloads.TypeConvertDyn}
)

// restoreStoredTexts puts each argument that can be a declaredTimestamp inside storedTextFunction, unless its call tests it
// for equality or forwards it.
func restoreStoredTexts(tree *ast.AST) {
	r := treeRewriter{ExprFactory: ast.NewExprFactory(), lastID: ast.MaxID(tree)}
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(expression ast.Expr) {
		call := expression.AsCall()
		arguments := call.Args()
		switch function := call.FunctionName(); {
		case function == operators.Index:
			arguments = arguments[1:]
		case slices.Contains(equalityOperators, function) || slices.Contains(forwardingFunctions, function):
			return
		case call.IsMemberFunction():
			arguments = append([]ast.Expr{call.Target()}, arguments...)
		}
		for _, argument := range arguments {
			if argument.Kind() == ast.IdentKind && argument.AsIdent() != parser.HiddenAccumulatorName || argument.Kind() == ast.SelectKind ||
				slices.Contains(forwardingFunctions, argument.AsCall().FunctionName()) {
				r.wrapInCall(argument, storedTextFunction)
			}
		}
	}))
}
