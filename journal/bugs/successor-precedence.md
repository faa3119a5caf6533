# Other followers delayed the return of a zone's leaderships

**Found by** our own runs of `TestStability`, scenario `zone cut`, [over 20 seeds](../pause-recovery.md#result). **Improved, but [still open](stability-open-cases.md).**

**Symptom.** The lag exceeded 150 ms more than 50 s after a cut of 7 s. In seed 9, two nodes led six groups instead of four for 45 s, on full links.

**Cause.** Each peer's queue put preferred leaders first, but a node's queues share one replay rate. An ordinary follower of one peer took the rate from the successor of another, although only the successor relieves the node.

**Fix.** A successor that waits for the pacer now precedes other followers, as those precede subscribers.

| Variant | Failing seeds of 1 to 20 | Of 21 to 60 |
|---|---|---|
| Before | 3 | 13 |
| **Successors first** | 1 | 5 |
| A rate floor of a third of the commit rate instead of a quarter | 2 | |
| Both | 0 | 2 |
| A floor of half | 2, with lags of over 1 s | |
| 1 MiB in flight per follower instead of 4 | 1 | |
| That, and successors first | 0 | |

The higher floor was not kept: it passes the first 20 seeds without removing the fault, and a slightly higher one breaks the bound of 1 s. The smaller flight is below what a leader may propose, so a follower could fail to gain on the head.
In the one remaining seed that was traced, the leaderships return after 22 s, and the other followers' catch-up keeps the lag near 160 ms until the run ends.

**Cost.** Other followers regain their redundancy after the successors. Nothing was measured on a cluster.

**Test.** `TestSuccessorPrecedesOtherFollowers`.
