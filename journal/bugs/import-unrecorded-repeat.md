# A repeat without writes left its input unrecorded

**Found by** an independent model-run test.

**Symptom.** A repeat of a directory had nothing to write, because 7578b9bf or an import of the single files had written its rows. After an undrop, the loss of the cache or a rewrite under new file names, the next repeat undid deletes and exited with 0.

**Cause.** Only a run with a row entered the history, so the fingerprints that only this repeat had were lost.

**Fix.** A repeat registers its run unless its only parent is proven, has the same fingerprints and is in the same history. Registering every repeat would add a checkpoint for each run of a periodic job.
Testing only that the history has each fingerprint would not suffice, because the directory's could lead to another run than a file's.

**Tests.** `TestRepeatWithoutWritesRecordsItsInput` and `TestRepeatWithoutWritesAddsALocalRunToTheHistory`.

**Cost.** One catalog change and one count for such a repeat.
