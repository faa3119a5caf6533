# One memory budget for the reads of a query node

**Problem.** Only facets and responses had a limit. 400 counts with a union of 370 rectangles took a node of 256 MiB to 630 MiB, and preempted searches kept their buffers without a bound.

**Design.** Each search, count and scan has a share of one `readBudget`, an eighth of the memory limit. It is charged for its compiled filter, its lookups (with the rows that they may collect later), its masks, its workers and their batches, its facet tables, and the buffers of a search of the lists whenever that may lose its core.
A refused charge cancels the read's context, which every read already obeys, and the caller gets 429. A read may grow only if it leaves 16 times its size free, or half of the budget, so large reads are refused first. One read that does not fit is admitted beside the others, so no valid read fails for good.

## Options

| Option | Result |
|---|---|
| Charge a fixed estimate at admission | Not built. A compiled filter takes 12 to 22 bytes for each byte of its text, or 123 if it is interpreted, but its lookup depends on the rows |
| Wait for memory | Not built. Reads grow in steps, so waiters that hold memory can deadlock, and 400 counts of 0.7 s would time out in any case |
| Abort a search in the scheduler, and repeat it once there is memory | Not built. It serves only searches of the lists, and adds a mode to the scheduler |
| Charge filters, lookups, masks and searchers | The 400 counts peaked at 78 MiB. **It was not enough:** 2,000 counts with the filter `x > 5` took 363 MiB, and all but 12 timed out. Each waiting worker held a batch of 128 KiB |
| Also charge workers, and take a batch only with a core | Chosen. Those 2,000 counts took 102 MiB; 138 were answered, and the others refused at once |

Further bursts on a node of 256 MiB with 500,000 rows, one run each: 400 distinct large filters as counts, searches and exact searches peaked at 120, 152 and 132 MiB, 200 lists of 30,000 values at 154 MiB, and 3,000 interpreted counts at 159 MiB.

## Cost and limits

A read takes one more context, and one node-wide mutex for each charge. Searches that end within a time slice and have no filter make no charge. The machine was too busy to resolve that cost.
A burst of costly reads that used to succeed on a node with spare memory is now refused in part. In one run of an independent test, a node of 1 GiB with a million rows refused about 40% of the hybrid searches, and of those with `top_k` 1000, from 64 concurrent callers; 7578b9bf refused none. A search is charged the whole capacity of its pooled searcher, which an earlier search may have grown.

The budget is not subtracted from the memory of the indexes, so a node whose indexes are full can exceed its limit by the budget. The rankings of keyword searches, the hits of exact scans and a node's waits for changes are not charged; their number is bounded. Idle searchers keep their own limit. No test ran under a cgroup.

An independent model-run test found that [a batch could exhaust the budget by itself](bugs/batch-refused-on-idle-node.md). It also showed that two tests no longer failed without the charge of the facet tables, or if a search released its charge before it waited. Both now do.
