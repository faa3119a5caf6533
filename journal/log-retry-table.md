# The retry table

## Problem

A delayed retry must not overwrite a newer write, so every write is looked up and recorded on the leader and recorded
on each follower. Two loads size the table. Plain `request_id` writes at 20,000/s stay for 5 minutes: 6 million
entries. At the ceiling, 100-row requests over 256 shards make about 700,000 producer writes/s, each of which lives
only for a few round trips.

## Layout

| Option | Assessment |
|---|---|
| One map keyed by (producer, sequence) | Not built. Every write would cost an insert and a delete, and releasing "everything below the lowest pending sequence" needs a second, ordered structure |
| A slice per producer | Not built. 10,000 clients x 256 shards would be 2.5 million pointers for the garbage collector to follow |
| **A list per producer in one slab, and one map per minute for plain IDs** | Chosen, at first with linked lists. No pointers; a write in sequence order touches only the ends of a list; expiry of plain IDs drops a whole map instead of scanning 6 million entries on a worker |

`go test ./internal/lognode/retrytable -bench . -benchtime 8000000x`, one run on a shared, loaded machine; lookup
plus insert over 256 tables:

| Write | Time | Allocated |
|---|---|---|
| Producer | 129 ns | 0 B |
| Plain ID, growing to 7 million live entries | 1,025 ns | 135 B, including map growth |

The plain ID costs twice what I had estimated, probably because it misses the cache in up to six maps. At 20,000/s that is
2% of a core, so it stays.

## Linked lists were a mistake

I had assumed that a producer's writes arrive almost in order. A profile of an overloaded cluster showed 8% of the log nodes'
CPU in the list search: with thousands of requests pending they arrive in any order, so the log became slower as it fell behind.
Each producer now has a sorted array in a power-of-two block of the slab. Two runs each, shared, loaded machine:

| Structure | In order | Reordered, 1,024 pending per shard |
|---|---|---|
| Linked list | 99-134 ns | 6,246-8,966 ns |
| Sorted array | 152-162 ns | 503-547 ns |

## In-flight writes

A second map for uncommitted writes would double the leader's work per write. The leader instead inserts at proposal
time, and rolls its unapplied writes back when its leadership ends. The table remembers its last position and ignores
inserts at or below it. That one rule lets the leader skip the insert at apply time, and lets a snapshot at an old
index carry the current table, so no historical versions are needed.

## Time

Wall-clock timestamps in the log have a flaw: one leader whose clock jumps forward by 5 minutes expires every entry,
and the next retry is written twice. Log time instead advances by the leader's monotonic clock from the last applied
timestamp. It can only run slow (across restarts), which keeps entries longer.

## Cost of snapshots

Writing 6 million entries of 32 bytes at each 10 s truncation would add 19 MB/s to the WAL (estimate), more than the
rows themselves at 64 dimensions. A group therefore truncates only when that frees at least the table's size, which
bounds the write amplification at 2.

## A full table

A design review found a deadlock: a full table refuses the one write whose completion would let its producer release
entries. A known producer's oldest pending write is therefore always admitted.
