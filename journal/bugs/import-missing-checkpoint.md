# A repeated import took a missing checkpoint for a first import

**Found by** an independent model-run test.

**Symptom.** A repeat wrote every row again and undid deletes: after an undrop or a restore, through a symbolic link, without its cache directory, and after a run with `--skip-rows N`. `--skip-rows 0` also ignored a running import.

**Cause.** Only a local file, named by the collection ID and the path, knew of the earlier import. `--skip-rows` recorded nothing about the skipped rows, and removed the file before it locked it.

**Fix.** The collection has an [import history](../import-history.md), which its successors inherit. A missing checkpoint or another collection ID stops the repeat. Skipped rows are recorded as written, and no checkpoint is removed.

**Tests.** `TestImportHistoryFollowsACollectionToItsSuccessors`, the tests of `bulk/history_test.go` and `TestConcurrentImportOfTheSameInputIsRefused`. The two tests of a late batch with a new cache directory now pass `--skip-rows 0`, and check the same fence.

**Cost.** One catalog change for each import that writes. A job that imports new content from one path, without keeping its cache directory, needs `--skip-rows 0`.
