package filter

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/functions"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// operatorReplacer replaces the standard operators that round integers to doubles or read times as text.
type operatorReplacer struct {
	checked      *ast.AST
	constantSets map[int64]*constantSet
	patterns     patternSet
}

func (r operatorReplacer) replaceOperator(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
	call, isCall := step.(interpreter.InterpretableCall)
	if !isCall {
		return step, nil
	}
	var implementation functions.FunctionOp
	if call.Function() == overloads.TypeConvertTimestamp {
		implementation = func(arguments ...ref.Val) ref.Val { return convertToTimestamp(arguments[0]) }
	} else if call.Function() == overloads.TypeConvertString {
		implementation = func(arguments ...ref.Val) ref.Val { return convertToString(arguments[0]) }
	} else if call.Function() == operators.Negate && r.checked.GetType(call.ID()).Kind() == types.DynKind {
		implementation = func(arguments ...ref.Val) ref.Val { return negateNumber(arguments[0]) }
	} else if operator := r.findBinaryOperator(call); operator != nil {
		implementation = func(arguments ...ref.Val) ref.Val { return operator(arguments[0], arguments[1]) }
	} else {
		return step, nil
	}
	return interpreter.NewCall(call.ID(), call.Function(), call.OverloadID(), call.Args(), implementation), nil
}

// findBinaryOperator returns nil to keep the standard operator.
func (r operatorReplacer) findBinaryOperator(call interpreter.InterpretableCall) functions.BinaryOp {
	switch function := call.Function(); function {
	case operators.Equals, operators.NotEquals:
		return func(left, right ref.Val) ref.Val {
			return types.Bool(areEqual(left, right) == (function == operators.Equals))
		}
	case operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals:
		ordering := orderings[function]
		return func(left, right ref.Val) ref.Val {
			if isNaN(left) || isNaN(right) {
				return types.False
			}
			result := compareValues(left, right)
			if order, isOrdered := result.(types.Int); isOrdered {
				return types.Bool(ordering[1+order])
			}
			return result
		}
	case operators.In:
		if set := r.constantSets[call.ID()]; set != nil {
			return func(element, _ ref.Val) ref.Val { return types.Bool(set.containsConstant(newConstant(element))) }
		}
		return containsMember
	case operators.Add, operators.Subtract, operators.Multiply, operators.Divide:
		if kind := r.checked.GetType(call.ID()).Kind(); kind == types.DoubleKind || kind == types.DynKind {
			return func(left, right ref.Val) ref.Val { return applyArithmetic(function, left, right) }
		}
	case overloads.Matches:
		return r.patterns.matchText
	}
	return nil
}

func convertToTimestamp(value ref.Val) ref.Val {
	text, isString := value.(types.String)
	if !isString {
		return value.ConvertToType(types.TimestampType)
	}
	instant, isTime := attributes.ParseTime([]byte(text))
	if !isTime {
		return types.NewErr("timestamp argument is not an ISO 8601 date or time")
	}
	// Standard CEL keeps the offset of RFC 3339 text, and string() shows it.
	if withOffset, err := time.Parse(time.RFC3339, string(text)); err == nil {
		instant = instant.In(withOffset.Location())
	}
	return types.Timestamp{Time: instant}
}

// convertToString writes a double without an exponent where JSON does. cel-go writes the attribute 1234567 as 1.234567e+06.
func convertToString(value ref.Val) ref.Val {
	if number, isDouble := value.(types.Double); isDouble && math.Abs(float64(number)) >= 1e-6 && math.Abs(float64(number)) < 1e21 {
		return types.String(strconv.FormatFloat(float64(number), 'f', -1, 64))
	}
	if value == types.NullValue {
		// Standard CEL has no string(null), but ConvertToType would return "null".
		return types.NoSuchOverloadErr()
	}
	return value.ConvertToType(types.StringType)
}

// negateNumber returns a double for an exact integer whose negation is no int.
func negateNumber(value ref.Val) ref.Val {
	switch number := value.(type) {
	case types.Double:
		return -number
	case types.Int:
		if number == math.MinInt64 {
			return -types.Double(number)
		}
		return -number
	case types.Uint:
		if number > math.MaxInt64 {
			return -types.Double(number)
		}
	}
	return types.NoSuchOverloadErr()
}

func isNaN(value ref.Val) bool {
	number, isDouble := value.(types.Double)
	return isDouble && math.IsNaN(float64(number))
}

// compareValues returns -1, 0, 1 or an error. Neither value may be NaN.
func compareValues(left, right ref.Val) ref.Val {
	switch a, b := newConstant(left), newConstant(right); {
	case a.isTime && b.isTime:
		return types.Int(a.instant.Compare(b.instant))
	case a.kind == kindNumber && b.kind == kindNumber:
		return types.Int(a.number.Compare(b.number))
	}
	if comparer, isComparer := left.(traits.Comparer); isComparer {
		return comparer.Compare(right)
	}
	return types.NoSuchOverloadErr()
}

func areEqual(left, right ref.Val) bool {
	switch container := left.(type) {
	case traits.Lister:
		other, isList := right.(traits.Lister)
		return isList && container.Size() == other.Size() &&
			!hasMember(container, func(index types.Int, element ref.Val) bool { return !areEqual(element, other.Get(index)) })
	case traits.Mapper:
		other, isMap := right.(traits.Mapper)
		return isMap && container.Size() == other.Size() && !hasMember(container, func(_ types.Int, name ref.Val) bool {
			field, exists := other.Find(name)
			return !exists || !areEqual(container.Get(name), field)
		})
	case types.String:
		if other, isString := right.(types.String); isString {
			return container == other
		}
	}
	switch a, b := newConstant(left), newConstant(right); {
	case a.isTime && b.isTime:
		return a.instant.Equal(b.instant)
	case a.kind == kindNumber && b.kind == kindNumber:
		return a.number == b.number
	default:
		return types.Equal(left, right) == types.True
	}
}

// hasMember reports whether an element of a list, or a key of a map, passes test.
func hasMember(container traits.Iterable, test func(index types.Int, member ref.Val) bool) bool {
	for index, members := types.IntZero, container.Iterator(); members.HasNext() == types.True; index++ {
		if test(index, members.Next()) {
			return true
		}
	}
	return false
}

func containsMember(element, container ref.Val) ref.Val {
	if object, isMap := container.(traits.Mapper); isMap && element.Type() == types.StringType {
		return object.Contains(element)
	}
	members, isContainer := container.(traits.Iterable)
	if !isContainer {
		return types.NoSuchOverloadErr()
	}
	return types.Bool(hasMember(members, func(_ types.Int, member ref.Val) bool { return areEqual(element, member) }))
}

func hasPath(value, path ref.Val) ref.Val {
	return types.Bool(!hasMember(path.(traits.Lister), func(_ types.Int, name ref.Val) bool {
		object, exists := value.(traits.Mapper)
		if exists {
			value, exists = object.Find(name)
		}
		return !exists || value == types.NullValue
	}))
}

// nestPath returns root, or the value of its longest dotted name that starts path, inside one object for each part of the name.
func nestPath(root, path ref.Val) ref.Val { return nestNames(root, convertNames(path)) }

func convertNames(path ref.Val) (names []string) {
	for iterator := path.(traits.Lister).Iterator(); iterator.HasNext() == types.True; {
		names = append(names, string(iterator.Next().(types.String)))
	}
	return names
}

func nestNames(root ref.Val, names []string) ref.Val {
	for object, isObject := root.(traits.Mapper); isObject && len(names) > 1; names = names[:len(names)-1] {
		if value, exists := object.Find(types.String(strings.Join(names, "."))); exists {
			return wrapInObjects(value, names)
		}
	}
	return root
}

func wrapInObjects(value ref.Val, names []string) ref.Val {
	for _, name := range slices.Backward(names) {
		value = types.NewMap(types.DefaultTypeAdapter, map[string]ref.Val{name: value})
	}
	return value
}

// applyArithmetic returns a double if an operand is an exact integer. Including the remainders keeps the
// difference of two such integers, such as times in nanoseconds, exact.
func applyArithmetic(function string, left, right ref.Val) ref.Val {
	a, b := newConstant(left), newConstant(right)
	var remainder types.Double
	if a.kind == kindNumber && b.kind == kindNumber && max(math.Abs(a.number.Rounded), math.Abs(b.number.Rounded)) >= attributes.MaxSafeInteger {
		left, right = types.Double(a.number.Rounded), types.Double(b.number.Rounded)
		if function == operators.Subtract {
			b.number.Remainder = -b.number.Remainder
		}
		remainder = types.Double(a.number.Remainder + b.number.Remainder)
	}
	var result ref.Val
	switch hasTrait := left.Type().HasTrait; {
	case function == operators.Multiply && hasTrait(traits.MultiplierType):
		return left.(traits.Multiplier).Multiply(right)
	case function == operators.Divide && hasTrait(traits.DividerType):
		return left.(traits.Divider).Divide(right)
	case function == operators.Add && hasTrait(traits.AdderType):
		result = left.(traits.Adder).Add(right)
	case function == operators.Subtract && hasTrait(traits.SubtractorType):
		result = left.(traits.Subtractor).Subtract(right)
	default:
		return types.NoSuchOverloadErr()
	}
	if remainder != 0 {
		return result.(types.Double) + remainder
	}
	return result
}
