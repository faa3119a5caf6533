# A disk from when its meta node was the only voter split the metadata

**Open** for an image of the whole machine; see "Limit". The other cases are fixed.

**Found by** an independent test of the core (model-run). A cluster grew from one meta node to three. The first returned with a volume snapshot from before that, and served old metadata alone. The other two formed a second quorum, and both sides stayed ready.

**Cause.** A start awaits only the members that its own disk lists, and counters are compared only at the start.

**Fix.** An only voter also awaits each of `--meta-endpoints` that it did not have when it last served. Before it serves, and then each second, it asks all of them for a quorum of its cluster under a member that it has never known. It then rejoins.
Our first version asked only after the start. A second independent test (model-run) then saw old metadata for 1-2 s, because the peers had forgotten the counter of a replaced member ID. `TestMetaDiskOfAnOnlyVoterDoesNotServeBesideAQuorumOfTheLaterNodes` failed with that version.
That check raced with Raft: in one CI run the old node rejected the appends of the new leader, and both intact nodes panicked with "need non-empty snapshot". A starting member now names its cluster, and an only voter that has never known it stops before it answers.
A third independent test (model-run) showed that the caller took the old node's quorum as a confirmation, and that a restart forgot the verdict. The caller now waits, and the verdict is stored. `TestStartWaitsUntilAnOutdatedOnlyVoterHasStopped` and `TestMetaDiskOfAnOnlyVoterStaysUnusedAfterARestart` failed before.
With only its own endpoint in the flag, the node then exited at every start, and the intact nodes waited for it. It now keeps answering them (`TestOutdatedOnlyVoterRemainsAWitnessWithoutOtherEndpoints`), and rejoins once its flag lists one.
A fourth independent test (model-run) read that the verdict of a quorum was still not stored. A restart before the rejoin served old metadata again (`TestMetaDiskOfAnOnlyVoterStaysUnusedAfterAQuorumHasShownItToBeOld`); both verdicts now take one path.

**Second fix.** The disk still served if the flag was the same as at the time of the copy. Any exemption that the disk records, such as "this endpoint was drained", is on the old copy too, so none remains: an only voter awaits every endpoint of its flag.
It then asks each for its member ID, with or without a quorum, before it serves. No node joins an only voter whose flag omits it.

**Limit.** If the old flag returns with the old disk, as from an image of the whole machine, the node serves until another meta node starts. Running nodes ignore it, and so does a log node that starts with a later copy of the metadata.
`TestMachineImageOfAnOnlyVoterServesNoOldMetadata` is expected to fail.

**Tests.** `TestMetaDiskOfAnOnlyVoterWaitsForTheLaterNodes`, whose second case was the expected failure, `TestMetaDiskOfAnOnlyVoterDoesNotServeBesideOneLaterNode` and `TestNoMetaNodeJoinsAnOnlyVoterThatDoesNotListIt`.

**Cost.** After a cluster shrinks to one meta node, or its only one is replaced, the operator must shorten that node's flag before its next start. The status says so. Growing from one takes a restart of that node.
While the old disk also hangs, the later nodes wait for its node, and their log names it: stop it.
