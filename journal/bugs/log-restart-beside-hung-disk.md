# A restart beside a peer with a hung disk stopped the collection

**Found by** an independent test of the log (model-run), as a regression of [the restart verification](log-restart-verification.md).

**Symptom.** 45 s after one log disk hung, another node was killed and restarted. No insert succeeded until the hang ended.

**Cause.** The hung node answered probes, so the restarted one needed its report. It had applied a snapshot that it could not store, and the report failed on the term of the applied index.

**Fix.** Such a replica reports the end of its stored log, which covers all that it has acknowledged. We rejected failing the probes of a hung node: reads would then stop if all disks hang.

**Test.** `TestNodeRestartsBesideAPeerWhoseDiskHangsBeforeASnapshot` failed without the fix. The tester's script then acknowledged 1,664 of 1,664 inserts.

## A disk whose reads hang too

**Found by** the author of that fix, by reading, and then reproduced with a file system that blocks reads.

**Symptom.** A leader's disk hung while it read a follower's backlog. The other two elected a leader and served. When one of them crashed and restarted, no write succeeded for the 60 s of the test.

**Cause.** Raft reads entries on the worker, which then gives no report. The node still answered probes, so nobody excluded it.

**Fix.** A node answers no probe while one of its workers has missed 100 ticks (10 s). It counts ticks, so a pause of the process does not trigger it. Hung writes block no worker, so reads still continue if only those hang on all disks.

**Cost.** The replicas on the node's other workers stop too. A peer that crashes within the 10 s, or the second after, waits until the hang ends, as after any two failures at once.

**Test.** `TestNodeRestartsBesideAPeerWhoseReadsHang`.

Writes pause for 5 to 9 s when a leader's reads hang, and for 8 to 9 s on d25c06e. By the code, that is Raft's own election timeout of 5 to 10 s, because the node still answers probes. A shorter limit on a blocked worker would depose leaders whose reads are merely slow; we tried none.
