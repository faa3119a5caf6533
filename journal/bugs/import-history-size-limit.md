# A full import history forgets inputs

**Status.** Open.

**Found by** a review of the import history's design.

**Symptom.** After about 8,000 later runs, a repeat without its cache directory writes every row again, undoes deletes and exits with 0.

**Cause.** Every node holds the catalog, so a history has at most 256 KiB. A forgotten input looks like a new one. The [design](../import-history.md) lists the alternatives.

**Test.** `TestRepeatWithoutItsCheckpointStopsAfterTheHistoryHasLostItsRun` is expected to fail.
