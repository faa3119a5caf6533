# Two intact log replicas wait where d25c06e served

**Open** for the first wait. The second is superseded.

**Found by** independent tests of the log's restart fixes (model-run), as regressions of [the restart verification](log-restart-verification.md). Neither was fixed, because every way to end the wait loses an acknowledged write.
Neither wait loses anything, and both end when the absent node returns. Nodes A, B and C hold the replicas of one shard.

## A node returns after the meta nodes and the third voter have failed

**Symptom.** B was absent and is excluded. The meta nodes are down. If C fails before B's readmission is complete, which took [up to about 0.5 s](log-readmission-metadata-timeout.md) after its return,
A and B commit nothing until C or the meta nodes return.

**Why.** Suppose that A and B acknowledge a write. Both crash, A returns from an older copy, and C and the meta nodes return. Compare that with a history in which B never returned and A merely crashed.
A's disk, C's disk and the metadata are identical in both. The second history is a restart beside a node that failed long ago, and must serve. In the first, serving loses the write, with only one disk at fault.
So one of three must give way: the write, the restart beside a dead node, or this return. d25c06e gave up the write. The restart needs two ordinary faults and would wait for a node that may never come back, whereas the return needs three at once.

A faster readmission shortens the window, but C can always fail before it.

**Failed attempt.** We readmitted the peer once both nodes had stored the revocation. The group then served, and `TestReturnWithoutAWitnessLosesNoWrite` failed at its first seed: position 1 was assigned twice.

**Test.** `TestReturnedNodeCompletesAQuorumWithoutMetaNodes` is expected to fail, and does in all 100 seeds. It also requires that the wait ends with the return of the meta nodes. The script of `TestRestartRestoresALostRevocation` reached this wait in 1 of 1,000 further seeds, by crashing C just before the readmission.

## A log node is upgraded beside a dead one

Superseded: [no node serves below feature version 4](../feature-version-4-minimum.md), and 362a797c records clean stops and exclusions.

**Symptom.** B is dead, and A is stopped and started with this release. A and C commit nothing until B starts, with or without its disk, or A goes back to d25c06e.

**Why.** d25c06e records neither a clean stop nor an exclusion. A's start therefore equals one in which A and B had acknowledged a write without C, B had failed, and A had lost its last frame.
This release served there at first, and [lost the write](log-upgrade-absent-witness.md). That entry also rejects the three other sources of evidence. Only the stopped process could have left any, and it runs the earlier release.

**Test.** `TestUpgradedNodeCompletesAQuorumBesideADeadOne` is expected to fail, and does in all 100 seeds. `TestGroupWaitsForAnAbsentWitnessDuringAnUpgrade` is the history that it cannot be distinguished from.
