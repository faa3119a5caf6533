# An alias was described as its former target

**Found by** an independent test of recorded histories (model-run), on d25c06e.

**Symptom.** On a gateway without meta nodes, an import or a takedown through a switched alias succeeded on the former target.

**Cause.** Both take `expected_id` from `DescribeCollection`, which returned the cached catalog when its sync failed. The three listings and `DescribeIndex` did the same.
A call with `expected_id` also skipped the alias lease, so it passed through a deleted alias.

**Fix.** The helper that hid the failure is gone. Listings and `DescribeIndex` fail retryably without meta nodes. `DescribeCollection` answers from the cache only with proof:
the alias lease, and a confirmed log head, which a collection with a successor cannot have. `expected_id` needs the lease too.

The first version broke two reads during a meta outage, as an independent test (model-run) showed. A session's token of another collection is now refused with the same proof,
and Python describes a former target by its ID instead of listing all collections (`test_former_target_is_read_without_meta_nodes`). The Python client of d25c06e needs the meta nodes for that.

**Cost.** Without meta nodes, collections, aliases and snapshots cannot be listed, nor an index described. The status still shows the cached collections.

**Test.** `TestGatewayWithoutMetaNodesGivesNoOutdatedCatalogAnswer`; all ten of its calls gave an outdated answer before.
