# Where the time goes in `marketplace`

This is the main job on **one machine with 10 million rows**, not at the full size of 2 billion rows. The job is 60 s of load: 2.4 million rows, 180,000 searches and 6,000 probes.

**Only the builds of the first section alternated. The others ran on different hosts.** Since 443dc651, the first filters are sent before the preload, so the term index is built before the measurement. `--cold-filters` was not run.

## At 154285f9, alternating with 362a797c

A fresh 32-vCPU AMD EPYC VM (Zen 3) ran `tools/baselines/run BINARY out marketplace`, with the newer generator for both servers. Each cell has three runs in their order, and no answer was wrong.
The later changes 50f518cf, ddcd8e51 and c5998c21 were not measured here. **Every run misses the findable target and the limit of 20 cores, and two have failed searches.**

| | 154285f9 | 362a797c | Limit, or remark |
|---|---|---|---|
| Searches completed, of 180,000 | **177,300; 176,167**; 180,000 | 5,657; 23,197; 18,632 | The others failed |
| Searches/s | 2,952; 2,933; 2,999 | 88; 383; 307 | 3,000 were offered |
| Time for all searches at that rate (calculated) | 61; 61; 60 s | 2,050; 470; 590 s | **14 s** for the CPUs, and **42-67 s** for the disk; see [below](#how-the-limit-was-counted). The offered rate allows no less than 60 s |
| Rows refused | None | 2,496; 0; 0 | |
| Recall | 0.983; 0.990; 0.986 | 0.985; 0.992; 0.988 | |
| **Phases: p50 / p90 / p99 / last, in ms** | | **p99 only** | On one machine, the phases are those of single requests |
| Send to acknowledgement | 30 / 76 / 181 / 399; 26 / 142 / 267 / 553; 21 / 61 / 322 / 590 | 2,085; 232; 420 | |
| Commit to applied | 11 / 40 / 97 / 262; 7 / 31 / 552 / 1,265; 5 / 14 / 141 / 973 | 854; 395; 517 | |
| Send to findable | 53 / 136 / **253** / 432; 40 / 179 / **1,207** / 2,216; 29 / 78 / **345** / 576 | 1,270 probes missed; 2,597; 4,211 | The target for p99 is 100. Each run has 6,000 probes |
| Completed unfiltered searches, without the last | 14 / 58 / 160; 7 / 28 / 128; 3 / 13 / 47 | 6,124; 1,056; 1,347 | 0%; 1.1%; 0% failed |
| Completed searches for two keywords, without the last | 21 / 202 / 954; 9 / 65 / 708; 5 / 23 / 236 | 8,913; 9,830; 9,732 | 3%; 3%; 0% failed, as did those with any other filter |
| **Shares of the 32 cores** | | **82%; 86%; 87% busy** | |
| Computing | 65%; 65%; 60% | | Query nodes take 14.8; 14.1; 12.8 cores, and the generator 3.4; 3.6; 3.6 |
| Sending and receiving | 6%; 7%; 6% | | Loopback only |
| In file system calls | 2%; 1%; 2% | | 394; 421; 450 MB/s written |
| Idle while waiting for the disk | 4%; 6%; 6% | 2%; 1%; 2% | |
| Taken by the host | 7%; 2%; 0% | 4%; 0%; 0% | |
| Idle otherwise | 16%; 19%; 25% | 12%; 12%; 11% | |
| A query node's peak anonymous memory, GB | 4.4; 4.4; 4.3 | 8.5; 8.7; 8.9 | |

### Why the slowest were slowest at 154285f9

1. **The disk now sets the tail.** A write normally takes it under 1 ms. In the second run it took 7-32 ms during the first 13 s, which had the slowest probe. In the third, the slowest probes came when it took 47 ms.
   In both, the acknowledgement's p99 alone is about three times the findable target. Three logs, the object store and both query nodes share that disk.
2. **The first run lost 2.3 cores to its host.** It completed 2,400-2,650 searches/s in its first 5 s, when the new topic arrives, and the disk was fast then.
3. **Searches take about 7 cores**, which is 54% of the query nodes' profile in a single run at bfb60e76. Applying rows takes 24%, and the term index's upkeep about 13%.
   That run completed 2,906 searches/s, at a findable p99 of 342 ms. Both of its bad periods were a slow disk followed by 800-900 MB/s of writes, probably [unpaced merges](write-path-cpu.md), with all cores busy.

One run at 7df2122e, whose host took 2.9 cores, completed 2,814 searches/s at a findable p99 of 417 ms. All its failures were in the first 13 s.

## At 12f7bfde

A fresh 32-vCPU AMD EPYC VM with AVX2 ran the generator and the whole cluster, with `tools/baselines/run bin/veclog out marketplace`. Each cell has three consecutive runs, in their order.
No answer was wrong, and the recall was 0.985; 0.986; 0.992. **Every run misses the search rate, the findable target and the limit of 20 cores.**

At 443dc651, three such runs completed 2,686, 2,322 and 2,028 searches/s, at a findable p99 of 771, 1,118 and 1,300 ms. The findable p99 has fallen to a third. **The search rates overlap, so no gain is shown there.**

| | Measured | Limit, or remark |
|---|---|---|
| Searches completed, of 180,000 | **136,911; 146,454; 162,867** | The other 24%; 19%; 10% failed |
| Searches/s | 2,269; 2,435; 2,714 | 3,000 were offered |
| Time for all searches at that rate (calculated) | **79; 74; 66 s** | **14 s** for the CPUs, and **42-67 s** for the disk; see [below](#how-the-limit-was-counted). The offered rate allows no less than 60 s. The true time is longer, since filtered searches failed more often |
| Rows/s | 39,961; 39,983; 39,993 | 40,000 were offered, and none was refused |
| **Phases: p50 / p90 / p99 / last, in ms** | | On one machine, the phases are those of single requests |
| Send to acknowledgement | 28 / 73 / 173 / 431; 16 / 36 / 73 / 269; 21 / 54 / 111 / 276 | |
| Commit to applied | 24 / 110 / 238 / 341; 8 / 33 / 399 / 3,613; 11 / 49 / 183 / 341 | |
| Send to findable | 86 / 201 / **384** / 1,142; 37 / 114 / **345** / 2,503; 51 / 132 / **304** / 596 | The target for p99 is 100. No probe was missed |
| Completed unfiltered searches, without the last | 33 / 95 / 220; 15 / 69 / 248; 21 / 70 / 186 | 9%; 0.4%; 4% failed |
| Completed searches for two keywords, without the last | 60 / 178 / 505; 33 / 223 / 1,541; 34 / 183 / 794 | 39%; 37%; 16% failed, as did those with any other filter |
| **Shares of the 32 cores** | | |
| Computing | 74%; 76%; 76% | Query nodes take 16.9; 17.1; 17.0 cores, and the generator 3.1; 3.2; 3.3 |
| Sending and receiving | 5%; 6%; 6% | Loopback only |
| In file system calls | 2%; 2%; 2% | 419; 445; 450 MB/s written, and at most 2 MB/s read |
| Idle while waiting for the disk | 2%; 2%; 2% | |
| Idle otherwise | 15%; 14%; 15% | The host took 0.54; 0.07; 0.06 cores |
| Share of a median unfiltered search that is waiting | About 95%; 90%; 93% | Its latency less 1.5 ms of CPU, from the traced run below |

### Why the slowest were slowest

1. **The machine is saturated throughout**, at 26-27 busy vCPUs, which is [its limit](marketplace-tail.md). The disk had no slow period in these runs.
2. **The first 16 s are the worst**, with 1,470-2,360 searches/s. A new topic arrives, and the codebook is extended. The third run held 2,840-3,020 searches/s from second 20 on, and the first never held the rate.
3. **In the second run, a query node had 10.2 GB of anonymous memory**, for 3.5-3.9 GB in the others. Filters took 32% of the profile instead of 21%, and 30 vCPUs were busy in the first 4 s, which had the slowest probe. The cause was not found.

An earlier run, of e0167c73 on another host, traced the CPU time of each search. It completed 2,533 searches/s, and held 3,000 on 24 vCPUs in the seconds when a filtered search took 3.4-4.1 ms.
It fell short while they took 5-10 ms, mostly because each change of the extensions discards the cached entries of the categories, whose rebuilding takes seconds.

| Search | CPU, ms | Lists | Cores |
|---|---|---|---|
| Unfiltered, and probes | 1.5 | 70 | 2.4 |
| One category, from its cached entries, including their upkeep | **13.0** | 3,565 | 1.6 |
| 10 and 50 categories, from their cached entries | 3.3 and 2.9 | 201 and 96 | 0.5 |
| 1, 10 and 50 categories, without those | **11.2, 11.2** and 5.8 | 154, 187 and 93 | 0.9 |
| Dates of 1%, 10% and 50% of the rows | 5.5, 2.6 and 2.0 | 161, 101 and 72 | 1.3 |
| Keywords of 0.03% to 1% of the rows | 3.4 to 9.2 | 151 to 610 | 0.6 |

In that run's second half, the query nodes spent 8.1 cores on searches and 5.5 on rows: 1.8 on encoding, 1.7 on terms and their files, 0.8 on the codes of groups, and 0.5 on adding entries.
The other roles and the generator took 10.2. **The searches would have to fit in about 4 cores for a total of 20.**

## Earlier, at 362a797c

The machine is a fresh 32-vCPU AMD EPYC (Zen 3, without AVX-512) VM with 128 GiB and one virtual disk. It ran the generator and the whole cluster, with two query nodes.
Each cell has three runs, in their order. [marketplace-baselines](marketplace-baselines.md) has the command and the other figures. No answer was wrong.

| | Measured | Limit, or remark |
|---|---|---|
| Searches completed, of 180,000 | **8,839; 21,493; 13,958** | The others failed |
| Searches/s | 127; 351; 204 | 3,000 were offered |
| Time for all searches at that rate (calculated) | **1,420; 510; 880 s** | **14 s** for the CPUs, and **42-67 s** for the disk; see below. The true time is longer, since mostly cheap searches completed |
| Rows/s | 39,974; 39,702; 39,969 | 40,000 were offered, and none was refused |
| **Phases: p50 / p90 / p99 / last, in ms** | | On one machine, the phases are those of single requests |
| Send to acknowledgement | 246 / 1,509 / 2,091 / 3,039; 31 / 120 / 546 / 1,017; 35 / 206 / 627 / 1,149 | At a fifth of the rates over 3 million rows, the p50 is 4.5-7 |
| Commit to applied | 46 / 238 / 413 / 749; 44 / 235 / 457 / 749; 25 / 152 / 310 / 576 | There, the p50 is about 1 |
| Send to findable | 2,277 / 5,894 / **missed** / 10,535; 530 / 1,570 / **3,404** / 5,734; 826 / 2,691 / **5,796** / 8,987 | The target for p99 is 100. The first run missed 109 probes, which count as 10 s |
| Completed unfiltered searches, without the last | 373 / 1,302 / 3,295; 126 / 379 / 1,077; 164 / 649 / 1,797 | One takes 6-8 ms of CPU |
| Completed searches for two keywords, without the last | 3,027 / 9,036 / 9,970; 1,221 / 6,521 / 9,273; 2,185 / 8,270 / 9,609 | Under 1% completed. The timeout is 10 s |
| **Shares of the 32 cores** | | |
| Computing | 82%; 81%; 82% | Query nodes take 19.3; 18.9; 19.6 cores, and the generator 3.6; 3.6; 3.3 |
| Sending and receiving | 5%; 5%; 5% | Loopback only |
| In file system calls | 2%; 2%; 2% | 373; 400; 373 MB/s written, and at most 1 MB/s read |
| Idle while waiting for the disk | 1%; 1%; 1% | |
| Idle otherwise | 10%; 12%; 11% | The host took at most 0.01 cores |
| Share of a median unfiltered search that is waiting | About 98%; 94%; 96% | Its latency less 7 ms of CPU: queues, and delays between refused attempts |

The busy and idle shares come from `/proc/stat`, over the whole run including the 2-10 s in which the last requests end. The busy share is divided by each role's CPU time and by its CPU profile
of the load's second half. They are not cut at the 90th percentile, because the load is steady.

## How the limit was counted

These are estimates, not measurements. A row has 1,536 bytes of vector and about 550 of key and attributes.

| Resource | Count | Time |
|---|---|---|
| CPU, searches | 186,000 x 0.9 ms. This assumes that a search reads 5 MB of codes at 8 GB/s, whatever its filter, and that its calls cost 0.3 ms | 170 core-s |
| CPU, writes | 2.4 million x 27 µs: three passes at 8 GB/s in each of seven processes (6 µs), one index entry (17 µs), and 40 postings on two replicas (4 µs) | 65 core-s |
| CPU, generator | As measured | 210 core-s |
| **CPU, in all** | 445 core-s on 32 cores | **14 s** |
| **Disk** | Three logs and one segment are 20 GB, before compaction. Such disks [sustain](../docs/performance.md) 300-480 MB/s of new data; this one's limit was not measured | **42-67 s** |

So at 362a797c the searches need at least 36 times the CPU limit, and the writes are already near the disk's limit. Once searches are cheap, the disk is likely to be the next bottleneck on one machine.

## Why the slowest were slowest at 362a797c

**They had more work, and the others waited for them.** There was no fault, and no CPU time was taken by the host.

1. On an idle collection of this size, a search for a keyword of at most 0.01% of the rows takes 7-9 s of CPU, which is about 1,000 unfiltered searches. Such keywords are 13.5% of the searches for one keyword, or 34 a second.
   Those alone would need about 300 cores (calculated), and pairs of keywords are rarer still.
2. The query nodes therefore stay busy, and 78-92% of the unfiltered searches fail although they are cheap. So do 98% of the searches by category or date.
   These runs did not record the errors. In a small saturated run, the first was a refusal for the length of the search queue.
3. Findability is lost mostly in the probe's search, not in the write. In the two better runs, the median acknowledgement and apply sum to 60-75 ms of a findable median of 530-826 ms.
4. Writes share the saturated cores. The first run's acknowledgements were eight times slower than the others', and the cause was not found.

Filter evaluation itself is 22-24% of the query nodes' profile. In small runs, a third of their CPU time was in resolving list entries to rows for the filter (`matchFinder.resolveCandidates`), and 23-30% in parallel work such as the exact scan's filter pass.

The machines were busy, so the remedy is less work: first a filter that costs its matches, and then a cheaper search. At 6-8 ms, 3,000 unfiltered searches/s would still take about 20 cores.
