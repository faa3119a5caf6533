package test

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// truthValue is the result of a filter on a row, in an order for which && is the minimum and || the maximum.
type truthValue int

const (
	resultFalse truthValue = iota
	resultError
	resultTrue
)

func convertToTruthValue(value bool) truthValue {
	if value {
		return resultTrue
	}
	return resultFalse
}

// modelFilter is an expression with its meaning according to docs/filters.md. It shares no code with the server.
type modelFilter struct {
	expression string
	evaluate   func(key string, attributes map[string]any) truthValue
}

var modelInstants = map[string]time.Time{
	"2026-01-31":                     time.Date(2026, 1, 31, 0, 0, 0, 0, time.UTC),
	"2026-01-31T00:00:00Z":           time.Date(2026, 1, 31, 0, 0, 0, 0, time.UTC),
	"2026-01-31T01:00:00+02:00":      time.Date(2026, 1, 30, 23, 0, 0, 0, time.UTC),
	"2026-01-30T23:30:00Z":           time.Date(2026, 1, 30, 23, 30, 0, 0, time.UTC),
	"2026-01-31T00:00:00.000000001Z": time.Date(2026, 1, 31, 0, 0, 0, 1, time.UTC),
	"20260131":                       time.Date(2026, 1, 31, 0, 0, 0, 0, time.UTC),
	"1969-12-31T23:59:59.5Z":         time.Date(1969, 12, 31, 23, 59, 59, 5e8, time.UTC),
	"0001-01-01":                     time.Date(1, 1, 1, 0, 0, 0, 0, time.UTC),
	"9999-12-31":                     time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC),
}

var modelTimes = slices.Sorted(maps.Keys(modelInstants))

var modelEdgeValues = []any{
	true, false, 0.0, math.Copysign(0, -1), 1.0, -1.0, 0.5, 2.0, 256.0, 5e-324, -5e-324, 1e300, -1e300, float64(1 << 53), float64(1 << 63),
	int64(1<<53 + 1), int64(1<<53 + 2), int64(-1<<53 - 1), int64(math.MaxInt64), int64(math.MinInt64), int64(math.MinInt64 + 1),
	uint64(1<<63 + 1), uint64(math.MaxUint64), uint64(math.MaxUint64 - 1),
	"", "\x00", "a", "a\x00", "a\x00\x00", "ab", "1", "2026", "2026-01", "é", "日本", "日本語", "\U0010ffff", "\x7f", "true",
	"abcdefg", "abcdefgh", "abcdefgh\x00", "abcdefghijklmno", "abcdefghijklmnop", "abcdefghijklmnopq",
	strings.Repeat("x", 255), strings.Repeat("x", 256), strings.Repeat("x", 256) + "y",
}

func drawModelScalar(random *rand.Rand) any {
	switch draw := random.IntN(1000); {
	case draw < 3:
		return strings.Repeat("x", 2000) + strconv.Itoa(random.IntN(2))
	case draw < 500:
		return modelEdgeValues[random.IntN(len(modelEdgeValues))]
	case draw < 650:
		return modelTimes[random.IntN(len(modelTimes))]
	case draw < 830:
		return float64(random.IntN(4000)-2000) / 4
	}
	return fmt.Sprint("word-", random.IntN(1+random.IntN(3000)))
}

func drawModelList(random *rand.Rand) []any {
	list := []any{}
	for range random.IntN(6) {
		switch draw := random.IntN(20); {
		case draw == 0:
			list = append(list, nil)
		case draw == 1:
			list = append(list, []any{drawModelScalar(random)})
		case draw < 5 && len(list) > 0:
			list = append(list, list[0])
		default:
			list = append(list, drawModelScalar(random))
		}
	}
	return list
}

// drawModelValue returns nil for an absent attribute.
func drawModelValue(random *rand.Rand, listPercent int) any {
	switch draw := random.IntN(100); {
	case draw < listPercent:
		return drawModelList(random)
	case draw < 88:
		return drawModelScalar(random)
	case draw < 91:
		return map[string]any{"a": 1.0, modelTimes[random.IntN(len(modelTimes))]: true}
	}
	return nil
}

func drawModelAttributes(random *rand.Rand) map[string]any {
	attributes := map[string]any{"mixed": drawModelValue(random, 5), "list": drawModelValue(random, 80), "größe": drawModelValue(random, 20)}
	if nested := drawModelValue(random, 20); nested != nil {
		attributes["parent"] = map[string]any{"child": nested}
	}
	return attributes
}

func formatLiteral(value any) string {
	switch value := value.(type) {
	case string:
		return strconv.Quote(value)
	case uint64:
		return fmt.Sprint(value, "u")
	case float64:
		if value == math.Trunc(value) && value != 0 && math.Abs(value) < 100 {
			return fmt.Sprint(value)
		}
		return strconv.FormatFloat(value, 'e', -1, 64)
	case time.Time:
		return `timestamp("` + value.Format(time.RFC3339Nano) + `")`
	}
	return fmt.Sprint(value)
}

func convertToBigFloat(value any) *big.Float {
	switch value := value.(type) {
	case float64:
		return big.NewFloat(value)
	case int64:
		return new(big.Float).SetInt64(value)
	case uint64:
		return new(big.Float).SetUint64(value)
	}
	return nil
}

// compareModelValues compares two time strings as instants only if isOrdering is set.
func compareModelValues(value, constant any, isOrdering bool) (order int, isComparable bool) {
	text, isText := value.(string)
	switch constant := constant.(type) {
	case time.Time:
		instant, isTime := modelInstants[text]
		return instant.Compare(constant), isTime
	case string:
		if limit, isLimitTime := modelInstants[constant]; isOrdering && isLimitTime {
			if instant, isTime := modelInstants[text]; isTime {
				return instant.Compare(limit), true
			}
		}
		return strings.Compare(text, constant), isText
	case bool:
		boolean, isBoolean := value.(bool)
		return int(convertToTruthValue(boolean) - convertToTruthValue(constant)), isBoolean
	}
	if number := convertToBigFloat(value); number != nil {
		return number.Cmp(convertToBigFloat(constant)), true
	}
	return 0, false
}

// drawValueTest returns a test of one value, and the function that writes it for an operand.
func drawValueTest(random *rand.Rand) (format func(operand string) string, evaluate func(value any) truthValue) {
	constant := drawModelScalar(random)
	if random.IntN(10) == 0 {
		constant = modelInstants[modelTimes[random.IntN(len(modelTimes))]]
	}
	isEqual := func(value, constant any) bool {
		order, isComparable := compareModelValues(value, constant, false)
		return isComparable && order == 0
	}
	formatOperator := func(operator string) func(string) string {
		return func(operand string) string { return operand + " " + operator + " " + formatLiteral(constant) }
	}
	text, isText := constant.(string)
	switch draw := random.IntN(10); {
	case draw < 3:
		return formatOperator("=="), func(value any) truthValue { return convertToTruthValue(isEqual(value, constant)) }
	case draw == 3:
		return formatOperator("!="), func(value any) truthValue { return convertToTruthValue(!isEqual(value, constant)) }
	case draw == 4:
		constants, literals := []any{constant}, formatLiteral(constant)
		for range random.IntN(12) {
			constants = append(constants, drawModelScalar(random))
			literals += ", " + formatLiteral(constants[len(constants)-1])
		}
		return func(operand string) string { return operand + " in [" + literals + "]" }, func(value any) truthValue {
			return convertToTruthValue(slices.ContainsFunc(constants, func(constant any) bool { return isEqual(value, constant) }))
		}
	case draw < 7 && isText:
		prefix := string([]rune(text)[:random.IntN(1+len([]rune(text)))])
		return func(operand string) string { return operand + ".startsWith(" + formatLiteral(prefix) + ")" }, func(value any) truthValue {
			if text, isText := value.(string); isText {
				return convertToTruthValue(strings.HasPrefix(text, prefix))
			}
			return resultError
		}
	}
	operator := []string{"<", "<=", ">", ">="}[random.IntN(4)]
	return formatOperator(operator), func(value any) truthValue {
		order, isComparable := compareModelValues(value, constant, true)
		if !isComparable {
			return resultError
		}
		return convertToTruthValue(map[string]bool{"<": order < 0, "<=": order <= 0, ">": order > 0, ">=": order >= 0}[operator])
	}
}

// foldElements applies test to the elements of a list or the names of an object, as all or exists do.
func foldElements(value any, isAll bool, test func(element any) truthValue) truthValue {
	elements, isList := value.([]any)
	if object, isObject := value.(map[string]any); isObject {
		for name := range object {
			elements = append(elements, name)
		}
	} else if !isList {
		return resultError
	}
	result := convertToTruthValue(isAll)
	for _, element := range elements {
		if isAll {
			result = min(result, test(element))
		} else {
			result = max(result, test(element))
		}
	}
	return result
}

func drawModelFilter(random *rand.Rand, depth int) modelFilter {
	if depth > 0 {
		left, right := drawModelFilter(random, random.IntN(depth)), drawModelFilter(random, random.IntN(depth))
		switch random.IntN(5) {
		case 0:
			return modelFilter{"!(" + left.expression + ")", func(key string, row map[string]any) truthValue { return resultTrue - left.evaluate(key, row) }}
		case 1, 2:
			return modelFilter{"(" + left.expression + " || " + right.expression + ")", func(key string, row map[string]any) truthValue {
				return max(left.evaluate(key, row), right.evaluate(key, row))
			}}
		}
		return modelFilter{"(" + left.expression + " && " + right.expression + ")", func(key string, row map[string]any) truthValue {
			return min(left.evaluate(key, row), right.evaluate(key, row))
		}}
	}
	pathIndex := random.IntN(4)
	operand := []string{"attributes.mixed", "attributes.list", `attributes["größe"]`, "attributes.parent.child"}[pathIndex]
	readValue := func(row map[string]any) any {
		if parent, hasParent := row["parent"].(map[string]any); pathIndex == 3 && hasParent {
			return parent["child"]
		}
		return row[[]string{"mixed", "list", "größe", ""}[pathIndex]]
	}
	applyTest := func(test func(any) truthValue) func(string, map[string]any) truthValue {
		return func(_ string, row map[string]any) truthValue {
			if value := readValue(row); value != nil {
				return test(value)
			}
			return resultError
		}
	}
	format, test := drawValueTest(random)
	switch draw := random.IntN(20); {
	case draw == 0:
		return modelFilter{operand + " == null", func(_ string, row map[string]any) truthValue { return convertToTruthValue(readValue(row) == nil) }}
	case draw == 1:
		prefix := strconv.Itoa(random.IntN(300))
		return modelFilter{`key.startsWith("` + prefix + `")`, func(key string, _ map[string]any) truthValue {
			return convertToTruthValue(strings.HasPrefix(key, prefix))
		}}
	case draw < 6:
		constant := drawModelScalar(random)
		return modelFilter{formatLiteral(constant) + " in " + operand, applyTest(func(value any) truthValue {
			return foldElements(value, false, func(element any) truthValue {
				order, isComparable := compareModelValues(element, constant, false)
				return convertToTruthValue(isComparable && order == 0)
			})
		})}
	case draw < 10:
		macro := []string{"exists", "exists", "all"}[random.IntN(3)]
		return modelFilter{operand + "." + macro + "(e, " + format("e") + ")", applyTest(func(value any) truthValue { return foldElements(value, macro == "all", test) })}
	}
	return modelFilter{format(operand), applyTest(test)}
}
