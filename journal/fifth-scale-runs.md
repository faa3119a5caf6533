# 360 million rows on nine query machines

## Method

3 log, 9 query and 3 gateway and flush machines of 8 vCPUs, one query replica, and 64 dimensions in float16 with four attributes. Three generators send 40,000 rows/s of new keys and 300 probes/s.
"Filtered" means that a third of the searches have filters that pass 50%, 10% or 1%. Each row is one run, and all are listed. Machines were used as assigned; their hosts took up to 2 cores.

## The first cluster

The load took 13 minutes, limited by a SeaweedFS whose S3 servers had 2 cores. A codebook trained on 305 million rows served on all nodes 35 s after its end.

| Build | Searches/s offered | Completed | Findable p99, ms | Search p99, ms | Remark |
|---|---|---|---|---|---|
| 79e2913, one entry | 3,000, 35 s | All | 86 | 65 | Nodes 43-70% busy |
| | 3,000 filtered, 35 s | All | 549 | 6,504 | The first 12 s built the filter's signatures |
| | 3,000 filtered, 30 s | 2,950 | **Over 10,000** | 8,421 | One node was 2% over its capacity |
| | 5,000, 30 s | 3,767 | **8,360** | Over 10,000 | |
| | 3,000 filtered, 240 s | 2,987 | **8,339** | 6,959 | Overloaded for 70 s, until shards had moved; then a p99 of 70-150 ms, until another node slowed down |
| d74c40e | 900, 15 s | All | 39 | 27 | Recall 0.968 over 300 queries. Restarted nodes reported a ready index within 14 s |
| fec0781, two entries | 5,000, 60 s | 4,112 | 761 | Refused | Recall 0.974. A query machine stalled for a second, and 20,584 rows were refused and retried |
| | 3,000 filtered, 60 s | All | 147 | 120 | |
| | The same during a retraining, 180 s | All | 245 | 204 | The longest call took 935 ms |
| | 3,000 filtered, a quarter in a new topic, 75 s | **431** | **4,047** | Refused | The extension was published after 4 s, but copying 80 million entries took 85-110 s |

From `CreateIndex` on 373 million stored rows to lists with two entries on every node took under 3 minutes, of which the training took 39 s.

What followed from these runs:

- A small excess became 10 s of latency in the clients' retry queues: [search-overload](search-overload.md).
- An extension cost as much as the collection: [index-extensions](index-extensions.md).
- The same search cost up to 2.5 times as much on one machine as on another, and the order changed within minutes. [Weights](query-capacity.md) ranged from 0.56 to 1.55, and changed about once a minute.

## The second cluster

The load took 8 minutes, again limited by the object store. A codebook with two entries and 182,938 lists, trained on 258 million rows, served on all nodes 79 s after its end.

| Build | Searches/s offered | Completed | Findable p99, ms | Search p99, ms | Remark |
|---|---|---|---|---|---|
| e84b384 | 5,000, 75 s | 4,436 | 689 | Refused | Recall 0.977. One node had been given 45 shards instead of 28, and later 49 |
| | 3,000 filtered, 60 s | **2,342** | 369 | Refused | Recall 0.980 |
| | 5,000 filtered, 45 s | 2,411 | **1,263** | Refused | That node then lacked the memory for two entries, and requested a codebook with one |
| | 3,000 filtered, a quarter in a new topic, 60 s | **61** | **Over 10,000** | Refused | Eight nodes served the extension within 0.2 s. That node began 52 s later |
| cc95bde, 230,396 lists | 3,000 filtered, 90 s | All | 290 | 264 | Recall 0.972. It began 5 s after the index was ready, which was 4 minutes after `CreateIndex` |
| | The same with `--drift-fraction 0.25`, 45 s | All | 177 | 155 | **Not a new topic**: the training had seen the rows of the earlier run |
| | 5,000, 40 s | All | 150 | 137 | |
| | 3,000 filtered, a quarter from another `--seed`, 60 s | **2,530** | **3,047** | Refused | 6,733 rows were refused and retried. Eight nodes served the extension within 1.1 s of the start. The ninth began 9.5 s later, and the overload ended 2 s after it had finished |

**The weights caused the first four results.** That node still served a small codebook while it built the current one, so it reported little memory in use, and one round gave it 70% more shards.
A round now needs every node's lists to be complete, and adds at most a quarter to a node. Only the limit has a test.

**One extension was late.** The ninth node had read the extension at once, and its metrics show a sweep in progress. A step of a sweep waits twice for the running searches, and a costly search
can wait for a core until its timeout of 10 s. That is the probable cause; no stack was captured. [An extension no longer waits](index-extensions.md#an-extension-waits-for-no-search).

## Profile and roofline

With one entry, a node's search scanned 240 lists and 105,000 entries, which is 2.5 MB. Loading them took 39% of the node's CPU time, the scan kernels 16%, listing the blocks 10%, rescoring 3% and applying writes 3%.
A throwaway C program loaded random pieces of a 1.5 GB region with huge pages, on seven threads of each query machine. The figures are GB/s for each thread, as the range over the nine machines.

| Piece | Loads only | Loads, then a scan | A scan with real prefetch instructions |
|---|---|---|---|
| 1,536 bytes, a page of a list | 2.5-7.6 | 2.2-6.4 | 2.1-4.9 |
| 9 KB, a whole list | 4.2-12.2 | 3.0-7.2 | 4.0-11.3 |
| 24 KB | 6.2-13.8 | 5.2-7.9 | 7.2-10.4 |

The server loaded 4.5 GB/s, so it is at the roofline of its layout. The scan alone runs at 11-21 GB/s. That small pieces are slow despite huge pages suggests that the hosts map guest memory in small pages.
Prefetch instructions, which Go lacks, gain nothing for single pages. Six adjacent pages that are loaded one by one were 0.9 to 1.3 times as fast as scattered ones, with a median of 1.2, which is about a tenth of a search.
Contiguous lists were therefore not built. Fewer entries are the larger gain: [index-second-entry](index-second-entry.md).

## The third cluster

Its CPUs lacked AVX-512, and **their hosts were busy**: the last column has the most cores that a host took from one query machine, over 10 to 20 s. With one replica, that machine sets the rate.
The load took 9 minutes, limited by the object store. A codebook trained on 222 million rows served on all nodes 86 s after its end. A later `CreateIndex` took 5 minutes, and gave 229,742 lists.
Each run lasted 30 s, and the last 20 s. No row was refused in the last five, and no answer was wrong.

| Build | Searches/s offered | Completed | Findable p99, ms | Search p99, ms | Remark | Cores taken |
|---|---|---|---|---|---|---|
| 1f65b74 | 5,000 | All | 149-333 | 125-251 | 138 lists and 74,000 entries on each node | 0.5 |
| d27588d | 5,000 | 4,604 | **1,138** | Refused | The first [calibration](index-calibration.md) raised that to 175 and 95,000 | 0.6 |
| | 3,000 filtered | **2,607** | **2,314** | Refused | Just after the signatures were built | 0.5 |
| | 5,000 filtered | 3,041 | **1,467** | Refused | | 1.9 |
| | 3,000 filtered | **2,399** | **1,227** | Refused | Recall 0.977. Seven nodes were 30-41% idle | 3.0 |
| | The same with a new topic | **1,226** | **3,449** | Refused | Every node served the extension within 0.3 s of its publication, but searches that had begun before it took 4 s more | 3.0 on two, 2.2 on a third |
| 18c17ed | 5,000 | 3,249 | Over 10,000 | Refused | One generator also stalled, and 6,702 of its writes failed; the other two had 604 ms | 3.1 |
| | 3,000 filtered | All | 249; **1,082** on that generator | 214; 770 | Recall 0.967. A log machine was lost during this run or the previous one | 1.7 |
| | The same, a quarter from another `--seed` | **2,816** | **1,584** | Refused | 5,459 refusals, all in the first 7 s and most in the first 3 | 1.9 |
| | 5,000 filtered | 3,684 | **1,763** | Refused | | 0.8 |

What followed:

- The calibration had judged a node's top 2, which stands for a merged top 18. It now gives this collection a difficulty of -0.03.
- A costly search now starts again when an extension arrives. The peak of the overload lasted 3 s instead of 5, in runs that differ in other ways too.
- In the second run with a new topic, the replacement of the extension took half of the search cores for 4 s, and probes took up to 1.4 s. A replacement now takes only idle cores unless reads queue. That is not measured at this size.

**A new topic still refuses searches at this size.** Until its extension serves, 1 to 2 s after its first row, each of its searches scans a large share of 80 million entries on every node.

With filters, loading entries took 25% of the nodes' CPU time, the scan 24%, and testing signatures and listing runs 11%. A scalar pass of the AVX2 scan took 6%, and has been removed.
