# A disk from when its meta node was the only voter split the metadata

**Found by** an independent test of the core (model-run). A cluster grew from one meta node to three. The first returned with a volume snapshot from before that, and served old metadata alone. The other two formed a second quorum, and both sides stayed ready.

**Cause.** A start awaits only the members that its own disk lists, and counters are compared only at the start.

**Fix.** An only voter also awaits each of `--meta-endpoints` that it did not have when it last served. Before it serves, and then each second, it asks all of them for a quorum of its cluster under a member that it has never known. It then rejoins.
Our first version asked only after the start. A second independent test (model-run) then saw old metadata for 1-2 s, because the peers had forgotten the counter of a replaced member ID. `TestMetaDiskOfAnOnlyVoterDoesNotServeBesideAQuorumOfTheLaterNodes` failed with that version.
That check raced with Raft: in one CI run the old node rejected the appends of the new leader, and both intact nodes panicked with "need non-empty snapshot". A starting member now names its cluster, and an only voter that has never known it stops before it answers.
A third independent test (model-run) showed that the caller took the old node's quorum as a confirmation, and that a restart forgot the verdict. The caller now waits, and the verdict is stored. `TestStartWaitsUntilAnOutdatedOnlyVoterHasStopped` and `TestMetaDiskOfAnOnlyVoterStaysUnusedAfterARestart` failed before.
With only its own endpoint in the flag, the node then exited at every start, and the intact nodes waited for it. It now keeps answering them (`TestOutdatedOnlyVoterRemainsAWitnessWithoutOtherEndpoints`), and rejoins once its flag lists one.
A fourth independent test (model-run) read that the verdict of a quorum was still not stored. A restart before the rejoin served old metadata again (`TestMetaDiskOfAnOnlyVoterStaysUnusedAfterAQuorumHasShownItToBeOld`); both verdicts now take one path.

**Open.** If the flag is the same as at the time of the copy, or d25c06e wrote the copy, or the node has had a new member ID since, it serves until one of the others starts or they have a quorum, and changes that it accepts meanwhile are lost. Beside running nodes that its flag does not list, it goes on. A node that starts at the same moment as it can still crash.
No rule at the start can tell this from an only voter beside endpoints that will never answer. That is the documented state after replacing a single meta node, which must list its predecessor to join, and a restart needs no operator.

**Tests.** `TestMetaDiskOfAnOnlyVoterWaitsForTheLaterNodes` and the rejoin in `TestMetaDiskOfAnOnlyVoterThatListedTheLaterNodesIsNotUsed` failed before the fix. The latter expects the open case to fail. `TestOnlyMetaNodeRestartsBesideTheEndpointOfItsPredecessor` checks that the wait is narrow.

**Cost.** An only voter that restarts with a new endpoint in its flag waits until that node has started. While the old disk also hangs, the later nodes wait for its node, and their log names it: stop it.
