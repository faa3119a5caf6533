# The highest write rates

Runs are single trials (`veclog bench ceiling --trials 1 --rows-per-s RATE`) on new, otherwise idle 32-vCPU VMs.

## Single-row requests

058b20a stopped at 115,000 rows/s with most cores idle. The limits were locks and work proportional to the backlog, in the generator as well as the server.

| Commit | Change |
|---|---|
| f793504 | The log client no longer visits every pending write each 50 ms with the stream's mutex held |
| 39f86b5 | Producers number writes without a shared mutex |
| a072aae | The client advances session positions under a read lock, wakes callers outside its mutex, and reuses request storage |
| 6ba93f5, 884eb31, 5ef1e64 | The generator has no shared locks, several dispatchers, and a resident heap |

The measurements that led to them were lost. These were made afterwards, with 280,000 rows/s offered:

| Version | Acknowledged rows/s | Acknowledgement p50 / p99, ms |
|---|---|---|
| 058b20a, 4 s | 147,000 | 1,890 / over 10,000 |
| e49e952, three runs of 6 s | 279,000-280,000 | 10-12 / 132-194 |
| d19461b, 3 s | 279,000 | 49 / 345 |
| The same without f793504 | 279,000 | 38 / 134 |
| The same without 39f86b5 | 278,000 | 14 / 137 |
| The same without a072aae | 279,000 | 12 / 191 |

At that rate the generator takes 10 cores, the gateway 5 and the log nodes 3.5. Reverting any one of the first three commits
costs nothing measurable at this rate (one run each), so much of the gain over 058b20a may be the generator's. We could not isolate that: 058b20a's server fails the new client's writes.

## 100-row requests: the gateway refused a load that it could carry

Trials at 840,000 and 900,000 rows/s failed with 1 to 2% of their rows refused, and two with 12 and 18%, although most had a maximum latency below 0.5 s.
058b20a refused 22% at 900,000. We found three causes in the [limiter](overload-latency.md).

| Cause | Evidence | Fix |
|---|---|---|
| A gradual slowdown at a constant load counted as a surge | Simulated: 1,440 refusals | A surge needs arrivals above the recent peak throughput (05a83a9). We took this for the cause of the failed trials, but they still failed |
| The first 200 ms of a cold cluster counted as a surge | The missing rows were those of the first second | A surge needs a backlog of 80 MiB instead of 32 (3c7468b) |
| Refusals by the limiter's own probes renewed the limit | 12% refused over a whole trial at a median of 27 ms; simulated: 540 refusals | They no longer count (3c7468b) |

Afterwards, at d19461b, one trial sustained 900,000 rows/s with a findable p99 of 184 ms, and one 981,000 of 1,000,000 with 858 ms. Another at 900,000, the first
large run on its VM, reached a latency of 1.9 s and had 25% refused.

**Roofline.** At 900,000 rows/s the machine is 22 of 32 vCPUs busy: query nodes 8.8 with their searches, log nodes 4.9, gateway 3.6, generator 2.9, flush nodes 1.7. The disk
takes about 1.2 GB/s (calculated), which is within its burst limit of 1.1 to 1.6.

## 768 dimensions

90,000, 100,000 and 112,000 rows/s were sustained for 12 s, in one trial each. Before the AVX2 sketch kernel, three trials at 112,000 failed alike: the median latency stayed below 60 ms for 4 s and then
rose to 500 ms or more. That rate writes 1.55 GB/s (calculated), the top of the disk's burst range. The write path used 8 to 10 cores.

## Beside the peers on one VM

Three rounds at fa17d3c on a Zen 3 VM, after writing and freeing 80 GB of memory. Each round ran the peers, the baseline and then veclog. Rates are thousands of rows/s.

| Round | 1 | 2 | 3 |
|---|---|---|---|
| Seconds that the vCPUs waited for the host: peers and baseline / veclog | 7 / 2 | 3 / 13 | 156 / 109 |
| 64 dimensions: veclog | 899 | 899 | 799; 900 had 23% refused |
| Baseline, two trials | 378; 494 failed | 476 | 291; 380 failed |
| pgvector / NATS | 197 / 399 | 177 / 458 | 168 / 394 |
| 768 dimensions: veclog / pgvector | 112 / 55.3 | 112 / 52.6 | 96 / 50.0; 112 had 7% refused |
| Single rows: veclog / NATS | 279 / 107 | 280 / 108 | 278 / 104 |

- Within a round, veclog has 2.25, 1.96 and 2.03 times NATS's rate; against NATS's best run it misses 2x in all three. The fixed offer of 900,000 caps that ratio at 1.97.
  The two sustained trials had a findable p99 of 150 and 162 ms, so their ceiling may be higher.
- The 4.8x pgvector and 2.2x NATS that the docs held compared our best trial (981k) with peers on other VMs (pgvector 108-186k and 28-55k, NATS 356-416k and 108-137k; baseline 332-489k).
- Failure is abrupt: the trial that failed at 900,000 accepted about 690,000 rows/s, less than the 799,000 sustained next. We did not separate the limiter's share of that from the host's.
- CPU per row at the ceiling is **higher** than the docs held for d404667 at 700,000-780,000 rows/s: gateway 4.1-4.3 µs against 2.5-2.7, log nodes 5.7-6.0 against 2.9-3.8, flush nodes 1.9 against 1.0-1.2.
  All three rose by a similar factor, so we suspect the VM and busier sibling hyperthreads. The two commits were not alternated, so a regression is not excluded.
