# A batch of a killed import replaced the rows of its successor

**Found by** an independent test of the connectors (model-run).

**Symptom.** An import was killed while its gateway could not send. The repeated import succeeded, and about 10,000 keys then went back to their earlier rows.

**Cause.** The second process had a new producer, and nothing stopped the first one's batch.

**Fix.** An import locks a file that names its producer, and first closes the producers of its collection's unlocked files. The ID is not in the checkpoint, because a pipe has none, other inputs have
another, and a running import must not be closed. It needs [a close that every group records](abandoned-write-fence.md). An import from another cache directory needs [a record in the cluster](import-late-batch-new-cache.md).

**Test.** `TestImportFencesInterruptedImportsButNotRunningOnes`.

**Cost.** One file and one directory sync for each import, and one call for each interrupted one. Not measured.
