# New long-lived collections delay a short-lived one in every pass

**Found by.** An independent test of the [fix for short-lived collections](backup-short-lived-collections.md) (model-run). No release has it.

**Symptom.** One collection was purged and replaced every 1.5 s, store requests took 50 ms, and ten long-lived collections were created just after the backup started. It failed after 92 and 119 s. The command of d25c06e took 13 s.

**Cause.** `planStages` keeps every collection that the first listing lacked in the first stage, in name order, even after a pass had copied it.

**Open.** Ordering every copied collection last, whenever it was created, passed the case in one run, and is not merged yet. A short-lived collection that outlives its copy would then be last too.

**Test.** `TestCopiedNewCollectionDoesNotDelayAShortLivedOne` is expected to fail.
