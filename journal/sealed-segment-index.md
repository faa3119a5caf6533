# An index on sealed segments, on paper

Nothing here is built. Every number is an estimate, except those taken from [the measurement history](measurement-history.md#separate-machines).

## Problem

Production needs 3,000 searches/s over 2 billion rows of 768 dimensions: 6 x 10^12 row-query pairs a second. At about 10^8
pairs a second per core in shared scans, exact search takes 60,000 cores. An index must cut the work a hundredfold, and gives up exactness.

## Options

| Index | Memory per row | Build, per row | Work per search | Verdict |
|---|---|---|---|---|
| A graph per segment (HNSW, 32 links, 8-bit codes) | 900 B | 1 ms, again at each compaction | 256 shards x 24 segments x 0.5 ms = 3 core-seconds | 9,000 cores. Key hashing spreads neighbors over every shard, and a graph's cost barely falls with its size |
| One graph per shard | 900 B | 2 core-hours per shard and rebuild | 256 x 1 ms | 770 cores, plus a scan of all rows since the rebuild |
| Inverted lists with centroids per segment | 100 B | Training at each seal | 6,144 centroid searches | Choosing the lists costs more than scanning them |
| Inverted lists with one codebook per collection, 1-bit codes, exact rescoring | 108 B | 30 us, once | 0.05 core-seconds | Preferred |

With one codebook, the gateway chooses the lists once per search, and compaction merges lists without computing a distance.

## Where it is built

The flush node builds it while sealing: it assigns each row to one of 65,536 centroids through a two-level search (about
3,000 distances), and writes the codes ordered by list. At 40,000 rows/s that is 1.2 cores. The index depends only on the
segment and on an immutable codebook in the bucket, so a deposed owner still writes true data, and adoption still works.

## How it joins the handoff

1. The flush node uploads the segment and its index, then commits both in one manifest entry with the codebook's ID.
2. The query node loads and verifies both before the same atomic swap. A segment without an index is scanned.
3. Growing rows are always scanned exactly: about 200,000 rows, or 2 ms of CPU per search.
4. Candidates pass the superseded set and the filter before the top-k, so each key still appears once, in its latest version.
5. Garbage collection treats an index as part of its segment. A retrained codebook spreads through compaction.

A search for a row's own vector probes that row's list, so an upload stays findable. For other queries, a true neighbor
can disappear at the handoff. Approximate search must therefore be an explicit request option, with a measured recall.

## Machines

| Item | Estimate |
|---|---|
| Scan of 256 of 65,536 lists | 7.8 million codes, 0.84 GB per search; 2.5 TB/s in all |
| CPU at 5 ns a code, plus list lookups, rescoring and growing rows | 150 cores |
| Memory bandwidth at 100 GB/s a machine | 25 machines: **the limit** |
| Codes and key indexes, two replicas | 0.5 TB of memory |
| Float vectors, two replicas | 12.4 TB of local SSD; 2,000 reads per search is 190,000 a second on each of 32 machines |

That is about 32 query machines with 16 cores, 64 GiB and 1 TB of NVMe each. The unknown is the recall at 256 lists on real
embeddings; the machine count is proportional to the lists probed. Measure that first.
