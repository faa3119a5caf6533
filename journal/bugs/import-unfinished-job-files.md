# A shell glob imported an unfinished export

**Found by** an independent test of the connectors (model-run).

**Symptom.** After a killed export, `veclog import copy output/*.parquet` succeeded with at most 44,476 of 300,000 rows.

**Cause.** Only a directory listing looked for `_temporary`, and a file argument lists nothing. One partition of an unfinished Spark job passed for the same reason.

**Fix.** Import looks for `_temporary` and an export's `_SUCCESS` in the directory of each input and of each link's target, and in the parents of partition directories. It visits each directory once for all inputs.

**Failed attempt.** Looking in every ancestor let one `_temporary` in a bucket's root block all imports from the bucket, as an independent test of the fix (model-run) noted.

**Tests.** `TestUnfinishedJobDoesNotBlockAnotherDirectory` and `TestNoPartOfAnUnfinishedJobIsRead`.

**Cost.** Two more lookups for each of those directories, and a listing of one with a marker.
