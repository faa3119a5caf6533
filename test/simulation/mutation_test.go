package simulation

import (
	"testing"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	replicaDirectory  = "querynode/replica/"
	cursorFile        = "format/changecursor/cursor.go"
	loaderFile        = "querynode/loader/loader.go"
	listDirectory     = "querynode/postings/"
	ownerDirectory    = "flushnode/shardowner/"
	snapshotDirectory = "flushnode/snapshots/"
)

var mutations = []harness.Mutation{
	harness.Mutate("chunk dropped early", replicaDirectory+"handoff.go", "chunks[0].getLastPosition() <= m.Checkpoint", "chunks[0].firstPosition <= m.Checkpoint"),
	harness.Mutate("growing rows dropped late", replicaDirectory+"layout.go", "max(c.firstPosition, m.Checkpoint+1)", "c.firstPosition"),
	harness.Mutate("handoff ahead of the log", replicaDirectory+"handoff.go", "case m.Checkpoint > r.applied:", "case false:"),
	harness.Mutate("superseded set shared with views", replicaDirectory+"positionset.go", "s.generation++", ""),
	harness.Mutate("chunk freed under a view", replicaDirectory+"handoff.go", "chunks = chunks[1:]", "clear(chunks[0].data); chunks = chunks[1:]"),
	harness.Mutate("rebuild keeps deleted keys", replicaDirectory+"rebuild.go", "r.unindexDroppedRows(previous)", ""),
	harness.Mutate("fresh before the head is applied", replicaDirectory+"freshness.go", "if head <= applied {", "if head <= applied+1 {"),
	harness.Mutate("lagging replica never rebuilt", loaderFile, "applied > 0 && applied >= m.Checkpoint", "applied > 0"),
	harness.Mutate("segment references leaked", loaderFile, "loaded.Release()", "_ = loaded"),
	harness.Mutate("compacted row taken as live", replicaDirectory+"stored_row.go", "return StoredRow{p, v, row}, isStored", "return StoredRow{p, v, row}, isStored || p != nil"),
	harness.Mutate("own entries not rescored", listDirectory+"hits.go", "s.rescoreRows(batch)", ""),
	harness.Mutate("wrong member removed", listDirectory+"group.go", "indexes[0] == index", "indexes[0] <= index+1"),
	harness.Mutate("sweep ignores older views", listDirectory+"rewrite.go", "l.readers.WaitForReaders(ctx)", "ctx.Err()"),
	harness.Mutate("sweep removes newer rows", listDirectory+"sweep.go", "!isLive && views.includes(stored.row)", "!isLive"),
	harness.Mutate("slot reused with its entries", listDirectory+"sweep.go", "s.isRetired[slot] = true", "s.isRetired[slot] = false"),
	harness.Mutate("filtered search not widened", listDirectory+"probing.go", "matchCount == requiredCount", "matchCount > 0"),
	harness.Mutate("tombstone dropped early", "storage/compaction/job.go", "j.Exhaustive || j.First == 0", "true"),
	harness.Mutate("retained tombstone dropped", "storage/compaction/job.go", "entry.position > r.ExpiredPosition", "entry.position > r.ExpiredPosition+1"),
	harness.Mutate("retention read from an outdated catalog", ownerDirectory+"merge.go", "SelectRetainedTombstones(o.ages, retention)", "SelectRetainedTombstones(o.ages, min(retention, o.retention.GetRetention()))"),
	harness.Mutate("dropped tombstone not recorded", ownerDirectory+"retention.go", "max(droppedPosition, committedMerge.droppedTombstonePosition)", "max(droppedPosition, 0)"),
	harness.Mutate("expired tombstone never dropped", ownerDirectory+"retention.go", "r.purgedPosition < expiredPosition", "false"),
	harness.Mutate("feed repeats sealed rows from a chunk", replicaDirectory+"changes.go", "max(r.Start, v.Manifest().Checkpoint)", "r.Start"),
	harness.Mutate("feed skips a write after each page", replicaDirectory+"changes.go", "slices.BinarySearch(batch.Positions, r.Start+1)", "slices.BinarySearch(batch.Positions, r.Start+2)"),
	harness.Mutate("cursor never expires", cursorFile, "droppedPosition > max(c.Positions[index], c.FirstHeads[index])", "false"),
	harness.Mutate("cursor forgets its superseding view", cursorFile, "c.SupersedingHeads[index] = applied", ""),
	harness.Mutate("flush reported before the commit", ownerDirectory+"sealing.go", "{ return m.manifest.Checkpoint }", "{ return m.sealing.buffer.start }"),
	harness.Mutate("seal of another log adopted", ownerDirectory+"adoption.go", "s.unmatchedHashSum == 0", "true"),
	harness.Mutate("old manifest accepted", ownerDirectory+"adoption.go", `key != ""`, `key == "-"`),
	harness.Mutate("seal at the checkpoint collected", ownerDirectory+"garbage.go", "id.Start < b.manifest.Checkpoint", "id.Start <= b.manifest.Checkpoint"),
	harness.Mutate("output of a later epoch collected", ownerDirectory+"garbage.go", "id.Epoch < b.manifest.Epoch", "true"),
	harness.Mutate("uncommitted output collected", ownerDirectory+"garbage.go", "min(lowWatermark, pending.id.Sequence-1)", "min(lowWatermark, pending.id.Sequence)"),
	harness.Mutate("latest manifest copy collected", ownerDirectory+"garbage.go", "version < o.readState.manifest.Version", "version <= o.readState.manifest.Version"),
	harness.Mutate("output of an earlier epoch never collected", ownerDirectory+"garbage.go", "id.Epoch < b.manifest.Epoch", "false"),
	harness.Mutate("timed-out commit taken as confirmed", ownerDirectory+"machine.go", "case err == nil:", "case err == nil || action.Kind == Commit && !errors.Is(err, metastore.ErrFenced):"),
	harness.Mutate("pinned segment collected", ownerDirectory+"garbage.go", "return pinned[id]", "return pinned[id] && false"),
	harness.Mutate("incomplete snapshot ignored", ownerDirectory+"garbage.go", "o.isDeferred || err != nil", "err != nil"),
	harness.Mutate("unreadable pins ignored", ownerDirectory+"garbage.go", "o.isDeferred || err != nil", "o.isDeferred && err == nil"),
	harness.Mutate("manifests read before the snapshot is begun", snapshotDirectory+"pins.go", "record, err := p.metadata.BeginSnapshot(ctx, collectionID, requested)", `
		early, err := p.metadata.ListManifests(ctx, collectionID)
		if err != nil { return nil, err }
		record, err := p.metadata.BeginSnapshot(ctx, collectionID, requested)
		if err == nil { err = bucket.WriteSnapshot(ctx, p.store, bucket.GetSnapshotKey(record), bucket.Snapshot{Settings: record.Settings, Manifests: []manifest.Manifest{early[0]}}) }`),
	harness.Mutate("retained drop pruned", snapshotDirectory+"cleanup.go", "record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP", "record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_SCHEDULED"),
	harness.Mutate("snapshot deleted with its expired drop", snapshotDirectory+"cleanup.go", "len(keptKeys) == 0", "true"),
	harness.Mutate("expired drop never deleted", "storage/bucket/schema.go", "case !isKept[key]:", "case false:"),
}

// This needs no compilation, so every test run notices an edit that outdates a mutation.
func TestMutationsMatchTheSource(t *testing.T) { harness.CheckMutationsMatch(t, mutations) }

func TestMutationsAreDetected(t *testing.T) { harness.CheckMutationsAreDetected(t, mutations) }
