# The mirror and its write fence

**Problem.** A second region needed a restore for each refresh, and a change of the shard count needed an export and an import, which
reverted live writes. A process that applies the change feed solves both, if it can never undo a newer change, and if a switch loses no write.

## Ordering the mirrored writes

| Option | Why not, or why |
|---|---|
| Use the source position as the row's version | The target must keep the user's versions. A new source ID starts its positions again |
| Store the source position with each row, and compare it | Every write would need a read of the target, and a deleted key would need that position for good |
| Close the previous mirror's producer | A close expires after 5 minutes, and does not keep other writers out |
| Check the catalog in the gateways | A paused gateway appends with its old catalog. Writes must also continue without meta nodes |
| **A fence in each log group** (chosen) | One control write, and 24 bytes of state for each group. A row write pays one comparison |

The fence is an epoch and one producer ID: a mirror, nobody, or every producer except mirrors. A reserved prefix marks a mirror's ID, so
neither the write messages nor the records need a field, and a promotion still refuses a late mirrored write. The same fence stops the source during a switch.
The catalog only orders the changes, and describes them. Its revision is the epoch.

A fence orders processes. Within one, each shard has one writing goroutine, and the retry table turns a late attempt into a duplicate.

| History | What prevents it |
|---|---|
| A sends k=1, which is delayed. B takes over and writes k=2. k=1 arrives | B's fence precedes its rows |
| A copies k=2 and dies before its checkpoint. B reads a stale replica, and writes k=1 | Every page is a strong read that begins after B's fence |
| A copies "insert k". B resumes before the earlier delete of k, and repeats that | A page has no superseded tombstone. The feed's first design allowed one |
| The standby is promoted, and a supervisor restarts the mirror | A promoted target needs `demote`. A flag that overwrites would have stayed in the supervisor's command line |
| A client writes between the target's creation and its first fence | The target is created with a pending standby state, which gateways refuse |
| The search for extra keys finds k, the feed then copies a row or a tombstone of k, and the search deletes it | The target is read again while no page is being written |
| A copies k, and dies with an empty cursor in its checkpoint. k is deleted, and its tombstone expires. B's empty cursor cannot expire | A checkpoint with an empty cursor is discarded, so B searches for extra keys |

## Extra keys

| Option | Result |
|---|---|
| Scan the target, and look each key up in the source | Built first. Neither read shows a tombstone, so after a new source ID or a failback the target kept versions that made it skip valid inserts |
| Clear the target's tombstones before the copy | Not built. A failover during the copy would lack every takedown |
| **Note the target's position before the copy, and read its feed afterwards** (chosen) | A full read writes every key of the source, so a key whose last write precedes that position is extra. It needs no read of the source |

The feed had to become exact for this: it returned a tombstone that a later one with the same version had superseded, which would have looked extra.

## The switch

**Superseded** by [write-state-machine](write-state-machine.md).

The steps are: fence the source, copy up to a strong read, retire the source, and promote the target with the alias in one transaction.
The retirement is the commit point. It is a compare-and-swap on the fence's epoch, so a paused mirror cannot switch after the operator has reopened the source.
One transaction for all of it would have been shorter, but works only within a cluster.

| Question | Options | Choice |
|---|---|---|
| A request spans log groups, whose fences commit at different times | Gateways forward the refused rows to the successor; the clients resend them; gateways hold new writes for 200 ms before the fence | Holding. A forwarded write escapes the client's sequence fences, which are per collection. A resend loses the skipped keys of the committed part. A split write is still reported exactly |
| A read through the alias ignores the source's tokens | Accept 1 s without read-your-writes; promote 1 s after the last copied write | The wait, which is most of the pause |
| Another mirror takes over while the source is fenced | Leave the fence to it; reopen the source at once; reopen it at the timeout | The last. The first was built, and left the source closed for good if that mirror had no `--switch-alias` |
| The target fails while the source is fenced | Wait; reopen the source | Reopen after 20 s, which is below the clients' timeout |

Three switches under eight HTTP writers (8, 256, 8 and 64 shards) paused the writes for 1.18, 1.18 and 1.29 s, and split no request.

Two mistakes were found after the first version. A delete by filter repeated its fenced batch for its whole 60 s, and never reported why.
A write without `expected_id` that the switch overtook got a final 404, although its retry would have succeeded; two writes met that in those three switches.

## Evidence

`TestSimulationWithFences` runs 1,000 schedules of the real log with delayed, repeated and abandoned fences: 11,271 faults, 17,086 acknowledged writes and 41,437 refused attempts.
It finds a snapshot without the fence (seed 97), a leader that forgets it (4), an acknowledgement before the commit (3), and an earlier epoch that replaces a later one on the leader (3).
It does not find the same mistake in the apply, where a replay ends at the latest fence anyway.

## Cost

All figures are from three shared cores of a machine with a load average of 30 to 44, at 768 dimensions.

| Copy of 100,000 rows, 256 shards, one node of each role | Result |
|---|---|
| Rate, with both clusters and the mirror on the three cores | 34,000 to 39,000 rows/s |
| CPU time a row | Mirror 19 to 21 µs, source 17 to 19 µs, target 39 to 47 µs |

Copies of the 3 KB vector and system calls dominate the profiles of the mirror, and of the source's query node and gateway. At 40,000 rows/s the mirror and the source therefore need about 0.8 cores each.

`veclog bench mirror` at 6,000 rows/s over 20,000 keys and 40 shards, which is the target's rate for each shard, three alternating runs each:

| Variant | Lag p99 | Mirror, µs a row | More in the source | Target | Findable p99 without and with the mirror |
|---|---|---|---|---|---|
| Poll every 100 ms | 216-233 ms | 21-26 | 17-48 | 66-88 | 15-19 and 23-29 ms |
| The same, with a phase for each part (rejected) | 246-270 ms | 27-31 | 41-56 | 78-86 | 16-21 and 27-32 ms |
| Poll every 100 ms, generator on the source's two cores | 204-238 ms | 24-29 | 31-49 | 75-94 | 18-24 and 31-59 ms |
| The same, **every 200 ms** (chosen) | 251-265 ms | 20-23 | 8-37 | 65-73 | 21-25 and 22-35 ms |

The phases were meant to spread the reads, but concurrent reads apparently share wakeups and fsyncs. `GOGC=400` in the mirror cost half as much system time again.
The findable p99 rose by more than the target's fifth in most runs. Here both clusters share a disk and the cores have other users, so only a full machine can decide that.

### At the target's rate

2f0f532e ran `taskset -c 0-15 veclog bench mirror --server-cpus 0-13 --target-cpus 16-31` on a fresh 32-vCPU Zen 3 VM: 40,000 rows/s of 768 dimensions over 200,000 keys, for 20 s without the mirror and 20 s with it.
The two rows alternated. All rows were accepted, and the clusters ended equal.

| The target's files | Lag p99, ms | Findable p99 without and with the mirror, ms | Rise | Mirror, µs a change |
|---|---|---|---|---|
| On the source's disk | 850; 306; 314 | 99 and 351; 60 and 72; 71 and 77 | **256%**; 20%; 8% | 25; 18; 18 |
| In tmpfs, which stands in for a disk of its own | 349; 286; 288 | 57 and 103; 56 and 82; 68 and 75 | **82%**; **48%**; 11% | 21; 17; 20 |

**The lag meets its target of 1 s, but the findable p99 rises by more than a fifth in at least half of the runs.** The first run lost 1.7 cores to its host, and had 10 elections.
A shared disk is not the cause, since tmpfs did not help. The source spends 18-33 µs more on each change, and then uses about 11 of its 14 cores, which the generator shares. Each p99 rests on 1,000 probes.
