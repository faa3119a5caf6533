# Data structures of a query replica

## Problem

A node has to apply up to 700,000 one-row records a second, 11% of them superseding, while up to 12,000
searches a second each read a consistent view of 256 shards. The heap may hold 24 bytes per sealed row.
Only the chosen options were built. Figures for the others are estimates.

## Publishing a view

| Option | Cost |
|---|---|
| Publish an atomic pointer after each record | 700,000 views and 77,000 bitmap copies a second, even with no search (estimate) |
| Stamp each row with the position that superseded it | No copies, but 8 mutable bytes per sealed row, a third of the budget |
| Take the snapshot when a reader asks, under the shard's mutex | Chosen. A view is a small value and one reference count. Writes between two reads happen in place |

## Superseded set

| Option | Bytes copied by the first overwrite after a snapshot |
|---|---|
| Roaring with copy-on-write | Up to an 8 KiB container, plus the container list: 320 MB/s at 40,000 overwrites/s if each follows a snapshot (estimate) |
| Flat page directory | The directory, which grows with the log's history and not with live rows |
| Trie of fanout 16 with 1,024-bit leaves | Chosen. 136 bytes plus 264 per level: about 1.2 KB at 7.8 million positions. Empty subtrees are freed |

## Key index

A Go `map[string]uint64` needs 24 bytes per slot before the key bytes, and the collector scans it. Packing
hash and position into 8 bytes leaves 36 bits of position beside a 28-bit hash, which one shard at 700,000
rows/s exhausts in 27 hours. Chosen: 12-byte entries with a 32-bit hash, so that a resize reads no keys.
Doubling would leave 28 bytes per key after a resize; growing by 1.5 leaves 21.4. `TestHeapPerSealedRow`
measured at most 20.8 over a growth cycle.

## Chunks

One slotted buffer per chunk, with vectors growing from the front and keys from the back, wastes little at
any attribute size and can be written to disk unchanged. Buffers of 64 KiB and more are anonymous mappings:
on the Go heap, 600 MB of growing rows would permit another 600 MB of garbage between collections.

## Measurements

Three runs each of the benchmarks in `internal/querynode/replica`, on a shared, loaded machine.

| Benchmark | Result |
|---|---|
| Encode, decode and apply a one-row record; 256 shards, 64 dimensions, fresh memory for every chunk | 804, 913 and 1,272 ns; no allocation per record |
| Acquire 256 views, list their 2,300 sources, release them (once per batch of searches) | 38, 43 and 44 us; no allocation |
