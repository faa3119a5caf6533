# One query node's slice of 2 billion rows

## Problem

Two billion rows of 768 dimensions on 12 mirror pairs give a query node 167 million rows. If its mirror fails, it receives all 3,000 calls/s. The targets are 3 ms of CPU time a call on 16 cores,
with a quarter of the node's files cached, and 64 GiB of memory for serving and retraining. Above 4.3 ms a call, 12 pairs are too few.

**A call to one of 12 nodes takes 3.70 ms**, in the one run that completed, on Zen 5. A call to one of 86 nodes fell from 3.70 to 1.56 ms, on Zen 3.

## Method

A search reads only the lists of its own topic. `veclog bench slice` therefore installs a codebook that it trains for all 2 billion rows, and loads one of the four generated topics of one node's shards, in `int8`.
The other query nodes stay empty. It sends the node the calls that a gateway would, for the top 10. A third have a range filter, and most follow a [plan](search-plan.md).

```sh
veclog bench slice --profile-dir profiles
veclog bench slice --query-nodes 86 --page-cache-share 1 --duration 15s --profile-dir profiles/86
```

The first needs 17 to 25 minutes and 42 GB of disk. The second gives the node its share in the [planned full-size run](full-size-plan.md).
Except for [the last](#one-of-12-nodes), the runs were on otherwise idle VMs with 32 AMD EPYC cores without AVX-512, and 128 GiB. All nodes shared 16 of the cores.

| Bias | Effect |
|---|---|
| The node holds one topic | Listing a filter's matches costs a quarter of what it would |
| There are no writes | The CPU time omits applying rows, and the memory omits growing segments |
| The node plans its own probes | Each plan fits the rows that it is then used on, which another node's plan would not |
| The drift check is suspended | One topic would look like drift. No extension or retraining runs |
| Recall is the share of calls that return the node's nearest row | This is a pessimistic proxy, because that row is often not among the collection's top 10 |
| The empty nodes and the other roles share the 16 cores | Latency includes waiting for a core |
| Each figure is from one run | The variation is unknown |

The figures *in process* come from [a program with the same lists](merged-recall-calibration.md#method), under cosine, which knows the true top 10 of the topic's 500 million rows. It timed planned calls on one core of a busy Zen 5 VM,
with the AVX2 kernels. It generated each rescored vector, which took about 0.2 ms of a call.

## One of 86 nodes

The node had 3 shards, 5,856,922 rows, 268,359 lists and 5.8 GB of files, all cached. In both runs, all 45,000 calls of the 15 s completed, with no wrong answer.
Cells have 68fd0737, and then 7df2122e, which has the [calibration for the merged result](merged-recall-calibration.md) and [entry codes](entry-codes.md). The runs did not alternate, and may have had different hosts.

| Calls | ms a call | Lists | Entries | Rescored vectors |
|---|---|---|---|---|
| **All** | **3.70, 1.56** | 1,743, 812 | 143,000, 63,000 | 22, 20 |
| Planned, unfiltered | 3.11, 1.06 | 1,365, 619 | 138,000, 63,000 | 24, 23 |
| Planned, 50% pass the filter | 3.88, 1.97 | 1,579, 717 | 160,000, 72,000 | 22, 20 |
| Planned, 10% | 5.47, 1.97 | 2,180, 1,019 | 220,000, 81,000 | 16, 15 |
| Planned, 1% | 8.09, 1.92 | 3,764, 1,872 | 73,000, 37,000 | 11, 11 |
| Planning | 7.06, 2.38 | 1,786, 840 | 144,000, 64,000 | 25, 24 |

The first row has the CPU time of the node's process, and the others the time that the responses report. The p50 fell from 7.9 to 2.4 ms, and the p99 from 170 to 9.5. Of 100 calls, 97 and 96 returned the node's nearest row.

**The cause was the calibration**, which delivered a merged recall of 0.9985. The scan was a lesser one.

## The scan

At 7df2122e, 68% of the node's CPU time was the scan: 26% loading entries, 8% loading the lists' states, 14% the kernels, and 5% listing the blocks. The changes below are later, and were measured only in process.
Variants alternated every 20 calls in one process, for three to six passes.

| Change | Gain alone, 86 nodes | 12 nodes |
|---|---|---|
| Skip the radii of pages without groups | 3-5% | 4-5% |
| Load a page's radii with its blocks, and touch the ends of later pages between the loads of earlier ones | 5-9% | 3-5% |
| Keep the codebook's flag for a local table in a bitmap, so that a planned call reads no node | 2-4% | Not measured |

| Not kept | Result |
|---|---|
| Loading eight pages together instead of four | No better than the second change; slower than before without touching their ends first |
| Loading the next lists' states between the loads of entries | No gain. The page walks limit both |
| Huge pages for the Go heap, which holds those states | Not measurable beside the noise |
| A weight of 0, 0.8 or 1.2 for a list's radius in the order, instead of 0.4 | At equal entries, the recall changed by 0.001, -0.004 and -0.010 |
| No entry codes for a broad filter in a planned call | Not built: an estimated 2% |

**Roofline.** An entry has 41 scanned bytes, so one of 12 nodes reads 12 MB for a call. Those loads took about 1.1 ms, which is 11 GB/s and [the limit of one core](index-search-cost.md#roofline) for such pieces.
They are half of the call, so only fewer bytes can halve it. Two designs could, and neither was built:

- A first pass over the upper bit plane, with a short header, would read about 20 bytes. It needs another page layout, and helps only codes of two bits under a tight bound.
- Separating a list's entries by the norm of their residual would let far lists skip their outer rows. It needs two tails for each list.

## In process, before and after

Cells have 2f0f532e, and then ccf6acf9, each with its own first calibration. The times are three alternating runs of 800 planned, unfiltered calls.

| Node | Rows | Merged recall | Lists | Entries | µs before | After |
|---|---|---|---|---|---|---|
| One of 86, 768 dimensions | 5.9 million | 0.9985, 0.990 | 1,617, 679 | 167,000, 71,000 | 1,627; 1,449; 1,852 | 871; 870; 922 |
| One of 32, 64 dimensions | 15.6 million | 0.9975, 0.989 | 959, 552 | 253,000, 147,000 | 1,221; 1,447; 1,398 | 833; 821; 891 |
| One of 12, 768 dimensions | 43 million | 0.976, 0.972 | 488, 435 | 350,000, 312,000 | 2,740; 1,888; 2,711 | 2,461; 3,042; 1,654 |

**The last row shows no gain beside the noise of the machine.** It rescores 32 rows, and a filter that passes 10% takes 1.5 times the lists.

## One of 12 nodes

dd04a328 ran on 16 vCPUs of a Zen 5 VM with AVX-512, while tests used a few of the other 16. The node had 22 shards, 42,969,712 rows, 268,359 lists and 42.0 GB of files.
In each measurement of 15 s, all 45,000 calls completed, with no wrong answer. Of 100 calls, 97 returned the node's nearest row. The times are defined as [above](#one-of-86-nodes).

| Calls | ms a call, all cached | A quarter cached | Lists | Entries | Rescored vectors |
|---|---|---|---|---|---|
| **All** | **3.18** | **3.70** | 521 | 293,000 | 30 |
| Planned, unfiltered | 2.51 | 3.95 | 407 | 285,000 | 33 |
| Planned, 50% pass the filter | 3.01 | 4.39 | 465 | 325,000 | 29 |
| Planned, 10% | 4.03 | 5.25 | 633 | 442,000 | 22 |
| Planned, 1% | 3.91 | 5.18 | 1,081 | 157,000 | 15 |
| Planning | 4.36 | 7.02 | 610 | 299,000 | 34 |
| p50 and p99 of all, ms | 3.9, 16.7 | 22.8, **363** | | | |

With a quarter cached, a call read 107 kB from the disk. The unfiltered calls then had a median of 166 ms and the filtered ones 9, so a queue had formed. Its cause was not traced.
The result came after the [decision against the run of 768 dimensions](full-size-plan.md#decision), which the rehearsals had decided by themselves.

### Seven failed attempts before it

| Attempt | Failure | Change |
|---|---|---|
| 1 | It filled the 78 GB disk | 2c66e0f1 limits the log's backlog and the rewriting of segments |
| 2 | The index did not become ready, probably because the default memory limit divides the machine among the empty nodes too | 2e48ef1b sets `--memory-limit=58GiB` |
| 3 | A call failed with `the node covered 21 of 22 shards`, probably after a shard move | 34666f73 keeps the coordinator from changing the weights |
| 4 | It filled the disk again | 599a792d waits for garbage collection. **That was a wrong guess** |
| 5, 6 | The same. Without a codebook, the node keeps 1 kB a row of codes for exact scans, in unlinked files that the benchmark did not count | The codebook now precedes the load |
| 7, at 61422975, with `--lists 540000` | A timeout of 1,450 s around the command ended it while it planned its first calls | None is needed. Training took 7 minutes, and the load 16, at 45,000 rows/s |

**The cost was then calculated for Zen 3**, where it is still not measured. In process, and without the generated vectors, 312,000 entries of one of 12 nodes take 3.5 times as long as 62,000 of one of 86.

| Step | ms |
|---|---|
| About 0.9 of the measured 1.06 ms grow 3.5 times, and the changes of the scan save 12% | 2.9 |
| With filters, planning and the cost of a call: 1.25 to 1.47 times that. The latter is the ratio of the 86-node run | 3.7-4.3 |
| Three quarters of 30 rescored rows come from the disk, at 19-45 µs each | **4.1-5.3** |

At 3,000 calls/s the node would also read about 40 GB/s of memory, which 16 vCPUs may not get. A node of this size requests twice the lists, which [saved 28% of the entries](index-second-entry.md#more-lists-with-one-entry)
on other data. It gets them only if a flush node has the memory for a training of about 38 GB.

## Memory

| Node | Lists | Rows | Anonymous memory |
|---|---|---|---|
| Attempt 7, before the load | 537,000 | 0 | 1.8 GB |
| Attempt 7, after the load | 537,000 | 43 million | 7.6 GB |
| One of 12, after its calls | 268,000 | 43 million | 7.2 GB |
| One of 86, after its calls | 268,000 | 5.9 million | 2.2 GB |

The first two give 135 bytes a row, which agrees with the [17.5 bytes of key index and 116 of lists](large-nodes.md) of a small node. They precede the calls, and so the codes of filters.
The second and fourth give 146 bytes, which includes the larger codebook. The last two give 135 again.

| Calculated for 167 million rows with one entry each | Serving | Retraining, with two sets of lists |
|---|---|---|
| 135 bytes a row | 24 GB (23 GiB) | 46 GB (42 GiB) |
| 146 bytes a row | 26 GB (24 GiB) | 47 GB (44 GiB) |

## Verdict

| Target | Result |
|---|---|
| 3,000 calls/s on 16 cores at 3 ms each, with a quarter of the files cached | **Missed**, at 3.70 ms and a p99 of 363 ms |
| At most 4.3 ms, so that 12 pairs suffice | Met on Zen 5 in one run, without writes. Probably missed on Zen 3, at a calculated 4.1-5.3 ms |
| 167 million rows serve and retrain in 64 GiB | Met by extrapolation from 43 million rows. No retraining ran |
| 3,000 calls/s on the 7 cores of each of 86 machines | The calls took 4.7 cores, before writes and stolen CPU time. The plan's 1.3 ms a call was **missed**, at 1.56 |
