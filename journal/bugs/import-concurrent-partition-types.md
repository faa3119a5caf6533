# Concurrent first imports stored two types for a partition column

**Found by** reasoning, in [the design of type binding](../declared-type-binding.md#partition-columns).

**Symptom.** Imports of `month=12` and `month=01` that started together stored a number and a string. The one that ended later failed, but only after it had written its rows.

**Cause.** Each asked the collection for the column's type before either had stored a row.

**Fix.** Before its first row with such a column, an import adds the type to [its record](import-late-batch-new-cache.md) and reads the other records in the same transaction. It then looks for a stored row again, because an import that has ended has no record. It fails at another type, and its repetition takes the stored one.

**Options not taken.** A permanent type in the catalog would outlive a failed import and an emptied collection. A claim before the first file is read would be wrong for pandas' types, which are in the files.

**Limits.** Against a plain writer, or below feature version 4, only the check at the end remains.

**Tests.** `TestConcurrentFirstImportsStoreOnePartitionType` and `TestPartitionTypeOfARunningImportAppliesBeforeItsFirstRow`.

**Cost.** One metadata write and one scan for each new column, which therefore needs a meta quorum.
