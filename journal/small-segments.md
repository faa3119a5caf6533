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
