# A batch of a killed import outlives a repetition with another cache directory

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An import was killed while its gateway could not send, and repeated with a new cache directory. About 10,000 of 200,000 keys then went back to earlier rows.

**Cause.** The [fence](import-producer-fence.md) knows interrupted producers only from local files.

**Status: open.** No fix was built. A producer ID derived from the inputs would also close a running import of the same inputs. The cluster would have to record imports and whether they still run. Keeping the cache directory, or waiting 5 minutes, avoids the bug.

**Test.** `TestImportWithANewCacheFencesAnInterruptedImport` is expected to fail.
