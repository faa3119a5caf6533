# Simulating the log

## Problem

The log's protocols were tested only with real sockets and clocks. Two of the three bugs in [the code review](code-review.md) that lost
or stranded rows were in disk reinstatement and recovery, and were found by reading. `lognode.group` had 79 methods in 22 files, and
reached goroutines, gRPC streams and the clock through its node, so nothing could drive it step by step.

## Where to cut

| Dependency | Options | Choice |
|---|---|---|
| Storage | An interface above `logstore`, with a model of it; or an interface below, with a model of the WAL | Below. `logstore` decides when a commit index is written, which caused an earlier bug, and a model would have to repeat that rule. The WAL model is about 100 lines |
| Time and scheduling | `synctest`, which leaves the order of goroutines open; or an injected `Environment` | `Environment`, with six methods |
| Raft's election timeout, from `crypto/rand` | `cryptotest.SetGlobalRandom`, which forbids parallel seeds; the deprecated `TickQuiesced` with a timer of our own; or a constant `crypto/rand.Reader` | The constant. It changes no product code, and equal timeouts are the harder case |
| Order of maps | Sort at each use; or keep slices | Slices of groups, held commit notices, outgoing messages and term queries |
| `veclog recover` | Model it; or give its sequence an interface | An interface of seven operations, so that the real plan and order run |

The type became `Group` (31 methods), `stateMachine` (22), `leader` (18), `election` and `messenger`. `leader` exists only while the
replica serves, so no state of one leadership reaches the next.

## What it found

| Effect | Cause | Fix |
|---|---|---|
| **Acknowledged rows lost after one failure** (3 of 20,000 schedules) | A leader sends an entry, syncs it, counts itself and one follower, and acknowledges. Its next message, with the new sync counter, is held for 20 to 40 ms. If its disk loses that sync, the disk check passes. It restarted quickly and won the vote of the follower that lacked the entry | See below |
| **Acknowledged rows unreachable** (1 of 30,000) | After a start without volumes, a peer's record of any other store counted as proof that the successor held replicas. A peer that had left the node's groups still had the record of an earlier disk, and two real disks were quarantined | Only a record of the successor counts |
| A new collection never gets a quorum (4 of 20,000) | A reinstated disk that had not yet stored its initial voter refused to create it, although its successor could not have | It creates the voters of collections that were placed before the successor's registration |
| No leader while the previous one is lost (1 of 1,000,000) | The leader failed after it had committed a removal. Only the removed replica knew of the commit, and it had the longest log. It did not campaign, and refused the vote that the others still needed | Pre-votes carry the sender's last applied entry. A replica that stores it commits it, once its election has stalled for 2 s |
| **Two leaderships in one term** (1 of 280,000) | With asynchronous storage, Raft sends vote requests before the new term is durable. A candidate with a stalled disk won on the others' votes, sent entries, crashed, and won the same term with a shorter log. A follower's late acknowledgement then counted for another entry | Vote requests wait for the sync, which adds one sync to an election |
| Two voters instead of three for a while (1 of 30,000) | A leader removed a voter as lost, on a probe response from before its disk's reinstatement, and with that voter's own acknowledgement. It needed a second lost disk to matter | Not changed. The simulation now counts a repair as unfinished while a node has an outdated view of a disk |

Options for the first:

| Option | Assessment |
|---|---|
| Acknowledge only after a peer has the leader's counter | On paper, another round trip for every write |
| Quarantine a disk if a follower has more entries of its term | That is also the state after an ordinary crash |
| A restarted leader abstains for a fixed time | It delays every restart of a whole cluster, and is only probably safe |
| Skip the voters that the failure detector reports unavailable | A live peer reports a one-way partition until its own probe reconnects, so the one that matters could be skipped |
| **It votes only for the longest log of all voters, for up to 2 s** | Pre-votes already carry the logs' ends, so it needs no message and costs nothing if all voters answer. With one voter down, that election takes 2 s longer |

The first version of the commit hint compared it with a copy of the commit index that is 0 after a restart. Each pre-vote then interrupted
the receiver's campaign, and 4% of the schedules never elected a leader. It was not merged.
The second compared the hint with the storage, and a review found that [unsafe](upgrade-check.md#review-of-the-five-log-fixes).

## Errors of the simulation itself

- Detaching a volume before the node's first start made the temporary disk the registered one. Its removal was then a real loss of a majority.
- A pause that was extended reordered the deferred messages of one connection. 150,000 schedules passed before one hung on it.

## Mutations

All 24 were detected. The two bugs of the code review took 5 schedules (no reinstatement) and 57 (`recover` ignores nodes that have returned).
Sixteen took at most 476 and run in CI. The others took 314 to 54,160. "Replica deleted on one voter's word" passed 30,000 schedules,
until half of the deletions were followed by the loss of a disk.

## The long run

A million schedules took 2 CPU hours, 22 minutes on at most 8 cores of a shared machine: 11.1 million faults, 54.6 million acknowledgements and
27.5 million confirmed heads. One failed, with the missing leader above, and passes with its fix. 1,826 ended early at an undetectable old disk.
The slowest convergence took 22 s; the slow cases that were examined were repeated recoveries and backlogs of conditional writes on six keys.
That run preceded zone-local reads, ordered recovery, and the schedules with a producer's close or a long pause.

Another 280,000 schedules included those. One failed, with the two leaderships above. Its fix changes the timing of every election, so that seed does not verify it.

## Cost of the split

Non-test lines under `lognode` rose from 10,674 to 11,496. In three alternating 8 s runs of `veclog bench peak` on a shared, overloaded machine, the log nodes
used 3.41, 3.64 and 1.70 cores before and 2.77, 3.19 and 1.48 after. That shows no regression, and is too noisy to show a gain.

## Not covered

`logclient`, the gateway and the coordinator are modeled, not run. No run has a request ID's claim, a second collection
or a drop. A round is atomic, so the races between a round and a head read on another goroutine remain
the job of the race detector and the multi-process tests.

## After the last fixes

400,000 schedules passed at b79466b, which has every fix above.
