# Building an index

## Problem

At 360 million rows of 64 dimensions, the first index served 7 minutes after a 4-minute bulk load, and a current one after 18. A codebook was published only once three flush nodes had written
98% of its index files, at 17 µs a row on 12 cores. They could not keep up with the load, and the result was outgrown when it arrived. A build also raised findable p99 from 47 to 232 ms.

## Roofline

Encoding a row for 114,000 lists takes 8 µs in a loop on a loaded Zen 5 VM, and 17 µs on that cluster. A node with 40 million rows and 7 free cores therefore needs 46 to 97 s.
The profile is flat (loads 23%, scans 23%, selection 28%), and the arithmetic is part of the format, so the encoder was left alone.

## Changes

| Change | Gain by itself |
|---|---|
| A codebook is published at once, and query nodes assign their own rows | 63 cores instead of 12. Index files follow later, so a restart in between encodes rows |
| k-means estimates all scores of a row with one product of bytes, and scores only those within its rounding error. The refinement visits rows in the order of their lists | Training 114,000 lists on 3.6 million rows: 258 to 137 core-s. Not measured apart |
| Training prefetches 16 rows at a time | 137 to 102 core-s |
| A training that the collection outgrows starts again; an outgrown codebook gets no lists and no files | Not measured apart |
| A build attaches to the log only in its last pass | Applying no longer encodes each row twice for the length of a build. Encoding in the apply path had been 26% of a query node's profile |

The times are single runs at a load average of 30 to 70.

## Yielding

Threads at niceness 5 do not protect latency: 32 vCPUs are 16 cores, and latency collapsed at 26 to 27 busy ones, of which the load alone takes 19 to 20.

| Rule for background work | Result |
|---|---|
| Keep 20% of the cores idle, and take at least one core in each process | `production` at 2.5 million rows, with a retraining: findable p99 196 ms. The worst seconds followed the seal of all shards and the unpaced sample. On 15 machines, builds took 2 cores of nodes with 1,300 queued searches |
| **90% of the cores less 1.5 times the other load, and at least half a core; no turn while reads queue; a paced sample; no forced seal of a large collection** | The same load with a new topic and a retraining: flush nodes fell from 2.7 to 1.3 cores. Its effect on findable p99 was not measured apart |

The limiter reads the machine's idle time, because roles share machines. `SCHED_IDLE` was not tried: a garbage collection would wait for a starved thread.

The pause for queued reads was [removed later](index-availability.md), when mirrors began to build in turn. On a machine that other work saturates, a build of 7 million rows took 61 s on its half core.

## On nine query nodes

With only the first three changes, and the first rule, the 360 million rows loaded in 7.5 minutes, slowed by a full object store. A codebook trained on 170 million served on all nodes 6 minutes after the start, before the load had ended.
Nodes switched 25 to 75 s after each publication. Trainings took 20 s for 19 million rows, 56 s for 85 million and about 150 s for 170 million, while their flush node fell minutes behind with its seals,
and each flush node encoded 64 million rows for files that were soon outdated. That led to the second rule and the fourth change.

## Training

`BenchmarkTraining` takes 88 core-s for the 3.5 million sample rows of 340 million rows: 44% in the two refinements, which each route every row, 32% in k-means, and 4% in the serial addition of rows.
On 8 cores that is about 15 s, or 30 s on the cluster's slower ones. It took 140 s there, beside a bulk load, so the cores that it gets matter more than its arithmetic, and the idle-core rule can leave it half of one.
By extrapolation, 2 billion rows (8.6 million sample rows) take about 250 core-s, and twice that on the cluster.

| Change | Gain by itself |
|---|---|
| A training has one core for each million sample rows, up to half of the node's, besides the idle ones | By calculation at most 60 s at 340 million rows, and 125 s at 2 billion, plus the reading of the sample. Not measured on a cluster |
| A vector minimum in k-means | The scalar loop was up to 12% of the profile. The only run afterwards shared its cores, and took 98 core-s |
| One Gram-Schmidt pass in all but the last iteration | With the previous change, 0.68 to 0.50 s for 4,096 rows of 768 dimensions, at the same distortion |
| Fewer refinements or sample rows | Not tried: a worse codebook costs every search |

The sample is now read ahead in parallel and consumed in a seeded order, so a codebook depends only on the rows and their order. That also removed the readers' claims on the sample.

## Centroids and erasure

The centroid of an outlier could equal its vector, and outlive its deletion. Clusters of fewer than four distinct rows are now dropped, and a smaller sample is replaced by a constant. The mean of near-duplicates is still near each of them.
