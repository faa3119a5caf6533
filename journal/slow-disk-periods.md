# Seals wait out a disk's slow periods

## Problem

On one machine, three WALs write 330 MB/s, and seals and compaction another 120 to 250. With all data on a RAM disk, `production` over 3.5 million rows had a findable p99 of 15 ms,
so the disk causes [the stalls](background-load.md). To reproduce them, the disk of a 32-vCPU VM was capped at 400 and 900 MB/s in turn, for 15 s each, under `production --preload-rows 1500000`.
By itself it often gave only 500 MB/s, and it had 13 GB free.

Uploads keep 2 MiB in the device's queue, so they yield only as the WALs' batches grow. In a slow period they still took about 60 MB/s, a log node synced 8 times a second, and the gateway refused rows.

## Decision

A step of an upload that has waited behind other writers leaves its slot unused for 16 times that wait. It remembers the fastest step, which keeps a disk that is slow by itself from counting as congested.
It applies only to a directory store. An [earlier attempt](background-load.md) paused only compaction, and was judged on uncontrolled disks.

| Runs of 60 s, in their order | Pauses | Findable p99; maximum, ms | Refused rows |
|---|---|---|---|
| 1 | No | 1,977; 2,175 | 32,026 |
| 2 | Yes | 158; 194 | 0 |
| 3 | No | 1,079; 1,507 | 2,999 |
| 4 | Yes | **5,087; 7,037** | **399,726** |
| 5 | No | 1,181; 1,553 | 11,358 |
| 6 | Yes | 174; 402 | 0 |
| 7 | Only with 5 GiB free | 136; 288 | 0 |

Run 4 filled the volume at second 47; until then its maximum was 319 ms. A row that waits for its seal takes space in three WALs and two spill files, so the pauses now end when space is short.

The deferred rows are read back from the WAL, at up to 250 MB/s. A disk that is too slow on average therefore still ends in refusals, only later.
No policy covers a period below 330 MB/s: one uncapped VM gave 85 MB/s for 3 s.

## A limit on the pauses

A review found that nothing ended the pauses. On a disk whose steps rose from 0.3 to 40 ms for good, as when a write cache or a burst credit is used up, seals, backups and restores would write for 7% of the time.
The pauses of both slots may now exceed the elapsed time by only 30 s. A slow period of up to 30 s is paced as before, and a longer one gets half of the slots' time (`TestUploadsResumeOnADiskThatStaysSlow`).
Forgetting the fastest step would not help where fast and slow steps alternate. The runs above were not repeated.

## The default size

`production` over 10 million rows at b807f19, on a 32-vCPU VM with AVX-512 that had been in use for hours, had a findable p99 of 116 ms and a maximum of 191. Nothing was refused, and recall was 0.967.
The disk took 680 MB/s, and calm 5 s windows had a p99 of 15-18 ms. The machine differs from the fresh ones that gave 2.2-2.5 s, so this is no controlled comparison.
A second run gave 109 and 207 ms, and refused nothing either. A time limit ended its final check of every key.
