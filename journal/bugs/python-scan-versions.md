# Python's scan with vectors returned no versions

**Found by** independent model-run tests.

**Symptom.** `scan(include_vector=True)` gave `None` for every version of a `float32` or `int8` collection. `get` refused `omit_vectors`, and `create_collection` refused `log_group_count`.

**Cause.** `extract_vectors` clears the other fields of a row, and the scan read the versions after it. Its other callers read their fields first. The two arguments had been left out.

**Fix.** The scan reads the versions first, and both arguments exist. It costs nothing.

**Test.** `test_scan_with_vectors_and_get_without_them_return_versions`.
