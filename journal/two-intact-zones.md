# Two intact zones of three

## Problem

An independent test (model-run) found five sequences after which zone B was lost for good, and zones A and C, with intact disks, served nothing. Standard Raft serves in all five.
The remedy took two procedures, one of which copied every collection, and `veclog status` needed a gateway, which could not start.

The waits come from the fault model: one disk at a time may return from an earlier copy. We set out to remove the three that seemed to need no such disk. That guess was wrong for all three.
Each proof below gives a history that the nodes cannot tell from a harmless one, and in which serving loses a write.

## Clean stops do not help the meta nodes

Suppose that any two cleanly stopped members may start without the third.

1. A, B and C stop cleanly, and A's volume is copied.
2. A and B start without C, and commit a change.
3. Both fail, and A's copy is restored. A and C start without B. Their disks are those of step 1, so they serve, without the change.

For a zone that returns from maintenance, let only A stop in step 1, and let C be cut off or paused from then until step 3. C's memory is the same as if B had been lost.
Any two pairs share one disk, so at most one fixed pair could be allowed, which helps only if the third zone is the lost one. We did not build that.
`TestCopyOfACleanlyStoppedMetaDiskMustWait` runs both histories on real processes, and shows the loss of the change with `--trust-disk`.

Log nodes do not have this problem, because a start consumes the record of the clean stop in the metadata (`TestCleanStopServesOnlyTheNextStart`). They waited only for the meta quorum.

## A partition conflicts with a reboot

A is silent, and B and C record its absence so that they can restart without it.

1. B fails, and C's disk is copied.
2. A returns without a restart, and commits a change with C.
3. A fails, C's copy is restored, and B returns.

B and C now have the disks of a power loss beside a dead peer. So either step 2 or that restart must wait. 362a797c chose step 2.

| Option | Assessment |
|---|---|
| Delete the records of absences | On paper: the partition serves, but every restart beside a dead meta node needs an operator. That is the more common sequence |
| Record a silent peer only after some minutes | On paper: even the crash of a process would wait during those minutes |
| Log nodes as witnesses | On paper: a snapshot of a zone rolls back its log disk too |
| The object store as a witness | On paper: it would end this wait and those after clean stops. But meta nodes would need its credentials, and it would have to answer at their starts. This is the best untried option |
| A lease on the wall clock, as long as the absence has lasted | On paper: it would outlast a reboot, but a clock that is set back would lose data |
| **A lease on the clock of the machine's boot** | Chosen. It adds no assumption |

The two histories differ in time. C renews its record every second, for 15 s, while it reaches a majority. A start uses the record only before its expiry and in the same boot. C readmits A without a witness only after the expiry.
The record becomes permanent, as before, if A refuses connections or reports a hung disk, if C stops cleanly, or after 10 minutes. Those rules choose only which sequence waits, and have no part in the safety.

**Cost.** In the first 10 minutes of A's silence, B and C now wait after a power loss of either, or a crash with over 15 s of downtime. 362a797c served there. A partition still waits if it has lasted longer, or if a firewall rejects its connections.

The log needed no change: its exclusions are in the metadata, so it follows the meta quorum (`TestNodeReturnsFromAPartitionBesideALostZone`).

### What the simulation found

The meta nodes had no simulation. The new one runs the real records, leases, witness check and election limit, with Raft as a model, and restores one disk from any of its copies. It detects six mutations.

At seed 7,444 its first version lost a change without any lease, by rules that 362a797c has too. A disk returned to a copy from just before a record, which no announced counter revealed. It committed with the absent peer, and then returned to the abandoned copy with the record.
A record now counts only once a majority has stored a later counter. A readmission also raises the counter by 2^20 instead of 1, past the unannounced increments of any other copy.
200,000 schedules did not need that second rule, but a script does (`TestReadmissionRevealsAnAbandonedCopyWithTheRecord`). We removed a third rule, which kept some records from expiring, because 300,000 schedules passed without it. [That was wrong](bugs/unconfirmed-absence-expires.md), and the rule is back. The model has three members and no change of the membership.

## One command, and one switch

`veclog declare-lost` now also calls the log nodes, once the meta nodes have a quorum. A log node keeps the declaration in memory until it exits, because its waits concern only the writes of earlier processes.
Storing it as an exclusion in the metadata was rejected on paper: if the node was in fact alive, a crash months later would rely on it.

A test of a power loss then failed once: the command demanded a rebuild. It compared the log nodes' catalogs with etcd's database, which lags etcd's log by up to 100 ms. It now allows one revision for each unapplied entry
(`TestDeclarationNeedsNoRebuildForChangesInTheEtcdLogs`).

`--trust-disk` treats every silent peer as declared lost. A node still compares its counters and logs with the peers that answer, of which it needs a majority anyway, and it records no absences or exclusions.
It is off by default, because the histories above then lose data. So does one flipped bit in the last WAL frame before a crash, which recovery cannot tell from a torn write: a test on processes lost an acknowledged row that way.
Distrusting every disk with an invalid last frame was rejected on paper, because a power loss under load leaves such frames, and the switch exists for that case.

## Measurements

Each of 15 processes had its own network namespace, and a lost zone dropped packets. All shared three cores of a busy machine. The time runs from the last start or reconnection until a write, a strong read and a bounded read had succeeded.
After 20 s without service, the script ran `declare-lost --zone b`. Each cell lists its runs, and no run lost or duplicated a row.

| Zone B is lost, and | Default | From the start of `declare-lost` | `--trust-disk` | Default, if 5 to 10 s separate the faults |
|---|---|---|---|---|
| Zone A returns from a partition | 14.2 s, 14.3 s | Not needed | 1.0 s, 1.2 s | 0.5 s |
| Zone A returns from a clean stop | Waits | 8.4 s, 9.5 s | 7.3 s, 6.1 s | 0.5 s |
| All had stopped cleanly | Waits | 10.3 s, 10.2 s | 7.9 s, 8.5 s | 7.8 s |
| A log node crashes 0.3 s later | Waits | 4.9 s, 5.1 s | 9.7 s, 7.8 s | 3.8 s |
| All had lost power | Waits | 15.1 s, 15.5 s | 11.6 s, 13.3 s | 8.2 s |

The script's power loss is a kill without a reboot, which is why the last cell serves. Without a gateway, `veclog status` took 9 s, of which 7 s are its timeouts for the silent nodes.

## The waits that remain

Besides those above, a log node that returns while the meta nodes are down needs [its third voter](bugs/log-unavoidable-waits.md), [even a drained one](bugs/log-readmission-after-drain.md). The remedy is the meta quorum.
A process that has seen a successor [stays idle](bugs/replaced-log-node-returns.md), because it cannot tell a mistaken successor from one that restarts. All three are open bugs, and in the README's known issues.

## The start of a log node

The order of its steps was implicit in one function, and repeated by hand in the simulation. Package `startup` now has the states and all decisions, and both run it.

## A log node that was unreachable

It rejoins through the meta nodes, or else through the third node of its shards as it last knew them. Without either, the meta quorum must be restored first.
