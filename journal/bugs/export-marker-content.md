# A part list in `_SUCCESS` broke other readers

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Polars refused an exported directory, and DuckDB's `read_json('DIR/*')` returned 4 rows instead of 3.

**Cause.** The [takeover fix](export-takeover-fencing.md) wrote JSON into `_SUCCESS`. Those readers skip only empty files.

**Fix.** All markers are empty. The count and the suffix of the parts are in the name of one, which has no extension, so that `*.parquet` does not match it. A replaced export can add its own such marker late, so import requires the parts of any one.

**Test.** `TestExportMarkersAreEmpty`.

**Cost.** One more empty file in each export.
