package liveindex

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

const (
	maxSummaryKeyCount = 16
	// A column that no filter has used for summaryIdleTime gives way to another. Each change costs a sweep.
	summaryIdleTime = time.Minute
	summarySize     = 8
)

// summarySet chooses the summary columns of a collection's lists from the filters that searches use.
type summarySet struct {
	mutex sync.Mutex
	// keys is replaced, never modified.
	keys []attributeindex.SummaryKey
	// useTimes holds keys and a bounded number of candidates for it.
	useTimes map[attributeindex.SummaryKey]time.Time
}

func (s *summarySet) listKeys() []attributeindex.SummaryKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys
}

// recordUse reports whether one of keys is a new candidate.
func (s *summarySet) recordUse(keys []attributeindex.SummaryKey, now time.Time) (hasNewCandidate bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.useTimes == nil {
		s.useTimes = map[attributeindex.SummaryKey]time.Time{}
	}
	for _, key := range keys {
		if _, isKnown := s.useTimes[key]; isKnown || len(s.useTimes) < 2*maxSummaryKeyCount {
			s.useTimes[key], hasNewCandidate = now, hasNewCandidate || !isKnown
		}
	}
	return hasNewCandidate
}

// updateKeys admits candidates, up to maxCount keys, and returns the keys.
func (s *summarySet) updateKeys(maxCount int, now time.Time) []attributeindex.SummaryKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isIdle := func(key attributeindex.SummaryKey) bool { return now.Sub(s.useTimes[key]) > summaryIdleTime }
	keys := slices.Clone(s.keys)
	for candidate := range s.useTimes {
		if slices.Contains(keys, candidate) || isIdle(candidate) {
			continue
		}
		if len(keys) < maxCount {
			keys = append(keys, candidate)
		} else if index := slices.IndexFunc(keys, isIdle); index >= 0 {
			keys[index] = candidate
		}
	}
	s.keys = keys[:min(len(keys), maxCount)]
	maps.DeleteFunc(s.useTimes, func(key attributeindex.SummaryKey, _ time.Time) bool {
		return isIdle(key) && !slices.Contains(s.keys, key)
	})
	return s.keys
}

// updateSummaryKeys returns the keys that g should have columns for. Only the serving generation changes them.
func (c *Collection) updateSummaryKeys(g *generation) []attributeindex.SummaryKey {
	if c.serving.Load() != g {
		return c.summaries.listKeys()
	}
	available := c.SummaryMemoryLimit - c.sumLists((*postings.Lists).GetSummaryByteCount)
	columnSize := summarySize * max(1, g.lists.GetEntryCount())
	// A further column needs room for twice its size, so that growth does not remove it again at once.
	maxCount := int64(len(g.summaryKeys)) + available/(2*columnSize)
	if available < 0 {
		maxCount = int64(len(g.summaryKeys)) - 1
	}
	return c.summaries.updateKeys(int(min(max(maxCount, 0), maxSummaryKeyCount)), time.Now())
}
