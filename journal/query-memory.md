# Bounded memory on a query node

## Problem

A 60 s storage stall at peak leaves 7.4 GB of growing vectors on each query node, and 9 GiB with their
quantized codes. They must stay searchable while anonymous memory grows by at most 1 GiB.

## Where spilled rows go

| Option | Verdict |
|---|---|
| Write every chunk through a shared file mapping | Not built. A full disk would be a SIGBUS, and write-back throttling would block log consumption |
| One file per chunk | Not built. 36,000 mappings for one stall (calculated), against a kernel limit of 65,530 |
| Large files shared by shards | Not built. One shard that cannot hand off would pin every file |
| One unlinked file for all frozen chunks of a shard | Chosen. A chunk has no pointers, so it is written and mapped unchanged, codes included |

The scanner first kept codes on the heap. `TestHeapPerSealedRow` rejected that: 76 bytes per row at 64 dimensions,
and about 2 GB in a stall. They now live in the chunk's buffer, or after the segment in its cache file. They
are regenerated at every load instead of being checksummed, which needs no format or version.

## Which shard to spill

The first policy was largest first. But with codes, the steady state at peak is about 900 MiB, just over the
768 MiB threshold, and the largest shard is the one about to hand off: spilling it frees memory for a moment.

`bench peak-768` at an eighth of the scale (5,000 rows/s, 32 shards, 96 MiB threshold, 30 s), three seeds:

| Policy | MiB written to spill files | Most mappings |
|---|---|---|
| Largest shard first | 387, 374, 365 | 98 |
| Smallest (most recently handed off) first | 47, 44, 44 | 132 to 140 |

Both kept about 17 MiB on disk. In a stall everything is written anyway and small files only cost mappings,
so the node switches to largest first once half a threshold is on disk.

## The stall

One run on a shared, loaded machine, with one node of each role to fit the disk: `bench stall --duration 67s`,
40,000 rows/s at 768 dimensions in 100-row requests, 256 shards in 12 log groups, 2 searches and 4 probes a second.

| Query node | Result |
|---|---|
| Anonymous memory | 665 MiB when the stall began, 947 MiB at most |
| Spilled | 9,117 MiB, with at most 2,662 mappings |
| Paused subscriptions, refused rows | 0, 0 |
| Findable | p99 152 ms, maximum 291 ms |

No violation was reported, but a time limit on the run cut off the final read-back of every key.

## Replay on a 64 MiB node

`TestBoundedStallIsSearchableWithinMemoryLimit` failed once at load average 150, with 85 MB resident. The first suspects, published views and
the new chunk format, were wrong: chunks stayed within their 20 MiB. The peak is on the heap, while a restarted node replays the log: three
log streams can hold a window of 8 MiB each, against a soft heap limit of 44 MiB. That limit and the chunks' add up to the whole
memory limit, which leaves nothing for the allocator's free list. The test samples too rarely to see most peaks.

| Build, on two shared cores, sampled every 20 ms | Peak anonymous memory of each run, MiB |
|---|---|
| a00c133 | 63, 67 |
| With the index | 67 |
| A stream window of 1/32 of the memory limit | 62, 60, 61, 60 |
| That, and a heap limit lower by an eighth of the memory limit | 53, 53, 54 |

The 85 MB itself was not reproduced.

## Search overload

One 12 s run with all nodes on 4 CPUs of a shared, loaded machine: 1 million rows, 10,000 rows/s, and 9,000 searches/s
offered, of which 1,435 completed. About 1,000 reads were pending throughout. Every one-second sample showed no
stale shard and no lag, and no subscription paused.

## Deadlocks found by reasoning, each now a test

- **A full disk.** A paused shard never reaches the checkpoint, so it never hands off, so it stays paused.
  After 2 s it now rebuilds at the checkpoint, which also lets a lagging replica skip the log.
- **Spill files or one unreadable segment fill the disk.** The download that would free them has no room.
  Segments fall back on a bounded amount of memory; past that, the shard discards its replica. It serves
  again only from the highest position that it had applied.
- **A long scan holds old chunks.** Spilling them frees nothing until it ends. The trigger is therefore the
  bytes allocated, not the bytes in current layouts, so new chunks are spilled instead. Partly filled chunks
  were cut from 128 to 64 MiB per collection, to leave room for two such scans under the hard limit.

## Not bounded or not checked

- A response is limited to 64 MiB and reads to 4,096, but their product has no limit of its own.
- A mapped file is verified once. Silent corruption of the cache disk after that is found only at the next start.

## The 85 MB again

The test failed once more at a load average above 150, with 83 MB. Twelve replays of equal records peaked at 44 to 49 MiB, so the heap was not the cause, and the kernel merges no huge pages here.
The allocator's free list was allowed 32 MiB on every node, although a 64 MiB node reserved 8. It reuses only buffers of the same size, so chunks of mixed sizes fill it, and 45 + 32 MiB is about the
observed peak. The free list now has half of the reserve. That cause fits the numbers, but the failure itself was again not reproduced.

## The cause: one buffer for each processor

The test then failed in both runs of the whole suite, with 77 and 78 MB. Neither earlier guess was the cause, and a response of 8 MiB, the next suspect, occurs only with live writes.
Every attempt to reproduce it had run on a few cores. A `sync.Pool` keeps a private buffer for each processor, and a goroutine that waits on a loaded machine resumes on any of them.
The spill, receive and unpack buffers have about 1 MiB each, so their memory followed the core count. They now come from one stack, which holds no more than were in use at once.

| 20 replays on 6 cores, sampled every 2 ms | Peak anonymous memory, MiB |
|---|---|
| `sync.Pool` | 50-53 |
| `sync.Pool`, `GOMAXPROCS=40` | 51-75; 64 or more in 11 |
| **One stack, `GOMAXPROCS=40`** | 49-50 |

## Bytes per row at 10 million rows of 768 dimensions

`bench production` reported 466-507 bytes a row against a target of 190. These are single runs of 25 s on one fresh 32-vCPU VM, in bytes a row. The parts are one node's metrics in the last second, so they do not sum exactly.

| | Two entries, the default | One entry, more lists |
|---|---|---|
| Lists and codebook | 251 | 123 |
| Growing rows, which follow the write rate | 58 | 68 |
| Signatures | 20 | 10 |
| Key indexes | 17 | 17 |
| Attribute indexes, which exact searches build | 17 | 6 |
| The rest of the heap, with its untouched ballast of 13 | 63 | 64 |
| **Reported, beside 40,000 rows/s** | **415** | **302** |
| Reported, without writes | 310 | 184 |

[Second entries](index-second-entry.md) are the one large avoidable part. They were kept: the host took 6-8 cores during the run with one entry, which was overloaded, so it does not show what they save in CPU time.
Under writes, even one entry misses the target at this size, because over 1 GB of a node's memory does not depend on its rows.

## Limits in rare cases

- Shards that move to a node do not load once its key indexes take five eighths of the memory.
- A fifth of the inverted lists' memory is kept for retraining. At the limit a build waits, or lists are discarded, on one node of a mirror group first.
- Recent terms may take a sixteenth of the memory, which only a failing disk fills.
- A response that exceeds an eighth of the responses' memory is encoded from the stored rows while it is sent; a smaller one is held twice.
