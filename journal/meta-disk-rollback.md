# A meta node voted with an old disk

**Found by** an independent test of suspected faults (model-run). A and B committed changes while C was down. B restarted from an older copy, with C and without A. A collection vanished, an alias reverted and checkpoints regressed.

**Cause.** B waited 5 s for A, the only witness of its later state, and then started anyway.

**Fix.** The wait has no timeout. It ends when too few voters are silent to have formed a quorum with this member, or when the others have a quorum without it.
So that a dead peer does not block every restart, a member records a peer as absent after 1 s without contact, provided that the rest are a working quorum. The peer's first call clears that record durably, before it votes.

Sync counters are announced every 200 ms, so they miss the loss of the last entries. A starting member therefore also compares the ends of the logs, and does not complete a quorum of members that are all behind another.

| Rejected, on paper | Reason |
|---|---|
| Always wait for every peer | One dead meta node would block the restart of another |
| Remove a dead voter from etcd | With two voters left, one lost disk ends the cluster even if the third node returns |
| Accept a peer's record of an absence | The peer may have been down while the absent node returned |

**Tests.** `TestMetaNodeWaitsForThePeerThatCanShowItsDiskToBeOld` and `TestMetaNodesElectNoLeaderWithoutTheLongestLog` failed before the fix. `TestMetaNodesRestartBesideALongDeadPeer` checks that the wait is narrow.

**Cost.** A node that restarts without a quorum waits for a peer that failed with it or after it, although two intact disks of three may be up. If that peer is lost, `--lost-meta-endpoints` ends the wait; `veclog drain` cannot, as it needs a quorum.
Counters are now exchanged in an idle cluster too. At first the wait also covered [peers that were gone](meta-waits-for-gone-peer.md).

**Open.** The record of an absence is on the disk that is in doubt. A is paused or partitioned, C stops, and B's disk is copied. A resumes without a restart and commits with B. The copy and C then start without A.
Their disks equal those of a full restart beside a long-dead peer, which must need no operator. Closing this would need a resumed A to wait for C, which stops a healthy majority.
An independent test of this fix (model-run) lost a collection that way in 3 of 3 runs. `TestMetaDiskCopiedWhileBothPeersAreAwayIsNotUsed` is expected to fail.

No rule that reads only the two disks can separate those histories. These options were worked out on paper, and none was built:

| Option | Obstacle |
|---|---|
| B exchanges no Raft messages with an absent A (etcd's `CutPeer`) until C has stored a later sync counter of B | It would close the history, and is the one to try next. But A and B would have no quorum while C is down or has an empty disk, and a link slower than the 200 ms exchange would lose its Raft traffic |
| B drops its record when it loses its quorum | A copy from just before that still has it, and a full restart with a second between two stops would wait for a dead peer |
| Trust the record only after a clean shutdown | A power loss beside a long-dead peer would need an operator |
| Recognize a copy by its inode | It would pass the test, but not notice a volume snapshot or lost writes |
| Store the revision outside the meta nodes | A new durable format, and meta nodes would depend on another service to start |
