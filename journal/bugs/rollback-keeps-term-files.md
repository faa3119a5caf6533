# Term files kept deleted values after a rollback

**Found by** an independent model-run test, which rolled query nodes back to 362a797c. A deleted value stayed in `cache/terms/`, even after a purge of its collection.

**Cause.** That release cleans only `cache/segments/`.

**Fix.** A node that starts below feature version 5 keeps its term files in `cache/segments/terms/`, which that release deletes. A later start moves them.

**Test.** `TestTermFilesAreAmongTheSegmentsWhileARollbackIsPossible`.

**Cost.** None. Files that 7578b9bf has left on a node that still runs 362a797c stay until its next upgrade.
