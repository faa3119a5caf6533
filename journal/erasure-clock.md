# One clock for erasure deadlines

**Problem.** A manifest stores when its oldest unpurged write was sealed and when segments were replaced, and a later owner computed its deadlines from its own wall clock.
An owner whose clock was behind could [double the erasure bound](bugs/wall-clock-skew-in-erasure.md), and one whose clock was ahead skipped the grace period. The manual says that wall clocks need not agree.
A log node had the same fault if its clock was set back between two runs. No missed deadline appeared in the status, whatever its cause.

## Options

All were assessed on paper.

| Option | Assessment |
|---|---|
| A new owner purges at once | Needs no clock, but each restart of a flush node would rewrite all its shards that have a replaced row |
| Store an age in the manifest, and commit it periodically | To lose at most 15 minutes, an idle shard would commit 96 times a day, each with a cycle of garbage collection |
| Use the [expiry clock](bugs/expiry-during-downtime.md) | It must never be early, so it omits all downtime. A cluster that runs one hour a day would erase after 24 days. Its resolution equals the grace period |
| Every node takes the latest wall clock of any | Never late, but each start of a node whose clock is ahead would end all grace periods |
| **Flush nodes share one clock** | Chosen |

A starting flush node reads the clock of a running one, and continues it with its monotonic clock. Each node stores the clock beside its wall clock every 10 s, and follows a later value that it finds.
If no flush node answers, the starting one adds the difference of the wall clocks to the stored value, unless that is negative. The clock starts at a wall clock and has the same unit, so no format changes, and nodes of 362a797c can share shards with it.

A time that is still in the future comes from another cluster's backup or from an earlier release. Its purge is now due at once, instead of one `--purge-delay` later.

A log node applies the same rule to its own disk: it stores the age of its last erasure every minute, and a start adds only a positive difference of the wall clock.

**Cost.** One call at a start, which waits at most 1 s for a dead peer, and one etcd transaction for each flush node every 10 s.

**Limits.** Nothing but a wall clock can measure the time in which no flush node runs. A first node whose clock is behind omits at most that downtime and 10 s. One whose clock is ahead, or a forward step, makes deadlines early once.

## Missed deadlines

A corrupt segment, too few flush nodes or a [full log disk](bugs/wal-erasure-full-disk.md) can still delay an erasure, and no clock changes that. Flush and log nodes therefore report one value, the time since their earliest missed deadline.
The bound includes the rewrite of the shard, whose duration is not known in advance, so a flush node reports from one hour on.

## Tests

`TestFlushNodeWhoseWallClockIsBehindKeepsTheErasureDeadline`, `TestStartingFlushNodeTakesTheErasureClockOfARunningOne` and `TestStatusReportsAMissedErasureDeadline` use real processes, with a stored record that imitates another machine.
The package `erasureclock` is tested with simulated clocks that differ by up to a year. No test has changed a real machine's clock.

## Short extensions of the bound

- A drop that `recover` has fenced keeps its rows until the recovery is completed, or its snapshot is deleted.
- A restored shard whose deadline the source does not record is purged at once.
- A log node that was stopped removes rows from its WAL soon after its next start.
- The hourly sweep of a versioned bucket is rarer if many delete markers never expire.
- Codebooks hold no keys, and each centroid averages at least four vectors.
