# A gateway without meta nodes called valid searches invalid

**Found by** an independent model-run test. While one gateway was cut off from the meta nodes, a text index was created again and a vector index was dropped.
That gateway answered keyword searches, and searches with an `offset`, with a final 400, so clients did not try another.

**Cause.** Both refusals rested on the cached catalog. A query node reported the dropped text index as the caller's mistake.

**Fix.** A dropped text index is a retryable error, like a rebuilt one. A gateway reads the catalog before it refuses an `offset`.

**Tests.** Two cases of `TestGatewayWithoutMetaNodesGivesNoOutdatedCatalogAnswer`. `TestOnlyATextIndexThatTheNodeHasNotSeenYetIsWorthARetry` expects the new code between nodes.

**Cost.** Without meta nodes, an invalid `offset` gets 503 instead of 400. During an upgrade, an earlier gateway repeats a read of a dropped text index until its deadline.
