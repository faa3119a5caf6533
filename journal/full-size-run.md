# Two billion indexed rows under the whole load

## What ran

**Two billion generated rows of 64 dimensions in float16, with two query replicas.** The run of 768 dimensions [did not pass its rehearsal](full-size-plan.md#decision), and has not run.

`tools/scale/plans/full-64` has 158 VMs with 776 AMD EPYC cores, 4 GiB a core and a round trip of 2 ms. Their traffic passes through tunnels that use their cores, and machines were used as assigned.
The 64 query nodes were built at 8c43d531, and the others at a3609433. Recall metering was off. The codebook had 200,166 lists and one entry a row, since a flush node had requested it.
The run took 450 core-hours. Every figure is from this one run, and [the reports](full-size-run.jsonl) are merged over the eight generators, without their histograms.

## Result

The load was 40,000 rows/s and 3,000 searches/s, a third of them filtered, for 10 minutes.

| Figure | Result | Target |
|---|---|---|
| Wrong answers; rows refused | None; none | None |
| Searches refused | **0.12%**, all within 6 s | 0.1%: **missed** |
| Findable p50, p99 and p99.9, of 72,000 probes | 52, **737** and **2,023** ms | p99 300 ms, p99.9 1 s: **missed** |
| Search p50 and p99 | 34 and 562 ms. The median second had a p99 of 72 ms | |
| Acknowledgement p50 and p99 | 15 and 77 ms | |
| Recall of 400 searches against exact ones | 0.992; 0.991 to 0.995 by filter | 0.95 |

Before the load, the count was exactly 2 billion. Before and after it, 100,000 sampled keys were right, and both indexed and exact searches found all 200 planted neighbors. The generators read back all 36 million keys that they had written.

| Other measurement, in this order | Seconds | Searches/s completed | Findable p99, ms |
|---|---|---|---|
| Before the ten minutes: the first filters, which fill their codes | 40 | **2,533** of 3,000 | 2,521 |
| 4,000 searches/s | 20 | All | 390 |
| 5,000 | 20 | **3,963** | 2,234 |
| 8,000 | 20 | **4,320** | 1,674 |
| 3,000, while a query machine is destroyed | 270 | **2,787** | 2,241 |
| 3,000 with a `target_recall` of 0.85, which gave 0.914, during the regrouping | 35 | All | 199 |

### A destroyed query machine

It was drawn at random, and had 9 shards. **Its loss cost no search**, and no row took over 0.6 s to become findable. It had been its pair's slower member, so its mirror already had most of the calls.
Its first shard had a second replica again after 131 s, and the last after **181 s**. But the repair forms the mirror groups again, which was still in progress after 330 s.
From 145 s on, the cluster refused about a fifth of the searches, and rows took up to 4.7 s.

## Where the time goes

Times are seconds from the start of the phase. The training overlapped the load, and the index files overlapped both the load and the query nodes' start.

| Phase | Machines | Half | 90% | Last | Limit | How the limit was counted |
|---|---|---|---|---|---|---|
| Load and flush, at 3.7 million rows/s | 8 generators | 536 | 547 | 547 | 480 | The 12 log machines received 1,228 GB. A [median link](scale-out.md#scaling-with-those-remedies) carries 213 MB/s each way |
| Training | 1 flush | | | 164 | Not counted | 51 s of it read the sample |
| Index files | 14 flush | 810 | 1,223 | 1,232 | 150 | 6.2 µs for each row, from a profile, on all 84 cores |
| Cold start | 64 query | 289 | 321 | 356 | 90 | 970 GB from 56 one-core servers, which used 0.42 cores for 82 MB/s |
| **From the first row until every query node serves** | | | | **1,337** | **570** | The load, and then the cold start, if the rest overlapped them. The query nodes were started at 981 s, when most index files existed |

| Request | Typical | Slowest 1% | Limit | How the limit was counted |
|---|---|---|---|---|
| Send to findable | 52 ms | 737 ms | 11 ms | Four round trips, a sync, and two calls in turn |
| CPU time of one of a search's 32 calls, with all the node's other work | 2.28 ms | | 0.92 ms | 173,000 entries of 24 bytes, at the [4.5 GB/s](fifth-scale-runs.md#profile-and-roofline) that such a VM's core loads |
| Highest search rate | 4,000-4,300/s | | 15,000/s | That limit on the 448 cores that run searches. At 2.28 ms they allow 6,100/s |

Each machine's counters were sampled every 2 s. Cells are the mean share of a role's CPU time in percent. "Sending" is all that neither veclog nor SeaweedFS used, which is mostly the tunnel.

| Phase | Role | Computing | Sending | Stolen (worst machine) | Waiting for the disk | Idle | MB/s in, out | Why it was idle |
|---|---|---|---|---|---|---|---|---|
| Load | Gateway with its generator | 28 | 4 | 3 (5) | 0 | 64 | 0, 96 | Each of its 16 requests waits for the slowest of 12 log machines |
| | Log | 25 | 34 | 6 (15) | 2 | 33 | 191, 192 | Its link |
| | Flush with its S3 server | 30 | 11 | 8 (37) | 0 | 51 | 104, 102 | It kept up |
| | Store | 16 | 16 | 3 (12) | 1 | 65 | 25, 12 | It kept up |
| Index files, between the load and the cold start | Flush | 49 | 6 | 4 (12) | 0 | 41 | 60, 19 | A build may use only half of the cores |
| Cold start, first 240 s | Query | 19 | 5 | 5 (38) | 0 | 70 | 66, 0 | The slowest store machine |
| | Store | 11 | 31 | 11 (33) | 0 | 46 | 1, 82 | The same |
| Ten minutes | Query | 41 | 6 | 7 (32) | 0 | 46 | 10, 1 | Spare capacity |
| | Gateway with its generator | 28 | 16 | 11 (24) | 0 | 44 | 9, 64 | Spare capacity |
| | Log | 24 | 28 | 12 (36) | 2 | 33 | 4, 7 | Spare capacity |
| | Flush | 8 | 4 | 8 (36) | 0 | 80 | 7, 5 | Spare capacity |

The counters give the shares. The last column is an interpretation. A query node had 13.7 GB of files, and 4.4 GB of anonymous memory before any shard moved, which is 220 and 70 bytes a row.
The object store held 555 GB. Flush nodes sealed 436 GB and compacted 411 GB. No shard was seen with over 31 segments.

### Why the last were last

| Phase | Cause |
|---|---|
| Load | No tail: all generators wait for the same log machines |
| Index files | **Slower machines.** The last three lost 11-15% of their time to their hosts, and the others at most 6%. All then competed with the query nodes' downloads. Query nodes did not wait, but encoded a median of 18 million rows themselves |
| Cold start | **Waiting for others.** Every object has chunks on many servers. One was saturated, with a third of its time stolen, while the median one was half idle. 938 downloads stalled for 20 s and started again at offset 0, so the median node received 17.1 GB, and the best 15.2. The last seven had 9-27 such restarts, and two of them also lost 1.5 cores |
| Searches | **A slower machine, and then the remedy for it.** See below |

## A move between pairs overloaded the pair that it should relieve

One query machine lost 3.6 of its 8 cores to its host. Its mirror took most of the pair's calls, on 6.3 cores, and the cluster had a search p99 of 50-110 ms. The coordinator then moved two of the pair's shards away.
A shard moves one replica at a time, so for about a minute it has one replica in each of two pairs. A search that had chosen the other member of both made a further call for that shard, and a call scans all of a node's entries.

| The pair's busy cores | Slow machine | Mirror | Calls of a slow search |
|---|---|---|---|
| Before the move | 1.5 | 6.3 | |
| While all 2,098 refusals occurred | 4.9, and 2.0 stolen | 7.5 | 36, instead of 32 |

The weights changed five times in the ten minutes, and 82 of the 600 seconds had a probe above 300 ms. During the repair, the 32 mirror sets became up to 40, and the same machine had most of the slowest calls.

| Option | Verdict |
|---|---|
| **The node that is needed for the moving shard replaces its mirror in that search** | Chosen, in c5998c21. That node gets the same calls as before, and its mirror fewer. **It was written after the run, so its gain at this size is not measured** |
| Move both replicas at once, and switch when both are ready | Not built. A move has one target in the stored placement. It would also end the forced choice of one member |
| Move no shards while mirrors can absorb a slow machine | Not built. The pair was at 6.3 of 7 cores, so the move was justified |

## What stands in the way

1. **The index scans about twice what its target needs.** A recall of 0.992 took 579 lists and 173,000 entries, and 0.914 took 200 and 60,000. The calibration chose an offset of +0.14, against -0.50 on three pairs of the same size.
   The codebook with [second entries](index-second-entry.md), which query nodes request after an hour, was not reached. Loading entries is 45% of a query node's profile.
2. **The slowest pair sets the rate.** At saturation, the query machines' cores would have allowed 1.4 times as much. Moves take a minute or more, and the slow machines change.
3. **A repair regroups at the peak.** Replacing the machine under its name within the replacement delay avoids that, but was not tried here.
4. **An index build leaves half of an idle flush machine unused**, and a stalled download discards what it has received.
5. A call carries its probe set, which is 5 kB at this size. Each gateway sent 64 MB/s for 375 searches/s.
