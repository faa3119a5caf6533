# Where the time goes in `marketplace`, at 362a797c

This is the main job on **one machine with 10 million rows**, not at the full size of 2 billion rows. The job is 60 s of load: 2.4 million rows, 180,000 searches and 6,000 probes.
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

So the searches need at least 36 times the CPU limit, and the writes are already near the disk's limit. Once searches are cheap, the disk is likely to be the next bottleneck on one machine.

## Why the slowest were slowest

**They had more work, and the others waited for them.** There was no fault, and no CPU time was taken by the host.

1. On an idle collection of this size, a search for a keyword of at most 0.01% of the rows takes 7-9 s of CPU, which is about 1,000 unfiltered searches. Such keywords are 13.5% of the searches for one keyword, or 34 a second.
   Those alone would need about 300 cores (calculated), and pairs of keywords are rarer still.
2. The query nodes therefore stay busy, and 78-92% of the unfiltered searches fail although they are cheap. So do 98% of the searches by category or date.
   These runs did not record the errors. In a small saturated run, the first was a refusal for the length of the search queue.
3. Findability is lost mostly in the probe's search, not in the write. In the two better runs, the median acknowledgement and apply sum to 60-75 ms of a findable median of 530-826 ms.
4. Writes share the saturated cores. The first run's acknowledgements were eight times slower than the others', and the cause was not found.

Filter evaluation itself is 22-24% of the query nodes' profile. In small runs, a third of their CPU time was in resolving list entries to rows for the filter (`matchFinder.resolveCandidates`), and 23-30% in parallel work such as the exact scan's filter pass.

The machines were busy, so the remedy is less work: first a filter that costs its matches, and then a cheaper search. At 6-8 ms, 3,000 unfiltered searches/s would still take about 20 cores.
