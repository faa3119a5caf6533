# How many segments a large shard keeps

## Problem

At 2 billion rows, a shard holds 7.8 million and receives a seal of 1,560 rows every 10 s. With the [target of 26 segments](compaction.md), steady overwrites wrote
each byte 6.7 times, and two query replicas download every merged byte. That is several times the log's traffic. Benchmarks hide it, because their shards are young.
The goal was a write amplification (seals included) of at most 4.2 for float32, float16 and int8 rows, with no change for small shards.

## Floor

These figures are calculated.

- **Segment count.** With k segments and at most m writes of each byte, a shard holds at most C(k + m, m) seals. The 5,000 seals of a full shard need 3.2 writes on average with 26 segments, and 2.0 with 104.
- **Space.** If the oldest rows are rewritten at 1.6 times the live size, uniform overwrites leave a fraction u = exp(-1.6 (1 - u)) = 0.36 of them, which adds u / (1 - u) = 0.56.
- **Erasure.** The daily purge rewrites 7.8 million rows for 13.5 million written, which is 0.58. It can replace most of the rewrites for space.

The floor is thus about 3.8 with 26 segments, and 2.6 with 104. No choice of merges within 26 segments leaves a useful margin below 4.2.

## Options

`go test ./internal/flushnode/shardowner -run 'ShardsStay|PurgeOfAFull' -v` drives the real state machines with segments that have only sizes. The tables use 7 shards on a node and 21 MB/s a job.
Each shard grows to 7.8 million rows, and then takes one load for 26 hours, through its first purge. The rejected options are other values of the constants in `compaction/policy.go`. Each figure is from one seed.

- **A:** 26 segments, the old policy.
- **B:** one segment per 64 MiB, from 26 to 104.
- **C, chosen:** B, and a rewrite for space or erasure joins adjacent segments up to a twelfth of the shard, instead of 64 MiB.

Write amplification of A / B / C. The skewed load is Zipf with exponent 1, and the deletes remove 1% of the keys a day.

| Load | float32, 24 GB | float16, 12 GB | int8, 6.4 GB |
|---|---|---|---|
| Growth | 3.95 / 2.62 / **2.62** | 3.98 / 2.72 / **2.72** | 3.98 / 2.92 / **2.92** |
| Uniform overwrites | 6.72 / 4.02 / **3.74** | 5.84 / 3.90 / **3.82** | 5.80 / 3.85 / **3.76** |
| The same for 96 hours | 6.89 / not run / **3.82** | **3.81** (C) | **3.82** (C) |
| 10% overwrites, the rest new keys | 8.32 / 3.99 / **3.77** | 6.18 / 3.84 / **3.80** | 5.87 / 3.91 / **3.80** |
| Skewed overwrites | 3.74 / 2.45 / **2.35** | 3.44 / 2.35 / **2.31** | 3.46 / 2.35 / **2.32** |
| Scattered deletes, in GB merged per shard | 25 / 24 / **24** | 13 / 13 / **12** | 7.0 / 6.4 / **6.4** |

B meets the goal, but it delays erasure, which a comparison of written bytes does not show. Every rewrite scans the keys of the whole shard, about 500 MB, and B has more segments to rewrite.
C also lowers the segment count with bytes that it must write anyway. For float32 and uniform overwrites:

| Option | Write amplification | Most segments | Key scans | Longest purge, minutes | Stored / live rows |
|---|---|---|---|---|---|
| A | 6.72 | 31 | 324 | 61 | 1.60 |
| A with C's rewrites | 6.67 | 32 | 299 | 63 | 1.60 |
| A fixed target of 104 | 4.05 | 110 | 1,185 | 102 | 1.60 |
| B | 4.02 | 110 | 817 | 81 | 1.60 |
| **C** | **3.74** | **108** | **342** | **58** | **1.60** |
| C with at most 52 segments | 4.28 | 57 | 330 | 63 | 1.61 |
| C with at most 78 | 3.98 | 83 | 324 | 60 | 1.61 |
| C with at most 156 | 3.54 | 161 | 413 | 57 | 1.60 |

The model counts one scan for a job, but the real job needs one for each 645,000 input rows. With that cost, A / B / C have 470 / 986 / 490 scans and purges of 74 / 89 / 66 minutes, and C's amplification is 3.79.
78 segments leave little margin, and 156 would pass the alert at 128 for a gain of 5%.

Other variants, tried on the way to C:

- Scaling the limit of a *merge* down with the higher target (9/104 of the shard) gave 4.05 instead of B's 4.02, and a quarter more jobs. At 4/104, growth cost 3.05. The limit stays at 9/26.
- Rewrite limits of 1/26, 1/16 and 1/10 of the shard gave 3.78, 3.75 and 3.73, with 572, 444 and 344 scans. A larger limit makes the purge of a single row rewrite more bytes, so it stops at 1/12, which is 2 GB.
- Merges of 128 inputs instead of 64 changed nothing.
- A target that follows the row count was not built. The size bounds the overhead for each stored byte, and it serves all three vector types.

Uniform overwrites of other float32 shards and nodes:

| | 0.9 GB | 1.7 GB | 3.5 GB | 7 GB | 48 GB | 24 GB, 21 shards | 24 GB, 85 shards at 150 MB/s a job |
|---|---|---|---|---|---|---|---|
| A: amplification; most segments | 3.49; 30 | 3.86; 31 | 4.32; 32 | 4.76; 31 | 10.68; 34 | 6.58; 32 | 6.47; 31 |
| C | 3.46; 30 | 3.42; 44 | 3.01; 86 | 2.90; 108 | 4.45; 109 | 3.88; 109 | 3.65; 108 |

I first expected the count to stay within 6 of the current target. It reached 10 above it, because a rewrite shrinks the shard, and with it the target. The documented bound therefore uses the live bytes.

## Check against a real cluster

One shard of 100,000 rows of 768 dimensions took 250,000 updates of uniformly chosen keys in 4,000 seals, with the policy's size constants divided by 64. The model got the same parameters. There was no purge. One run each:

| Option | Amplification: real, model | Most segments: real, model | Most bytes | Flush node's GETs, PUTs |
|---|---|---|---|---|
| A | 4.65, 4.84 | 29, 27 | 500 MB | 4,587, 4,796 |
| C | 2.71, 2.74 | 106, 105 | 499 MB | 4,126, 4,361 |

No shard of the full size ran on a real cluster.

## Cost of the extra segments

The model's manifests of full shards, with the real encoding:

| | Mean segments | Mean and largest size | Decoding the largest | Sent to each log and query node, at 26 commits a second |
|---|---|---|---|---|
| A | 21 | 0.8 and 1.1 KB | 8 µs | 21 KB/s |
| C | 74 | 2.5 and 3.7 KB | 31 µs | 66 KB/s |

etcd keeps up to two minutes of history, which is 8 MB of its quota of 8 GiB. A listing of 4,096 full shards has at most 15 MB, and the limit of a message is 192 MiB.

On a real cluster with one node of each role, the same indexed rows of 64 dimensions were stored in few or many tiny segments. These are single runs on an overloaded machine, so the CPU times are rough.

| | 21 shards, few | 21 shards, many | 256 shards, few | 256 shards, many |
|---|---|---|---|---|
| Segments | 309 | 2,247 | 4,100 | 27,058 |
| All mappings of the query node | 446 | 2,383 | 4,491 | 27,644 |
| Meta node: KB written for a commit | 8.6 | 18.8 | 4.9 | 14.2 |
| Meta node: ms of CPU for a commit | 3.8 | 3.9 | 0.8 | 1.3 |
| Exact search: ms of CPU, three samples | 19-27 | 33-43 | 165-207 | 324-345 |
| Restart of the query node: s, three samples | 0.29-0.33 | 0.47-0.52 | | |
| Its GETs | 330 | 2,266 | | |

A segment thus costs one mapping, 7 µs in an exact search, and at a restart 0.14 ms of CPU and one GET for its index file. For a full shard, that adds 0.4 ms to a scan of 7.8 million rows.
It doubles the scan of tiny segments, which is why small shards keep their target. The restarts with 256 shards are omitted, because the idle shards had merged their tiny segments by then.
The default `vm.max_map_count` leaves 49,000 mappings to segments, which is enough for 440 shards of 110 segments. A node with more full shards, at least 2.8 TB of them, needs a higher value.
The flush node's key cache has a file for each segment, up to a quarter of the descriptor limit. It reached that limit, 5,000 files, with 27,058 segments, and the GETs for a seal rose from 3 to 7.

## Rolling upgrade

No format changes, so no feature version is needed. In a cluster of 362a797c under load, the flush node was replaced by this build, with the constants divided by 64, and then by the old one again.
The old query node served up to 100 segments, and the benchmark found no wrong answer. The old flush node merged 98 segments to 18 within 2 s, and wrote a third of the shard for that.

## What remains

The amplification of 3.8 is 1.5 times the floor. Query nodes still download every merged byte, so they receive 7.6 bytes for each byte of rows, down from 13.4. Merging on the query nodes would make that 2.
