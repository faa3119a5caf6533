# Import read the uncommitted files of a Spark stream

**Found by** an independent test of imports (model-run), from the code. We killed the driver of PySpark 4.3.0 between a task's output and its commit, and restarted it. Spark read only the second attempt's row.
Import read both files, and stored the killed attempt's value, whose random file name sorted last.

**Cause.** A stream has no `_temporary`. It writes in place, and lists committed files in `_spark_metadata`, which import only named as skipped.

**Fix.** Import refuses files that are absent from a log that it finds while it lists its input, or above the partition directory that it lists.
The first version missed the log unless the input selected that too, so `day=*` and a single partition still imported uncommitted files.

**Options not taken.** Refusing every stream would stop correct imports. Skipping unlisted files would omit those that another job has added or compacted.

**Tests.** `TestUncommittedFileOfASparkStreamIsRefused` and `TestPatternOrPartitionOfASparkStreamSelectsNoUncommittedFile` failed before their fixes.

**Cost and limits.** One read of each log file, and one lookup for each partition level above an input. A running stream is refused during a batch. Files that are passed by name are read without the log, as in Spark, and so is a directory whose log may not be read.

**No bug.** The same test saw fastparquet's unnamed index become the attribute `index`. That file equals, byte for byte, one whose index has that name, and fastparquet reads it as such.
