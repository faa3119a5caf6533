# Page-cache writeback beside WAL syncs

Runs are on 32-vCPU VMs with 125 GiB and ext4, where the kernel's background threshold is about 12 GB.

## Problem

A WAL sync waits for whatever precedes it in the device's queue. Two writers fill that queue: the sync at the end of each
upload, and the kernel's writeback of the query nodes' unsynced files ([disk-bandwidth.md](disk-bandwidth.md)).

## Uploads (ba65dd0)

32 goroutines each upload four 4 MiB objects to a directory store, beside a loop of 16 KiB direct writes and syncs. Three alternating runs:

| Upload | MB/s | Sync p50, ms | Sync maximum, ms |
|---|---|---|---|
| Write the object, then sync | 483, 1,267, 709 | 0.5, 0.4, 0.5 | 38, 79, 80 |
| **Write back each 512 KiB, two steps at a time per process** | 895, 947, 831 | 1.1, 0.9, 1.2 | 12, 3.0, 2.7 |

## Cache and spill files (e1469b7, 6079903)

| Option | Result |
|---|---|
| Leave them to the kernel | Bursts of 1.6 GB/s, with write latencies of 13 to 113 ms |
| Write each file at once (d5af833) | Removed: most files are deleted within a minute, and need never be written |
| **Write in the same small steps, from 3/4 of the kernel's threshold** | Dirty pages stay at 9.3 GB. From second 40 to 60 of `bench stall` the disk takes 715 MB/s at 0.2 to 0.3 ms, and the worst second's acknowledgement p99 is 38 ms |

The node writes the file that will live longest: old segments, then the newest spill files. The gain of that order by itself is not recorded.

## The kernel also writes far below its threshold (531ba46)

A stall at 25,000 or 30,000 rows/s refused inserts *earlier* than one at 40,000. About 33 s after the last upload, and with only 7 GB dirty, the kernel
wrote 6 GB at once. At the full rate our own writeback had begun by then.

Our explanation, from memory of the kernel's design and not traced: a device's threshold is scaled by its share of recently completed writeback. Direct
WAL writes do not count, so in a stall that share decays to zero, and the threshold to its floor of a ninth. The burst did end near that level, at 1.7 GB.
The node now writes files whenever the whole machine has written back less than 8 MiB in a second and over a tenth of the threshold is dirty.

`bench stall --rows-per-s 25000 --duration 66s --fault-duration 42s`, seconds 30 to 46, one run each:

| | Highest disk rate | Worst second's acknowledgement p99 | Findable maximum | Refused rows |
|---|---|---|---|---|
| No minimum | 1,956 MB/s | 1,511 ms | 1,597 ms | 54,000 |
| **8 MiB/s** | 261 MB/s | 27 ms | 62 ms | 0 |

The counters are those of the machine. With cgroup v2 memory limits, or with another disk that does most of the writeback, the kernel's
threshold is lower than the one that the node reads, and bursts can return. Neither case was measured.

## `peak-768` over minutes

`bench peak-768 --duration 200s --key-count 1000000`, one run on a VM without AVX-512: acknowledgement p99 25 ms (target 20: missed), findable p99 47 ms and
maximum 104 ms. The disk took a steady 520 MB/s, of which 390 overwrite recycled WAL files, and dirty pages stayed at 2.9 GB.

| Ten-second windows | Worst second's acknowledgement p99 | Mean write latency | Cause |
|---|---|---|---|
| 16 of 20 | 16-26 ms | 0.1-0.2 ms | Not the disk |
| Ending at 130 and 190 s | 40 and 28 ms | 0.3-0.4 ms | Garbage collection: 3.5 and 7.9 GB of discards |
| Ending at 140 and 150 s | 64 and 56 ms | 0.3 ms | The host took 2 cores |

All shards start their garbage collection cycles together, so a minute's garbage is deleted within seconds. Staggering them is not built: the same discards would
delay about as many requests, and a later first cycle would weaken the documented bound on the life of a deleted row.
