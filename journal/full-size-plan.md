# What only the full size can answer

Two billion rows of 768 dimensions have not run; [two billion of 64](full-size-run.md) have. One machine can show the cost of a call on a node's share of the rows. It cannot answer these questions:

1. **Does the fan-out hold its p99?** With one replica on 86 machines, the slowest of 86 calls sets each search's latency, and no mirror can hedge it.
   The target is a findable p99 of 300 ms at 40,000 rows/s and 3,000 searches/s.
2. **Do loading and compaction keep up?** The plan needs 740,000 rows/s. Earlier runs were limited by the object store ([scale-out](scale-out.md)).
3. **Does one flush node train 268,000 lists**, and do the others write the index files, while the load continues?
4. **Do cold query nodes start within their memory and disk**, and how long does an empty machine take to replace one?
5. **Is recall 0.95** over the whole collection? One node's recall says little about that of the merged result.

[`tools/scale`](../tools/scale/README.md) has the steps, and `plans/full` the machines. They are to run at a small size first.
The run is aborted if the load is below 600,000 rows/s after five minutes.

## Found in the rehearsal on one machine

The collection is loaded before any query node exists, which saves most of the run's cost. Placement gave all shards of such a collection to the first query node
that registered, which would have been 1.7 TB for a disk of 24 GB. This was found by reading the code for the rehearsal.

| Option | Verdict |
|---|---|
| Create the collection with 86 temporary query processes, whose names the real nodes take | Rejected. A shard whose only replica is down moves at once, so the first real nodes would still load other nodes' shards |
| Pause the coordinator while the nodes start | Rejected. A user's backfill would meet the same fault |
| **Place such a collection once no node has registered for 3 s** | Chosen. A new collection is empty, and does not wait |

Two risks remain. Placement does not know a node's disk size, so a weight that gives a node a fourth shard would fill its disk.
A training of the preferred size takes about 19 GB, and the default memory limit of a 24 GiB flush machine shrinks its sample.

## The rehearsals on machines

One machine cannot say whether the steps work across a network, which rate each role's machine sustains over its link, or whether three full shards fit a query
machine's disk and serve 3,000 calls/s on its seven cores. The first rehearsal had 18 full shards on 36 VMs. It failed, so a second one with 9 shards on 27
asks whether the fixes hold, and whether a query machine can be replaced while the others' disks are nearly full.

The VMs have AMD EPYC cores with AVX-512, 4 GiB a core and 24 GB of free disk. Their traffic passes through tunnels that use their cores, and their hosts took up to 43% of their CPU time.
The vectors were generated, with one query replica. Each figure is from one run. **Neither rehearsal reached 3,000 searches/s.**

| | First, at f25ac2b6 | Second, at da0e9541 |
|---|---|---|
| Rows; query machines | 140,625,000; 6 | 70,312,500; 3 |
| Load with its final flush | 850 s, or 55,000 rows/s for each flush machine | 416 s, or 56,000 |
| Training on a flush machine | 51,913 lists in 110 s, during the load | 50,329 lists in 163 s, after it |
| Start of a cold query node with 23 million rows | 3 to 4 minutes | Failed; see below |
| Its disk and anonymous memory | 19 GiB; 3.5 GB, and 4.0 GB under load | 19 GiB; 3.9 to 4.5 GB under load |
| Count and 100,000 sampled keys | Right | Right |
| Planted neighbors | The index missed 1 of 200 | The index and the exact searches found all |
| Searches/s, of 3,000 | **901**, top 10 | **698**, top 1, including the first filters' build |
| CPU time and entries of a call | About 2.5 ms; 120,000 | 2.1, 3.0 and 3.6 ms on the three machines; 120,000 |
| Findable p50 and p99 in that overload | 147 ms; 6.4 s | 234 ms; 2.5 s |
| Rows refused; wrong answers under load | 0; 0 | 0; 0 |
| Recall against exact searches | The exact searches timed out on the full node | 0.98 of 100 neighbors |
| Replacement of a query node by an empty one | Not run | Searches worked 214 s after its start |
| Core-hours | 43 | 36 |

**Loading is limited by the flush machines.** The log accepted up to 400,000 rows/s until its disks were nearly full, and then refused rows retryably. Sixteen flush machines would give about 880,000 rows/s (calculated).
While they wrote index files in the first rehearsal, they sealed only 42,000 rows/s each.

**The slowest machine sets the search rate.** In the first rehearsal one query machine lost 42% of its CPU time to its host, while the others were at most half busy. In the second, one lost 43%.
The first guess was that a call would scan a third of these entries at the full size, where the codebook has five times the lists. It was wrong: [a slice](node-slice.md) with that share scanned 138,000.
Among 86 machines there will be such a slow one, so a call must take at most about 1.3 ms (7 cores x 57% / 3,000). `usage` now prints the stolen time.

| Fault | Cause | Fix |
|---|---|---|
| A query node's disk filled, and its own shards stopped handing off | The slow machine's weight fell, and one of its shards moved to a node with 5 GB free. This was the first risk above | A move reserves its disk space, or is refused and goes to another node. In the second rehearsal both other nodes refused a dead node's shards, and said why |
| All three query nodes filled their disks, and stayed failed | They started before the first training had ended, so they added the exact search's codes. Only a loaded shard could drop those | An unfinished first load drops them too, which only a unit test covers. In the rehearsal the nodes were restarted. The step `wait-for-training` avoids the case |
| `verify` reported a missed planted neighbor as a violation | It required of the index what only exact searches promise | It checks exact searches, and reports the index's recall |

A review on small real disks found two faults in the refusal, both fixed. Its margin kept a tiny shard without a live replica off a nearly full node, and a repair waited for a full member of its mirror group although another node had space.

For the move, the coordinator could instead have tracked each node's free space and each shard's size. That needs every manifest, and would still race with merges, so the target decides.

A search for a planted query takes 0.5 s, and up to 2.9 s, because such a random vector is far from all other rows. A run of over an hour may also retrain, since a flush node's codebook [ignores the nodes' size](index-second-entry.md).

## The plan at the measured cost of a call

All figures here are calculated. A search of `plans/full` has 86 calls of [3.7 ms](node-slice.md#one-of-86-nodes), so 3,000 searches/s take 955 cores. With one replica, the machine that loses 43% of its time sets the rate,
so the query machines need 1,675 cores, or 210 machines of 8. That assumes that a call's cost falls with its rows, although ordering lists and the call itself do not.

| Query replicas | Cores with the other roles' 370 | Core-hours: 45 minutes of loading, and 24 with query machines | Within 2,048 cores and 1,000 core-hours |
|---|---|---|---|
| 1, as planned on 602 cores | 972 | 670 | Yes, but it serves about 1,100 searches/s |
| 1, sized for the load | 2,045 | 1,095, and 40 for another rehearsal | **No** |
| 2, where a pair absorbs one slow member, but not its failure | 1,746 | 975, and 40 | **No** |

The 768-dimension run therefore starts only if a call becomes cheaper, the slice of one of 12 nodes takes at most 4.3 ms, and a rehearsal serves the whole load.

## The fallback: 2 billion rows of 64 dimensions

`plans/full-64` has 32 mirror pairs with 62.5 million rows each, in float16. Questions 1 to 5 remain, since they depend on the number of rows, lists and machines more than on the dimension. Two replicas add one:

6. **Does a query machine's failure at the peak cost any search?** Its mirror then receives all 3,000 calls/s.

`plans/rehearsal-64` asks first what a full shard takes on disk and in memory, how many rows/s a flush machine seals, and whether three pairs serve the whole load. The run starts only if they do.

### Its rehearsal

It had 187.5 million rows on 26 machines, with 3,750 rows/s beside 3,000 searches/s, and took 72 core-hours. 21 of those were wasted while one generator waited for another that had failed.
A query node had 11 GB of files and 3.8 GB of anonymous memory, and served 3 minutes after its cold start. Count, sampled keys and planted neighbors were right, and recall was 0.98.

| Query nodes' build | Seconds | Searches refused | Findable p99, ms | Remark |
|---|---|---|---|---|
| 201ac08d, just restarted | 60 | **9.3%** | 1,022 | All in the first 24 s. The coordinator then began to move shards |
| The same, three more runs to find the cause | 15-30 | **10-13%** | 219 in the first | Only filtered searches were refused. Each shard that arrived discarded the filter's codes, and searches built them again |
| 7fc99a13, just restarted | 40 | **10.2%** | 1,242 | All in the first 12 s, while the codes were filled. c9c362bd keeps them when a shard arrives |
| The same, with the codes complete | 60 | None | 57 | Search p99 43 ms, on 2.8 to 4.8 cores a node |

The last run passed, so the full run fills the codes before it measures.

| Fault | Cause | Fix |
|---|---|---|
| Uploads timed out, and the load's final flush failed after 2 minutes | SeaweedFS creates volumes on random servers. One held 17 GB while another held 2, and its one core was saturated | `start-store` creates all volumes evenly. In the next rehearsal, 28 servers held 4.5 to 5.3 GB each. The flush may take 10 minutes |
| The index was trained twice | It was created when half of the rows were acknowledged, but only 42% sealed | `create-index` waits for the sealed rows |
| A generator's first filtered count timed out after 10 s | It waited for the terms of 62 million rows | It has the benchmark's timeout for setup calls |

Three slices of 768 dimensions were started on idle 32 GiB machines. They stalled in the training, and gave no figure.

## The third rehearsal of 768 dimensions

A new calibration (201ac08d) cut the call of one of 86 nodes to 1.2-1.6 ms on one machine, which made `plans/full` affordable again. It applies from 11 mirror sets on, so three query machines cannot show it.
`plans/rehearsal` therefore has 11. It asks whether they serve 3,000 searches/s without mirrors, what a call costs a gateway, and whether evenly spread volumes raise the load rate.

It loaded 129 million rows at 481,000 rows/s, or 69,000 for each flush machine, and took 59 core-hours. The volumes held 1,063 bytes a row. Each run had 5,200 rows/s for 60 s, after one at a fifth of the searches.

| | 11 query machines, at e910800f | 17, at 855d0de8 |
|---|---|---|
| Stands for | 86 machines with three shards | 128 with two |
| Lists and entries of a call | 326; about 63,000 (calculated) | 337; 42,000 |
| Busy cores of the median machine, of 8 | 4.5 | 3.2 |
| The worst machine | 6.2 busy; another 5.0 busy and 1.3 stolen | 3.4 busy and **3.5 stolen** |
| **Searches refused** | **5.5%** | **4.5%** |
| Findable p50 and p99, ms | 52; 771 | 62; 1,029 |
| Recall against exact searches | 0.980 | 0.975 |

**Without mirrors, spare cores do not help.** With 2.5 times the cores that the median machine used, one of 17 still set the rate, and among 86 or 128 there would always be such a machine.
A mirror takes its searches at once, whereas the coordinator needs a minute or two to move a shard.

In the second run, one gateway refused 9% of its searches and the other none. The first stayed in its overload state, which permits a wait of 30 ms, because the second kept the slow node's queue longer than that.

## Decision

The condition for 2 billion rows of 768 dimensions is a rehearsal that serves the load, and none did. Two replicas would take 172 query machines of 6 cores, and about 830 core-hours (calculated).
869 were left, so their rehearsal and any delay would have exceeded the budget. The slice of one of 12 nodes, the other condition, had not been measured by then. [The fallback](full-size-run.md) ran instead. It was to be aborted if the load was below 1.2 million rows/s after five minutes.

## 200 million rows of 768 dimensions

The sizing guide needs two figures that neither one machine nor the run of 64 dimensions gives: what each role uses at 40,000 rows/s of 768 dimensions beside 3,000 searches/s, and whether mirrors remove the
third rehearsal's refusals. `plans/medium` has the fewest query machines whose disks hold two replicas of 200 million rows.

It ran once, with generated vectors, and took 132 core-hours. [The reports](full-size-plan.jsonl) are merged over the generators. Gateways and query nodes were built at dd04a328, and the others at f635374e. **The hosts were busy:** they took a fifth of the query machines' CPU time,
and about 60% of one gateway machine's. The load took 562 s and the cold start 288 s. The count, 100,000 sampled keys and the planted neighbors were right, no run found a wrong answer, and recall was 0.976-0.986.

| Generators, at 40,000 rows/s and 3,000 searches/s in all | Seconds | Searches refused | Findable p50; p99, ms |
|---|---|---|---|
| The first filters: two generators | 40 | None | 55-66; 142-200 |
| And the one on the slow gateway machine | | **62%**, and 6,924 rows, which were retried | 1,097; 6,787 |
| All three | 300 | **22%** | 80; 2,353 |
| Of those, the two on the other machines | | None | 57; 211 |
| Only those two, with the whole load | 180 | **2.0%**, all by one gateway | 76; 714 |

Each generator uses only the gateway on its own machine, so it cannot avoid a slow one as a client would. The last row is a choice of machines, made after seeing the others.
A command's timeout ended the 300 s run while it read its keys back. The last run read all of its 6.4 million.

**Mirrors did not remove the refusals on these hosts**, of which one took 58% of a query machine's time during the last run. Whether that machine or the gateway caused them was not determined.
The gateways had the change for [moving shards](full-size-run.md#a-move-between-pairs-overloaded-the-pair-that-it-should-relieve), and shards moved throughout, but there was no run without it to compare.

| In the last run | Machines | Cores of each node | MB/s in, out | Anonymous memory |
|---|---|---|---|---|
| Query, with about 18 million rows | 22 | 2.9 | 16, 2 | 3.9 GB |
| Log | 6 | 0.9 | 19, 32 | 0.6 GB |
| Gateway | 2 | 2.1 | 18, 80 | 0.2 GB |
| Flush | 7 | 0.3 | 16, 16 | 0.2 GB |

In the 300 s run a call scanned 343 lists and 92,000 entries, and took 1.95 ms with the node's other work.

## How the sizing guide is calculated

| Item | Calculation |
|---|---|
| Query machines | After a failure, one node gets all 3,000 calls/s, and 14 of its 16 cores run searches. At [3.7 ms](node-slice.md), one of 12 needs 11 cores. At the 5.3 ms calculated for Zen 3 it needs 16, and one of 18 about 12 |
| The same for 200 million rows | One of three pairs scans 11/3 times the 92,000 entries, which is about what one of 12 scans at 2 billion rows |
| 10 million rows | Two of three machines have the 32 vCPUs of the measured one |
| Log, gateway and flush machines | The cores above, on two of three machines. A log node's work does not move, since each has every shard. A training of 2 billion rows needs 48 GiB |
| Query disks | 865 bytes a row, and as much again for merges, repairs and growth |
| Price | About $690 a month for 16 vCPUs, 64 GiB and a local SSD on demand, which is an estimate, and $1,000 for the object store's requests |
