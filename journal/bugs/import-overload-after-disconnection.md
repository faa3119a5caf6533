# Overload ended an import after a broken connection

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** During a storage stall of 65 s, one broken connection ended an import with 1,361 rows of unknown outcome.

**Cause.** After such an attempt the client retries only until its timeout, and import never resent unknown rows, whose first write could follow a later row of the same key.

**Fix.** If the call's last answer was an overload, import resends the rows as a new write. It sends the next batch only when none is pending, so that batch's lowest pending sequence fences the abandoned write. It closes its producer before it reports success.
A longer timeout would only move the limit to the 4 minutes for which the log accepts a retry.

**Test.** `TestImportOutlastsAnOverloadAfterADisconnection` and `TestBatchAfterAnAbandonedWriteWaitsForPendingBatches`.

**Cost.** Those rows may be written twice while the import runs, as after a resumption.
