# A checkpoint outlived its rows in a refilled collection

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Two imports stopped, the collection was emptied, and both were repeated. They succeeded with 1,002 of 2,002 rows.

**Cause.** A resumption required only that the collection had some row.

**Fix.** The checkpoint holds the keys of rows 1, 2, 4, 8 and so on. If none is stored, the import starts again.
After a deletion that leaves one of them, it still continues, as if the deletion had followed an uninterrupted import's write. That sample [was not enough](import-partial-sample.md), and is gone.

**Test.** `TestResumptionRewritesRowsThatAreNoLongerStored`.
