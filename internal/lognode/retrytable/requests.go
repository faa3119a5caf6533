package retrytable

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

// generationSpan trades map lookups per write against the time by which an entry outlives limits.RetryWindow.
const generationSpan = time.Minute

// requestTable holds the writes of one-request producers. It expires whole generations, so entries need
// no timestamp and expiry needs no scan.
type requestTable struct {
	// generations is ordered by creation.
	generations []generation
}

type generation struct {
	// start is the log time at creation. Every insertion precedes start+generationSpan.
	start   time.Duration
	results map[record.ProducerID]result
}

// lookup returns the newest result of id.
func (t *requestTable) lookup(id record.ProducerID) (result, Outcome) {
	for index := range slices.Backward(t.generations) {
		if stored, found := t.generations[index].results[id]; found {
			return stored, Duplicate
		}
	}
	return result{}, Absent
}

func (t *requestTable) insert(id record.ProducerID, stored result, now time.Duration) {
	if count := len(t.generations); count == 0 || now >= t.generations[count-1].start+generationSpan {
		t.generations = append(t.generations, generation{start: now, results: map[record.ProducerID]result{}})
	}
	t.generations[len(t.generations)-1].results[id] = stored
}

func (t *requestTable) remove(id record.ProducerID) {
	for index := range t.generations {
		delete(t.generations[index].results, id)
	}
}

func (t *requestTable) expire(cutoff time.Duration) {
	t.generations = slices.DeleteFunc(t.generations, func(g generation) bool { return g.start+generationSpan <= cutoff })
}

func (t *requestTable) countEntries() int {
	count := 0
	for index := range t.generations {
		count += len(t.generations[index].results)
	}
	return count
}
