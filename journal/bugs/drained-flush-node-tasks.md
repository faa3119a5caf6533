# A drained flush node kept the drops, schedules and restores

**Found by** a reading of the code in an independent test (model-run).

**Symptom.** After its drain, the first flush node by name still ran all expiries, drops and scheduled snapshots, and its part of each restore. No row was at risk, because another node continues once it stops. But a drain did not take that work from a node with an undetected fault.

**Cause.** The tasks were divided among all usable nodes.

**Fix.** From feature version 4 they omit draining nodes, unless no other is usable. Earlier nodes count those, so a mixed cluster might have left the first rank empty.
A gateway's calls still go to any usable node, because they are [hedged](flush-node-hangs-object-transfer.md).

**Test.** `TestDrainedNodeGetsTasksOnlyIfNoOtherIsUsable`.

**Cost.** None.
