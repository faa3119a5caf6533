# Log failover

## Problem

A failed log node leads a third of 256 groups, and a 100-row request touches most of them, so the slowest of 86
elections sets the outage. The target is 1 s, and 300 ms for a kill. Raft's timers cannot deliver that: even a 5% chance
of a split vote per group makes a second timeout almost certain (1 - 0.95^86 = 99%).

## Detection

One probe stream per peer replaces per-group heartbeats.

- A probe is a round trip, and its response says whether the responder's own probes succeed. A leader that can send but
  not receive would otherwise keep resetting its followers' elections. Raft messages from a suspected peer are discarded.
- The timeout counts probe intervals, not elapsed time, so a node that was paused or starved does not suspect everyone.
- Probes have their own TCP connection. Behind 4 MB of socket buffers, a probe would wait 320 ms at 100 Mbit/s (calculated).

## Elections

| Option | Assessment |
|---|---|
| Staggered campaigns (the original design) | Not built. The stagger must exceed the skew between the survivors' detections, up to 100 ms, and is paid in full whenever the first candidate has the shorter log |
| **Both campaign at once; pre-votes break the tie** | A pre-candidate discards the pre-vote of a rival with a shorter log, or an equal log and a higher replica ID, and repeats its own. The election starts as soon as the second survivor has detected the failure |

In three runs of `veclog bench chaos --fault-roles log` (shared, loaded machine), one kill of four cost 798 ms, which is the
length of an election retry. Reading the code for that gave two races.
A rival's pre-vote that arrived in the same worker round as the replica's own campaign was compared with a stale log
position, so both could grant. And a message of the dead leader that was already queued could restore a follower's leader
lease, so that it ignored the vote request. In 20 consecutive kills with 256 groups, two took 790 and 865 ms before both were
fixed; afterwards the slowest of 20 took 64 ms.

## Slow disks

An absolute threshold on fsync time would start elections on every node when a shared disk stalls, and none would help.
The signal is relative instead: the followers commit entries a tick before the leader has stored them.

## Results

Slowest insert, with 25 requests/s of 1,500 rows over 256 groups. One run on a shared, loaded machine (load average 58 on
32 cores).

| Fault on one of three nodes | During the fault | During repair and the return of leadership | Elections |
|---|---|---|---|
| SIGKILL | 35 ms | 11 ms | 86 |
| SIGTERM | 37 ms | 32 ms | 86 |
| SIGSTOP | 566 ms | 20 ms | 86 |
| Cannot send | 616 ms | 18 ms | 86 |
| Cannot receive | 570 ms | 25 ms | 86 |
| fsync hangs | 467 ms | 26 ms | 86 |
| fsync takes 350 ms | 425 ms | 15 ms | 86 |
| fsync takes 350 ms on *all* nodes | 1,360 ms | 1,381 ms | 0 |
| 20 ms round trip between all nodes | 56 ms | 40 ms | 0 |

The node led 86 groups, so no group changed its leader twice.

## A bug that short tests missed

Every test of a hung disk passed, because each healed within seconds. Reading raft's handling of heartbeat responses
suggested trouble for longer hangs: for a follower in the probe state, each heartbeat response makes the leader send a full
append again. A follower with a hung disk still answers heartbeats, and each queued append response pointed into the
network buffer that had carried the append.

Now the follower flags its heartbeat response while a write is pending, and the leader ignores a flagged response from a
probing follower. The follower also bounds its pending writes. With 40,000 rows/s and one fsync hung for 24 s (shared,
loaded machine, one run each):

| | CPU of the log nodes | Resident memory of the hung node |
|---|---|---|
| Before | 6.6 cores, rising | 7,695 MB, rising |
| After | 1.2 cores | 423 MB |

Not answering heartbeats at all would be simpler, but a stall of both followers' disks would then depose the leader.

## A handover that gave up at once

`TestStoppingNodeTransfersLeadership` failed once in CI, under the race detector: the node exited while it still led its group.
The handover ended as soon as no transfer was running and none could start *at that instant*. A successor had to be caught up, to have
answered a probe, and to have no WAL write older than 100 ms; on a busy machine, both followers can briefly fail that. The cost was an
ordinary election instead of a transfer.

The handover now waits, within its 3 s, while any other voter is available, and takes an unfit successor if there is no fit one.
Waiting alone would add 3 s to every stop of a whole cluster, so probes now tell that a peer is stopping too.
`TestStoppingNodeWaitsForASuccessor` hangs both followers' disks across the signal, and fails on the old code. The original test is unchanged.

## Catch-up reads

Raft reads a lagging follower's entries inside `Step`. After a restart, every group of a worker would read 512 KiB in the
same round. Responses of lagging followers therefore go through a queue with a budget of 2 ms per round. This is a
precaution; its own gain was not measured.

## `veclog bench failover` measured again

Longest delays in milliseconds, over three runs each, on different VMs. No request failed.

| Commit | Log kill / pause: write | Gateway kill / pause: write | Query kill / pause: search | Flush or meta fault: write |
|---|---|---|---|---|
| b27089b | 93-105 / 612-658 | 32-45 / 336-376 | 107-112 / 128-146 | 26-115 |
| fa17d3c | 85-102 / 586-612 | 34-45 / 359-367 | 114-137 / 123-144 | 14-43 |

## Timeouts of rare cases

- A node with a worker that has been blocked for 10 s, as in a hung disk read, answers no probe until the worker continues.
- If a leader fails during a replica move, the election can take 2 s more, until pre-votes have told the others that the move's step is committed.
- A leader that has not reached the target of a move for 3 s transfers its group to a voter that does, until the target votes.
- If a leader's disk hangs while it reaches only one follower, that follower campaigns after 2 s.
