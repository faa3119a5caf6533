# A test killed a log node before its exclusion covered the group

**Found by** a full CI run on a loaded machine.

**Symptom.** In `TestGroupWithoutQuorumBlocksNoRestartOfAnotherGroup`, the restarted node waited for the dead one, and a write timed out.

**Cause.** The test was wrong. It killed the node as soon as its record [excluded the dead peer](log-restart-verification.md) from any group. If the other voter has not yet stored the test's write at the first attempt,
the first record lists the test's group as uncovered, and a later step replaces it. A crash between the two records is the documented wait after two failures within about a second: nothing durable shows that the write has a third copy.
In 90 runs, six at a time on four shared cores, the record listed the group as uncovered after the kill in 3. Exactly those 3 failed.

**Wrong guess.** The recent change to [revocations](log-revocation-on-replaced-disk.md). No excluded node returns in this test.

**Fix.** The test waits until the record covers its group. It still fails if the groups without a quorum keep that group from being covered, and its checks after the restart are unchanged.
The other tests that wait for a record have one group, so their records are never partial.

**Cost.** None.

**Test.** `waitForRecordedExclusion` in `test/log_verification_test.go`.
