# An export to one file gains an outer partition column

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An export to one file, such as `date=X/backup/photos.parquet`, gained `date` on import, with a notice, or failed if the types differed. d25c06e did not do this.

**Cause.** [Outer partitions](import-partition-above-input.md) applied unless a `_SUCCESS` was below them, and a single file has none.

**Fix.** They apply to no export. Parquet and Arrow files of every release are recognized by their three required columns, and JSON Lines parts by their names beside `_SUCCESS`.

**Still open** for a single JSON Lines file. It has the same bytes as `licence=editorial/shoot/rows.jsonl` of another writer, which must gain its column, so no rule of import can serve both.
A marker in the file would be a further column for every other reader, and earlier exports lack it. Import names the column, and `--ignore-columns` skips it.

**Tests.** `TestExportedFileGainsNoPartitionColumn` and `TestExportBelowAPartitionKeepsItsAttributesInEveryStore`. `TestExportedJSONLinesFileGainsNoPartitionColumn` is expected to fail.

**Cost.** Up to two small reads for each file below an outer partition, 32 files at a time.
