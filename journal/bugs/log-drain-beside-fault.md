# A drain waits beside a broken link or a hung disk

**Found by** an independent test of the core (model-run). With four log nodes, the drain of a healthy one had not ended after 40 s beside another's hung disk (one run) or a broken link between two others (two runs). Calls continued.

**Wrong guess.** The lead blamed the placement, which considers neither fault. With four nodes it has no choice, because every group must move to the other three.

**A hung disk.** The target cannot catch up, so the drained node keeps its vote. That is intended: removing it would leave two working copies. `TestDrainWaitsForTheHungDiskOfItsTarget` shows the wait, and its end with the fault.
From the code, a move is redirected only away from a dead node, so the drain would also wait where a fifth node could take the replica. That has not been run.

**A broken link.** Fixed. A leader adds only a node that it reaches, and kept its leadership although another voter reached all of them. A repair stalled in the same way.

**Fix.** After 3 s the leader names the target in its probes, and each peer answers whether it reaches that node. The leader transfers the group to a voter that does. The same probes keep that voter from returning the group until the target votes.
Transferring without the question was rejected on paper: beside a dead target, the leadership would rotate for as long as the move lasts.

**Cost.** Two transfers for each such move. Afterwards the new replica lags until the link works, as any follower behind a broken link does. A leader of d25c06e still waits, and so does a move whose target only the drained node reaches.

**Tests.** `TestDrainEndsBesideABrokenLinkBetweenLeaderAndTarget` stalled in all of its 100 seeds without the fix. `TestLogNodeIsDrainedBesideABrokenLink` runs on real processes, where the drain had not ended after 9 minutes. `TestDeadTargetCausesNoTransfer` guards the other case.
