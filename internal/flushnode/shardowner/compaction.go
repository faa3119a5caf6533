package shardowner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	// smallJobSize is the most bytes that a job with a small permit reads.
	smallJobSize = 128 << 20
	// keyScanRowSize approximates the bytes per row that a scan of keys reads.
	keyScanRowSize = 48
	// urgentExcess is the number of excess segments from which merging them precedes every other job.
	urgentExcess = 3
	// minFirstMergeThreshold is the lowest count above which a shard that has only seals merges some.
	minFirstMergeThreshold = 10
	// A shard merges its small segments after idleDelay without a seal of more than maxTrickleRowCount rows.
	maxTrickleRowCount   = 32
	idleDelay            = 30 * time.Second
	corruptionRetryDelay = time.Minute
	// DefaultCompactionMemory is the default of CompactionConfig.MemoryLimit.
	DefaultCompactionMemory = 64 << 20
	// DefaultTargetSegmentCount leaves a small shard room below 32 segments for the seals that arrive while merges wait or run.
	DefaultTargetSegmentCount = 26
	// DefaultJobPermitCount is the default size of each set of permits.
	DefaultJobPermitCount = 4
)

// CompactionConfig holds the parameters of compaction.
type CompactionConfig struct {
	// TargetSegmentCount is the highest merge threshold of small shards. compaction.GetTargetCount raises it for large ones. Zero disables compaction.
	TargetSegmentCount int
	// PurgeDelay is the time from the seal of a write to the rewrite of the segment that holds the row that it deletes or replaces.
	PurgeDelay time.Duration
	// MemoryLimit bounds the key table of one job, in bytes.
	MemoryLimit int64
	// The permits limit concurrent jobs across shards. They are separate so that merges of gigabytes
	// cannot delay the small ones that bound the segment count. Nil means no limit.
	SmallJobPermits, LargeJobPermits *Permits
	// UrgentJobPermits, if not nil, are a reserve for the large merges of shards with urgentExcess segments.
	UrgentJobPermits *Permits
	// KeyDisk, if not nil, caches the keys of the shard's segments.
	KeyDisk *compaction.KeyDisk
}

// compactionState tracks at most two jobs, each from its start to the commit of its output: any one job, and
// beside it a tail merge of segments that the first does not read. Only those commits remove segments from
// the manifest, so whatever a job reads stays in the manifest meanwhile.
type compactionState struct {
	// statistics go into the next commit.
	statistics manifest.Statistics
	// estimatedVersion is the manifest version of the last space estimate.
	estimatedVersion uint64
	// rewrites are the ranges that await an exhaustive job. They ascend, so that a tombstone is
	// examined after the rows that it deletes are removed.
	rewrites []compaction.Range
	// merges are being written or committed.
	merges []*merge

	// lastSealEnd is the checkpoint of the latest commit, which may be running.
	lastSealEnd uint64

	// idleSince is the start of the epoch, or the time that recordSealActivity set.
	idleSince time.Time

	failureCount int
	retryTime    time.Time
	// Until corruptionRetryTime, jobs read no segment that ends at or before corruptEnd.
	corruptEnd          uint64
	corruptionRetryTime time.Time
	// skippedSegments are the corrupt segments that the running purge leaves out. It is then repeated at purgeRetryTime.
	skippedSegments []manifest.SegmentID
	purgeRetryTime  time.Time
}

func (m *Machine) planCompaction(now time.Time) {
	c, config := &m.compaction, m.config.Compaction
	if config.TargetSegmentCount == 0 || m.slots[tailSlot] != nil || c.findWrittenMerge() != nil || !m.isDue(now, c.retryTime) {
		return
	}
	if sealAction := m.slots[sealSlot]; sealAction != nil && sealAction.FailureCount > 0 {
		return // Sealing has priority on a store that is failing or too slow.
	}
	isUrgent := compaction.CountExcessSegments(m.manifest.Segments, m.getTargetSegmentCount()) >= urgentExcess
	if running := m.slots[compactionSlot]; running != nil {
		if isUrgent {
			tailStart := max(running.operation.(compactionJob).getReadEnd(), c.corruptEnd)
			m.tryMerge(CompactTail, findSegmentAfter(m.manifest.Segments, tailStart), smallJobSize)
		}
		return
	}
	m.planPurge(now)
	if !m.isDue(now, c.corruptionRetryTime) {
		m.planMergeAfterCorruption()
		return
	}
	maxSize := compaction.GetMaxMergeSize(m.manifest.Segments, config.TargetSegmentCount)
	if isUrgent && (m.tryMerge(Compact, 0, maxSize) || m.tryMerge(Compact, 0, min(maxSize, smallJobSize))) {
		return
	}
	switch {
	case m.tryReclaimSpace():
	case compaction.CountExcessSegments(m.manifest.Segments, m.getMergeThreshold()) > 0 && m.tryMerge(Compact, 0, maxSize):
	default:
		m.planIdleMerge(now)
	}
}

// planIdleMerge merges small segments once only a trickle of writes can be expected to join them (journal/small-segments.md).
func (m *Machine) planIdleMerge(now time.Time) {
	run, found := compaction.FindSmallRun(m.manifest.Segments)
	if found && m.sealing.buffer.end <= m.manifest.Checkpoint+maxTrickleRowCount && m.isDue(now, m.compaction.idleSince.Add(idleDelay)) {
		m.tryMergeWithin(Compact, run, smallJobSize)
	}
}

// recordSealActivity takes the manifest before seal. A tiny seal restarts idleDelay only until a merge is needed, so that it cannot postpone that forever.
func (c *compactionState) recordSealActivity(now time.Time, previous manifest.Manifest, seal manifest.Segment) {
	if _, needsMerge := compaction.FindSmallRun(previous.Segments); !needsMerge || seal.End-seal.Start > maxTrickleRowCount {
		c.idleSince = now
	}
}

func (m *Machine) getTargetSegmentCount() int {
	return compaction.GetTargetCount(m.manifest.Segments, m.config.Compaction.TargetSegmentCount)
}

// getMergeThreshold returns the segment count above which this shard merges. It differs between shards, which
// under uniform load would otherwise all merge at the same time. The first merges are spread more widely, so that a
// bulk load does not leave every shard with a merge due (journal/production-disk.md).
func (m *Machine) getMergeThreshold() int {
	smallShardTarget := m.config.Compaction.TargetSegmentCount
	spread := smallShardTarget/4 + 1
	if !slices.ContainsFunc(m.manifest.Segments, func(entry manifest.Segment) bool { return !entry.IsSeal() }) {
		spread = max(smallShardTarget-minFirstMergeThreshold, 0) + 1
	}
	return (smallShardTarget - int(m.config.Shard.Index)%spread) * m.getTargetSegmentCount() / smallShardTarget
}

// findSegmentAfter returns the index of the first segment that starts at or after position, or len(segments).
func findSegmentAfter(segments []manifest.Segment, position uint64) int {
	index, _ := slices.BinarySearchFunc(segments, position, func(entry manifest.Segment, position uint64) int { return cmp.Compare(entry.Start, position) })
	return index
}

// planMergeAfterCorruption keeps the number of segments after a corrupt one bounded.
func (m *Machine) planMergeAfterCorruption() {
	segments, targetCount := m.manifest.Segments, m.getTargetSegmentCount()
	first := findSegmentAfter(segments, m.compaction.corruptEnd)
	if compaction.CountExcessSegments(segments[first:], max(targetCount-first, targetCount/3)) > 0 {
		m.tryMerge(Compact, first, compaction.MaxOutputSize)
	}
}

// tryMerge starts the best merge among the segments from index first, if there is one and a permit is free.
func (m *Machine) tryMerge(kind Kind, first int, maxSize int64) bool {
	return m.tryMergeWithin(kind, compaction.Window{First: first, Limit: len(m.manifest.Segments)}, maxSize)
}

func (m *Machine) tryMergeWithin(kind Kind, bounds compaction.Window, maxSize int64) bool {
	window, found := compaction.SelectMerge(m.manifest.Segments[bounds.First:bounds.Limit], maxSize)
	return found && m.tryJob(kind, compaction.Window{First: bounds.First + window.First, Limit: bounds.First + window.Limit}, false)
}

func (m *Machine) tryReclaimSpace() bool {
	c := &m.compaction
	if window, found := m.selectRewrite(); found {
		return m.tryJob(Compact, window, true)
	}
	return c.estimatedVersion != m.manifest.Version && compaction.NeedsSpaceEstimate(m.manifest, c.statistics) &&
		m.tryStartWithPermit(Estimate, &spaceEstimation{
			manifest: m.manifest, retained: m.getRetainedTombstones(), memoryLimit: m.getJobMemoryLimit(), keys: m.keys,
		}, m.getKeyScanSize())
}

// selectRewrite first removes skippedSegments from the start of rewrites.
func (m *Machine) selectRewrite() (_ compaction.Window, found bool) {
	c := &m.compaction
	for len(c.rewrites) > 0 {
		job := compaction.Job{Segments: m.manifest.Segments, Unreadable: c.skippedSegments}
		job.Window = compaction.SelectRewrite(job.Segments, c.rewrites[0], compaction.GetMaxRewriteSize(job.Segments))
		index := slices.IndexFunc(job.GetInputs(), job.IsUnreadable)
		if index > 0 {
			job.Limit = job.First + index
		}
		if index != 0 {
			return job.Window, true
		}
		c.advanceRewrites(job.Segments[job.First].End)
	}
	return compaction.Window{}, false
}

func (c *compactionState) advanceRewrites(position uint64) {
	if c.rewrites[0].Start = position; position >= c.rewrites[0].End {
		c.rewrites = c.rewrites[1:]
	}
}

func (m *Machine) tryJob(kind Kind, window compaction.Window, exhaustive bool) bool {
	operation := &merge{keys: m.keys, job: compaction.Job{Segments: m.manifest.Segments, Window: window, Exhaustive: exhaustive, MemoryLimit: m.getJobMemoryLimit()}}
	operation.isPurge = exhaustive && m.compaction.isPurging()
	operation.retention, operation.ages = m.config.Retention, m.listPositionAges()
	operation.job.Unreadable = m.compaction.skippedSegments
	inputs := operation.job.GetInputs()
	size := compaction.SumSizes(inputs)
	if exhaustive {
		size += m.getKeyScanSize()
	}
	if !m.tryStartWithPermit(kind, operation, size) {
		return false
	}
	operation.id = m.allocateSegmentID(inputs[0].Start, inputs[len(inputs)-1].End)
	m.compaction.merges = append(m.compaction.merges, operation)
	return true
}

func (m *Machine) getJobMemoryLimit() int64 {
	return cmp.Or(m.config.Compaction.MemoryLimit, DefaultCompactionMemory)
}

func (m *Machine) getKeyScanSize() int64 {
	return keyScanRowSize * compaction.SumRowCounts(m.manifest.Segments)
}

// tryStartWithPermit never blocks, so the shard can take a smaller job while it waits for a permit, and a
// job is always planned from the current manifest.
func (m *Machine) tryStartWithPermit(kind Kind, operation operation, size int64) bool {
	config := m.config.Compaction
	permits := config.SmallJobPermits
	if size > smallJobSize {
		permits = config.LargeJobPermits
	}
	excess := compaction.CountExcessSegments(m.manifest.Segments, m.getTargetSegmentCount())
	if !m.tryAcquirePermit(permits, excess) {
		job, isMerge := operation.(*merge)
		mayUseReserve := size > smallJobSize && excess >= urgentExcess && isMerge && !job.job.Exhaustive
		if permits = config.UrgentJobPermits; !mayUseReserve || permits == nil || !m.tryAcquirePermit(permits, excess) {
			return false
		}
	}
	m.startAction(kind, operation).permits = permits
	return true
}

// findWrittenMerge returns a merge that awaits its commit, or nil.
func (c *compactionState) findWrittenMerge() *merge {
	for _, pending := range c.merges {
		if pending.isWritten {
			return pending
		}
	}
	return nil
}

func (c *compactionState) removeMerge(job operation) {
	c.merges = slices.DeleteFunc(c.merges, func(pending *merge) bool { return pending == job })
}

// abandonJob handles a failed job. Its output may exist, so the name is left to garbage collection.
func (c *compactionState) abandonJob(now time.Time, job operation, err error) {
	c.removeMerge(job)
	c.failureCount++
	c.retryTime = now.Add(RetryBackoff.GetDelay(c.failureCount - 1))
	if corruption, ok := errors.AsType[*compaction.CorruptSegmentError](err); ok {
		c.corruptEnd, c.corruptionRetryTime = corruption.Segment.End, now.Add(corruptionRetryDelay)
		if failed, isMerge := job.(*merge); isMerge && failed.isPurge {
			c.skippedSegments = append(c.skippedSegments, corruption.Segment)
		}
	}
}
