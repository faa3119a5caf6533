# A `_SUCCESS` marker hides an outer partition

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Importing `daily/day=1/out/a.jsonl` omits `day` without a notice if `out` holds `_SUCCESS`. Import `daily` instead.

**Cause.** `isJobOutput` takes any `_SUCCESS` for the root of a dataset.

**Status: open.** No fix was built. Only exports have a `_parts` marker, but those of d25c06e lack it and would gain columns.

**Test.** `TestPartitionAboveTheSuccessMarkerOfAJobApplies` is expected to fail.
