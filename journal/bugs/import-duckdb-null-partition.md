# DuckDB's null partition turned its column into text

**Found by** an independent test of imports (model-run), with DuckDB 1.1.3 and 1.4.1.

**Symptom.** A dataset with the directory `year=NULL` imported without a notice. Its rows got the attribute `"NULL"`, all other years became text, and `attributes.year >= 2023` matched 0 of 180 rows. d25c06e did the same.

**Cause.** Import knew only `__HIVE_DEFAULT_PARTITION__`, which DuckDB 1.5.6 and 2.0.1 write too.

**Fix.** If a level has a `NULL` directory, import reads the writer from the Parquet footer of the first file below it that has one. For DuckDB 1.0 to 1.4, that value is null and does not affect the column's type.

**First version.** It read the level's first selected file, and so missed the null once DuckDB 1.5 had added an earlier partition. The second read only files named `*.parquet` (`TestNullPartitionOfAnEarlierDuckDBIsAbsentWithAnyExtension`). The third took a file of any format, so a CSV file that sorted first hid the null (`TestFileOfAnotherFormatDoesNotHideANullPartition`). A `NULL` directory without Parquet files now costs one small read for each file.

**Option not taken.** Treating `NULL` like [`nan`](import-nan-partition.md) would leave it in text columns, and remove it from other writers' columns, in which it is text.

**Tests.** `TestNullPartitionOfAnEarlierDuckDBIsAbsent` and `TestWriterBelowANullPartitionDecidesItsValue` failed before their fixes.

**Cost and limits.** One more read of a footer for each such level. DuckDB 1.4.1 writes the text `NULL` to the same directory, and reads it as null too. If writers of both kinds have files below `NULL` at one level, the first file decides for all.
