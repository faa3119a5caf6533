# Resumption missed a changed file

**Found by** an independent test of the connectors (model-run).

**Symptom.** A `.npy` file was corrected through an open `numpy.memmap`, which kept its size and modification time. The repeated import skipped 900 rows that had changed.

**Cause.** The checkpoint's fingerprint had no content, for data files and for the keys file.

**Fix.** It includes the XXH64 of each local file. The hash is computed before the file's first row is read: a later one could describe newer content than was written. The change time would not do, because a write to a dirty mapped page keeps that too.

**Test.** `TestResumptionDetectsChangedContent`.

**Cost.** Each local file is read once more before its rows, and a resumed import reads the files that it skips. A checkpoint of an earlier release no longer matches, so its import starts again.
On a shared machine, three alternating imports of a cached 307 MB file took 1.30, 1.94 and 2.21 s with d25c06e, and 1.18, 1.94 and 1.75 s with all import fixes. Files beyond the page cache were not measured.
