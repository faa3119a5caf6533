# One WAL for all Raft groups

## Problem

At 40,000 rows/s over 256 shards, a shard receives 156 rows/s, so a log per group has nothing to batch:
up to 40,000 syncs/s per node, where one sync takes 0.2 to 0.5 ms. Batching has to happen across groups.
The same log must hold a 60 s backlog (7.4 GB at 768 dimensions) without holding it in memory.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| etcd's `wal` package, one per group | One sync per group, and no random reads: the whole log stays in memory. |
| Entries as keys in Pebble | Every entry that outlives a memtable is written at least twice, and then removed by compaction. At 123 MB/s that doubles the largest disk load for data that lives 10 s. |
| A shared append-only log with an index in memory | Chosen. One write per byte; the price is our own space reclamation ([wal-space-reclamation.md](wal-space-reclamation.md)). |

## Decisions inside it

- **Frames are padded to 4 KiB.** Appending into a partly filled block rewrites acknowledged bytes.
  Padding costs 2 KiB per sync on average, and the device writes whole blocks anyway.
- **One frame in flight.** That makes the torn-tail rule exact: a valid header after an invalid frame
  proves that the invalid frame was once durable. With two syncs in flight the same bytes would be
  ambiguous. Encoding still overlaps the sync, because callers encode into the next frame.
- **Damage to the very last frame looks like a torn write.** An empty frame after 100 ms of idleness
  limits that to a crash within 100 ms of the write; the sync counter that peers record covers the rest
  as far as it was announced.
- **Header hashes are salted.** Recovery searches block by block for later headers, including inside a
  torn frame, whose bytes a client chose. Without a salt, a crafted vector could turn a torn write into
  a corruption report on all three replicas at once.
- **The memory tail is the write buffers.** The first idea was to retain the `raftpb.Entry` values. They
  alias network buffers of unknown size, so their bytes cannot be counted, and each has four pointers
  for the garbage collector. Retaining the written buffers costs no further copy and has an exact size.
- **The live path applies the encoded frame**, with the function that recovery uses. There is no second
  implementation of overwrite and truncation that could disagree after a restart.
- **A commit index alone causes no write.** Raft emits one for every committed entry; writing them
  would add up to one sync per entry for a value that the next election restores.

## A mistake found before the tests

The first draft ignored records of a deleted group when it applied them. That works until a restart:
recovery must accept records of unknown groups, because their creation may be in a released file, so a
snapshot queued after the deletion would have recreated the group. Such records are now never encoded.

## Evidence that the tests can fail

`internal/lognode/wal/crashfs` keeps each unsynced 512-byte sector, size change and directory change
independently. We wrote it because Pebble's crashable file system is not deterministic for a seed and
has no capacity limit. The tests passed on their first run, so we checked them with mutations. All seven failed:

| Mutation | Failing test |
|---|---|
| No sync after a frame | power loss, in both packages |
| No directory sync after creating a file | power loss, in both packages |
| No directory sync after removing a file | `logstore` model |
| Recovery syncs the last frame without rewriting it | failed sync |
| Copy-forward does not recheck that a record is current | `logstore` model, idle groups |
| Records are encoded after a deletion | `logstore` model |
| A stale truncation is applied | `logstore` model |
