# An extension that was collected before its publication

**Found by** a run of the project's tests under the race detector: `TestRunsOfNearDuplicatesAreNoDrift` timed out. The query node reported its new extension
as missing just as it published it, and trained no other.

**Causes.** Only the grace period kept a flush node from deleting an extension between its upload and its publication, and the test sets that to 0.
The leader then removed the missing extension from the index. It detected a loss only as a decrease of its *loaded* extensions, so it never checked those rows again.

**Fix.** Half of an extension's ID is a hash of the layers that its publication requires. Garbage collection keeps an object while the index has those layers.
After a publication that changes no layer, the leader reads the index from the meta nodes, and trains again for the same rows if the extension is gone.
Checking all rows again, the first version, [often found too few outliers](extension-test-threshold.md).
A minimum grace period was rejected, because it would again depend on timing. An extension of a base that is already replaced has only the second protection.

**Test.** `TestUnpublishedExtensionIsNotCollectedAndIsReplacedIfLost` holds the publication with a fault rule. It fails without either half of the fix.

**Cost.** The object of a failed publication stays until the layers next change.
