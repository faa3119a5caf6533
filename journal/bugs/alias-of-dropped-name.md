# An alias took a dropped collection's name too early

**Found by** an independent test of the core (model-run), on d25c06e.

**Symptom.** `photos` was dropped and became an alias while one gateway was cut off from the meta nodes and no flush node ran. That gateway kept acknowledging inserts into the dropped collection.

**Cause.** A dropped collection holds its name until every gateway knows of the drop or its logs have ended. Creates and restores waited for that, but `SetAlias` did not, and a cached collection needs no alias lease.

**Fix.** `SetAlias` waits too. Under those faults it now times out instead of succeeding.

**Test.** `TestAliasWaitsForTheNameOfADroppedCollection`.
