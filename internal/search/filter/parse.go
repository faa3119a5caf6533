package filter

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/parser"
)

// maxTokenCount bounds the time and memory of parsing. It allows a list of 50,000 IDs.
const maxTokenCount = 1 << 17

// NewParser fails only for a negative limit. cel.Env can use only the ANTLR parser, which is far slower.
var celParser, _ = parser.NewParser(
	parser.EnablePrattParser(true), parser.EnableVariadicOperatorASTs(true), parser.Macros(parser.AllMacros...),
	parser.ExpressionSizeCodePointLimit(MaxSize), parser.MaxExpressionNodeCount(2*maxTokenCount))

type parsedExpression struct {
	source singleLineSource
	tree   *ast.AST
}

func parseExpression(expression string) (parsedExpression, error) {
	if len(expression) > maxTokenCount {
		if tokenCount := countTokens(expression); tokenCount > maxTokenCount {
			return parsedExpression{}, fmt.Errorf("%d tokens exceed the limit of %d", tokenCount, maxTokenCount)
		}
	}
	source := singleLineSource{common.NewTextSource(expression)}
	tree, issues := celParser.Parse(source)
	if err := describeFirstIssue(source, issues.GetErrors()); err != nil {
		return parsedExpression{}, err
	}
	return parsedExpression{source, tree}, checkPaths(tree)
}

// singleLineSource hides the lines of an expression from cel-go, which scans their offsets for every node.
// The column of a location is then its offset in code points.
type singleLineSource struct{ common.Source }

// LineOffsets implements common.Source.
func (singleLineSource) LineOffsets() []int32 { return nil }

// OffsetLocation implements common.Source.
func (singleLineSource) OffsetLocation(offset int32) (common.Location, bool) {
	return common.NewLocation(1, int(offset)), true
}

func describeFirstIssue(source singleLineSource, issues []*common.Error) error {
	if len(issues) == 0 {
		return nil
	}
	location, _ := source.Source.OffsetLocation(int32(issues[0].Location.Column()))
	return fmt.Errorf("line %d, column %d: %.300s", max(location.Line(), 1), location.Column()+1, issues[0].Message)
}

// countTokens counts each string, word and punctuation character. The parser has no such limit of its own.
func countTokens(expression string) (tokenCount int) {
	visitTokens(expression, func(int, int) { tokenCount++ })
	return tokenCount
}

// visitTokens passes the byte range of each token to visit.
func visitTokens(expression string, visit func(start, end int)) {
	for offset := 0; offset < len(expression); {
		start := offset
		switch character := expression[offset]; {
		case character <= ' ':
			offset++
			continue
		case character == '"' || character == '\'':
			prefix := strings.ToLower(expression[max(start-2, 0):start])
			offset += measureString(expression[start:], strings.HasSuffix(prefix, "r") || prefix == "rb")
		case strings.HasPrefix(expression[offset:], "//"):
			comment, _, _ := strings.Cut(expression[offset:], "\n")
			offset += len(comment)
		default:
			for offset++; offset < len(expression) && isWordCharacter(character) && isWordCharacter(expression[offset]); {
				offset++
			}
		}
		visit(start, offset)
	}
}

// findLogicalOperands widens extent, a range of code points, to whole operands of the outermost operator if that is && or ||,
// and otherwise to the whole expression.
func findLogicalOperands(expression string, extent ast.OffsetRange) ast.OffsetRange {
	offsetsByOperator := map[string][]int32{}
	var depth, byteOffset int
	var offset int32
	visitTokens(expression, func(start, _ int) {
		offset, byteOffset = offset+int32(utf8.RuneCountInString(expression[byteOffset:start])), start
		if strings.IndexByte("([{", expression[start]) >= 0 {
			depth++
		} else if strings.IndexByte(")]}", expression[start]) >= 0 {
			depth--
		}
		for _, operator := range [...]string{"?", "||", "&&"} {
			if depth == 0 && strings.HasPrefix(expression[start:], operator) {
				offsetsByOperator[operator] = append(offsetsByOperator[operator], offset)
			}
		}
	})
	operands, outermost := ast.OffsetRange{Stop: int32(utf8.RuneCountInString(expression))}, "&&"
	if offsetsByOperator["?"] != nil {
		return operands
	} else if offsetsByOperator["||"] != nil {
		outermost = "||"
	}
	for _, offset := range offsetsByOperator[outermost] {
		if offset < extent.Start {
			operands.Start = offset + int32(len(outermost))
		} else if offset >= extent.Stop {
			operands.Stop = min(operands.Stop, offset)
		}
	}
	return operands
}

func isWordCharacter(character byte) bool {
	return character-'0' <= 9 || character|0x20-'a' < 26 || character == '_'
}

// measureString returns the size of the string literal at the start of text, with its quotes.
func measureString(text string, isRaw bool) int {
	quote := text[:1]
	if len(text) >= 3 && text[1] == text[0] && text[2] == text[0] {
		quote = text[:3]
	}
	for offset := len(quote); offset < len(text); offset++ {
		switch {
		case text[offset] == '\\' && !isRaw:
			offset++
		case text[offset] == quote[0] && strings.HasPrefix(text[offset:], quote):
			return offset + len(quote)
		}
	}
	return len(text)
}
