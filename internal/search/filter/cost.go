package filter

import (
	"fmt"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	// maxRowCost is in CEL cost units, which are about one per operation. It allows one pass over the longest list.
	// A search checks its deadline between rows, so this also bounds the work past that deadline.
	maxRowCost = 200_000
	// maxRowMemory is in list elements, or tens of string bytes. It stops values that double in size at a constant cost.
	maxRowMemory = 1 << 17
	// maxValueDepth allows the deepest attribute under the longest dotted name, inside every container that an expression can build.
	maxValueDepth = 2*attributes.MaxDepth + maxTypeConstructorCount + 1

	bytesPerCostUnit = 32
	// trackedElementsPerCostUnit covers the memory tracker, which measures the result of map() after every iteration.
	trackedElementsPerCostUnit = 128
	// timeZoneCost covers time.LoadLocation, which cel-go calls for every conversion.
	timeZoneCost = 500
)

var (
	errCostLimit   = fmt.Errorf("evaluation on one row exceeds the cost limit of %d", maxRowCost)
	errMemoryLimit = fmt.Errorf("evaluation on one row exceeds the memory limit of %d", maxRowMemory)
)

func buildLimitOptions(patterns patternSet) []cel.ProgramOption {
	// By default, a list of over 10,000 elements, or a value of over 5 levels, counts as infinitely large.
	sizes := types.NewSizeCalculator(types.SizeCalculatorMaxTraversal(maxRowMemory), types.SizeCalculatorMaxDepth(maxValueDepth))
	return []cel.ProgramOption{
		cel.CostTracking(costEstimator{patterns}), cel.CostLimit(maxRowCost),
		cel.MemoryTracking(types.MemoryTrackerSizeCalculator(sizes)), cel.MemoryLimit(maxRowMemory),
	}
}

// costEstimator charges a call for the data that it reads. cel-go's own model charges 1 for any call whose
// overload depends on an attribute's type, and ignores nested values and the expansion of a regular expression.
type costEstimator struct{ patterns patternSet }

// CallCost implements cost.ActualCostEstimator.
func (e costEstimator) CallCost(function, _ string, arguments []ref.Val, _ ref.Val) *uint64 {
	cost := uint64(1)
	for _, argument := range arguments {
		cost += uint64(getByteCount(argument) / bytesPerCostUnit)
	}
	switch function {
	case chargeFunction:
		cost = uint64(arguments[1].(types.Uint))
	case eraseTypeFunction, storedTextFunction:
		cost = 0
	case operators.Add:
		if list, isList := arguments[0].(traits.Lister); isList {
			cost += uint64(list.Size().(types.Int)) / trackedElementsPerCostUnit
		}
	case overloads.Matches:
		cost = e.patterns.getMatchCost(arguments[0], arguments[1])
	case overloads.Contains:
		// strings.Contains is quadratic for some inputs, as the standard model assumes.
		return nil
	case operators.Equals, operators.NotEquals:
		cost = measureValue(arguments[0], maxRowCost)
	case operators.In:
		if _, isMap := arguments[1].(traits.Mapper); !isMap || arguments[0].Type() != types.StringType {
			cost += measureValue(arguments[1], maxRowCost)
		}
	default:
		if len(arguments) == 2 && arguments[0].Type() == types.TimestampType && arguments[1].Type() == types.StringType && operators.Arity(function) < 0 {
			cost += timeZoneCost
		}
	}
	return &cost
}

func getByteCount(value ref.Val) int {
	switch typed := value.(type) {
	case types.String:
		return len(typed)
	case types.Bytes:
		return len(typed)
	default:
		return 0
	}
}

// measureValue returns the cost of reading all of value. It stops early once that exceeds limit.
func measureValue(value ref.Val, limit uint64) uint64 {
	cost := uint64(1 + getByteCount(value)/bytesPerCostUnit)
	if container, isContainer := value.(traits.Iterable); isContainer {
		object, isMap := value.(traits.Mapper)
		hasMember(container, func(_ types.Int, member ref.Val) bool {
			if isMap {
				cost += measureValue(member, 0)
				member = object.Get(member)
			}
			cost += measureValue(member, limit-min(cost, limit))
			return cost > limit
		})
	}
	return cost
}
