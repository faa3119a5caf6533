# A restarted mirror missed a rollback of its target

**Found by** an independent model-run test of [the previous fix](mirror-skips-after-rollback.md). The standby returned from a copy of its directory, and the mirror was restarted before the standby's query node was ready. At a lag of 0.07 s, the standby then lacked 100 rows and served 10 deleted ones.

**Cause.** The expected sum of the target's heads existed only in the mirror's memory. While the verification waited for a query node, the mirror kept storing the checkpoint that it had verified before the rollback, and the next process trusted it.

**Fix.** Each stored checkpoint has the sum of the heads that the target has acknowledged by then, and a session verifies it before its first write. A conditional store of the checkpoint would have needed a new condition in the gateway and the metadata.

**Cost.** One field of `MirrorCheckpoint`. A gateway of feature version 5 refuses it, so the mirror repeats each such call without the field, and has only the previous check.

**Limit.** A mirror that is killed with SIGKILL before it has verified the target has not counted the rows of its last second. They hide a loss of at most as many rows.

**Test.** `TestRestartedMirrorDetectsARollbackOfItsTarget`.
