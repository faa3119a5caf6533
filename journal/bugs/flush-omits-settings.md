# A flush returned before a changed retention was stored

**Found by** an independent model-run test, which failed the uploads of one setting, flushed a versioned delete, and restored the store. The restore reported complete data with the former retention, and a redelivery undid the takedown.

**Cause.** Settings were written in the background, and no checkpoint record waited for them.

**Fix.** Each record follows the settings, and names their revision ([design](../settings-in-recovery.md)). A gateway that reaches no flush node accepts a periodic record only if that has the current revision.

**Test.** `TestRecordFollowsEveryChangeOfASetting`.

**Cost.** A flush fails while a setting cannot be stored.
