package simulation

// Branch is a rare situation that the simulation is meant to reach.
type Branch string

// noBranch marks a request whose late execution has no effect.
const noBranch Branch = ""

// Branches lists every branch.
var Branches []Branch

func registerBranch(description string) Branch {
	Branches = append(Branches, Branch(description))
	return Branch(description)
}

var (
	branchAmbiguousFence  = registerBranch("metadata: fence lands although its caller times out")
	branchAmbiguousCommit = registerBranch("metadata: commit lands although its caller times out")
	branchRepeatedCommit  = registerBranch("metadata: retry finds its commit already stored")
	branchFencedCommit    = registerBranch("metadata: commit of a deposed owner is refused")

	branchAmbiguousCreate = registerBranch("storage: upload lands although its caller times out")
	branchAmbiguousDelete = registerBranch("storage: delete lands although its caller times out")
	branchSealConflict    = registerBranch("storage: seal already exists")
	branchDeposedUpload   = registerBranch("storage: deposed owner uploads a segment")
	branchDeposedDelete   = registerBranch("storage: deposed owner deletes an object")
	branchCorruptRead     = registerBranch("storage: read returns a flipped bit")

	branchAdoption       = registerBranch("flush: seal of an earlier owner is adopted")
	branchSpaceEstimate  = registerBranch("flush: live space is estimated")
	branchAbandonedMerge = registerBranch("flush: compaction job is abandoned")
	branchTailMerge      = registerBranch("flush: segments are merged beside another job")
	branchCachedKeys     = registerBranch("flush: keys are read from the local cache")
	branchEmptySegment   = registerBranch("flush: compaction drops every row")
	branchTruncatedOwner = registerBranch("flush: log is truncated past a deposed owner")
	branchRenamedSeal    = registerBranch("flush: seal is renamed after a corrupt conflict")

	branchSkippedVersion     = registerBranch("query: handoff skips a manifest version")
	branchCompactedGrowing   = registerBranch("query: growing rows are compacted before their handoff")
	branchCheckpointAhead    = registerBranch("query: manifest arrives before the log reaches its checkpoint")
	branchTruncatedReplica   = registerBranch("query: log is truncated past the applied position")
	branchIncrementalRebuild = registerBranch("query: replica with rows is rebuilt")
	branchCollectedSegment   = registerBranch("query: segment is deleted before its download")
	branchViewAcrossHandoff  = registerBranch("query: view is held across a handoff")
	branchSpillAcrossHandoff = registerBranch("query: spill completes after a handoff")

	branchOmittedNeighbor   = registerBranch("index: search omits a neighbor")
	branchSweepBehindSearch = registerBranch("index: sweep waits for a search with an older view")
	branchReusedSlot        = registerBranch("index: slot is reused after a sweep")
)
