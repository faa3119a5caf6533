package shardowner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/compaction"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
)

const (
	// smallJobSize is the most bytes that a job with a small permit reads.
	smallJobSize = 128 << 20
	// keyScanRowSize approximates the bytes per row that a scan of keys reads.
	keyScanRowSize = 48
	// urgentExcess is the number of excess segments from which merging them precedes every other job.
	urgentExcess     = 3
	permitRetryDelay = 200 * time.Millisecond
	damageRetryDelay = time.Minute
	// DefaultCompactionMemory is the default of CompactionConfig.MemoryLimit.
	DefaultCompactionMemory = 64 << 20
)

// CompactionConfig holds the parameters of compaction.
type CompactionConfig struct {
	// TargetSegmentCount is the number of segments above which some are merged. Zero disables compaction.
	TargetSegmentCount int
	// PurgeDelay is the time from the seal of a delete to the rewrite of the segments that hold its key.
	PurgeDelay time.Duration
	// MemoryLimit bounds the key table of one job, in bytes.
	MemoryLimit int64
	// The permits limit concurrent jobs across shards. They are separate so that merges of gigabytes
	// cannot delay the small ones that bound the segment count. Nil means no limit.
	SmallJobPermits, LargeJobPermits *semaphore.Weighted
}

// compactionState tracks at most one job, from its start to the commit of its output. Only that
// commit removes segments from the manifest, so the job's inputs stay in place meanwhile.
type compactionState struct {
	// statistics go into the next commit.
	statistics manifest.Statistics
	// estimatedVersion is the manifest version of the last space estimate.
	estimatedVersion uint64
	// rewrites are the ranges that await an exhaustive job. They ascend, so that a tombstone is
	// examined after the rows that it deletes are gone.
	rewrites []compaction.Range
	// output is the ID of the segment that is being written or committed, or zero.
	output      manifest.SegmentID
	uncommitted *merge

	// A purge rewrites the log range (0, purgeEnd]. purgeEnd is zero if none is running.
	purgeEnd       uint64
	purgeStartTime time.Time
	// lastDeleteEnd is the end of this epoch's last seal that holds a delete.
	lastDeleteEnd uint64

	failureCount int
	retryTime    time.Time
	// Until damageRetryTime, jobs read no segment that ends at or before damagedEnd.
	damagedEnd      uint64
	damageRetryTime time.Time
}

func (m *Machine) planCompaction(now time.Time) {
	c, config := &m.compaction, m.config.Compaction
	if config.TargetSegmentCount == 0 || m.slots[compactionSlot] != nil || c.uncommitted != nil || !m.isDue(now, c.retryTime) {
		return
	}
	if sealAction := m.slots[sealSlot]; sealAction != nil && sealAction.FailureCount > 0 {
		return // Sealing has priority on a store that is failing or too slow.
	}
	m.planPurge(now)
	if !m.isDue(now, c.damageRetryTime) {
		m.planMergeAfterDamage(now)
		return
	}
	excess := compaction.CountExcessSegments(m.manifest.Segments, config.TargetSegmentCount)
	if excess >= urgentExcess && (m.tryMerge(now, 0, compaction.MaxOutputSize) || m.tryMerge(now, 0, smallJobSize)) {
		return
	}
	if !m.tryReclaimSpace(now) && excess > 0 {
		m.tryMerge(now, 0, compaction.MaxOutputSize)
	}
}

// planMergeAfterDamage keeps the number of segments after a damaged one bounded.
func (m *Machine) planMergeAfterDamage(now time.Time) {
	segments, targetCount := m.manifest.Segments, m.config.Compaction.TargetSegmentCount
	first := slices.IndexFunc(segments, func(entry manifest.Segment) bool { return entry.Start >= m.compaction.damagedEnd })
	if first >= 0 && compaction.CountExcessSegments(segments[first:], max(targetCount-first, targetCount/3)) > 0 {
		m.tryMerge(now, first, compaction.MaxOutputSize)
	}
}

// tryMerge starts the best merge among the segments from index first, if there is one and a permit is free.
func (m *Machine) tryMerge(now time.Time, first int, maxSize int64) bool {
	window, found := compaction.SelectMerge(m.manifest.Segments[first:], maxSize)
	return found && m.tryJob(now, compaction.Window{First: first + window.First, Limit: first + window.Limit}, false)
}

func (m *Machine) tryReclaimSpace(now time.Time) bool {
	c := &m.compaction
	if len(c.rewrites) > 0 {
		return m.tryJob(now, compaction.SelectRewrite(m.manifest.Segments, c.rewrites[0], smallJobSize/2), true)
	}
	return c.estimatedVersion != m.manifest.Version && compaction.NeedsSpaceEstimate(m.manifest, c.statistics) &&
		m.tryStartWithPermit(now, Estimate, &spaceEstimation{manifest: m.manifest, memoryLimit: m.getJobMemoryLimit()}, m.getKeyScanSize())
}

func (m *Machine) tryJob(now time.Time, window compaction.Window, exhaustive bool) bool {
	operation := &merge{job: compaction.Job{Segments: m.manifest.Segments, Window: window, Exhaustive: exhaustive, MemoryLimit: m.getJobMemoryLimit()}}
	inputs := operation.job.GetInputs()
	size := compaction.SumSizes(inputs)
	if exhaustive {
		size += m.getKeyScanSize()
	}
	if !m.tryStartWithPermit(now, Compact, operation, size) {
		return false
	}
	operation.id = m.allocateSegmentID(inputs[0].Start, inputs[len(inputs)-1].End)
	m.compaction.output = operation.id
	return true
}

func (m *Machine) getJobMemoryLimit() int64 {
	return cmp.Or(m.config.Compaction.MemoryLimit, DefaultCompactionMemory)
}

func (m *Machine) getKeyScanSize() int64 {
	return keyScanRowSize * compaction.SumRowCounts(m.manifest.Segments)
}

// tryStartWithPermit never queues for a permit, so the shard can take a smaller job meanwhile, and a
// job is always planned from the current manifest.
func (m *Machine) tryStartWithPermit(now time.Time, kind Kind, operation operation, size int64) bool {
	config := m.config.Compaction
	permits := config.SmallJobPermits
	if size > smallJobSize {
		permits = config.LargeJobPermits
	}
	if permits != nil && !permits.TryAcquire(1) {
		// A shard with more segments asks more often, and so tends to get the next permit.
		excess := compaction.CountExcessSegments(m.manifest.Segments, config.TargetSegmentCount)
		m.lowerDeadline(now.Add(permitRetryDelay >> min(max(excess, 0), 4)))
		return false
	}
	m.startAction(kind, operation).permits = permits
	return true
}

// abandonJob handles a failed job. Its output may exist, so the name is left to garbage collection.
func (c *compactionState) abandonJob(now time.Time, err error) {
	c.output = manifest.SegmentID{}
	c.failureCount++
	c.retryTime = now.Add(GetRetryDelay(c.failureCount))
	if damage, ok := errors.AsType[*compaction.DamagedSegmentError](err); ok {
		c.damagedEnd, c.damageRetryTime = damage.Segment.End, now.Add(damageRetryDelay)
	}
}
