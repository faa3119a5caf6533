package checker

import (
	"cmp"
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
	c.requestMutex.Lock()
	defer c.requestMutex.Unlock()
	r := &Read{checker: c, options: options, startedAt: c.config.Clock()}
	r.element = c.activeReads.PushBack(r)
	return r
}

// End releases the history that the read retains.
func (r *Read) End() {
	r.checker.requestMutex.Lock()
	defer r.checker.requestMutex.Unlock()
	r.checker.activeReads.Remove(r.element)
	r.checker.settleWrites(r.checker.config.Clock())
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

// beginCheck excludes the versions sent from now on, which the response cannot hold.
func (r *Read) beginCheck() {
	if r.lastSequence == 0 {
		r.lastSequence = r.checker.lastSequence.Load()
	}
}

// requiredVersions summarizes the versions of a key that a read requires. A version that precedes any of them
// precedes one of these two.
type requiredVersions struct{ highestPosition, highestSequence *version }

func (r *requiredVersions) addVersion(v *version) {
	if highest := r.highestPosition; v.position > highest.position || v.position == highest.position && v.sequence > highest.sequence {
		r.highestPosition = v
	}
	if v.sequence > r.highestSequence.sequence {
		r.highestSequence = v
	}
}

// listCandidatesLocked returns the versions of key that the read may see, reusing buffer. Its cost does not
// depend on the older versions that slower reads retain.
func (r *Read) listCandidatesLocked(p *partition, buffer []version, key uint64) []version {
	state := p.getState(key)
	settled := state.getVersion(key)
	candidates, required := append(buffer[:0], settled), requiredVersions{&settled, &settled}
	for _, index := range [...]uint32{state.firstPending, state.firstAcknowledged} {
		for index != 0 {
			v := p.getVersion(index)
			if v.acknowledgedAt != never && v.acknowledgedBy < required.highestSequence.sequence {
				break // The rest of the list was acknowledged before a required version was sent.
			}
			if index = v.next; v.sequence > r.lastSequence {
				continue
			}
			if candidates = append(candidates, *v); r.requires(v) {
				required.addVersion(v)
			}
		}
	}
	return slices.DeleteFunc(candidates, func(v version) bool {
		return v.precedes(required.highestPosition) || v.precedes(required.highestSequence)
	})
}

func (r *Read) listCandidates(buffer []version, key uint64) []version {
	p := r.checker.lockPartition(key)
	defer p.mutex.Unlock()
	return r.listCandidatesLocked(p, buffer, key)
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
		p := c.lockPartition(match.key)
		defer p.mutex.Unlock()
		if v := p.getVersion(match.index); v.sequence == match.sequence {
			v.committedBy = min(v.committedBy, c.lastSequence.Load())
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
	var candidates []version
	r.beginCheck()
	for index, name := range c.FormatKeys(keys) {
		key := keys[index]
		candidates = r.listCandidates(candidates, key)
		if len(rows) == 0 || rows[0].Key != name {
			if !r.observeVersion(candidates, func(v *version) bool { return v.deleted }) {
				r.reportKey(MissingRow, key, "absent from a get", candidates)
			}
			continue
		}
		if !r.observeVersion(candidates, func(v *version) bool { return c.hasVector(v, rows[0].Vector, expected) }) {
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

// CheckCount checks the response to a count, in a time proportional to the unsettled versions.
func (r *Read) CheckCount(rowCount uint64) {
	c := r.checker
	r.beginCheck()
	var minimum, maximum uint64
	for index := range c.partitions {
		partitionMinimum, partitionMaximum := r.boundRowCount(&c.partitions[index])
		minimum, maximum = minimum+partitionMinimum, maximum+partitionMaximum
	}
	if rowCount < minimum || rowCount > maximum && !c.config.SharedCollection {
		c.ReportViolation(WrongCount, "row_count is %d, expected %d to %d; %v", rowCount, minimum, maximum, r)
	}
}

// boundRowCount returns the range of the number of live keys of p that the read may see.
func (r *Read) boundRowCount(p *partition) (minimum, maximum uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	minimum, maximum = p.settledLiveCount, p.settledLiveCount
	var candidates []version
	for index := uint32(1); index <= p.lastIndex; index++ {
		first := p.getVersion(index)
		state := p.getState(first.key)
		if index != cmp.Or(state.firstPending, state.firstAcknowledged) {
			continue
		}
		if state.live {
			minimum, maximum = minimum-1, maximum-1
		}
		candidates = r.listCandidatesLocked(p, candidates, first.key)
		if !slices.ContainsFunc(candidates, func(v version) bool { return v.deleted }) {
			minimum++
		}
		if slices.ContainsFunc(candidates, func(v version) bool { return !v.deleted }) {
			maximum++
		}
	}
	return minimum, maximum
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
