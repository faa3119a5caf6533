package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// filterKind is a value of --filter-kinds.
type filterKind struct {
	needsSubjects, needsTerms bool
	// The kind has filters for every selectivity in this range.
	minSelectivity, maxSelectivity float64
	newFilter                      func(random *rand.Rand, selectivity float64) checker.Filter
	// newZipfFilter, if set, replaces newFilter under load, where a term is as frequent in searches as in rows.
	newZipfFilter func(random *rand.Rand) checker.Filter
}

var filterKinds = map[string]filterKind{
	"rank": {
		minSelectivity: 1.0 / checker.RankCount, maxSelectivity: 1,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			return checker.NewFilter(random, selectivity, false)
		},
	},
	"correlated-rank": {
		minSelectivity: 0.001, maxSelectivity: 1,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			return checker.NewFilter(random, selectivity, true)
		},
	},
	"category": {needsSubjects: true, minSelectivity: 0.01, maxSelectivity: 1, newFilter: checker.NewSubjectFilter},
	"date":     {needsTerms: true, minSelectivity: 1.0 / checker.RankCount, maxSelectivity: 1, newFilter: checker.NewDateFilter},
	"contributor": {
		needsTerms: true, minSelectivity: 5e-7, maxSelectivity: 0.1,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			return checker.Filter{Contributor: checker.ChooseContributor(random, selectivity)}
		},
		newZipfFilter: func(random *rand.Rand) checker.Filter { return checker.Filter{Contributor: checker.DrawTerm(random)} },
	},
	"keyword": {
		needsTerms: true, minSelectivity: 1e-5, maxSelectivity: 0.9,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			return checker.Filter{Keywords: [2]uint32{checker.ChooseKeyword(random, selectivity)}}
		},
		newZipfFilter: func(random *rand.Rand) checker.Filter {
			return checker.Filter{Keywords: [2]uint32{checker.DrawTerm(random)}}
		},
	},
	"two-keywords": {
		needsTerms: true, minSelectivity: 1e-9, maxSelectivity: 0.1,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			return newKeywordPairFilter(func() uint32 { return checker.ChooseKeyword(random, math.Sqrt(selectivity)) })
		},
		newZipfFilter: func(random *rand.Rand) checker.Filter {
			return newKeywordPairFilter(func() uint32 { return checker.DrawTerm(random) })
		},
	},
	"category-and-keyword": {
		needsSubjects: true, needsTerms: true, minSelectivity: 1e-6, maxSelectivity: 0.05,
		newFilter: func(random *rand.Rand, selectivity float64) checker.Filter {
			const categorySelectivity = 0.1
			filter := checker.NewSubjectFilter(random, categorySelectivity)
			filter.Keywords[0] = checker.ChooseKeyword(random, min(1, selectivity/categorySelectivity))
			return filter
		},
	},
}

func newKeywordPairFilter(chooseKeyword func() uint32) checker.Filter {
	first, second := chooseKeyword(), chooseKeyword()
	if first == second {
		second = 1 + first%checker.TermCount
	}
	return checker.Filter{Keywords: [2]uint32{first, second}}
}

func listFilterKindNames() []string { return slices.Sorted(maps.Keys(filterKinds)) }

// getFilterKindNames returns the kinds among which a filtered search chooses uniformly.
func (c *Config) getFilterKindNames() []string {
	switch {
	case len(c.FilterKinds) > 0:
		return c.FilterKinds
	case c.HasCategoryFilters:
		return []string{"category"}
	case c.HasCorrelatedFilters:
		return []string{"correlated-rank"}
	default:
		return []string{"rank"}
	}
}

// drawFilter returns the filter of a search under load, and the name of its kind.
func (c *Config) drawFilter(random *rand.Rand) (checker.Filter, string) {
	names := c.getFilterKindNames()
	name := names[random.IntN(len(names))]
	kind := filterKinds[name]
	if kind.newZipfFilter != nil {
		return kind.newZipfFilter(random), name
	}
	return kind.newFilter(random, c.FilterSelectivities[random.IntN(len(c.FilterSelectivities))]), name
}

// sendEarlyFilters makes the collection one that has been filtered since it was empty, so its terms are indexed as its rows arrive.
func (t *target) sendEarlyFilters(ctx context.Context, config Config) error {
	// In a large existing collection, the count waits for the terms of all rows.
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	for _, name := range config.earlyFilterKinds {
		expression := filterKinds[name].newFilter(rand.New(rand.NewPCG(config.Seed, 0)), filterKinds[name].minSelectivity).FormatExpression()
		if _, err := t.client.CountByFilter(ctx, t.collection, expression); err != nil {
			return fmt.Errorf("count with the filter %s: %w", expression, err)
		}
	}
	return nil
}

func (c *Config) validateFilterKinds() error {
	for _, name := range c.FilterKinds {
		if _, isKnown := filterKinds[name]; !isKnown {
			return fmt.Errorf("--filter-kinds has %q, expected any of %v", name, listFilterKindNames())
		}
	}
	return nil
}

// addFilterAttributes gives the rows of c the attributes that the filters of phase need.
func (c *Config) addFilterAttributes(phase *Config) {
	for _, name := range phase.getFilterKindNames() {
		c.hasSubjects, c.hasTerms = c.hasSubjects || filterKinds[name].needsSubjects, c.hasTerms || filterKinds[name].needsTerms
	}
	if phase.MeasuresFilterCosts {
		c.hasSubjects, c.hasTerms = true, true
	}
	c.HasAttributes = c.HasAttributes || c.hasSubjects || c.hasTerms || phase.FilteredSearchFraction > 0
}
