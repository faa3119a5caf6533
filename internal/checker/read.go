package checker

import (
	"container/list"
	"fmt"
	"slices"
	"time"
)

// ReadOptions states what a read must see besides the writes acknowledged FreshnessBound before its start.
type ReadOptions struct {
	// Latest requires every write acknowledged before the start. It holds for a strong read, and for a read that
	// carries the merged tokens of all writes.
	Latest bool
	// After is an ended write whose token the read carries.
	After *Write
	// Monotonic requires every version that an earlier monotonic read returned.
	Monotonic bool
}

// Read is one search, get or count request. Its methods must not be called concurrently.
type Read struct {
	checker   *Checker
	options   ReadOptions
	startedAt time.Duration
	element   *list.Element
	// lastSequence is the last version sent before the response was first checked.
	lastSequence uint64
}

// Row is one row of a get response.
type Row struct {
	Key    string
	Vector []float32
}

// BeginRead records a request before its tokens are chosen and it is sent. The caller must call End.
func (c *Checker) BeginRead(options ReadOptions) *Read {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &Read{checker: c, options: options, startedAt: c.config.Clock()}
	r.element = c.activeReads.PushBack(r)
	return r
}

// End releases the history that the read retains.
func (r *Read) End() {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	r.checker.activeReads.Remove(r.element)
}

func (r *Read) String() string {
	return fmt.Sprintf("read started at %s (latest=%t token=%t monotonic=%t)",
		r.startedAt.Round(time.Millisecond), r.options.Latest, r.options.After != nil, r.options.Monotonic)
}

// requires reports whether the read must see v or a later version.
func (r *Read) requires(v *version) bool {
	if v.acknowledgedAt < r.startedAt-FreshnessBound || r.options.Latest && v.acknowledgedAt < r.startedAt {
		return true
	}
	if w := r.options.After; w != nil && v.acknowledgedAt != never && v.sequence-w.firstSequence < uint64(len(w.rows)) {
		return true
	}
	return r.options.Monotonic && v.observedAt < r.startedAt
}

// listCandidatesLocked returns the versions of key that the read may see, reusing buffer.
func (r *Read) listCandidatesLocked(buffer []version, key uint64) []version {
	c := r.checker
	if r.lastSequence == 0 {
		r.lastSequence = c.lastSequence
	}
	var state keyState
	if key < c.keyCount {
		state = *c.keys.getElement(key)
	}
	candidates := append(buffer[:0], state.getVersion(key))
	// A version that precedes any required version precedes one of these two.
	highestPosition, highestSequence := candidates[0], candidates[0]
	for index := state.firstUnsettled; index != 0; index = c.getVersion(index).next {
		v := c.getVersion(index)
		if v.sequence > r.lastSequence {
			continue
		}
		candidates = append(candidates, *v)
		if !r.requires(v) {
			continue
		}
		if v.position > highestPosition.position || v.position == highestPosition.position && v.sequence > highestPosition.sequence {
			highestPosition = *v
		}
		if v.sequence > highestSequence.sequence {
			highestSequence = *v
		}
	}
	return slices.DeleteFunc(candidates, func(v version) bool {
		return v.precedes(&highestPosition) || v.precedes(&highestSequence)
	})
}

func (r *Read) listCandidates(buffer []version, key uint64) []version {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	return r.listCandidatesLocked(buffer, key)
}

// observeVersion reports whether any candidate matches the response. A unique match is known to be committed.
func (r *Read) observeVersion(candidates []version, matches func(*version) bool) bool {
	var match *version
	for index := range candidates {
		if matches(&candidates[index]) {
			if match != nil {
				return true
			}
			match = &candidates[index]
		}
	}
	if match != nil && match.index != 0 {
		c := r.checker
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if v := c.getVersion(match.index); v.sequence == match.sequence {
			v.committedBy = min(v.committedBy, c.lastSequence)
			if r.options.Monotonic {
				v.observedAt = min(v.observedAt, c.config.Clock())
			}
		}
	}
	return match != nil
}

// CheckGet checks the response to a get of the given distinct keys.
func (r *Read) CheckGet(keys []uint64, rows []Row) {
	c := r.checker
	expected := make([]float32, c.dimension)
	candidateLists := r.listCandidatesOfKeys(keys)
	for index, name := range c.FormatKeys(keys) {
		key, candidates := keys[index], candidateLists[index]
		if len(rows) == 0 || rows[0].Key != name {
			if !r.observeVersion(candidates, func(v *version) bool { return v.deleted }) {
				r.reportKey(MissingRow, key, "absent from a get", candidates)
			}
			continue
		}
		if !r.observeVersion(candidates, func(v *version) bool {
			c.FillVector(expected, key, v.sequence)
			return !v.deleted && slices.Equal(expected, rows[0].Vector)
		}) {
			r.reportKey(WrongVersion, key, "a get returned a stale, refused or corrupt vector", candidates)
		}
		for rows = rows[1:]; len(rows) > 0 && rows[0].Key == name; rows = rows[1:] {
			r.reportKey(DuplicateKey, key, "repeated in a get", candidates)
		}
	}
	c.reportUnexpectedRows(rows)
}

func (c *Checker) reportUnexpectedRows(rows []Row) {
	for _, row := range rows {
		c.ReportViolation(UnexpectedKey, "get returned key %q, which is out of order or was not requested", row.Key)
	}
}

// listCandidatesOfKeys locks once for all keys, so that large concurrent gets do not contend.
func (r *Read) listCandidatesOfKeys(keys []uint64) [][]version {
	lists, storage := make([][]version, len(keys)), make([]version, len(keys))
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	for index, key := range keys {
		lists[index] = r.listCandidatesLocked(storage[index:index:index+1], key)
	}
	return lists
}

// CheckCount checks the response to a count. It blocks writes for a time proportional to the unsettled versions.
func (r *Read) CheckCount(rowCount uint64) {
	c := r.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	minimum, maximum := c.settledLiveCount, c.settledLiveCount
	var candidates []version
	for index := uint32(1); index <= c.lastIndex; index++ {
		first := c.getVersion(index)
		if first.sequence == 0 || first.previous != 0 {
			continue
		}
		if c.keys.getElement(first.key).live {
			minimum, maximum = minimum-1, maximum-1
		}
		candidates = r.listCandidatesLocked(candidates, first.key)
		if !slices.ContainsFunc(candidates, func(v version) bool { return v.deleted }) {
			minimum++
		}
		if slices.ContainsFunc(candidates, func(v version) bool { return !v.deleted }) {
			maximum++
		}
	}
	if rowCount < minimum || rowCount > maximum && !c.config.SharedCollection {
		c.ReportViolation(WrongCount, "row_count is %d, expected %d to %d; %v", rowCount, minimum, maximum, r)
	}
}

func (r *Read) reportKey(kind Kind, key uint64, problem string, candidates []version) {
	const maxListedVersions = 4
	r.checker.ReportViolation(kind, "%s: %s; %v; %d permitted versions: %v",
		r.checker.describeKey(key), problem, r, len(candidates), candidates[:min(len(candidates), maxListedVersions)])
}

func (c *Checker) describeKey(key uint64) string {
	name := c.FormatKey(key)
	return fmt.Sprintf("key %q (shard %d)", name, c.routeKey(name))
}
