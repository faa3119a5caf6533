# Small segments of an idle shard

## Problem

Merges started only above the target count, so 18 one-row flushes stayed 18 files, mappings and scan blocks for good.

## Options

| Option | Drawback (calculated) |
|---|---|
| A lower target for small segments, always | The seals of `peak` have 450 KB, so the main load would pay for more merges |
| Merge an idle shard down to 4 segments | The end of a load of 10 million rows of 768 dimensions would rewrite 31 GB, and double it on disk for a minute |
| The same, with outputs of at most 4 MiB | Beside four large segments, every lone row would rewrite megabytes |
| **After 30 s without a write, shorten each run of more than 4 segments below 1 MiB** | A shard of 1 MiB segments keeps up to the target count |

## Cost

`go test ./internal/flushnode/shardowner -run SmallSegments -v`, 768 dimensions:

| Writes | Segments at the end | Merges | Write amplification |
|---|---|---|---|
| 18 flushes of one row | 1 | 1 | 1.71 |
| One row a minute for a day (1,440 seals) | 7 | 594 | 6.21 |
| 30 rows a minute (200 seals, 18 MB) | 20 | 49 | 2.68 |
| 18 seals of 1.2 MB | 18 | 0 | 1.00 |

## A trickle of writes

A row every 20 s restarted the 30 s forever, so the shard kept up to its target count. A seal of up to 32 rows now restarts them only until a merge is needed.
`TestTrickleOfWritesLeavesFewTinySegments` makes 360 seals of one row, one every 10 s:

| Rule | Most segments | Merges | Write amplification |
|---|---|---|---|
| Any write restarts the delay | 25 | 26 | 1.98 |
| A second rule for runs of segments below 64 KiB (measured with the fixture's small rows) | 6 | 67 | |
| A seal below 64 KiB is a trickle | 6 | 90 | 4.10 |
| **A seal of up to 32 rows is a trickle** | 6 | 90 | 4.10 |

The second leaves segments just above its limit unmerged. The third also caught busy shards of 64 dimensions, and raised their write amplification
under overwrites to 4.3, past the limit of `TestSegmentsStayWithinTwiceTheLiveSize`. A trickling shard now makes 1.25 segment PUTs a seal instead of 1.07.
