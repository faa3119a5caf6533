# Closing a producer does not fence its delete by filter

**Found by** an independent test of the [fence of abandoned writes](abandoned-write-fence.md) (model-run). **Open.**

**Symptom.** A delete by filter was given up, and its producer closed. The attempt then arrived, and deleted 40 newer rows.

**Cause.** [Such a call](late-filter-delete.md) writes under a derived producer ID, which neither a close nor a lowest pending sequence names. A request with neither a producer nor a ticket has no fence at all.

**Not yet attempted.** Its batches would have to name the caller's producer too.

**Test.** `TestLateDeleteByFilterOfAPlainCallerChangesNothing` is expected to fail.
