# A restore dropped its target with an acknowledged row

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** An application's first insert into its empty collection returned 200 as the restore ended. The restore succeeded, and the row was gone.

**Cause.** The command checked that the heads were zero and then sent an unconditional drop.

**Fix.** A flush node now replaces the collection. It stores a fence in the restore's record, has every registered gateway read the catalog, and reads the heads. If all are zero, one transaction that requires the same fence gives the name to the copy. Otherwise it removes the fence, and the collection keeps its ID. Any flush node removes a fence after 15 s.

Dropping first and undropping after a late write was rejected: reads would fail meanwhile, and tokens would become invalid. Closing the logs cannot be undone. One trap: the copy's schema is stored before the transaction, so after a crash a restore of the store would prefer the unpublished copy by its revision. Removing a fence therefore also rewrites the kept collection's key.

The same change keeps an alias of the empty collection working, leaves no drop that hides the operator's from `undrop`, and refuses a target with another vector type or other declarations.

**Tests.** `TestRestoreKeepsATargetThatIsWrittenAfterItsLastCheck`, `TestRestoreReplacesOnlyAnEqualAndFencedTarget`, `TestFenceOfAnInterruptedRestoreExpires`.

**Cost.** With a gateway down, or before feature version 4, the operator must drop the empty collection first.
