# A late first attempt destroyed its own export

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** A proxy delivered a request after its retry and the export had succeeded. A deletion of an old part removed the new one. An upload of `_temporary` made import refuse the export, and let the next export delete it.

**Cause.** Only the requests of other exports were fenced.

**Fix.** An export that had to repeat a deletion gives its parts a random suffix. A directory with `_SUCCESS`, exactly its parts and no owner's marker is complete, even with a `_temporary` file. That empty file stays, because nothing can stop its upload.

**Test.** `TestLateFirstAttemptDoesNotChangeItsOwnExport`.

**Cost.** An export that fails only at its last request is complete, so its repetition is refused.
