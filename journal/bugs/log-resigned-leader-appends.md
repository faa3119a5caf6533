# A resigned leader's queued appends prevented the election

**Found by** our own runs of `TestStability`, scenario `slow link with lost packets`, in which seed 101 [lagged by 1.4 s](stability-open-cases.md).

**Wrong guess.** The trace seemed to show a late resignation, but it records the arrival of the notice. The node had resigned 0.6 s after the onset, and its link held the notice for another 0.8 s.

**Cause.** One follower had lost the node's probes, and so dropped its appends. The other knew of the resignation from a probe and campaigned, but each append that was still queued made it a follower again.
Its log was the longer one, so the first could not win.

**Fix.** A follower of a resigned leader that receives another voter's pre-vote ends the term itself, as the notice would. It cannot do so on the probe alone, because a resigned node keeps the groups that have no successor.

| Longest findable lag, seeds 1 to 120, simulated | Median | Seed 101 | Worst |
|---|---|---|---|
| Before | 595 ms | 1,393 ms | 1,393 ms |
| After | 567 ms | 561 ms | 1,054 ms |

36 seeds improved by over 50 ms, and five got worse by as much. One of those is the new worst, which took 908 ms before and has [another cause](stability-open-cases.md).

**Cost.** A resigned node that reaches only one follower can lose a group to that follower without a pre-vote. Nothing was measured on a cluster.

**Test.** `TestQueuedAppendsOfAResignedLeaderDelayNoElection` runs that seed.
