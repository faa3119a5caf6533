# A batch of a killed import outlived a repetition with another cache directory

**Open** in its cost: no import starts without a meta quorum. The late batch is fixed.

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An import was killed while its gateway could not send, and repeated with a new cache directory. About 10,000 of 200,000 keys then went back to earlier rows.

**Cause.** The [fence](import-producer-fence.md) knew interrupted producers only from local files.

**Fix.** From feature version 4, each import keeps [a record in the cluster](../../docs/formats/import-checkpoint.md#interrupted-and-concurrent-imports). A new import closes the producer of every record whose import does not answer within 10 s.
A plain heartbeat would not do, because the fault that delays a batch also delays heartbeats. An answer therefore repeats a revision that exists only since the new import began. The local files remain: they decide at once, and serve earlier clusters.

**Options not taken.** A producer ID derived from the inputs would close a running import of the same path, such as standard input on another machine. Closing every other import, which then resends under a new producer, would write rows twice without any fault.

**Without a meta quorum** an import waits for its `--timeout`, and then fails before its first row. The first version did that too. An independent test (model-run) reported it against the promise that writes continue,
so the second continued with a notice. That left this bug, and that of [partition types](import-concurrent-partition-types.md), in every outage. It also hid such an import from its successors after the outage. The second version is removed.

| Option | Assessment |
|---|---|
| Wait 5 minutes, until earlier batches have expired, and write without a record | Safe against earlier imports only: if this one is killed, no later one finds it |
| One known producer ID for all imports without a record | Two of them reuse each other's sequences, and they still find no import with a record |
| Records in the log | Would serve both promises, with new replicated state and a new RPC. Renewals would be refused in an overload, so that a running import is taken for a dead one. Not built |
| **Require the record** | A delay instead of a wrong row. Nothing is sealed in such an outage, so an import would also use up the backlog that the other writes need |

**Tests.** `TestStartingImportNeedsNoMetaNodes` asserts that writes continue without a meta quorum, and is expected to fail. `TestImportWithANewCacheFencesAnInterruptedImportWithoutMetaNodes`, in which the refused import writes nothing, `TestRunningImportNeedsNoMetaNodes`, `TestOnlyAnImportThatAnswersKeepsItsProducer`, `TestImportWithANewCacheFencesAnInterruptedImport`, which also has a running import, and `TestLateRenewalOfAnImportRecordChangesNothing`.

**Cost.** Unlike with d25c06e, no import starts without a meta quorum. Running imports and all other writes continue. Two metadata writes per second for each import. An import of one row took 0.06 to 0.09 s, against 0.04 to 0.05 s with the command of d25c06e; 1.1 s beside a running import with another cache directory; and 10.2 s beside a paused one, which then failed. So does one whose only gateway is cut off from the meta nodes, because it cannot be told from a killed one.
Thirty that started together with separate cache directories took 1.7 to 1.8 s in four runs.
