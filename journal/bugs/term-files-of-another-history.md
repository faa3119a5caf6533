# A query node kept the terms of rows that a rollback had undone

**Found by** reading, while we listed the [comparisons of positions](../history-identity.md#the-comparisons). A unit test confirmed it; we have not shown it on separate processes.

**Cause.** The state file described only sealed positions, which were assumed never to change. They do if the cluster returns to an earlier state with its store, while a stopped query node keeps its disk. Filters then matched the former rows' values.

**Fix.** The state file names the branch of each shard's log. Before a restored shard serves, the node asks its log, and indexes it again if the branch differs or the log does not answer within a minute.
The first version asked beside the loading, so a read could precede the answer. Its test then failed once in CI, and within 60 runs on two busy cores.

**Cost.** One call to the log leaders for each save of the state, and one for each shard at the start.

**Test.** `TestFilesOfAnotherLogHistoryAreNotUsed`.
