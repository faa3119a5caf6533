# Concurrent first imports can store two types for a partition column

**Found by** reasoning, in [the design of type binding](declared-type-binding.md#partition-columns).

**Symptom.** Imports of `month=12` and `month=01` that start together store a number and a string. The one that ends later fails, but only after it has written its rows.

**Cause.** Each asks the collection for the column's type before either has stored a row.

**Status: open.** No fix was built. Checking after the first batch would leave fewer such rows, but still some. Preventing them needs an atomic record of a column's type in the catalog, which is a new call.
Declaring the attribute avoids the bug.

**Test.** `TestConcurrentFirstImportsStoreOnePartitionType` is expected to fail.
