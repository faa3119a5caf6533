# An existing collection was reported as absent

**Found by** an independent test of recorded histories (model-run), on d25c06e.

**Symptom.** A gateway that was cut off from the meta nodes while a name was dropped and created again answered 404 or 400, not retryable, for the new collection.

**Cause.** It checked tokens and cursors against its cached catalog after a [failed sync](outdated-alias-description.md). A call that saw its target's drop reported the name as absent,
although the successor could be older than the call.

**Fix.** A token, cursor or `expected_id` that the cache does not explain needs a successful sync. A call that sees its target dropped fails retryably, and its retry resolves the name again.
Looking for a successor in the cache would not do, because the watch can deliver the drop without the create. A write keeps its 404 if it has an `expected_id`, or if it has committed.

**Cost.** A plain caller whose call overlaps a drop gets 503 and then 404, instead of 404 at once.

**Still open**, from an independent test of this fix (model-run): such a gateway validates requests against the dropped schema, so one that is valid only for the successor gets 400. No fix was attempted yet;
it would have to confirm the collection before each refusal. The first test below has it as an expected failure.

**Tests.** `TestGatewayWithoutMetaNodesGivesNoOutdatedCatalogAnswer` and `TestRecoveredCollectionIsNotReportedMissing`.
