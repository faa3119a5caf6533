# A shell glob imported an unfinished export

**Found by** an independent test of the connectors (model-run).

**Symptom.** After a killed export, `veclog import copy output/*.parquet` succeeded with at most 44,476 of 300,000 rows.

**Cause.** Only a directory listing looked for `_temporary`, and a file argument lists nothing. One partition of an unfinished Spark job passed for the same reason.

**Fix.** The walk that looks for table metadata above each input, and above the targets of links, also looks for `_temporary` and an export's `_SUCCESS`. It visits each directory once for all inputs.

**Test.** `TestNoPartOfAnUnfinishedJobIsRead`.

**Cost.** Two more lookups for each ancestor. A stray `_temporary` blocks imports below its directory, with a message that names it.
