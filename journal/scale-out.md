# Scale-out and 2 billion rows

[Capacity](../docs/capacity.md) has the figures. This entry has what went wrong.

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

The scaling ratios are weak evidence: each is one 15 s trial, and the two smaller sizes were not driven to failure.

## Every flush node wrote the schema

No flush node seals before the collection's schema is in the bucket, and each wrote it with a conditional PUT. SeaweedFS
[serializes those with a polled lock](s3-backend.md): twelve nodes took over 10 s. One designated writer would need its own failover. Instead, a node waits
150 ms times the bit length of its rank among the live flush nodes (0.6 s for the twelfth), and writes only if the object is still absent.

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
