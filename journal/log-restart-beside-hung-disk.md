# A restart beside a peer with a hung disk stopped the collection

**Found by** an independent test of the log (model-run), as a regression of [the restart verification](log-restart-verification.md).

**Symptom.** 45 s after one log disk hung, another node was killed and restarted. No insert succeeded until the hang ended.

**Cause.** The hung node answered probes, so the restarted one needed its report. It had applied a snapshot that it could not store, and the report failed on the term of the applied index.

**Fix.** Such a replica reports the end of its stored log, which covers all that it has acknowledged. We rejected failing the probes of a hung node: reads would then stop if all disks hang.

**Test.** `TestNodeRestartsBesideAPeerWhoseDiskHangsBeforeASnapshot` failed without the fix. The tester's script then acknowledged 1,664 of 1,664 inserts.
