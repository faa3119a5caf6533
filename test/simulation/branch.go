package simulation

import "github.com/gunnarsen-visual/veclog/test/simulation/harness"

// noBranch marks a request whose late execution has no effect.
const noBranch harness.Branch = ""

var (
	branchAmbiguousFence  = harness.RegisterBranch("metadata: fence lands although its caller times out")
	branchAmbiguousCommit = harness.RegisterBranch("metadata: commit lands although its caller times out")
	branchRepeatedCommit  = harness.RegisterBranch("metadata: retry finds its commit already stored")
	branchFencedCommit    = harness.RegisterBranch("metadata: commit of a deposed owner is refused")

	branchOldMetaDisk   = harness.RegisterBranch("rollback: the meta disk is older than the store")
	branchAbandonedSeal = harness.RegisterBranch("rollback: the log assigns the positions of a seal again")

	branchAmbiguousCreate = harness.RegisterBranch("storage: upload lands although its caller times out")
	branchAmbiguousDelete = harness.RegisterBranch("storage: delete lands although its caller times out")
	branchSealConflict    = harness.RegisterBranch("storage: seal already exists")
	branchDeposedUpload   = harness.RegisterBranch("storage: deposed owner uploads a segment")
	branchDeposedDelete   = harness.RegisterBranch("storage: deposed owner deletes an object")
	branchCorruptRead     = harness.RegisterBranch("storage: read returns a flipped bit")

	branchAdoption         = harness.RegisterBranch("flush: seal of an earlier owner is adopted")
	branchSpaceEstimate    = harness.RegisterBranch("flush: live space is estimated")
	branchAbandonedMerge   = harness.RegisterBranch("flush: compaction job is abandoned")
	branchTailMerge        = harness.RegisterBranch("flush: segments are merged beside another job")
	branchCachedKeys       = harness.RegisterBranch("flush: keys are read from the local cache")
	branchEmptySegment     = harness.RegisterBranch("flush: compaction drops every row")
	branchExpiredTombstone = harness.RegisterBranch("flush: tombstone is dropped after its retention")
	branchTruncatedOwner   = harness.RegisterBranch("flush: log is truncated past a deposed owner")
	branchRenamedSeal      = harness.RegisterBranch("flush: seal is renamed after a corrupt conflict")

	branchAmbiguousSnapshot  = harness.RegisterBranch("snapshot: change lands although its caller times out")
	branchIncompleteSnapshot = harness.RegisterBranch("snapshot: garbage collection meets an incomplete one")
	branchPinnedSegment      = harness.RegisterBranch("snapshot: garbage is deleted beside a pinned, replaced segment")
	branchDeleteAfterDrop    = harness.RegisterBranch("snapshot: an owner deletes an object after the drop")
	branchPrunedCollection   = harness.RegisterBranch("snapshot: it is kept after the drop of its collection")

	branchSkippedVersion     = harness.RegisterBranch("query: handoff skips a manifest version")
	branchCompactedGrowing   = harness.RegisterBranch("query: growing rows are compacted before their handoff")
	branchCheckpointAhead    = harness.RegisterBranch("query: manifest arrives before the log reaches its checkpoint")
	branchTruncatedReplica   = harness.RegisterBranch("query: log is truncated past the applied position")
	branchIncrementalRebuild = harness.RegisterBranch("query: replica with rows is rebuilt")
	branchCollectedSegment   = harness.RegisterBranch("query: segment is deleted before its download")
	branchViewAcrossHandoff  = harness.RegisterBranch("query: view is held across a handoff")
	branchExpiredCursor      = harness.RegisterBranch("query: cursor of the change feed expires")
	branchSpillAcrossHandoff = harness.RegisterBranch("query: spill completes after a handoff")

	branchOmittedNeighbor   = harness.RegisterBranch("index: search omits a neighbor")
	branchSweepBehindSearch = harness.RegisterBranch("index: sweep waits for a search with an older view")
	branchReusedSlot        = harness.RegisterBranch("index: slot is reused after a sweep")
)
