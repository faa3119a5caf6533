package logcluster

import (
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var (
	branchTwoLeaders         = harness.RegisterBranch("group: two replicas are in the leader state")
	branchTransfer           = harness.RegisterBranch("group: leadership is transferred")
	branchResignation        = harness.RegisterBranch("group: slow leader resigns")
	branchSnapshot           = harness.RegisterBranch("group: follower receives a snapshot")
	branchExcludedPeer       = harness.RegisterBranch("group: failed peer is excluded")
	branchWitnessedExclusion = harness.RegisterBranch("group: exclusion is stored without the meta nodes")
	branchRevokedExclusion   = harness.RegisterBranch("group: exclusion is revoked without the meta nodes")
	branchDeletedReplica     = harness.RegisterBranch("group: removed replica is deleted")

	branchLostSync             = harness.RegisterBranch("disk: crash loses the frame that is being written")
	branchEmptyDisk            = harness.RegisterBranch("disk: is erased")
	branchOldByMetadata        = harness.RegisterBranch("disk: meta nodes show that it is old")
	branchOldByWitness         = harness.RegisterBranch("disk: only a peer shows that it is old")
	branchOldByLateWitness     = harness.RegisterBranch("disk: a peer shows that it is old after the node's start")
	branchUndetectedLoss       = harness.RegisterBranch("disk: has lost syncs and passes the check")
	branchAwaitedWitness       = harness.RegisterBranch("disk: has lost syncs, and its group has waited 2 s for another voter")
	branchReinstatedDisk       = harness.RegisterBranch("disk: is reinstated")
	branchRefusedReinstatement = harness.RegisterBranch("disk: is not reinstated, because its successor holds replicas")
	branchSecondDiskLoss       = harness.RegisterBranch("disk: is lost after the repair of another")

	branchDuplicateWrite = harness.RegisterBranch("append: second attempt is acknowledged")
	branchUnknownOutcome = harness.RegisterBranch("append: outcome is unknown")
	branchOverloaded     = harness.RegisterBranch("append: admission control refuses a write")
	branchRefusedWrite   = harness.RegisterBranch("append: response states that nothing was written")
	branchOldAttempt     = harness.RegisterBranch("append: retry is too old for the retry table")
	branchClosedProducer = harness.RegisterBranch("append: producer is closed")
	branchExpiredAttempt = harness.RegisterBranch("append: late attempt is below the lowest pending sequence")

	branchConflict          = harness.RegisterBranch("condition: a key was written after the read")
	branchReadBeforeTracker = harness.RegisterBranch("condition: the read precedes what the leader has tracked")
	branchReservedKey       = harness.RegisterBranch("condition: a key is reserved")

	branchRecovery         = harness.RegisterBranch("recovery: replaces the collection")
	branchRepeatedRecovery = harness.RegisterBranch("recovery: fails and is run again")
	branchAcceptedLoss     = harness.RegisterBranch("recovery: copy lacks writes that only absent nodes hold")

	branchReplay           = harness.RegisterBranch("read: subscription replays a backlog")
	branchTruncatedReader  = harness.RegisterBranch("read: log is truncated past a reader")
	branchFailedHead       = harness.RegisterBranch("read: leader cannot confirm a head")
	branchConfirmedVersion = harness.RegisterBranch("read: unchanged head is confirmed by its version")
)
