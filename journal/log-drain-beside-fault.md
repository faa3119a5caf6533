# A drain waits beside a broken link or a hung disk

**Found by** an independent test of the core (model-run). With four log nodes, the drain of a healthy one had not ended after 40 s beside another's hung disk (one run) or a broken link between two others (two runs). Calls continued.

**Wrong guess.** The lead blamed the placement, which considers neither fault. With four nodes it has no choice, because every group must move to the other three.

**A hung disk.** The target cannot catch up, so the drained node keeps its vote. That is intended: removing it would leave two working copies. `TestDrainWaitsForTheHungDiskOfItsTarget` shows the wait, and its end with the fault.
From the code, a move is redirected only away from a dead node, so the drain would also wait where a fifth node could take the replica. That has not been run.

**A broken link.** Open. A leader adds only a node that it reaches, and keeps its leadership although another voter reaches all of them. The move ends once the link works, and the group keeps three voters meanwhile.
A fix would transfer the leadership to that voter, and keep the preferred leader from taking it back until the move has ended. It was not attempted, because it changes leader election to remove a wait that loses nothing.

**Test.** `TestDrainEndsBesideABrokenLinkBetweenLeaderAndTarget` is expected to fail. The move stalls in all of its 100 seeds.
