# Stalls of the production load on a fresh machine

## Problem

On fresh 32-vCPU VMs, `veclog bench production` had a findable p99 of 597-1,556 ms and refused rows. We lined up its time series with the kernel's counters, and sampled
ten times a second what the threads of log and query nodes were blocked on. Each run had its own VM, and the hosts differed more than the builds, so **no change below is measured by itself**.

| Run | vCPUs waited for the host, s | Findable p99 of the median / worst second, ms | Refused rows | What the bad seconds had |
|---|---|---|---|---|
| 1: before the changes, 60 s | 9 | Whole run: 893 | 368 | Disk writes of 2-7 ms, or none of that but query nodes at 17 cores instead of 12 and the kernel at 6-7 instead of 5. Searches then took 1 s |
| 2: before the changes, 75 s | 7 | 33 / 259 | 0 | From second 45, disk writes of 1.5-8 ms instead of 0.2, with log threads waiting for them. During the sweep, query nodes took 14-16 cores instead of 11 |
| 3: with the paced sweep and compaction, 75 s | 368 | 953 / 5,378 | 33,905 | Disk writes of up to 34 ms; the kernel at up to 10 cores; searches of 7 s |

The load keeps 22-24 vCPUs busy and writes 580 MB/s, so a few more cores or a slower disk start a queue.

## Causes

**Readahead probably amplified slow periods.** In the 12 worst seconds of run 3, 429 of the 622 samples in the seven most frequent kernel functions were query threads in `madvise` and `mmap`, waiting for the lock of the address space. Rescoring turned
`MADV_WILLNEED` on, one call per row, after a slow batch if the process had read anything from the disk since the last one. On a busy machine batches are preempted, and creating a file reads metadata. The calls queue behind each `mmap` of a
chunk, which makes more batches slow. The policy now ignores time: it is on while the process reads a page per 32 rescored rows, which is about where the calls pay.
That these were the calls is inferred from the kernel functions: a small run on another VM read nothing from the disk, and made none.

**The disk is throttled below the load.** Logs take 340 MB/s and seals 120; compaction adds 40-200. In slow periods the device completed 500-600 MB/s. This ext4 has no journal, so a WAL sync is three requests in turn (data,
inode, flush), and each waits in the queue. A writeback step that takes four times as long as the fastest one now pauses compaction, for up to 100 ms per 512 KiB. The pauses end once any shard of the node is two segments over the
target, which bounds the debt that [kept us from a rate limiter](production-disk.md). Seals do not wait: query nodes hold ten seconds of rows at their spill threshold, so a late seal causes more writes.

**Sweeps came in bursts.** Both mirrors started at 18% of dead entries and ran two workers each for 6-11 s. Mirrors that sweep in turn would need coordination and only halve that. A sweep now takes a step whenever 10% are dead, and at least
one a second. In the steady state the lists then range from 0 to 20%, so the work per row is as before, but even.

## Not done

- First touches of memory were not the main cause on these VMs, which return no memory to their host. Calm seconds had 5,000-30,000 page faults, and bad ones up to 250,000. We suspect the chunk allocator, whose free list of 32 MiB
  cannot absorb late handoffs, and did not trace it.
- Discards (100-300 MB/s) did not coincide with the bad seconds.
