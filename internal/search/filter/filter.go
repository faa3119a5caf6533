// Package filter evaluates CEL expressions on a row's key and encoded attributes. cel-go parses every expression.
// Comparisons, membership tests and their boolean combinations then run directly on the bytes, and need neither
// its type checker nor its interpreter. docs/filters.md specifies the semantics.
package filter

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

const (
	// MaxSize is the limit on an expression, in bytes.
	MaxSize = 2 << 20

	// maxCheapTestCount is the number of direct tests that take about as long as the cheapest interpreted filter.
	maxCheapTestCount = 64
	// maxSmallSize divides the two caches, so that a few long lists of IDs bound the memory.
	maxSmallSize = 16 << 10
)

// lru.New fails only for a size below 1.
var (
	smallFilters, _ = lru.New[source, *Filter](256)
	largeFilters, _ = lru.New[source, *Filter](8)
)

// source is the input of a compilation.
type source struct {
	expression string
	// declaresNew makes the variable new available.
	declaresNew bool
	isRanking   bool
}

// Filter is a compiled expression. It is safe for concurrent use.
type Filter struct {
	plan
	// program evaluates the rows for which the plan returns outcomeUndecided. It is nil if there can be none.
	program         *program
	readsKey        bool
	isExpensive     bool
	isSelectorExact bool
	expression      string
	declaresNew     bool
	latestBinding   atomic.Pointer[binding]
	// formula replaces plan in a ranking.
	formula formula
	// readNames is the result of listReadNames for a ranking.
	readNames []string
	// base and text are the arguments of RequireText, if that has made the filter.
	base *Filter
	text *textquery.Query
}

// Options are the parameters of CompileContext.
type Options struct {
	// DeclaresNew is set for the condition of an insert or update, which can also read the written attributes as new.
	DeclaresNew bool
	// IsRanking is set for a rank_by, which yields a number and can also read distance and text_score. It needs ComputeScore instead of Match.
	IsRanking bool
	// Schema is nil, or the declarations against which the filter is checked.
	Schema *attributeschema.Schema
	// RefusesExcess returns ErrOverloaded instead of waiting in a full queue.
	RefusesExcess bool
}

// Compile is CompileContext without options or a deadline.
func Compile(expression string) (*Filter, error) {
	return CompileContext(context.Background(), expression, Options{})
}

// CompileContext returns the filter of expression, from a cache if it was compiled recently. An error that wraps
// neither ErrOverloaded nor the error of ctx means that expression is invalid.
func CompileContext(ctx context.Context, expression string, options Options) (*Filter, error) {
	c := compilation{Options: options}
	defer c.releasePermit()
	compiled, err := c.compileCached(ctx, expression)
	if err != nil {
		return nil, err
	}
	return c.bindDeclarations(ctx, compiled)
}

func selectCache(expression string) *lru.Cache[source, *Filter] {
	if len(expression) > maxSmallSize {
		return largeFilters
	}
	return smallFilters
}

func (c *compilation) findCached(expression string) (_ *Filter, exists bool) {
	return selectCache(expression).Get(source{expression, c.DeclaresNew, c.IsRanking})
}

func (c *compilation) compileCached(ctx context.Context, expression string) (*Filter, error) {
	if len(expression) > MaxSize {
		return nil, fmt.Errorf("expression of %d bytes exceeds the limit of %d", len(expression), MaxSize)
	}
	if cached, exists := c.findCached(expression); exists {
		return cached, nil
	}
	if err := c.admitParsing(ctx, expression); err != nil {
		return nil, err
	}
	// An earlier call in the queue may have had the same expression.
	if cached, exists := c.findCached(expression); exists {
		return cached, nil
	}
	if !utf8.ValidString(expression) {
		return nil, fmt.Errorf("expression %.80q is not valid UTF-8", expression)
	}
	// The cache must not retain the request buffer that expression may alias.
	expression = strings.Clone(expression)
	compiled, err := c.compileUncached(ctx, expression)
	if errors.Is(err, ErrOverloaded) {
		// The status shows a refusal to other clients, so it must not quote the expression.
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("expression %.80q: %w", expression, err)
	}
	selectCache(expression).Add(source{expression, c.DeclaresNew, c.IsRanking}, compiled)
	return compiled, nil
}

func (c *compilation) compileUncached(ctx context.Context, expression string) (*Filter, error) {
	parsed, err := parseExpression(expression)
	if err == nil && strings.Contains(expression, declaredNameFunction) {
		err = markDeclaredNames(parsed.tree)
	}
	if err != nil {
		return nil, err
	}
	timestamps := extractTimestampPaths(parsed.tree)
	if c.IsRanking {
		return c.compileRanking(ctx, expression, parsed, timestamps)
	}
	p := planner{columnNames: map[string]string{}}
	compiled := &Filter{expression: expression, declaresNew: c.DeclaresNew, plan: p.buildPlan(parsed.tree.Expr(), outcomeTrue)}
	if p.testCount > maxTestCount {
		return nil, fmt.Errorf("%d or more tests exceed the limit of %d; write many values as one list, such as attributes.id in [1, 2]", p.testCount, maxTestCount)
	}
	compiled.readsKey, compiled.isExpensive = p.readsKey, p.needsInterpreter || p.testCount > maxCheapTestCount
	if !compiled.selector.FitsIndex() {
		compiled.selector = nil
	}
	compiled.isSelectorExact = compiled.selector != nil && !p.isSelectorLoose && !p.needsInterpreter
	if p.needsInterpreter {
		if err := c.acquirePermit(ctx, selectInterpretedQueue(len(expression)), len(expression)); err != nil {
			return nil, err
		}
		if cached, exists := c.findCached(expression); exists {
			return cached, nil
		}
		if compiled.program, err = compileProgram(parsed, c.Options, timestamps); err != nil {
			return nil, err
		}
		compiled.readsKey = compiled.program.readsKey
	}
	return compiled, nil
}

// GetExpression returns the text that compiles to f.
func (f *Filter) GetExpression() string { return f.expression }

// GetSelector returns a selector of at least the rows that match, or nil if an index cannot exclude any row.
func (f *Filter) GetSelector() *termquery.Selector { return f.selector }

// IsSelectorExact reports whether every row that the selector selects matches.
func (f *Filter) IsSelectorExact() bool { return f.isSelectorExact }

// NeedsInterpreter reports whether Match may run cel-go, which is far slower than the direct tests.
func (f *Filter) NeedsInterpreter() bool { return f.program != nil }

// IsExpensive reports whether Match may take microseconds or more, in cel-go or in many direct tests.
func (f *Filter) IsExpensive() bool { return f.isExpensive }

// ReadsKey reports whether Match needs its key parameter.
func (f *Filter) ReadsKey() bool { return f.readsKey }

// Match reports whether the expression yields true for a row's key and encoded attributes. An evaluation error, such
// as a missing attribute, is not a match. Match fails only if the result is undetermined, as when the cost limit is exceeded.
func (f *Filter) Match(key, encodedAttributes []byte) (bool, error) {
	if f.text != nil {
		return f.matchText(key, encodedAttributes)
	}
	return f.MatchWrite(key, encodedAttributes, nil)
}

// RejectsEveryWrite reports whether MatchWrite is certain to return false, whatever its newAttributes.
func (f *Filter) RejectsEveryWrite(key, encodedAttributes []byte) bool {
	if f.program != nil && f.program.readsNew {
		return f.evaluate(key, encodedAttributes) == outcomeFalse
	}
	isMatch, err := f.Match(key, encodedAttributes)
	return err == nil && !isMatch
}

// MatchWrite is Match with newAttributes as the value of the variable new.
func (f *Filter) MatchWrite(key, encodedAttributes, newAttributes []byte) (bool, error) {
	if result := f.evaluate(key, encodedAttributes); result != outcomeUndecided {
		return result == outcomeTrue, nil
	}
	return f.program.evaluate(key, encodedAttributes, newAttributes)
}
