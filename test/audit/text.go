package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

const titleName = "title"

// generateWords draws 1 to maxCount words, of which some are far more frequent than others. No stemmer changes them.
func generateWords(random *rand.Rand, maxCount int) (words []string) {
	for range 1 + random.IntN(maxCount) {
		words = append(words, fmt.Sprint("w", random.IntN(1+random.IntN(20))))
	}
	return words
}

// generateTitle returns the words of the rows of an insert.
func generateTitle(version int) []string {
	return generateWords(rand.New(rand.NewPCG(uint64(version), 0)), 8)
}

func (r *Request) formatText() string { return strings.Join(r.Words, " ") }

func (r *Request) formatTextOperator() string {
	if r.RequiresAllWords {
		return "and"
	}
	return ""
}

func (r *Recorder) createTextIndex(ctx context.Context, collection string) error {
	index, err := r.library.CreateTextIndex(ctx, collection, client.TextIndexOptions{Attributes: []string{titleName}})
	for deadline := time.Now().Add(recoveryTimeout); err == nil && index.State != client.IndexReady; index, err = r.library.DescribeTextIndex(ctx, collection) {
		if waitFor(ctx, retryInterval); time.Now().After(deadline) {
			return fmt.Errorf("the text index of collection %s is not ready after %v", collection, recoveryTimeout)
		}
	}
	return err
}

// sendsText reports whether the worker makes keyword reads.
func (w *worker) sendsText() bool {
	return w.recorder.config.HasText && (w.endpoints[0].name == "grpc" || w.endpoints[0].name == "go")
}

func (w *worker) setTextFields(request *Request) {
	if request.Operation == TextSearch {
		w.setSearchFields(request)
		request.Vector, request.MaxDistance = nil, nil
	}
	request.Words, request.RequiresAllWords = generateWords(w.random, 3), w.drawChance(30)
}

// textProfile is what the score of a row depends on, apart from the statistics.
type textProfile struct {
	// frequencies has an element for each word of the request.
	frequencies []int
	length      int
}

func (r *Request) computeProfile(state Attributes) textProfile {
	title := generateTitle(state.Version)
	profile := textProfile{make([]int, len(r.Words)), len(title)}
	for index, word := range r.Words {
		profile.frequencies[index] = len(title) - len(slices.DeleteFunc(slices.Clone(title), func(other string) bool { return other == word }))
	}
	return profile
}

// matchesRow applies the filter and the words of a read.
func (r *Request) matchesRow(state Attributes) bool {
	if isMatch := r.Filter.matchesRow(state); !isMatch || len(r.Words) == 0 {
		return isMatch
	}
	frequencies := r.computeProfile(state).frequencies
	return slices.Min(frequencies) > 0 || slices.Max(frequencies) > 0 && !r.RequiresAllWords
}

// mustPrecede reports whether BM25 ranks the row of p before that of other under any statistics. That holds if it is at most as long
// and has every word at least as often. If the two are equal in those, their keys decide.
func (p textProfile) mustPrecede(other textProfile, hasLowerKey bool) bool {
	for index, frequency := range p.frequencies {
		if frequency < other.frequencies[index] {
			return false
		}
	}
	if p.length == other.length && slices.Equal(p.frequencies, other.frequencies) {
		return hasLowerKey
	}
	return p.length <= other.length
}

func (r *Request) mustPrecede(left, right Row) bool {
	return r.computeProfile(left.Attributes).mustPrecede(r.computeProfile(right.Attributes), left.Key < right.Key)
}

// checkTextSearch requires the exact set of matches. Statistics may lag, so of the ranking it requires what holds under all of them.
func (c *checker) checkTextSearch(read *call) {
	search, hits := &read.Request, read.Response.Rows
	returnedKeys := c.checkHitList(read)
	for index, hit := range hits {
		if !search.matchesRow(hit.Attributes) || hit.Distance >= 0 {
			c.report(RuleContent, read, "hit %+v does not match the words %q and the filter, or has no positive score", hit, search.Words)
		}
		// Comparing each hit with a few later ones keeps the cost of a large top_k linear.
		for _, later := range hits[index+1 : min(index+30, len(hits))] {
			if search.mustPrecede(later, hit) {
				c.report(RuleRanking, read, "hit %+v precedes %+v, which scores higher for the words %q under any statistics", hit, later, search.Words)
			}
		}
	}
	for key := range c.log.transitions {
		isOmissible := func(state Attributes) bool {
			return !search.matchesRow(state) || len(hits) >= search.TopK && !slices.ContainsFunc(hits, func(hit Row) bool {
				return search.mustPrecede(Row{Key: key, Attributes: state}, hit)
			})
		}
		if states := c.log.getStates(key, &read.positions); !returnedKeys[key] && !slices.ContainsFunc(states, isOmissible) {
			c.report(RuleContent, read, "key %q with one of %+v is missing from the top %d for the words %q", key, states, search.TopK, search.Words)
		}
	}
}
