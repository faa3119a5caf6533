# A meta node voted with an old disk

**Found by** an independent test of suspected faults (model-run). A and B committed changes while C was down. B restarted from an older copy, with C and without A. A collection vanished, an alias reverted and checkpoints regressed.

**Cause.** B waited 5 s for A, the only witness of its later state, and then started anyway.

**Fix.** The wait has no timeout. It ends when too few voters are silent to have formed a quorum with this member, or when the others have a quorum without it.
So that a dead peer does not block every restart, a member records a peer as absent after 1 s without contact, provided that the rest are a working quorum. The peer's first call clears that record durably, before it votes.

Sync counters are announced every 200 ms, so they miss the loss of the last entries. A starting member therefore also compares the ends of the logs, and [elects only a member with the longest](meta-election-without-longest-log.md).

| Rejected, on paper | Reason |
|---|---|
| Always wait for every peer | One dead meta node would block the restart of another |
| Remove a dead voter from etcd | With two voters left, one lost disk ends the cluster even if the third node returns |
| Accept a peer's record of an absence | The peer may have been down while the absent node returned |

**Tests.** `TestMetaNodeWaitsForThePeerThatCanShowItsDiskToBeOld` and `TestMetaNodesElectNoLeaderWithoutTheLongestLog` failed before the fix. `TestMetaNodesRestartBesideALongDeadPeer` checks that the wait is narrow.

**Cost.** A node that restarts without a quorum waits for a peer that failed with it or after it, although two intact disks of three may be up. If that peer is lost, `--lost-meta-endpoints` ends the wait; `veclog drain` cannot, as it needs a quorum.
Counters are now exchanged in an idle cluster too. At first the wait also covered [peers that were gone](meta-waits-for-gone-peer.md).

## The record of an absence is on the disk that is in doubt

A is paused or partitioned, C stops, and B's disk is copied. A resumes without a restart and commits with B. The copy and C then start without A. An independent test of the first fix (model-run) lost a collection that way in 3 of 3 runs.
Those two disks equal the ones of a full restart beside a long-dead peer, which must need no operator. So no rule at the start can help, and A and B must not commit.

**Fix.** B sends no Raft message to a peer that it has recorded as absent. When A returns, B drops the record and readmits A once C has stored a later sync counter of B, by which C recognizes every copy with the record.
A starting A waits for that within its first call, so C may stop as soon as A is ready. [Larger groups](meta-five-restart-waits.md) need fewer than all voters for that.

| Option | Result |
|---|---|
| etcd's `CutPeer` | Rejected after reading it: on a member that has joined, it also stops a pipeline, so a second call or a shutdown panics. We pause the peer in etcd's transport, which takes reflection |
| Our first version | Bootstraps hung. etcd lets a learner answer no call of our service, so each learner was absent and excluded. Its refusal now counts as an answer |
| Our second version | An independent test (model-run) found two regressions. Contact needed an fsync, so a slow disk was excluded, and one more failure ended the quorum in 4 of 5 runs. And a learner could be absent before its first call, and then waited for the dead voter that it replaced, in 5 of 8. Now a probe without disk access decides within 1 s, and a learner needs no absent witness |
| A hung disk counts as absent after 10 s without an exchange of counters | Two independent tests (model-run) showed that queued writes reach that at 1.5 s for each fsync. The peer now reports a hung disk itself, once a single write has taken 15 s |
| B drops its record when it loses its quorum | On paper: a copy from just before that still has it |
| Trust the record only after a clean shutdown | On paper: a power loss beside a long-dead peer would need an operator |
| Recognize a copy by its inode | On paper: it would not notice a volume snapshot or lost writes |

**Tests.** `TestMetaDiskCopiedWhileBothPeersAreAwayIsNotUsed` failed before the fix. `TestReturnedMetaNodeIsReadmitted` covers a restart, and a third node that is empty or lost.
`TestMetaNodeWithASlowDiskIsAbsentOnlyOnceThatHangs` and `TestLearnerIsReadmittedBesideAnAbsentVoter` failed with the second version.
`TestMemberStatusReportsAHungDiskOnlyDuringALongWrite` covers the peer's own detection, which the first of those mocks.

**Cost.** If A was paused or partitioned for over 1 s, and C fails before or within about 0.5 s after A's return, A and B have no quorum until C answers or `--lost-meta-endpoints` names it. `TestReturnedMetaNodeCompletesAQuorumBesideALaterFailure` expects that to fail. A restarted A already waited in the same way. A node that crashes just after a peer's disk began to hang waits [until that has lasted 15 s](meta-restart-beside-hung-disk.md).
`--lost-meta-endpoints` applies to every start that has it, also for a later node at that endpoint, so the runbook says to remove it. With fsyncs of 300 ms on all three nodes, 19 serial flush calls finished in 30 s, against 23 with d25c06e (one run). At 600 ms both lose leases in some runs.

**Later.** [A lease](../two-intact-zones.md) has replaced the permanent record of a silent peer, which ends the first of these costs for 10 minutes.
