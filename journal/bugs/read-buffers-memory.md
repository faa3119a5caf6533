# Waiting counts and running searches exceeded the memory limit

**Found by** an independent model-run test. 400 counts with a large filter took a query node of 256 MiB to 630 MiB, and timed out. The buffers of running searches were a known issue.

**Cause.** No budget included filters, lookups, masks, batches or running searchers.

**Fix and cost.** [One budget for all reads](../read-memory-budget.md). The node now peaks at 78 MiB, and refuses the excess.

**Tests.** `TestLookupsOfEveryKindOfReadAreChargedToTheBudget`, `TestLargeReadsLeaveMemoryToSmallOnes` and `TestRunningSearchesStayWithinTheMemoryLimit`.
The last replaces the expected failure of that name, which began its searches below the query node's scheduler, where no budget can know which of them wait.
