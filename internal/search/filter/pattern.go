package filter

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

const (
	// maxParseCost bounds the time that regexp/syntax takes for all patterns of a filter. Its unit is the
	// case folding of one code point, which the parser does for every code point of a range.
	maxParseCost = 500_000
	// byteParseCost allows 16 KiB of patterns. unicodeClassParseCost is that of the largest class, such as \pL.
	byteParseCost         = 30
	unicodeClassParseCost = 4000
	// maxFoldedRune is the last code point that has another case.
	maxFoldedRune = 0x1e943

	// maxInstructionCount bounds the time to compile all patterns of a filter.
	maxInstructionCount = 20_000
	// instructionsPerCostUnit converts the worst case of a match, every instruction on every byte, to CEL cost units.
	instructionsPerCostUnit = 40
)

var caseFoldingFlag = regexp.MustCompile(`\(\?[msU]*i`)

type pattern struct {
	*regexp.Regexp
	instructionCount int
}

// patternSet holds the regular expressions of a filter by their source.
type patternSet map[types.String]pattern

// compilePatterns checks each limit before the step that it bounds, because neither step can be canceled.
func compilePatterns(parsed *ast.AST) (patternSet, error) {
	patterns, parseCost, totalInstructionCount := patternSet{}, 0, 0
	for _, call := range ast.MatchDescendants(ast.NavigateAST(parsed), ast.FunctionMatcher(overloads.Matches)) {
		arguments := call.AsCall().Args()
		if len(arguments) == 0 {
			continue
		}
		source, isLiteral := arguments[len(arguments)-1].AsLiteral().(types.String)
		if !isLiteral {
			return nil, errors.New("the pattern of matches is not a string literal")
		}
		if _, isCompiled := patterns[source]; isCompiled {
			continue
		}
		if parseCost += estimateParseCost(string(source)); parseCost > maxParseCost {
			return nil, fmt.Errorf("the regular expressions cost %d to parse, expected at most %d; "+
				"shorten them, or use fewer Unicode classes and fewer case-insensitive ranges", parseCost, maxParseCost)
		}
		tree, err := syntax.Parse(string(source), syntax.Perl)
		if err != nil {
			return nil, fmt.Errorf("invalid matches argument: %.300s", err.Error())
		}
		instructionCount := estimateInstructionCount(tree)
		if totalInstructionCount += instructionCount; totalInstructionCount > maxInstructionCount {
			return nil, fmt.Errorf("the regular expressions expand to %d instructions, expected at most %d", totalInstructionCount, maxInstructionCount)
		}
		// The empty group prevents a one-pass program, which holds a copy of a character class for each repetition.
		compiled, err := regexp.Compile("()" + string(source))
		if err != nil {
			return nil, err
		}
		patterns[source] = pattern{compiled, instructionCount}
	}
	return patterns, nil
}

// estimateParseCost is an upper bound. It takes every hyphen for a range that starts at code point 0.
func estimateParseCost(source string) int {
	cost := byteParseCost*len(source) + unicodeClassParseCost*(strings.Count(source, `\p`)+strings.Count(source, `\P`))
	if strings.Contains(source, "|") {
		// The parser factors the common prefix out of alternatives in quadratic time. A run of literals is one step.
		stepCount := 0
		for _, opening := range []string{".", "[", `\`, "{", "("} {
			stepCount += strings.Count(source, opening)
		}
		cost += stepCount * stepCount / 4
	}
	if cost > maxParseCost || !caseFoldingFlag.MatchString(source) {
		return cost
	}
	for _, rangeEnd := range strings.Split(source, "-")[1:] {
		cost += min(getMaxCodePoint(rangeEnd), maxFoldedRune)
	}
	return cost
}

// getMaxCodePoint returns an upper bound on the character, or the escape sequence, at the start of text.
func getMaxCodePoint(text string) int {
	if escape, isHexadecimal := strings.CutPrefix(text, `\x{`); isHexadecimal {
		digits, _, _ := strings.Cut(escape, "}")
		// The parser rejects invalid digits.
		codePoint, _ := strconv.ParseUint(digits, 16, 31)
		return int(codePoint)
	}
	if text == "" || text[0] == '\\' {
		return 0o777
	}
	codePoint, _ := utf8.DecodeRuneInString(text)
	return int(codePoint)
}

func estimateInstructionCount(tree *syntax.Regexp) int {
	count := 0
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, operand := range tree.Sub {
		count += estimateInstructionCount(operand)
	}
	if tree.Op == syntax.OpRepeat {
		count *= max(tree.Min, tree.Max, 1)
	}
	return count + 1
}

func (s patternSet) getMatchCost(text, source ref.Val) uint64 {
	typedSource, _ := source.(types.String)
	return 1 + uint64((getByteCount(text)+1)*s[typedSource].instructionCount/instructionsPerCostUnit)
}

// matchText skips a match that exceeds the cost limit by itself. The interpreter charges a call only after it
// returns, and then fails.
func (s patternSet) matchText(text, source ref.Val) ref.Val {
	typedText, isString := text.(types.String)
	if !isString || s.getMatchCost(text, source) > maxRowCost {
		return types.NoSuchOverloadErr()
	}
	return types.Bool(s[source.(types.String)].MatchString(string(typedText)))
}
