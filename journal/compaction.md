# Compaction: which segments to merge, and when

The bound of 32 segments is superseded [for large shards](segments-of-large-shards.md), and `TestFullShardsStayWithinTheirBounds` is now `TestShardsStayWithinTheirBounds`.

## Problem

A shard seals 8,640 files a day and never frees a superseded row. The goals are at most 32 segments for 7.8 million rows
of 768 dimensions (24 GB, 5,000 seals), segments within twice the live bytes, a bounded life for deleted rows, and few
rewritten bytes. Every rewritten byte is also downloaded by two query replicas. Only adjacent segments can merge.

## File count

`go test ./internal/storage/compaction -run Entropy -v` grows one shard to 24 GB in a model of sizes, with instant merges and no overwrites.
Seals are constant (4.9 MB), follow a daily cycle, or are log-normal. Each cell is write amplification (seals included),
then the mean and maximum segment count.

| Policy | Constant | Daily | Bursty |
|---|---|---|---|
| Above 24 segments, merge the smallest adjacent 2 | 77; 24, 25 | 169; 24, 25 | 134; 24, 25 |
| The same, smallest adjacent 8 | 44; 21, 25 | 84; 21, 25 | 53; 21, 25 |
| Tiered, fan-in 2 | 5.94; 9, 18 | 7.33; 9, 17 | 6.32; 8, 17 |
| Tiered, fan-in 4 | 4.23; 15, 31 | 5.11; 14, 26 | 5.25; 12, 25 |
| Tiered, fan-in 8 | 3.68; 15, 30 | 4.02; 18, **35** | 4.59; 15, 31 |
| **Above 24, merge the window of highest entropy** | 3.63; 18, 25 | 3.99; 19, 25 | 4.05; 17, 25 |

"Merge the cheapest" looks natural and is the worst: it equalizes all segments, after which each small seal is merged into a
large one. Tiering with fan-in 8 writes about as little as the winner, but its count is a by-product and passed 32.

The chosen policy starts from the total work. A byte must grow from its seal's size to the final size, a fixed number of
doublings. A merge gives a byte from an input of size `s` `log(S/s)` of them, and the mean over the output is the entropy of the input
sizes. Taking the highest entropy buys the most doublings per written byte. It needs no levels in the manifest, and
treats segments that shrank like any others.

| Target count (constant seals) | 8 | 16 | 24 | 28 |
|---|---|---|---|---|
| Write amplification at 24 GB | 10.6 | 4.47 | 3.63 | 3.33 |
| At 48 GB | 15.2 | 6.46 | 4.30 | 4.01 |

24 leaves seven seals, 70 s, for a job to finish below 32.

**Search cost does not separate the policies.** One top-10 query with the baseline's float32 scanner, one core, 64 shards of 64
dimensions, fastest and median of 25 alternating runs in ms, on a shared, loaded machine:

| Segments per shard | 1 | 8 | 16 | 24 | 32 | 384 (an hour without compaction) |
|---|---|---|---|---|---|---|
| 3,840 rows a shard | 9.2, 11.8 | 8.9, 11.3 | 9.0, 11.9 | 9.3, 12.4 | 9.3, 12.4 | 13.2, 16.7 |
| 15,360 rows a shard | 44, 58 | 43, 60 | 40, 61 | 38, 58 | 37, 56 | 51, 58 |

## Space

A flush node does not know which rows are superseded. The options were:

| Option | Cost (estimates) |
|---|---|
| A key index, as on query nodes | Over 20 GB for the 128 shards of a node |
| A sample of keys in memory | Small, but every takeover reads all keys again: 48 GB a node |
| Rewrite everything when the size has doubled | Writes append-only data for nothing, and misses a mass delete |
| **Scan the keys only when the bound could be violated** | Two numbers in the manifest |

A scan finds the live size `L`, and how many of the largest live rows make up `L/5`. Each write supersedes at most one row, so for
that many positions at least `0.8 L` stays live. The next scan is due then, or when the segments reach `1.6 L`, which is
twice that. Scans of a growing shard are thus geometrically spaced. One that exceeds its memory uses one hash partition as a sample.
Counting rows instead of bytes would be wrong when a few 16 KiB attribute objects are overwritten by small ones.

`go test ./internal/flushnode/shardowner -run TwiceTheLive -v` runs the real code on 5,000 keys and 50,000 writes, and checks the bound
after every seal. Write amplification was 2.40 for uniform overwrites, 1.94 for sequential, 1.69 for Zipf 1.1 and 1.54 for deletes.

Merges for the file count read no other segment, and so keep their tombstones. Checking each against all earlier keys
would make a merge of 100 MB read 375 MB of keys.

## Scheduling

Uniform load makes all shards want their first large merge together. With one queue, 128 merges of 1 GB at an estimated 400 MB/s
would block the small merges for over 30 seals. So small and large jobs have separate permits, and a shard never waits in a queue:
if no large permit is free and it is three segments over the target, it takes the best small merge.

Jobs first had a timeout that doubled with each failure. On review, a key scan of a full shard is 6,000 range reads, two minutes at an assumed 20 ms
each, and any small merge in between reset the timeout, so the scan might never finish. Now each request has the timeout, and 32 key ranges are read at once.

Single runs of the real code on a directory store, 24 inputs with 36-byte keys, a 64 MiB key table, two cores of a shared, loaded machine:

| Input | Space estimate | Select rows | Write | Peak resident memory |
|---|---|---|---|---|
| 330,000 rows of 768 dimensions (1 GB) | 0.3 s | 0.2 s | 3.6 s | 109 MiB |
| 7.8 million rows of 8 dimensions | 1.1 s | 7.4 s | 1.2 s | 181 MiB |

A merge reads its inputs (now [with one request each](slow-object-store.md)) and uploads afterwards. On a store that gives one connection 80 MB/s, a merge of 4 GiB would take about
two minutes (an estimate), and its shard would pass 32 segments until it ends. The second job of the next section prevents that.

## Full shards

The run with 2 billion rows reached 41 segments in a shard, against a goal of 32. Repeating it takes 100 machines, so
`TestFullShardsStayWithinTheirBounds` drives the real state machines of one flush node with segments that have only sizes, at 21 MB/s a job.
Each shard grows to 7.8 million rows and is then overwritten at the peak rate for 26 hours. It showed two causes: a shard merged nothing while
its large job ran, and all shards needed the large permits at the same time.

Most segments in a shard, during growth / during overwrites, with one change removed at a time:

| Variant | 2 GB shards, bulk load | 24 GB shards, peak load | Write amplification of the latter | Its peak merge rate, in multiples of the ingest rate |
|---|---|---|---|---|
| All four removed, target 24 (the old policy) | 35 / 40 | 46 / 50 | 3.58 / 6.41 | 13 / 17 |
| **Kept: all four, target 26** | **31 / 30** | **29 / 32** | 3.69 / 6.64 | 17 / 17 |
| No merge of new seals beside a running job | 32 / 43 | 47 / 52 | 3.67 / 6.42 | 15 / 16 |
| One threshold for all shards | 32 / 31 | 31 / 32 | 3.61 / 6.36 | 23 / 20 |
| Two large permits instead of four | 32 / 31 | 30 / 32 | 3.69 / 6.17 | 11 / 14 |
| No reserve permit for an urgent merge | 31 / 30 | 29 / 33 | 3.69 / 6.78 | 17 / 20 |

The second job gives nearly all of the gain, and each other change one or two segments. Together they cost 3 to 4% more writes. Each figure is from one seed.

## Garbage collection

The first plan was a list of the objects that the shard's owner has retired. Outputs are numbered, so one number replaces it:
an output of this epoch that is absent from manifest M, and was not in progress when M was read, is retired or abandoned. The rule
also finds an abandoned upload that lands late. Waiting for the grace period *between* reading M and deleting removes the need for
timestamps, and a cycle costs one PUT and one LIST per shard and minute.

`TestRandomSchedulesKeepTheBucketRestorable` interleaves deposed owners. Each of four loosened deletion rules failed at least 38 of its 40 seeds.
A fifth mutation, dropping tombstones early, at first failed none: with six keys all segments had the same size, so every merge began at
position 0. The test now also uses 100 keys, and detects it.

## Long run

`VECLOG_TEST_HANDOFFS=92000 go test ./test -run ResourcesLevelOff -v` (16 shards, 20 ms seals, 1,000 keys, target count 8) took 157 s on a
shared, loaded machine.

| Handoffs | 23,000 | 46,000 | 69,000 | 92,000 |
|---|---|---|---|---|
| Files | 335 | 392 | 268 | 338 |
| Mappings on a query node | 70 | 91 | 99 | 74 |
| Restart of a flush and a query node, ms | 199 | 295 | 304 | 365 |
| etcd file, MB | 9.7 | 19.4 | 29.3 | 31.1 |

etcd keeps up to two minutes of history. Its file stopped growing at that point, so only the last 37 s show it level.

## Beside a corrupt segment

Query nodes that cannot load the shard fail `/readyz`, but serve other collections. The shard's other segments are still purged, but keep the keys of deleted rows.
