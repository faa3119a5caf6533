# A `_SUCCESS` marker hid an outer partition

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Importing `daily/day=1/out/a.jsonl` omitted `day` without a notice if `out` held `_SUCCESS`.

**Cause.** Any `_SUCCESS` counted as the root of a dataset, to [keep columns out of exports](import-unrelated-ancestors.md).

**Fix.** The marker ends no dataset. An outer partition applies to every file but [an export](import-exported-file-gains-column.md).

**Test.** `TestPartitionAboveTheSuccessMarkerOfAJobApplies`.

**Cost.** Another job's output below `run=7/output/` gains `run`, with a notice.
