# New long-lived collections delayed a short-lived one in every pass

**Found by.** An independent test of the [fix for short-lived collections](backup-short-lived-collections.md) (model-run). No release has it.

**Symptom.** One collection was purged and replaced every 1.5 s, store requests took 50 ms, and ten long-lived collections were created just after the backup started. It failed after 92 and 119 s. Beside ten short-lived collections, a backup took 39 to 88 s against 11 to 13 s with d25c06e.

**Cause.** `planStages` kept every new collection in the first stage, in name order, even after a pass had copied it. Any drop between a listing and its snapshot started another pass, and each pass verified every segment again, one collection at a time.

**Failed attempt.** A better order and one verification for each segment ended the failure, but left 23 s beside drops and 22 to 26 s beside purges. A pass still lasted longer than the time between two removals.

**Fix.** Those two, and two more. A collection that is dropped before its snapshot is copied from its drop, which has every acknowledged write, so only a purge, or a drop that is not sealed within 10 s, starts a pass. The collections of a stage are copied concurrently, within the same `--concurrency`.

Seconds for ten collections of 200 rows with a store delay of 50 ms, alternating the commands against one cluster, at a load average of about 100:

| Beside | New | d25c06e, which omits removed collections |
|---|---|---|
| One purge every 1.5 s, and ten new collections | 1.1, 2.9, 1.2 | 3.2, 3.3, 3.2 |
| Ten collections that are dropped after 5 s | 1.6, 1.6, 1.7 | 4.5, 4.2, 4.4 |
| Ten that are purged after 10 s | 1.2, 2.4, 6.1 | 4.5, 4.6, 5.5 |

**Tests.** `TestCopiedNewCollectionDoesNotDelayAShortLivedOne`, `TestBackupCopiesTheDropOfAListedCollection` and `TestRepeatedBackupPassVerifiesNoSegmentAgain`.

**Cost.** The command remembers each verified segment.
