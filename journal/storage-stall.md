# `bench stall` on one disk

Runs are single unless stated, on 32-vCPU VMs whose hosts have other tenants. [The measurement history](measurement-history.md#storage-stall) has the final figures:
three runs of 3653144 at 25,000 rows/s, and the third row below for the full rate. 30,000 rows/s was not run again after the changes.

## Where it stood

| Code, rows/s | Refused rows | Findable maximum | Growth of a log / query / flush node, MiB | Unflushed rows at the end |
|---|---|---|---|---|
| e49e952, 40,000 | 1.5 million, from second 45-50 | over 10 s | 993 / 1,106 / 888 | 824,000 |
| e49e952, 30,000 | 252,000, from second 35-40 | 8.0 s | 838 / 942 / 785 | 1,254,000 |
| With the changes below, 40,000 | 1.1 million, from second 60-65 | over 10 s | 833 / 991 / 898 | 192,000 |
| The same, 25,000 | 0 | 559 ms | 721 / 938 / 797 | 123,000, as in steady state |

We had blamed the disk's bandwidth for everything. Three other limits came first: the spill path, a
[kernel writeback burst](disk-writeback.md), and the replay's pace.

## Spilling (ee6f94b)

In a profile of the whole machine, the largest item was `init_pages_in_batches` under the spill's `write`: 4.4 cores for 330 MB/s. These VMs appear to get memory from their host
on first touch, at about 75 MB/s per thread, and a query node must spill 165 MB/s. It had one writer, and now has four.

A 256 KiB chunk held 63 rows of 768 dimensions, one too few for sketches at the time, and was spilled unchanged. A spill now merges up to 8 MiB of chunks into one
block and quantizes it again, for about 0.15 core per node. A lone search of 479,000 rows takes 3.4-3.6 ms in blocks of 63 rows, and 2.4 ms in blocks of 1,197 (three runs).

| `bench stall --duration 45s --fault-duration 25s` | Refused rows | Findable maximum | Paused subscriptions |
|---|---|---|---|
| One writer, unchanged chunks | 869,000 | over 10 s | 6,086 |
| Four writers, merged chunks | 0 | 555 ms | 2,693 |

## Memory

| Change | Gain |
|---|---|
| Lower `GOGC` on flush and query nodes, 32 batches being encoded, a 640 MiB spill threshold (85550b5); a 192 MiB WAL cache (b61e544) | Not recorded separately. The growth in the next table is mostly theirs |
| Reserve memory before applying a record (ae53ff9) | A bound, not a speedup: the limit is exceeded by one record, not by one per log node |
| Allocate a batch's vectors once (43920f8) | A 4 MB seal allocates 4.2 MB instead of 21.3 MB when the pool is empty, as it is after a stall |

## The replay

The backlog must shrink within 25 s, so the replay needs 3.4 times the live rate.

- **Target delay (a705b7f).** With 10 ms, the [pacer](replay-pacing.md) ran at 115-170 MB/s for most of a recovery at 25,000 rows/s, which needs 265. A busy disk's commit latency
  varies by more than that target. With 40 ms it ran at 290-490 MB/s, but on another VM. The cost is acknowledgement latency during a replay.
- **Removal of WAL files (160f360).** Unlinking 3.7 GB on a volume mounted with `discard` raised a sync's median from 0.4 to 13 ms. After a stall, the log nodes
  discarded 300-900 MB/s. They now remove 32 MiB/s each, unless free space is below twice the log's size. The cost: space returns over minutes, and a restart
  in that time reads the files that remain.
- **Paused shards seal after 1 s, not at once (baa2b32),** so that reads overlap uploads. Its gain is not recorded.

We tried to isolate the first two with `bench stall --rows-per-s 25000 --duration 36s --fault-start 1s --fault-duration 23s`, and **could not**:

| Variant | Refused rows | Findable maximum | Backlog 10 s after the stall | Growth of a log / query / flush node, MiB |
|---|---|---|---|---|
| 058b20a | 177,000 | over 10 s | 1,858 MB | 1,100 / 1,210 / 1,230 |
| a705b7f | 138,000 | 1.9 s | 695 MB | 742 / 897 / 774 |
| With a 14 ms target | 0 | 1.7 s | 923 MB | 815 / 894 / 754 |
| With unlimited removal | 0 | 1.8 s | 851 MB | 990 / 871 / 743 |
| a705b7f, with a 17 s stall | 0 | 105 ms | 559 MB | 569 / 860 / 742 |

That VM had the slowest first touch of the four that we used. In a profile of such a recovery, 8 cores were initializing pages: for spills, objects and growing Go heaps. The last
run, whose profile has almost none of that, had no trouble. So 25,000 rows/s is not safe on every VM of this kind.

### Wrong guesses about the replay's reads

| Guess | Finding |
|---|---|
| The WAL's page-cache reads cause the page initialization, so read directly | They were not among its nine largest callers. Not built |
| 18 KB reads exhaust the disk's request rate, so prefetch adjacent groups together | Direct reads of 20 and 72 KB give 300-470 and 980 MB/s. Through the page cache, which the two flush nodes' reads of one group need, 18 and 72 KB give 360-380 and 440-600 MB/s, and the sync median rises from 2 to 12 ms. Not built |

## The full rate is missed

| Seconds of `bench stall` | Written, MB/s | Read, MB/s | Write latency, ms | Findable maximum | Busy cores |
|---|---|---|---|---|---|
| 5-35 | 400 | 0 | 0.1-0.3 | 130 ms | 8-10 |
| 35-40 | 736 | 0 | 3.3 | 690 ms | 12 |
| 40-60 | 715 | 0 | 0.2-0.3 | 71 ms | 10 |
| 60-65 | 446 | 0 | 26 | 811 ms | 10 |
| 65-75 | 317-369 | 108-176 | 14-15 | over 10 s | 7-9 |
| 75-90 | 770-1,020 | 470-520 | 3.1-3.6 | over 10 s | 16-23 |

The disk slowed to 320-450 MB/s after 32 GB, and after 43 GB on another VM. The run must write 35 GB of log and 11 GB of objects, and at least the 10 GB of spill files that exceed the
dirty threshold: 620 MB/s on average, and 800 MB/s beside 420 MB/s of reads in the last 25 s (calculated). The three logs alone take 390 MB/s.

| Fewer bytes | Verdict |
|---|---|
| Compress the log | Not built. Only the exponents of a float32 vector compress, for an estimated 15% |
| Spill only codes, and read vectors back from the log | Not built. It saves up to 10 GB of 56, and makes searches wait for log nodes' disks |
| Spill to shared memory | Rejected. It only moves the bytes out of the anonymous memory figure |
| Share spill files between a machine's two replicas | Rejected. Real replicas are on different machines |

## Coverage of the bounded-resource requirements

[test/README.md](../test/README.md#fault-scenarios) names a test for each fault scenario. Two things have no test: the default memory limit's use of the cgroup limit, which is one library call, and that
searches cannot starve log consumption, which was [measured once](query-memory.md#search-overload).

## The scaled rate measured again

Three runs each at 25,000 rows/s, on different VMs. None refused a row.

| Commit | Findable maximum, ms | Memory growth of a log / query / flush node, MiB | Unflushed rows |
|---|---|---|---|
| f25685f, which the plot shows | 114-295 | 615-651 / 901-914 / 761-771 | 121,000-123,000 |
| 3653144, after writing and freeing 80 GB of memory | 115, 133, 613 | 618-698 / 899-926 / 751-798 | 122,000-123,000 |

The last run also had an acknowledgement p99 of 217 ms, against 46 and 58. Its host was not short of CPU. We suspect the disk, but recorded no time series.
