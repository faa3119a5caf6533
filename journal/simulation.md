# Simulating sealing, compaction and handoff

## Problem

The dangerous interleavings need several rare events at once, such as a deposed owner whose delete lands after
its successor's commit. Real processes give a few hundred handoffs a second, and a failure cannot be replayed.

## Design

| Option | Verdict |
|---|---|
| `testing/synctest` around the real nodes | Fake time, but goroutine order stays random |
| Run each flush action as one atomic step | Replayable, but nothing could happen between a collector's listing and its deletes |
| An event loop, with each action as an `iter.Pull` coroutine that suspends at every request | Chosen. The real blocking code runs unchanged |

The goroutine shells of both nodes, the log and etcd are outside it; multi-process tests cover those. Runs are
short and many (about 100 handoffs each), because a view check replays the whole log.

## Results

At commit `35ea311`, seeds 1 to 97,920 gave 10,011,201 handoffs, 8,272,638 commits and 41,896,045 view checks
with no violation, in 748 s on 8 threads of a shared, loaded machine. That is 1,700 handoffs a second per thread,
well below the tens of thousands intended: in an early profile the flush side and the restore check took most
of the time, and the query side about a fifth. All 24 rare branches were reached, the rarest (a seal renamed
after a corrupt conflict) 7,545 times. That commit precedes quantized codes and seal re-encoding.

All 15 injected bugs were detected, each within the first 25 seeds: 7 in the query replica, 8 in flushing,
compaction and garbage collection.

## What it found

- **A real bug, seed 339.** A deposed owner met a flipped bit while verifying a conflicting seal, and uploaded its
  rows under an epoch name. Its successor committed a shorter seal. Restore took the leftover as proof that rows
  were missing, and refused a healthy bucket. It now ignores outputs of epochs before the manifest copy's.
- **A wrong parameter, seed 6.** "Segments are never merged": with 100 ms requests and a 2 KiB key table, one merge of
  44 segments outlasted the idle phase. Latency is now drawn per seed, and is under 1 ms once healed.
- **A wrong check, seed 305.** It forbade a second upload under an epoch name, but a renamed seal is legitimately
  retried. The check now requires that a name always denotes the same rows.
