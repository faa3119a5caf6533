# Exported Arrow files and import's temporary copies had no checksum

**Found by** a reading of the code in an independent test (model-run).

**Symptom.** An exported Arrow file with one changed bit was imported without an error. So was a downloaded object whose copy in `$TMPDIR` had changed.

**Cause.** Arrow defines no checksum, and the check for changed files covered only local ones.

**Fix.** Each exported batch has the XXH64 of its column names and values in its custom metadata, which other readers ignore. The schema's metadata would not do: it is written before the rows, and tools keep it when they change them.
A temporary copy is hashed as it is written, and verified before its first row and after its last, because the first read may come from the page cache.

**Limits.** Uncompressed JSON Lines has no field for a checksum that other readers would not take for a column or a row; `.jsonl.gz` and `.jsonl.zst` have one.

**Tests.** `TestExportedArrowBatchesHaveChecksums` and `TestCorruptTemporaryCopyIsReported`.

**Cost.** One hash of each batch in both commands, and three of each temporary copy. Not measured.
