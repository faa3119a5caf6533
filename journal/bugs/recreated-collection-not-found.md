# An existing collection was reported as absent

**Found by** an independent test of recorded histories (model-run), on d25c06e.

**Symptom.** A gateway that was cut off from the meta nodes while a name was dropped and created again answered 404 or 400, not retryable, for the new collection.

**Cause.** It checked tokens and cursors against its cached catalog after a [failed sync](outdated-alias-description.md). A call that saw its target's drop reported the name as absent,
although the successor could be older than the call.

**Fix.** A token, cursor or `expected_id` that the cache does not explain needs a successful sync. A call that sees its target dropped fails retryably, and its retry resolves the name again.
Looking for a successor in the cache would not do, because the watch can deliver the drop without the create. A write keeps its 404 if it has an `expected_id`, or if it has committed.

**Cost.** A plain caller whose call overlaps a drop gets 503 and then 404, instead of 404 at once.

**The dropped schema.** An independent test of this fix (model-run) showed that such a gateway still validated requests against the dropped schema, so one that was valid only for the successor got 400.
A read or write without `expected_id` is now refused as invalid only once a confirmed head, or else the meta nodes, prove that the cached collection has no successor. That covers every validation, present or future, in one function.
It costs each invalid request a round trip to the log. With neither that log group nor the meta nodes, it gets a retryable error that includes the reason.

**Tests.** `TestGatewayWithoutMetaNodesGivesNoOutdatedCatalogAnswer` and `TestRecoveredCollectionIsNotReportedMissing`.
