# Where the time goes in `marketplace`

This is the main job on **one machine with 10 million rows**, not at the full size of 2 billion rows. The job is 60 s of load: 2.4 million rows, 180,000 searches and 6,000 probes.

**The two builds below did not alternate, and ran on different hosts.** The workload also differs: the first filters are now sent before the preload, so the term index is built before the measurement. `--cold-filters` was not run.

## At 443dc651

A fresh 32-vCPU AMD EPYC VM ran the generator and the whole cluster, with `tools/baselines/run bin/veclog out marketplace`. Each cell has three consecutive runs, in their order.
No answer was wrong, and the recall was 0.991; 0.984; 0.990. **Every run misses the search rate and the findable target.**

| | Measured | Limit, or remark |
|---|---|---|
| Searches completed, of 180,000 | **161,210; 139,677; 121,935** | The other 10%; 22%; 32% failed |
| Searches/s | 2,686; 2,322; 2,028 | 3,000 were offered |
| Time for all searches at that rate (calculated) | **67; 78; 89 s** | **14 s** for the CPUs, and **42-67 s** for the disk; see [below](#how-the-limit-was-counted). The offered rate allows no less than 60 s. The true time is longer, since filtered searches failed more often |
| Rows/s | 39,975; 39,987; 39,961 | 40,000 were offered, and none was refused |
| **Phases: p50 / p90 / p99 / last, in ms** | | On one machine, the phases are those of single requests |
| Send to acknowledgement | 26 / 67 / 209 / 590; 54 / 334 / 887 / 1,775; 53 / 313 / 962 / 1,722 | |
| Commit to applied | 13 / 104 / 347 / 576; 23 / 171 / 362 / 576; 39 / 261 / 500 / 749 | |
| Send to findable | 59 / 148 / **771** / 1,885; 117 / 576 / **1,118** / 1,985; 142 / 532 / **1,300** / 1,835 | The target for p99 is 100. No probe was missed |
| Completed unfiltered searches, without the last | 21 / 62 / 186; 28 / 119 / 456; 42 / 145 / 539 | 2%; 10%; 14% failed |
| Completed searches for two keywords, without the last | 36 / 150 / 360; 53 / 220 / 746; 85 / 268 / 532 | 19%; 36%; 50% failed |
| **Shares of the 32 cores** | | |
| Computing | 77%; 77%; 75% | Query nodes take 17.6; 17.0; 16.8 cores, and the generator 3.9; 4.4; 4.0 |
| Sending and receiving | 5%; 5%; 5% | Loopback only |
| In file system calls | 3%; 2%; 2% | 434; 470; 428 MB/s written, and 21; 18; 41 MB/s read |
| Idle while waiting for the disk | 3%; 4%; 4% | |
| Idle otherwise | 12%; 11%; 13% | The host took 0.02; 0.12; 0.50 cores |
| Share of a median unfiltered search that is waiting | Not measured | These runs do not give the CPU time of one kind of search |

### Why the slowest were slowest

The output supports only the following. It has neither the searches' errors nor traces of single requests.

1. The machine is still saturated: 26-27 cores are busy. The query nodes spend 6.6; 7.3; 8.3 ms of CPU per completed search, their work on writes included, where the limit assumes 0.9 ms for a search. Filter evaluation is 22-23% of their profile.
2. Searches by category, date, one keyword and two keywords fail equally often, within one percentage point in each run. Keyword searches no longer stand out.
3. The disk's write rate is in the range that such disks sustain at most. Whether it delayed the acknowledgements was not measured.
4. Each run was slower than the one before, and the host took more CPU time in each. That half core is too little to account for the difference by itself, and the cause was not found.

Per-second figures were kept only for the odd seconds of the first two runs. Both start slowly, with 927 and 1,411 searches in the first second.
Neither has the lasting fall from 47 s of [an earlier run](marketplace-saturation.md). The second has a **short stall at 49 s**: busy cores fell from 27 to 19.7, the acknowledgement p99 was 1.1 s,
and the findable p99 was 2.0 s, which is that run's maximum. Searches fell to 1,516 a second at 53 s and then recovered, and the row rate held.
**Whether a training coincides is unknown.** The last codebooks had 9,378 and 10,333 lists, but the output lacks the load's start time, which is needed to align their log lines with it.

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
