# Stalls of the production load on a fresh machine

## Problem

On fresh 32-vCPU VMs, `veclog bench production` had a findable p99 of 597-1,556 ms and refused rows. We lined up its time series with the kernel's counters, and sampled
ten times a second what the threads of log and query nodes were blocked on. Each run had its own VM, and the hosts differed more than the builds, so **no change below is measured by itself**.

| Run | vCPUs waited for the host, s | Findable p99 of the median / worst second, ms | Refused rows | What the bad seconds had |
|---|---|---|---|---|
| 1: before the changes, 60 s | 9 | Whole run: 893 | 368 | Disk writes of 2-7 ms, or none of that but query nodes at 17 cores instead of 12 and the kernel at 6-7 instead of 5. Searches then took 1 s |
| 2: before the changes, 75 s | 7 | 33 / 259 | 0 | From second 45, disk writes of 1.5-8 ms instead of 0.2, with log threads waiting for them. During the sweep, query nodes took 14-16 cores instead of 11 |
| 3: with the paced sweep and compaction, 75 s | 368 | 953 / 5,378 | 33,905 | Disk writes of up to 34 ms; the kernel at up to 10 cores; searches of 7 s |
| 4: with the readahead policy too, 60 s | 28 | Whole run: 2,578 | 244 | Disk writes of 3-11 ms in half of the first 30 s. Then compaction at 125-290 MB/s, and query nodes at 15-17 cores with searches of 3 s, on a fast disk |

The load keeps 22-24 vCPUs busy and writes 580 MB/s, so a few more cores or a slower disk start a queue. The targets of 50 ms to find and 25 ms to search are **missed**, and the stalls remain.

## Causes

**Readahead probably amplified slow periods.** In the 12 worst seconds of run 3, 429 of the 622 samples in the seven most frequent kernel functions were query threads in `madvise` and `mmap`, waiting for the lock of the address space. Rescoring turned
`MADV_WILLNEED` on, one call per row, after a slow batch if the process had read anything from the disk since the last one. On a busy machine batches are preempted, and creating a file reads metadata. The calls queue behind each `mmap` of a
chunk, which makes more batches slow. The policy now ignores time: it is on while the process reads a page per 32 rescored rows, which is about where the calls pay.
That these were the calls is inferred from the kernel functions: a small run on another VM read nothing from the disk, and made none.

**The disk is throttled below the load.** Logs take 340 MB/s and seals 120; compaction adds 40-200. In slow periods the device completed 500-600 MB/s. This ext4 has no journal, so a WAL sync is three requests in turn (data,
inode, flush), and each waits in the queue. In 39c4bdb, a writeback step that took four times as long as the fastest one paused compaction, for up to 100 ms per 512 KiB. The pauses ended once any shard of the node was two segments over the
target. **Removed:** in run 4 writes still took 7-11 ms with compaction at 28-44 MB/s, and the debt returned as the burst that [we had predicted](production-disk.md). Seals cannot wait
either: query nodes hold ten seconds of rows at about their spill threshold, so a late seal causes more writes.

**Sweeps come in bursts.** Both mirrors start at 18% of dead entries and run two workers each for 6-11 s. Mirrors that sweep in turn would need coordination and only halve that. In 00f814d, a sweep took a step whenever 10% were dead, and at least
one a second, which should spread the same work evenly. **Removed:** no run showed a gain, and its first pass works at twice the steady rate from about second 28, after which run 4 stayed overloaded. It needs alternating runs of several minutes.

## Not done

- Run 4 stayed overloaded with the new readahead policy, at 27 busy vCPUs. Such a queue drains slowly, so the next step is less CPU per search.
- First touches of memory were not isolated: these VMs return no memory to their host. Calm seconds had 5,000-30,000 page faults, and bad ones up to 250,000. We suspect the chunk allocator, whose free list of 32 MiB
  cannot absorb late handoffs, and did not trace it.
- Discards (100-300 MB/s) did not coincide with the bad seconds.

## A trace of page faults

A further run at the default size recorded each role's page faults and a profile of the whole machine. Findable p99 was 3.5 s, and 1,848 of 3,000 searches/s completed. **The host took 6.5 cores**, and query nodes got 11.

- **The allocator's free list is not the cause.** Page faults in new chunks took 0.31 cores, and unmapping them 0.10. It is unchanged.
- **Spills overshot tenfold.** The load keeps growing rows at about the spill threshold. Every 8 s the two nodes passed it by about 100 MiB, and spilled 700 to 1,200 MiB, while the kernel went from 4 cores to as many as 10.
  A spilled chunk stays allocated while an old view holds it, so each pass spilled the same excess again. Such chunks now have an allowance of their own, if the memory limit has room.
  In a later run with a new topic at 2.5 million rows, growing rows stayed at 1,220 to 1,310 MiB, with spills of at most 31 MiB/s in calm seconds. The two runs are no controlled comparison.
- **The disk remains a cause.** In that run the host took nothing, and calm seconds had a findable p99 of 17 to 39 ms. For about 20 seconds the mean disk write took 5 to 31 ms at an unchanged 400 to 550 MB/s, and findable p99 was 130 to 700 ms, then 1.2 s.

The target of 50 ms is still missed.
