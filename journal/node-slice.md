# One query node's slice of 2 billion rows

## Problem

Two billion rows of 768 dimensions on 12 mirror pairs give a query node 167 million rows. If its mirror fails, it receives all 3,000 calls/s. The targets are 3 ms of CPU time a call on 16 cores,
with a quarter of the node's files cached, and 64 GiB of memory for serving and retraining. Above 4.3 ms a call, 12 pairs are too few.

**Neither target has been shown.** The slice of one of 12 nodes has not completed in four attempts. A slice of one of 86 nodes, with a seventh of those rows and all files cached, took 3.70 ms a call.

## Method

A search reads only the lists of its own topic. `veclog bench slice` therefore loads one of the four generated topics of one node's shards, in `int8`, and installs a codebook that it trains for all 2 billion rows.
The other query nodes stay empty. It sends the node the calls that a gateway would, for the top 10. A third have a range filter, and most follow a [plan](search-plan.md).

```sh
veclog bench slice --profile-dir profiles
veclog bench slice --query-nodes 86 --page-cache-share 1 --duration 15s --profile-dir profiles/86
```

The second command gives the node its share in the [planned full-size run](full-size-plan.md). Both ran at 68fd0737 on an otherwise idle VM with 32 AMD EPYC cores without AVX-512, and 128 GiB. All nodes shared 16 of the cores.

| Bias | Effect |
|---|---|
| The node holds one topic | Listing a filter's matches costs a quarter of what it would |
| There are no writes | The CPU time omits applying rows, and the memory omits growing segments |
| The node plans its own probes | Each plan fits the rows that it is then used on, which another node's plan would not |
| The drift check is suspended | One topic would look like drift. No extension or retraining runs |
| Recall is the share of calls that return the node's nearest row | This is a pessimistic proxy, because that row is often not among the collection's top 10 |
| The empty nodes and the other roles share the 16 cores | Latency includes waiting for a core |
| Each figure is from one run | The variation is unknown |

## One of 12 nodes: four failed attempts

| Attempt | Failure | Change |
|---|---|---|
| 1 | It filled the 78 GB disk | 2c66e0f1 limits the log's backlog and the rewriting of segments |
| 2 | The index did not become ready, probably because the default memory limit divides the machine among the empty nodes too | 2e48ef1b sets `--memory-limit=58GiB` |
| 3, at 68fd0737 | A call failed with `the node covered 21 of 22 shards` | 34666f73 keeps the coordinator from changing the weights |
| 4, at 34666f73 | It filled the disk again, after 303 s, on another host | None yet. The load does not wait for garbage collection, as that of `production` does in `waitForDiskSpace` |

The third attempt passed both earlier failures. It ended before its first measurement, so it gave no CPU time, memory, recall or profile.

| Step | Seconds |
|---|---|
| Start the cluster, and load and flush 22 shards (43 million rows, calculated) | 425 |
| Train the codebook, build the index, and wait until the nodes are idle | 341 |
| Plan about 82,000 calls, 16 at a time, and stop the cluster after the error | 53 |

**The probable cause is a shard move.** This follows from the code, and is unconfirmed, because the node logs were not retrieved.

1. Planning keeps the measured node busy, while the other 11 are idle.
2. After a round of 30 s, the coordinator [lowers the weight](query-capacity.md) of a node whose utilization exceeds 0.4, and moves up to a quarter of its shards.
3. The benchmark still selects the 22 shards that the node had at the start, and treats a partial answer as an error.

The move would be correct for a real cluster, whose gateways follow it. The alternative is that one shard was stale for the call's whole wait of 1 s. The error cannot distinguish the two, since a node reports
`omission_cause` only if it omits every shard. In the run with 86 nodes, planning and measuring together took under 45 s, and no call failed.

## One of 86 nodes

The node had 3 shards, 5,856,922 rows, 268,359 lists and 5.7 GB of files, all cached. Starting and loading took 24 s, and training and indexing 124 s.
All 45,000 calls of the 15 s completed, with no wrong answer. Of 100 calls, 97 returned the node's nearest row.

| Calls | Count | ms a call | Lists | Entries | Rescored vectors | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| **All** | 45,000 | **3.70** | 1,743 | 142,732 | 22 | 7.9 | 169.7 |
| Planned, unfiltered | 29,769 | 3.11 | 1,365 | 138,366 | 24 | 7.3 | 173.8 |
| Planned, 50% pass the filter | 4,890 | 3.88 | 1,579 | 159,942 | 22 | 7.3 | 105.9 |
| Planned, 10% | 4,946 | 5.47 | 2,180 | 220,300 | 16 | 8.7 | 106.2 |
| Planned, 1% | 4,874 | 8.09 | 3,764 | 73,326 | 11 | 11.8 | 113.1 |
| Planning | 521 | 7.06 | 1,786 | 143,639 | 25 | 11.8 | 173.1 |

The first row has the CPU time of the node's process. The others have the time that the responses report, whose weighted mean is higher, at 4.04 ms.
All processes together took 4.52 ms a call, or 13.6 of the 16 cores. Just before the calls they used 6.49 cores, 2.17 of them in the 86 query nodes.

**The expectation that the full codebook reduces a call's entries to a third was wrong.** The [rehearsals](full-size-plan.md#the-rehearsals-on-machines) scanned 120,000 entries under a fifth of the lists, and this run 138,000 without a filter.
An earlier in-process measurement of this slice, with an earlier stopping rule, scanned 37,000 entries and found the nearest row in 90-91% of its searches. This run found it in 97%, so the calibration for 3 of 256 shards may
demand more than the merged result needs. That was not tested.

### Profile

The command that printed the profile kept only ranks 33 to 70 by cumulative time. **The 32 functions above 11% were lost**, so the table omits the largest costs. Its rows overlap.

| Function | Cumulative | Flat |
|---|---|---|
| `ivf.Query.GetProbes`, which orders lists | 10.4% | 0.1% |
| `postings.listScanner.loadLists` | 8.7% | 6.3% |
| `postings.Searcher.Deepen` | 7.7% | 0% |
| `ivf.applyFactorsAVX2` | 5.0% | 4.3% |
| `postings.listScanner.addRuns` | 4.1% | 1.5% |
| `postings.Calibrator.MeasureQuery`, a calibration that ran during the calls | 3.4% | 0% |
| `ivf.lookUpHalfLine` | 3.1% | 3.0% |
| `postings.Searcher.rescoreWithOutliers` | 2.7% | 0% |
| `postings.listScanner.computeMasks` | 2.2% | 0.5% |

## Memory

The node of the 86-node run had 2.42 GB of anonymous memory after the calls, and 0.01 GB when empty. That is 411 bytes a row, including the codebook, each list's overhead and garbage.
One size cannot separate these fixed costs from those of a row, so **both rows below are calculated**, for 167 million rows with one entry each. A retraining holds two sets of lists.

| Assumption | Serving | Retraining |
|---|---|---|
| A row takes [17.5 bytes of key index and 116 of lists](large-nodes.md). The remaining 1.6 GB are fixed, and a retraining doubles them | 24 GB (22 GiB) | 45 GB (42 GiB) |
| All 411 bytes grow with the rows, and a retraining adds 116. This is an upper bound | 69 GB (64 GiB) | 88 GB (82 GiB) |

The first is the more plausible, but it rests on sizes that were measured on 2.5 million rows. The 12-node slice would give the second size that decides between them.

## Verdict

| Target | Result |
|---|---|
| 3,000 calls/s on 16 cores at 3 ms each (4.3 ms for 12 pairs), with a quarter of the files cached | **Not measured, and probably missed.** A seventh of the rows, all cached, took 3.70 ms |
| 167 million rows serve and retrain in 64 GiB | **Not established.** A retraining needs 42 GiB by the likelier calculation, and at most 82 GiB |
| 3,000 calls/s on the 7 cores of each of 86 machines | **Missed on this CPU.** The calls took 11.1 cores. Seven allow 2.3 ms a call, or about 1,900 calls/s at the measured cost, before writes and stolen CPU time |
