// Package filter evaluates CEL expressions on encoded attributes. Comparisons, membership tests and their
// boolean combinations run directly on the bytes; cel-go parses every expression and evaluates the rest.
package filter

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/cel"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
)

const (
	// MaxSize is the limit on an expression, in bytes.
	MaxSize = 16 << 10

	cacheSize = 256
)

var cache, _ = lru.New[string, *Filter](cacheSize) // Fails only for a size below 1.

// Filter is a compiled expression. It is safe for concurrent use.
type Filter struct {
	direct predicate
	// program evaluates the rows for which direct returns outcomeUndecided.
	program          cel.Program
	selector         *attributeindex.Selector
	needsInterpreter bool
}

// Compile returns the filter of expression, from a cache if it was compiled recently.
func Compile(expression string) (*Filter, error) {
	if len(expression) > MaxSize {
		return nil, fmt.Errorf("expression of %d bytes exceeds the limit of %d", len(expression), MaxSize)
	}
	if cached, exists := cache.Get(expression); exists {
		return cached, nil
	}
	if !utf8.ValidString(expression) {
		return nil, fmt.Errorf("expression %.80q is not valid UTF-8", expression)
	}
	// The cache must not retain the request buffer that expression may alias.
	expression = strings.Clone(expression)
	checked, program, err := compileProgram(expression)
	if err != nil {
		return nil, fmt.Errorf("expression %.80q: %w", expression, err)
	}
	directPlan := compilePlan(checked.NativeRep().Expr())
	compiled := &Filter{direct: directPlan.evaluate, program: program, needsInterpreter: directPlan.needsInterpreter}
	if directPlan.trueRows.FitsIndex() {
		compiled.selector = directPlan.trueRows
	}
	cache.Add(expression, compiled)
	return compiled, nil
}

// GetSelector returns a selector of at least the rows that match, or nil if an index cannot exclude any row.
func (f *Filter) GetSelector() *attributeindex.Selector { return f.selector }

// NeedsInterpreter reports whether Match may run cel-go, which is far slower than the direct tests.
func (f *Filter) NeedsInterpreter() bool { return f.needsInterpreter }

// Match reports whether the expression yields true for a row's key and encoded attributes. An evaluation error, such
// as a missing attribute, is not a match. Match fails only if it cannot tell, as when the cost limit is exceeded.
func (f *Filter) Match(key, encodedAttributes []byte) (bool, error) {
	if result := f.direct(encodedAttributes); result != outcomeUndecided {
		return result == outcomeTrue, nil
	}
	return evaluateProgram(f.program, encodedAttributes)
}
