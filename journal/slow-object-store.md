# Compaction on a slow object store

## Problem

At 50 ms per request a shard had 79 segments after 13 minutes. A merge opened each input twice, for its keys and for its rows, with three requests for
the index and one per batch, all serial. Space estimates and rewrites read the keys of every segment again. Shards without a permit polled every 12 to
200 ms and replanned each time, which put 84% of the CPU in `SelectMerge`. The goal is 32 segments and 2 GETs per seal at 100 ms.

## Options

Only the last was built; the other figures are calculated.

| Option | Result |
|---|---|
| Read the index with one request | 4 GETs per input, and estimates remain |
| A format with all keys in one range | 2 GETs per input. Estimates add about 2.3 reads of a segment per seal in the first 15 minutes |
| Read small inputs whole into memory | 128 MiB per job at 768 dimensions; nothing for estimates and rewrites |
| Merge without dropping rows | One GET, but 26 seals of uniform overwrites on a 39,000-key shard are over a third garbage |
| Keys of recent seals in memory | About 150 MB per node, and 1.6 GETs per seal; little for the large segments of an overwritten shard |
| **Keys of every segment on the local disk** | The writer has them anyway. 1% more bytes written at 768 dimensions, 10% at 64, without fsync |

A key file is the key sections and the index, so the segment's own checksums verify it. It is unlinked, which needs no cleanup after a crash and leaves no deleted key behind,
at one descriptor per segment. The rows of an input then come from one streaming GET. If that breaks, the rest is read in ranges, since restore consumes slowly and
a merge of 4 GiB should not start again. Up to 16 inputs or 32 MiB are requested at once: serially, 26 inputs would hold a permit for 2.6 s, and one flush node with 256 shards would need nearly all four.

## Result

One shard of the real code on a directory store, 1,560 rows per seal with 50 attribute bytes, three alternating runs on a shared machine. The first load is a 256th of
10 million keys under uniform overwrites.

| | GETs per seal | Write amplification | Mean and peak bytes per live byte | CPU per seal, ms |
|---|---|---|---|---|
| 768-d, 39,062 keys, 225 seals: before | 52.2 | 2.209 | 1.358, 1.609 | 40.1, 38.2, 36.8 |
| After | 1.08 | 2.209 | 1.360, 1.611 | 36.4, 37.6, 35.5 |
| 64-d, new keys, 90 seals: before | 18.6 | 1.831 | 1.051, 1.053 | 9.0, 11.0, 8.7 |
| After | 0.83 | 1.831 | 1.063, 1.065 | 8.8, 9.0, 8.7 |

The added space is the list offsets of [format 2](tombstone-size.md). `veclog bench slow-storage`, 15 minutes, single runs on the shared machine, scaled down in two ways; the GETs include the query nodes':

| Load | Most segments | GET, PUT, LIST, DELETE per seal |
|---|---|---|
| 256 shards, 2,000 rows/s | 27 | 0.98, 1.25, 0.17, 0.97 |
| 16 shards, 2,500 rows/s (the seal size of `peak`) | 27 | 0.96, 1.78, 0.17, 1.45 |

The added PUTs and DELETEs of the second are the checkpoint records, which a collection writes up to once a second.

## Permits

Caching the plan would have removed the logarithms but kept the wakeups: 25,600 idle shards that all want one merge would poll 128,000 times a second. A released permit
is now handed to the waiting shard with the most excess segments, which passes it on if it no longer needs it. `TestFullShardsStayWithinTheirBounds` gives the same segment counts as with
polling (31 / 30 and 29 / 32) and a write amplification within 1%. `SelectMerge` skips windows too short to win, and takes 11 us for 79 segments.

## Other faults of the same kind

- **Spool disk.** The health probe wrote one byte, which never left memory. A fixed larger probe would pass on a disk with room for it but not for a seal, so the probe
  asks for the size at which a spool last failed. With 3 MB free on a tmpfs and 6 MB seals, a flush call returned after 11 s, which includes the replacement delay, and the shards came back 1.9 s after space did.
- **Catalog syncs.** Each shard of a takeover made etcd sort 10,000 tombstones. Concurrent calls now share a read that began after them, and etcd filters by revision first. 256 calls
  on two cores took 1.4 s and now take 21 to 28 ms. On 32 cores the old cost was hidden: a whole takeover of 128 shards took 0.25 to 0.38 s before and 0.19 to 0.49 s after.
- **Region.** minio-go discovers a region only with the permission `s3:GetBucketLocation`, or from an error with one of three codes, and status 301 is not among them. `AWS_REGION` may also be the machine's
  region and not the bucket's. The client therefore follows whichever region a refusal names. This is tested only against a local server.

## The full rate

`veclog bench slow-storage` at 974eb35, on 10 vCPUs with its files in memory, one run: 39,999 rows/s for 15 minutes with nothing refused, at most 27 segments a shard,
and 0.98 GETs per seal. Findable p99 was 177 ms, most of it the exact scan of up to 32 million rows.
