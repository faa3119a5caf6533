# An export to one file gains an outer partition column

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An export to one file, such as `date=X/backup/photos.parquet`, gains `date` on import, with a notice, or fails if the types differ, possibly after writing rows. d25c06e did not do this. Move the file out of `date=X`.

**Cause.** [Outer partitions](import-partition-above-input.md) apply unless a `_SUCCESS` is below them, and a single file has none.

**Status: open.** No fix was built. The path is that of a file in a partitioned dataset, so the content would have to identify an export, which JSON Lines does not.

**Test.** `TestExportedFileGainsNoPartitionColumn` is expected to fail.
