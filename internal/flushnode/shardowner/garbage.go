package shardowner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// GarbageConfig holds the parameters of garbage collection.
type GarbageConfig struct {
	// GracePeriod is the least time between a segment's removal from the manifest and its deletion.
	GracePeriod time.Duration
	// IdleInterval separates the cycles of a shard whose manifest does not change. Those find uploads
	// that landed after their writer timed out. Zero disables garbage collection.
	IdleInterval time.Duration
}

// garbageState tracks the cycle: take a read state, store a copy of its manifest, wait for the grace
// period, then delete what is garbage according to that read state.
type garbageState struct {
	// readState belongs to the current cycle, or else to the last.
	readState garbageReadState
	// copied is set from the confirmation of the copy to the end of the cycle.
	copied bool
	// dueTime is the time of the deletion if copied is set, and otherwise that of the next idle cycle.
	dueTime time.Time
	// isContinuing is set from the end of a cycle until the next decision on whether another is needed.
	isContinuing bool
	// startTime is zero, or the delayed start of a cycle that does not directly follow another.
	startTime time.Time
	// isRequested starts a cycle even if the manifest has not changed.
	isRequested bool
	// These are the times of the first replacement of a segment that the current cycle covers, and of the first that it does not, or zero.
	coveredGarbageMillis, laterGarbageMillis int64
	// newestGarbageMillis is at or after the last replacement of a segment.
	newestGarbageMillis int64
	// graceEnd is when all garbage of the current cycle has had its grace period.
	graceEnd time.Time
	// inheritedDeadline is zero, or the latest time of this epoch's first deletion.
	inheritedDeadline time.Time
}

// resumeGarbageCollection keeps the deadline of the segments that earlier owners have replaced.
func (m *Machine) resumeGarbageCollection(now time.Time) {
	m.garbage.newestGarbageMillis = min(cmp.Or(m.manifest.Statistics.Erasure.NewestGarbageUnixMillis, now.UnixMilli()), now.UnixMilli())
	if erasure := m.manifest.Statistics.Erasure; erasure.OldestGarbageUnixMillis != 0 {
		if erasure.OldestGarbageUnixMillis > now.UnixMilli() {
			// A time from a clock that was ahead would make each later owner restart the wait.
			erasure.OldestGarbageUnixMillis, m.commitRequested = now.UnixMilli(), true
		}
		m.garbage.laterGarbageMillis, m.garbage.inheritedDeadline = erasure.OldestGarbageUnixMillis, erasure.GetGarbageDeadline(m.config.Garbage.GracePeriod)
	}
}

// limitDelay returns dueTime, or the time that precedes the inherited deadline by margin if that is earlier.
func (g *garbageState) limitDelay(dueTime time.Time, margin time.Duration) time.Time {
	if limit := g.inheritedDeadline.Add(-margin); !g.inheritedDeadline.IsZero() && limit.Before(dueTime) {
		return limit
	}
	return dueTime
}

// pinRetryDelay separates the deletions of a cycle that has met an incomplete snapshot.
const pinRetryDelay = time.Second

// RequestGarbageCollection starts another cycle, for the segments of a deleted snapshot.
func (m *Machine) RequestGarbageCollection() { m.garbage.isRequested = true }

// garbageReadState is a snapshot of the owner's state. What it classifies as garbage stays garbage, even
// if the owner is deposed and its deletes are delayed without limit.
type garbageReadState struct {
	// manifest is committed, and has the owner's epoch.
	manifest manifest.Manifest
	// Each output of this epoch through lowWatermark is in manifest, or is never committed again.
	lowWatermark uint64
}

// isFirstManifest reports whether the shard is new, and so has no garbage.
func (b garbageReadState) isFirstManifest() bool {
	return b.manifest.Version == 1 && b.manifest.Checkpoint == 0
}

func (b garbageReadState) isGarbage(id manifest.SegmentID) bool {
	switch {
	case b.manifest.Contains(id):
		return false
	case id.IsSeal():
		// A seal enters a manifest only at the checkpoint, which never decreases.
		return id.Start < b.manifest.Checkpoint
	case id.Epoch == b.manifest.Epoch:
		return id.Sequence <= b.lowWatermark
	default:
		// Only its writer commits an output. Earlier epochs are fenced; later ones are not.
		return id.Epoch < b.manifest.Epoch
	}
}

// IsReplaced reports whether neither committed nor a later manifest can name a segment. It needs no state of the owner, so it
// accepts an output of the current epoch only once a later output covers that.
func IsReplaced(committed manifest.Manifest, id manifest.SegmentID) bool {
	return garbageReadState{manifest: committed}.isGarbage(id) ||
		!id.IsSeal() && slices.ContainsFunc(committed.Segments, func(output manifest.Segment) bool { return id.IsReplacedBy(output.SegmentID) })
}

func (m *Machine) getLowWatermark() uint64 {
	lowWatermark := m.lastSequence
	if m.sealing.pendingSequence != 0 {
		lowWatermark = m.sealing.pendingSequence - 1
	}
	for _, pending := range m.compaction.merges {
		lowWatermark = min(lowWatermark, pending.id.Sequence-1)
	}
	return lowWatermark
}

func (m *Machine) planGarbageCollection(now time.Time) {
	g := &m.garbage
	if m.config.Garbage.IdleInterval == 0 || m.slots[garbageSlot] != nil || m.manifest.Version == 0 {
		return
	}
	if g.copied {
		if m.isDue(now, g.dueTime) {
			collection := &garbageCollection{readState: g.readState}
			if now.Before(g.graceEnd) && !g.readState.isFirstManifest() {
				collection.replacementLimit = now.Add(-m.config.Garbage.GracePeriod)
			}
			m.startAction(Collect, collection)
		}
		return
	}
	readState := garbageReadState{m.manifest, m.getLowWatermark()}
	isContinuing := g.isContinuing
	g.isContinuing = false
	if readState.manifest.Version == g.readState.manifest.Version && readState.lowWatermark == g.readState.lowWatermark && !g.isRequested && !m.isDue(now, g.dueTime) {
		return
	}
	if g.startTime.IsZero() {
		g.startTime = g.limitDelay(now.Add(m.getGarbageOffset()), m.config.Garbage.GracePeriod)
	}
	if isContinuing || readState.isFirstManifest() || m.isDue(now, g.startTime) {
		g.readState, g.startTime, g.isRequested = readState, time.Time{}, false
		g.coveredGarbageMillis, g.laterGarbageMillis = cmp.Or(g.coveredGarbageMillis, g.laterGarbageMillis), 0
		// The age is bounded, and added to now, so that a step of the wall clock delays no deletion.
		g.graceEnd = now.Add(m.config.Garbage.GracePeriod - max(now.Sub(time.UnixMilli(g.newestGarbageMillis)), 0))
		m.startAction(CopyManifest, &manifestCopy{manifest: readState.manifest})
	}
}

// getGarbageOffset spreads the cycles of a collection's shards over the grace period. Otherwise they would delete that
// period's garbage together, and the discards would delay log syncs on the same disk (journal/production-disk.md).
func (m *Machine) getGarbageOffset() time.Duration {
	return m.config.Garbage.GracePeriod / time.Duration(m.config.ShardCount) * time.Duration(m.config.Shard.Index)
}

// manifestCopy confirms that the bucket holds a copy of a committed manifest.
type manifestCopy struct {
	manifest          manifest.Manifest
	conflictIsCorrupt bool
}

func (o *manifestCopy) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	err := objects.WriteManifestCopy(ctx, o.manifest)
	if errors.Is(err, bucket.ErrOtherManifest) {
		return &ConflictError{Key: manifest.GetCopyKey(objects.ID, o.manifest.Version)}
	}
	if o.conflictIsCorrupt = errors.Is(err, manifest.ErrMalformed); o.conflictIsCorrupt {
		environment.Counters.CorruptObjects.Add(1)
		return nil
	}
	return err
}

func (o *manifestCopy) applyResult(m *Machine, now time.Time) {
	if o.conflictIsCorrupt {
		// The next version has another name.
		m.commitRequested, m.garbage.dueTime = true, now.Add(m.config.Garbage.IdleInterval)
		return
	}
	m.garbage.copied, m.garbage.dueTime = true, m.garbage.limitDelay(now.Add(m.config.Garbage.GracePeriod), 0)
	if m.garbage.readState.isFirstManifest() {
		m.garbage.dueTime = m.garbage.dueTime.Add(-m.getGarbageOffset())
	}
}

// garbageCollection deletes the garbage of one read state that no snapshot pins. It reads the pins after the read state was taken, and a snapshot reads
// its manifests after it was begun. One that it misses therefore has a manifest at or after the read state, which names no garbage.
type garbageCollection struct {
	readState garbageReadState
	// replacementLimit, unless it is zero, restricts the deletions to segments that were replaced by then.
	replacementLimit time.Time
	// nextCopyMillis is zero, or the lowest replacementLimit that would cover another manifest copy.
	nextCopyMillis int64
	// isDeferred is set if an incomplete snapshot has prevented the deletions.
	isDeferred bool
}

func (o *garbageCollection) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	if o.readState.isFirstManifest() {
		return nil
	}
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return err
	}
	if len(listing.CopyVersions) > 0 && slices.Max(listing.CopyVersions) > o.readState.manifest.Version {
		// This owner stores no copy during a cycle.
		return &ConflictError{Key: manifest.GetCopyKey(objects.ID, slices.Max(listing.CopyVersions))}
	}
	o.removeLastCopies(&listing)
	if !o.replacementLimit.IsZero() {
		if err := o.removeRecentGarbage(ctx, objects, &listing); err != nil {
			return err
		}
	}
	var keys []string
	for _, version := range listing.CopyVersions {
		if version < o.readState.manifest.Version {
			keys = append(keys, manifest.GetCopyKey(objects.ID, version))
		}
	}
	garbage, err := o.selectUnpinnedGarbage(ctx, environment.Pins, objects.ID, listing.Segments)
	if err != nil {
		return err
	}
	for _, id := range garbage {
		keys = append(keys, id.GetObjectKey(objects.ID))
	}
	for _, key := range keys {
		if err := objects.Store.Delete(ctx, key); err != nil {
			return err
		}
		environment.Counters.DeletedObjects.Add(1)
	}
	return nil
}

// removeLastCopies removes from listing the segments that overlap a missing segment of the manifest, because no other object has their rows.
func (o *garbageCollection) removeLastCopies(listing *manifest.Listing) {
	missing := slices.DeleteFunc(slices.Clone(o.readState.manifest.Segments), func(entry manifest.Segment) bool {
		return slices.Contains(listing.Segments, entry.SegmentID)
	})
	listing.Segments = slices.DeleteFunc(listing.Segments, func(id manifest.SegmentID) bool {
		return slices.ContainsFunc(missing, func(entry manifest.Segment) bool { return id.Start < entry.End && entry.Start < id.End })
	})
}

// removeRecentGarbage reduces listing to the objects that a manifest copy shows as replaced by replacementLimit.
func (o *garbageCollection) removeRecentGarbage(ctx context.Context, objects bucket.Shard, listing *manifest.Listing) error {
	earlier, err := objects.FindNewestManifestCopy(ctx, listing.CopyVersions, func(stored manifest.Manifest) bool {
		millis := stored.Statistics.Erasure.NewestGarbageUnixMillis
		if millis > o.replacementLimit.UnixMilli() {
			o.nextCopyMillis = millis
			return false
		}
		return millis != 0
	})
	listing.CopyVersions = slices.DeleteFunc(listing.CopyVersions, func(version uint64) bool { return version >= earlier.Version })
	listing.Segments = slices.DeleteFunc(listing.Segments, func(id manifest.SegmentID) bool {
		return !slices.ContainsFunc(earlier.Segments, func(output manifest.Segment) bool { return id.IsReplacedBy(output.SegmentID) })
	})
	return err
}

func (o *garbageCollection) selectUnpinnedGarbage(ctx context.Context, pins PinReader, shardID shard.ID, stored []manifest.SegmentID) ([]manifest.SegmentID, error) {
	garbage := slices.DeleteFunc(stored, func(id manifest.SegmentID) bool { return !o.readState.isGarbage(id) })
	if len(garbage) == 0 {
		return nil, nil
	}
	pinned, isKnown, err := pins.ListPinnedSegments(ctx, shardID)
	if o.isDeferred = !isKnown; o.isDeferred || err != nil {
		return nil, err
	}
	return slices.DeleteFunc(garbage, func(id manifest.SegmentID) bool { return pinned[id] }), nil
}

func (o *garbageCollection) applyResult(m *Machine, now time.Time) {
	if o.isDeferred {
		m.garbage.dueTime = now.Add(pinRetryDelay)
		return
	}
	if !o.replacementLimit.IsZero() {
		m.garbage.dueTime = m.garbage.graceEnd
		if next := time.UnixMilli(o.nextCopyMillis).Add(m.config.Garbage.GracePeriod); o.nextCopyMillis != 0 && next.Before(m.garbage.dueTime) {
			m.garbage.dueTime = next
		}
		return
	}
	m.garbage.coveredGarbageMillis, m.garbage.inheritedDeadline = 0, time.Time{}
	m.garbage.copied, m.garbage.isContinuing, m.garbage.dueTime = false, true, now.Add(m.config.Garbage.IdleInterval)
}
