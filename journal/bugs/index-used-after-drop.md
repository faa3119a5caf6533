# Searches used an index after its drop

**Finder.** An independent review of the tests that were edited after a failure (model-run).

**Symptom.** `DropIndex` "makes its searches exact", but a search after it could be approximate. It said so in `exact`. Beside a query node without meta nodes, that lasted as long as the partition.

**Cause.** `DropIndex` waits for the gateways. Whether a search used the lists was decided by each query node, from its own copy of the catalog.

**Failed attempt.** `TestIndexIsAddedToAndDroppedFromABusyCollection` had shown it, and was changed to wait for the query nodes first.

**Fix.** A gateway whose catalog has no index for the collection asks for an exact search. The test has its earlier order again.

**Cost.** A gateway that is cut off from the meta nodes before a `CreateIndex` keeps searching exactly until it returns.

**Test.** `TestSearchIsExactBeforeQueryNodesLearnOfAnIndexDrop` cuts the query nodes off from the meta nodes. It failed both runs without the fix.
