# Durations in Parquet lists were misread or refused

**Found by** an independent test of the connectors (model-run).

**Symptom.** A duration in a list view was stored as 431120908 instead of 431120.908 seconds. Fixed-size lists of durations were refused with "arrays to be concatenated must be identically typed".

**Cause.** The library does not apply the stored Arrow schema below a list view. It fills a null fixed-size list with values of the original type, not of the type that we read the column as.

**Fix.** We restore the types of leaves at any depth, and read such fixed-size lists as plain ones.

**Test.** `test_duration_in_a_list_is_seconds`. **Cost.** None.
