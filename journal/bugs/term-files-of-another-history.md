# A query node kept the terms of rows that a rollback had undone

**Found by** reading, while we listed the [comparisons of positions](../history-identity.md#the-comparisons). A unit test confirmed it; we have not shown it on separate processes.

**Cause.** The state file described only sealed positions, which were assumed never to change. They do if the cluster returns to an earlier state with its store, while a stopped query node keeps its disk. Filters then matched the former rows' values.

**Fix.** The state file names the branch of each shard's log. A starting node asks the logs, and indexes a shard again if the branch differs. That runs beside the loading, so a read can precede the answer by one round trip.

**Cost.** One call to the log leaders for each save of the state, and one at the start.

**Test.** `TestFilesOfAnotherLogHistoryAreNotUsed`.
