# A batch of a killed import outlived a repetition with another cache directory

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An import was killed while its gateway could not send, and repeated with a new cache directory. About 10,000 of 200,000 keys then went back to earlier rows.

**Cause.** The [fence](import-producer-fence.md) knew interrupted producers only from local files.

**Fix.** From feature version 4, each import keeps [a record in the cluster](../docs/formats/import-checkpoint.md#interrupted-and-concurrent-imports). A new import closes the producer of every record whose import does not answer within 10 s.
A plain heartbeat would not do, because the fault that delays a batch also delays heartbeats. An answer therefore repeats a revision that exists only since the new import began. The local files remain: they decide at once, and serve earlier clusters.

**Options not taken.** A producer ID derived from the inputs would close a running import of the same path, such as standard input on another machine. Closing every other import, which then resends under a new producer, would write rows twice without any fault.

**Still open** while the meta nodes have no quorum. The first version then refused to start, which an independent test (model-run) reported against the promise that writes continue. Waiting until earlier batches expire would delay every import of an outage by 5 minutes.
The import therefore continues with a notice, and so without the records of [partition types](import-concurrent-partition-types.md) too. Only records in the log would serve both promises.

**Tests.** `TestImportWithANewCacheFencesAnInterruptedImportWithoutMetaNodes` is expected to fail. `TestImportNeedsNoMetaNodes`, `TestOnlyAnImportThatAnswersKeepsItsProducer`, `TestImportWithANewCacheFencesAnInterruptedImport`, which also has a running import, and `TestLateRenewalOfAnImportRecordChangesNothing`.

**Cost.** Two metadata writes per second for each import. An import of one row took 0.06 to 0.09 s, against 0.04 to 0.05 s with the command of d25c06e; 1.1 s beside a running import with another cache directory; and 10.2 s beside a paused one, which then failed. So does one whose only gateway is cut off from the meta nodes, because it cannot be told from a killed one.
Thirty that started together with separate cache directories took 1.7 to 1.8 s in four runs.
