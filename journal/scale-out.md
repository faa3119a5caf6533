# Scale-out and 2 billion rows

[The measurement history](measurement-history.md#separate-machines) has the figures. This entry has what went wrong.

## One slow machine

| Guess about the latency spikes | Test | Result |
|---|---|---|
| A new virtual machine touches memory slowly (238 MB/s, against 871 the second time) | Touch it all first | Both trials that followed were our worst. We stopped doing it |
| TCP retransmission timeouts | Kernel counters | At most two a minute on each server: no |
| Particular machines are bad | Move the log nodes off three with 2 cores of steal time | Another log machine then showed it. It follows disk writes, on some hosts |

The slowest leader sets the rate of all. Replacing one such log machine took 18 machines from 44,000 to 99,000 rows/s. In the large load,
one node had 13 MB queued and the others at most 1; draining it under load took about 20 s and raised the rate from 1.3 to 2.6 million rows/s.

The slow-disk rule did not help there. It compares a leader's disk with its followers', and we believe that these
machines stall as a whole. [slow-log-node.md](slow-log-node.md) has the remedies.

## Scaling with those remedies

| Machines | Before: rows/s (share of linear) | After | Sent by a log machine, mean |
|---|---|---|---|
| 9 | 60,000 | 67,000 | 340 MB/s |
| 18 | 99,000 (82%) | 119,000 (90%) | 305 MB/s |
| 36 | 160,000 (67%); failed trials achieved 29,000 to 132,000 | 194,000 (73%); failed trials achieved 143,000 to 199,000 | 250 MB/s |

The ratios are weak evidence: each is one 15 s trial, before and after ran on different machines, and no rate above 70,000 was offered to nine.
The last column is calculated, as five copies of each row.

**Roofline.** With plain TCP from each of the 36 machines to three others, they sent 113 to 423 MB/s, with a median of 213, while receiving as much.
At 194,000 rows/s a log machine sends 250 and receives 150 MB/s, which is 94% of the median machine's total. No node process used more than 2 of its 8 cores.
A larger cluster is more likely to include a machine at the low end, and that machine must still receive its replicas after it has released its leaderships.
Further gains need fewer bytes per row on the log machines' links, or replicas that follow the measured capacity. Neither is built.

| Attempt on 36 machines | Result |
|---|---|
| Roles as first assigned | Three trials failed. In two, most refusals fell in seconds 2 and 3, before the slow leaders had released enough groups. In one they recurred when the groups returned after 10 s |
| The two log machines with the most steal time become query machines | No refusal at 170,000 to 200,000. This is an operator's choice, and the smaller sizes did not get it |
| 200,000 rows/s | The final flush took 7.4 s against a limit of 5; one of ten volume servers received 169 MB/s and another 15. In the other trial our own time limit ended the flush |

## Every flush node wrote the schema

No flush node seals before the collection's schema is in the bucket, and each wrote it with a conditional PUT. SeaweedFS
[serializes those with a polled lock](s3-backend.md): twelve nodes took over 10 s. One designated writer would need its own failover. Instead, a node waits
150 ms times the bit length of its rank among the live flush nodes (0.6 s for the twelfth), and writes only if the object is still absent.

`cluster.json` has the same contention, which is not fixed: at a cluster's first start, four to seven of twelve flush nodes wait 10 s for a timeout. That happens once per bucket, before they serve.

## From 200 million to 2 billion rows

| Item | Predicted from the smaller run | Result |
|---|---|---|
| Segments | 280 bytes a row: 560 GB | 566 GB |
| Compaction writes | 330 GB | 542 GB. The load took longer, so there were more seals |
| Load time | 7 minutes, at 300 MB/s out of each log machine | 13 minutes. 17 log machines were no faster than 11; we did not find the limit |
| Query memory | 15 GB for five shards, in 16 GiB | 16 GB resident, mostly mapped files |
| Object storage | 56 machines, 1.1 TB | Enough only with a vacuum every 30 s |

Compaction fell behind at 65 times the production row rate: shards reached 40 segments, against a goal of 32.

At the end of the load, one SeaweedFS volume server filled its disk and ran out of memory. Seals failed until we restarted it
about two minutes later, and the loader's final flush call timed out. Query nodes kept serving the unsealed rows: `verify` passed
during the outage. Sealing caught up within 30 s of the restart.

## Ten minutes at full size

The acknowledgement p99 missed 1.5 times the empty cluster's because of one generator and gateway machine (2.3 times); the other seven
were at 1.0 to 1.4. We did not find out why. One generator's report was too large to copy back, so the merged percentiles omit it; its p99 was 24 ms
at both sizes. All eight read back their 21 million keys without a violation.

Compaction wrote 342 GB in the first eight minutes, for 5 GB of new rows, and the fullest shard still had 37 segments. We do not know how much of
that was the load's backlog. If it is the steady state of 2 GB shards, the merge policy needs work; a longer run should settle that first.
The 41 segments at the end include the generators' final flush calls.

## A slice of the full size

We repeated the test with 15 full shards on three query machines, after the [compaction changes](compaction.md#full-shards). It found two faults.

### Readahead evicted the codes

Searches took 0.3 s after the load, and timed out half a minute later. The query nodes read up to 750 MB/s from disk, and half of a CPU profile was in the
function that first touches the rescored rows. Their 15 GB of files exceeded 14 GB of page cache, and the disks' readahead was 8 MiB: each 256-byte
vector evicted that much. Large segments now have `MADV_RANDOM`; their codes keep readahead.

| | Default readahead | `MADV_RANDOM` |
|---|---|---|
| Median lone search, with 5 GiB of each machine's memory taken away, two passes | 534; 291 ms | 171; 155 ms |
| Failed searches in two 120 s runs of `peak` | 73 | 0 |
| Apply p99 at 2,344 / 40,000 rows/s | 104 / 111 ms | 37 / 30 ms |
| Refused rows at 40,000 rows/s | 502,000 | 0 |

Only the first row is a controlled comparison. In the others, compaction was busier during the earlier runs. The cost is that a sequential reader of a segment that is not in memory
faults once per page. The scrub therefore prefetches; an export and a float32 scan do not, and we did not measure them.

### A scan held every processor

Below eight cores the scan had a worker on every Go processor, and the runtime then polls the network only every 10 ms. Reserving a core would cost a
quarter of the scan rate, so such a node now has one more processor than cores. Two alternating 40 s runs each:

| | Apply p99 (7.0 ms when empty) | Acknowledgement p99 | Median of 20 searches, just after a restart |
|---|---|---|---|
| Four processors | 34.6; 34.9 ms | 16; 17 ms | 202; 185 ms |
| Five | 10.6; 10.5 ms | 17; 23 ms | 321; 200 ms |

Searches may be slower; 20 samples cannot settle that. The apply thread still competes with four busy threads in the kernel, which we believe is the remaining 1.5 times.
The acknowledgement p99 at 40,000 rows/s (1.6 times) is from before this change, with 1.4 cores of steal time on one gateway machine, and was not repeated.

### 44 segments during the load

The load gave each shard 170 times its production rate, a 64 MiB seal every 9 s. Each flush machine sealed 50 MB/s and merged 53 to 63 MB/s, with 170 to 190 MB/s
each way on its link, which is close to the median machine's limit. The second job of a shard merges at most 128 MiB, so it hardly helps with seals that large. The count fell to 25 three minutes
after the load. Holding 32 would mean slowing the load, which we did not build.
