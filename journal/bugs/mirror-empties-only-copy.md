# A mirror emptied the only good copy

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** A mirror deleted the rows of a standby when its source was that standby's own copy, a collection of the same name in another cluster, or an empty replacement of the primary. After a demotion of a successor, `veclog status` recommended a switch that replaced its rows by the retired ones.

**Cause.** The command accepted any source with the recorded name, and never looked at the write state of the source. The status took every standby beside a retired collection for an unfinished switch.

**Fix.** The claim of the [state machine](../write-state-machine.md) compares IDs, and the target's cluster enforces it. A standby follows its recorded source or a successor of that. A demoted collection with rows accepts only a writable source. The status also compares the standby's source.

**Cost.** A restored, recovered, undropped or recreated source needs a `demote` of its standby, and the mirror exits instead of waiting for a dropped source. A standby with rows cannot be attached to another standby.

**Test.** `TestMirrorNeverReplacesTheOnlyGoodCopy`, `TestRetiredSourceNeverReplacesItsDemotedSuccessor` and `TestMirrorKeepsTheFirstRowsOfAnEmptyTarget`. `TestMirrorCopiesASourceWithANewIDOnlyAfterADemotion` replaces a test that required the automatic copy.
