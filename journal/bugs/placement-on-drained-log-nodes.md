# A new collection was placed on drained log nodes

**Found by** an independent test of the log and meta nodes (model-run). Two of three log nodes were drained before the first collection. It was placed on them, and lost its quorum when they stopped.

**Cause.** The drain took the required count from existing placements only, and the placement used draining nodes when too few others existed, or instead of a dead one.

**Fix.** Meta nodes publish `--log-replicas` in their records, and a drain keeps that many log nodes. New groups never use a draining node; with too few others the collection waits.

**Tests.** `TestDrainKeepsTheLogNodesOfTheFirstCollection` and `TestNewLogGroupsAreNeverPlacedOnDrainingNodes` failed before the fix.

**Cost.** An empty cluster cannot be drained below `--log-replicas`.
