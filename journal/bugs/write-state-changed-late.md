# A switch, a recovery or a late call left two writable copies, or none

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** A switch completed after a forced promotion of its source, and the alias then lacked 100 of 100 later inserts. `veclog recover` made a retired source writable. A late attempt of a demotion or a promotion changed the logs of the collection that had its name by then.

**Cause.** The promotion of the target did not depend on the source. A recovery copied only the standby mode. A repeated call resolved the name again, and committed the recorded epoch's fence there.

**Fix.** Within one cluster the [state machine](../write-state-machine.md) retires and promotes in one transaction, under both epochs. Between clusters the command reads the target and then the source before each attempt. A recovery keeps a retirement. A call commits only the fence that the catalog stores under its epoch, and both clients send the ID and the epoch with a promotion or a demotion.

**Cost.** One more call for each promotion or demotion. A move between clusters cannot finish while the source's cluster is unreachable, and then needs a `promote` of the target.

**Test.** `TestMoveCompletesBesideARestartedMirrorButNotAfterAForcedPromotion`, `TestRecoveredSourceStaysRetired`, `TestLateChangeOfAWriteStateLeavesTheNextTargetOfItsAlias` and the model test. The first reproduction waited for a retired source beside an unpromoted target in one cluster, which no longer exists. Two adapted copies pass: one reopens the fenced source, and one the retired source of a move between clusters.
