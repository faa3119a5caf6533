# Closing a producer did not fence its delete by filter

**Superseded in part** by [one write identity](../one-write-identity.md). The request for which no fix seemed possible is now deduplicated or refused.

**Found by** an independent test of the [fence of abandoned writes](abandoned-write-fence.md) (model-run).

**Symptom.** A delete by filter was given up, and its producer closed. The attempt then arrived, and deleted 40 newer rows.

**Cause.** [Such a call](late-filter-delete.md) writes under a derived producer ID, which neither a close nor a lowest pending sequence names. Our clients also used a new producer for each call, and never closed it.

**Fix.** From feature version 4, each batch and each renewal of the lease names the caller's producer and sequence as its *parent*, and the leader applies the parent's fences too.
A check by the gateway alone would have left a running attempt deleting until its next renewal, up to 30 s after the close.
A client remembers the producers of its failed calls. It closes them before its next delete by filter in that collection, and at its own close.

A first version numbered all such calls with one producer, and relied on its lowest pending sequence. An independent test (model-run) showed that an older call, running in any collection, kept that sequence too low: a late attempt deleted 20 newer rows.

**Cost.** 24 bytes for each shard of a batch. One more request for each failed call.

**No fix is possible** for a request with neither a `producer` nor a ticket. The previous release promises that "a repeat is a new evaluation, whatever its `request_id`". Such a repeat and a late attempt
have the same bytes and can arrive at the same time, so the cluster must treat them alike. Ignoring both would report a takedown as complete while matching rows remain.

**Tests.** `TestCloseOfItsProducerEndsARunningDeleteByFilter`, `TestAbandonedDeleteByFilterOfAClientIsRejected`, `test_abandoned_delete_by_filter_is_fenced`,
and `TestLateDeleteByFilterOfAPlainCallerChangesNothing`, whose last case is the expected failure.
