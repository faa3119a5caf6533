# An export to one file gains an outer partition column

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An export to one file, such as `date=X/backup/photos.parquet`, gained `date` on import, with a notice, or failed if the types differed. d25c06e did not do this.

**Cause.** [Outer partitions](import-partition-above-input.md) applied unless a `_SUCCESS` was below them, and a single file has none.

**Fix.** They apply to no export. Parquet and Arrow files of every release are recognized by their three required columns, and JSON Lines parts by their names beside `_SUCCESS`.

A single JSON Lines file stayed open at first. It had the same bytes as `licence=editorial/shoot/rows.jsonl` of another writer, which must gain its column, and a marker seemed to need a further column.
White space needs none: each exported line now begins with `{ "key":"`. Compact writers have no space there, and the others have one after the colon too. It is on every line so that it survives `split`, `grep` and `sort`.

**Limits.** A single JSON Lines file of an earlier release has no marker, and equals the output of any compact writer, so no rule can serve both. Taking all such files for exports would drop `licence` again, and undoing the outer partitions would do so for every format.
A missing attribute makes filters omit rows, and nothing reports it. An added one is named before the first row, and `--ignore-columns` skips it. So that file gains the column: the bug stays open for it, and `TestJSONLinesFileOfAnEarlierReleaseGainsNoPartitionColumn` is expected to fail.

**Tests.** `TestExportedFileGainsNoPartitionColumn`, `TestExportedJSONLinesFileGainsNoPartitionColumn`, `TestJSONLinesPartOfAnEarlierReleaseGainsNoPartitionColumn` and `TestExportBelowAPartitionKeepsItsAttributesInEveryStore`.

**Cost.** One byte for each exported line, whose text therefore differs from that of d25c06e. A few range reads for each file below an outer partition, 32 files at a time.
