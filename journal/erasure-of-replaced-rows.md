# Erasure of replaced rows

## Problem

Only a seal with a delete scheduled a purge. An overwritten vector or a removed attribute stayed in the object store and the query
caches until some merge happened to drop it, which in a quiet shard is never. The manual even recommended an overwrite to erase an image.

A change of owner also restarted the garbage collection's wait and an unfinished purge. With an owner every 50 s, nothing was deleted.

## What schedules a purge

A flush node has no index of keys, so it cannot tell at a seal whether a row replaces another.

| Option | Outcome |
|---|---|
| Scan the shard's keys at each seal | Not built: 8,640 scans a day for an answer that is needed once |
| Mark updates in the log | Not built: it misses a plain insert of an existing key |
| Every seal schedules a purge, whose scan of keys finds the rows | Chosen. It also removed the tracking of deletes from the write buffer |

## What a purge rewrites

These are merged MB per shard and day in the model of `compaction_model_test.go`, which runs the real `Machine` on computed
segment sizes: 8 shards, rows of 3,100 bytes, a bulk load and then 8 days with a seal every 10 s. Overwrites are uniform, the worst case.
Each is one seeded run, and "before" is a purge delay that never ends. `TestPurgesAddLittleToTheMergesOfABusyShard` repeats one row for 2 days.

| Shard | Writes | Before | A: adjacent segments up to 64 MiB | B: each segment alone | C: A, unless no row is dropped |
|---|---|---|---|---|---|
| 120 MB | Only new keys | 179 | 189 | 179 | 179 |
| 120 MB | New keys, and 1% overwrites | 179 | 394 | 434 | 393 |
| 120 MB | 22% of the rows a day | 176 | 247 | 282 | 247 |
| 120 MB | 220% a day | 1,103 | 1,102 | 1,174 | 1,102 |
| 3.1 GB | Only new keys | 1,701 | 1,725 | 1,691 | 1,701 |
| 3.1 GB | 0.9% a day | 468 | 3,574 | 3,589 | 3,574 |
| 3.1 GB | 8.6% a day | 1,774 | 4,764 | 4,795 | 4,761 |
| 3.1 GB | 86% a day | 12,996 | 15,275 | 15,300 | 15,307 |
| 3.1 GB | 860% a day | 91,400 | 93,527 | 93,346 | 93,527 |

A is what a purge of deletes did. I expected B to win, because it touches no clean segment. It lost up to 14% on small shards: A's
rewrite is also a merge that the shard would otherwise make later. But A merges the small segments of a collection that has nothing to erase. C has both gains, and is chosen.

A busy shard pays 0 to 18% more, because reclaiming space already rewrites it. A shard with few, scattered overwrites pays one rewrite of
itself a day, 7.6 times its former merges at 0.9%. No schedule avoids that: every segment holds a row that is due, and objects are immutable. Deletes
have always cost the same. A shard that only grows pays a scan of its cached keys per job, and no write. The table omits index files, which follow their segments.

## Changes of owner

The manifest now holds the end and progress of the purge, and the time of the oldest replacement that no collection cycle has covered. They ride on
commits that happen anyway. A stale time is harmless, because any later replacement comes with a commit that corrects it.

| Change | Without it |
|---|---|
| The first cycle of an epoch ends two grace periods after that time, at the latest | `TestReplacedRowMeetsItsDeadlineThroughChangesOfOwner` fails |
| A purge continues at its position | In `TestNewOwnerContinuesAPurge`, owners that last 60 s never finish a purge of 3 GB |
| A checkpoint past the last purge schedules one | An idle shard of an earlier release would keep its replaced rows |

That first cycle also deletes segments that were replaced less than a grace period ago. A download of one then fails, and the query node takes the
newer manifest. A time for each replaced segment would avoid that, but would put a list of garbage into every manifest.

## The log nodes' disks

An idle log node kept a row without limit: a small log never justified a truncation, the active WAL file was never released, and a recycled
file keeps its bytes. A truncation now waits at most an hour, and every WAL file is removed within 12 hours.

| Option | Outcome |
|---|---|
| Zero each file when it is recycled | Not built: it doubles the bytes written at the peak rate, and misses the active file |
| Copy all live records forward at each interval | Not built: a busy node would copy a backlog that is about to be truncated |
| Exclude the existing files from recycling, and force out those that remain one interval later | Chosen. A busy node copies nothing |

With the two constants shortened to 3 s and 4 s and `--retention-time` at 1 s, a marker in 50 rows left all three log nodes 16 s after the flush (one run, on an
overloaded machine). The build before the change still had it on the disks after 45 s. A busy node replaces its set of files once in 6 hours. One store on a shared disk,
at 50 MB/s with 250 MB live, had an append p99 of 7.9, 5.9 and 5.8 ms in the 8 s after a retirement, and 5.7, 4.8 and 7.2 ms before it (load average 44). The peak rate was not measured.

The hour was first counted from the second entry of the sparse index. Thinning replaces that entry with later ones, so a write every 30 s
already took 61.5 minutes. The group now keeps a deadline. The first retirement comes at a random time, so that replicas do not replace their files together.
