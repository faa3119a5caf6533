// Package checker verifies, online, the history of writes and reads that a client observes.
// It sees only what the public API returns and imports no server code.
//
// Every written row is a version of a key, numbered in send order. Its vector is derived from the seed, the key
// and that number, so no vector is stored. A read may return any version that was not refused and is not known to
// precede a version that the read must see. Once every present and future read must see a version, it is settled:
// it replaces the key's fixed-size state and its history is freed.
package checker

import (
	"container/list"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// FreshnessBound is the age at which an acknowledged write must be visible to every read.
const FreshnessBound = time.Second

// maxStoredViolations limits the violations kept with their messages. All violations are counted.
const maxStoredViolations = 100

// Config describes the collection under test.
type Config struct {
	Seed       uint64
	Dimension  int
	ShardCount int
	// Source supplies the vectors.
	Source VectorSource
	// Metric is "l2" (the default), "cosine" or "dot".
	Metric string
	// VectorType is "float32" (the default), "float16", "bfloat16" or "int8", to which the vectors of Source are rounded.
	VectorType string
	// KeyPrefix precedes the decimal index in every key.
	KeyPrefix string
	// SharedCollection permits rows with other key prefixes. They are checked only for uniqueness and order.
	SharedCollection bool
	// HasAttributes gives every row four attributes, and permits every Filter.
	HasAttributes bool
	// HasSubjects adds a fifth attribute to those, for NewSubjectFilter.
	HasSubjects bool
	// HasTerms adds 40 keywords, a contributor and a date to those. They are independent of the vector.
	HasTerms bool
	// HasShoots makes the rows near-duplicates of fewer vectors of Source. See Shoot.
	HasShoots bool
	// MinRank, if positive, gives every row at least the rank attribute, and the queries of NewQuery a filter on it.
	MinRank int
	// Clock returns monotonic time. The default is the system clock.
	Clock func() time.Duration
}

// Kind classifies a violation.
type Kind string

// The kinds of violation.
const (
	DuplicateKey  Kind = "duplicate key"
	WrongVersion  Kind = "wrong version"
	MissingRow    Kind = "missing row"
	RefusedRow    Kind = "refused row visible"
	UnexpectedKey Kind = "unexpected key"
	WrongOrder    Kind = "wrong order"
	WrongCount    Kind = "wrong count"
	WrongPosition Kind = "wrong position"
	InexactResult Kind = "inexact result"
	WrongPage     Kind = "wrong page"
	WrongOutcome  Kind = "wrong outcome"
)

// Violation is an answer that no correct server could have given.
type Violation struct {
	Kind    Kind
	Time    time.Duration
	Message string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %s: %s", v.Kind, v.Time.Round(time.Millisecond), v.Message)
}

// Checker is the model of one collection. It is safe for concurrent use.
type Checker struct {
	*Dataset
	config Config

	partitions [partitionCount]partition
	// lastSequence is that of the last row passed to BeginWrite.
	keyCount, lastSequence atomic.Uint64
	// shardHeads holds the highest acknowledged position of each shard.
	shardHeads []atomic.Uint64

	mayHaveIndex atomic.Bool
	sampler      sampler

	// requestMutex guards the two lists below. Its holder never waits for a partition's mutex.
	requestMutex combiningMutex
	// endedWrites holds the writes whose acknowledged versions are not settled, in order of completion.
	endedWrites []*Write
	// activeReads holds *Read values in start order.
	activeReads list.List

	violationMutex sync.Mutex
	violations     []Violation
	violationCount int
}

// New returns the model of an empty collection.
func New(config Config) *Checker {
	if config.Clock == nil {
		start := time.Now()
		config.Clock = func() time.Duration { return time.Since(start) }
	}
	return &Checker{Dataset: newDataset(config), config: config, shardHeads: make([]atomic.Uint64, config.ShardCount)}
}

// GetViolations returns the first violations and the count of all.
func (c *Checker) GetViolations() (first []Violation, totalCount int) {
	for index := range uint64(partitionCount) {
		// This applies the queued updates, which can report violations.
		c.lockPartition(index * keyRunLength).mutex.Unlock()
	}
	c.violationMutex.Lock()
	defer c.violationMutex.Unlock()
	return slices.Clone(c.violations), c.violationCount
}

// ReportViolation records a violation.
func (c *Checker) ReportViolation(kind Kind, format string, arguments ...any) {
	c.violationMutex.Lock()
	defer c.violationMutex.Unlock()
	c.violationCount++
	if len(c.violations) < maxStoredViolations {
		c.violations = append(c.violations, Violation{kind, c.config.Clock(), fmt.Sprintf(format, arguments...)})
	}
}

// PermitApproximateResults must precede the creation of an index.
func (c *Checker) PermitApproximateResults() { c.mayHaveIndex.Store(true) }

// MayHaveIndex reports whether PermitApproximateResults was called.
func (c *Checker) MayHaveIndex() bool { return c.mayHaveIndex.Load() }

// HasAttributes returns Config.HasAttributes.
func (c *Checker) HasAttributes() bool { return c.config.HasAttributes }

// SetDrift makes source supply a fraction of all later rows and held-out queries. No other request may be in progress.
func (c *Checker) SetDrift(source VectorSource, fraction float64) {
	c.drifts.Store(&drift{c.lastSequence.Load() + 1, source, fraction, c.drifts.Load()})
}

// GetKeyCount returns one more than the highest key index written.
func (c *Checker) GetKeyCount() uint64 { return c.keyCount.Load() }

func (c *Checker) getPartition(key uint64) *partition {
	return &c.partitions[key/keyRunLength%partitionCount]
}

// lockPartition returns the partition of key, whose mutex the caller must unlock.
func (c *Checker) lockPartition(key uint64) *partition {
	p := c.getPartition(key)
	p.mutex.Lock()
	return p
}

func storeMaximum(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); current < value && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}
