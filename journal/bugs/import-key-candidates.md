# Import overlooked a key-like partition, and refused pandas' default index as the key

**Found by** an independent test of the connectors (model-run).

**Symptom.** Rows without keys below `photo_id=7` were stored under their indexes, where a column of that name stops the import. And `--key-column __index_level_0__` failed for a default index, and so for the first of several chunks of a DataFrame.

**Cause.** The search for a key-like column read only the file's columns. The default index was dropped before the options were known.

**Fix.** The search includes partitions, except outer ones such as `run_id=7/output/`, which may be unrelated. The default index is kept, and is ignored like any other unnamed one unless it is selected.

The first fix accepted the default index in every file. The same test then imported separately saved DataFrames, whose keys each started at 0: it reported 6 rows and stored 3, where d25c06e refused.
Only the first file may now have it, which is enough for chunks that keep their index.
Dask stores its index as a column, so keys that repeat after `reset_index(drop=True)` replace each other, as in any other key column. The documentation implied a check there, and was corrected.

**Tests.** `TestKeyLikePartitionStopsAnImportWithoutKeys`, `TestDefaultPandasIndexCanBeTheKey` and `TestDefaultPandasIndexOfALaterFileIsNoKey`.

**Cost.** An import without keys from `user_id=7` now needs `--key-column=`, `--key-prefix` or `--keys-file`.
