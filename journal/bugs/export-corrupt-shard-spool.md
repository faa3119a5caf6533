# An export copied a corrupt spool file into its output

**Found by** a developer's reading of the code (model-run), after [the same bug in uploads](corrupt-upload-spool.md).

**Symptom.** In a unit test, the temporary copy of a shard was replayed without an error after a byte of a key had changed.

**Cause.** The copy had no checksum, and those of the output are computed later.

**Fix.** The export fails unless it reads the bytes that it wrote. Import's temporary copy of an object or a pipe still has only the checksums of its format.

**Test.** `TestCorruptShardSpoolIsAnError`.

**Cost.** Two XXH64 passes over each copy. Not measured.
