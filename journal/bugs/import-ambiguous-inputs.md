# Import misread five kinds of input

**Found by** independent tests of imports (model-run).

| Symptom | Fix | Test |
|---|---|---|
| An `ARRAY` of DuckDB 1.2 became a list of objects | That writer's group name `array` is not taken for the legacy layout | `TestArrayOfAnEarlierDuckDBIsAList` |
| An empty `year=NULL` directory turned the years into text | No directory without files affects the type | `TestDirectoryWithoutFilesDoesNotAffectThePartitionType` |
| A JSON Lines export of d25c06e [gained an outer partition column](import-exported-file-gains-column.md) | Its bytes equal those of any compact writer, so such a file is refused until the user decides. The guess from a part's name and `_SUCCESS` is deleted | `TestPossibleExportOfAnEarlierReleaseBelowAPartitionNeedsADecision` |
| A symbolic link hid the log of a [Spark stream](import-spark-stream.md) | The log is looked up from each file's own directory and from its link target, instead of from the input. That costs one lookup for each directory | `TestSymbolicLinkSelectsNoUncommittedFileOfASparkStream` |
| A partition time in Spark's session zone was read as UTC | A time without a zone is refused, with a conversion command | `TestPartitionTimeWithoutAZoneIsRefused` |

The first version of the last fix also refused pandas' times, although its metadata shows that they have no zone. An existing test caught that.

**Polars' `Int128`** made the library refuse the whole Arrow schema. Dropping that schema from a Parquet file would have turned durations into integers, so the one type is replaced by a binary type of the same width (`TestInt128ColumnOfPolarsCanBeIgnored`).

**Conversion commands.** Each one that an error prints was run, with the DuckDB command line from conda-forge and the Python packages from PyPI, and its output imported.
