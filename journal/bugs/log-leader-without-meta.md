# A log node keeps leading without meta nodes

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A log node that loses only its links to the meta nodes keeps leading. It refuses inserts at its backlog limit, and its drain never ends. Stop the node.

**Cause,** by reading. A leader learns checkpoints and placements only from its own watch of the metadata, and only it changes its group's members. No transfer of a leadership considers the lost lease.

**Tests.** `TestInsertsContinueWhileTheLogLeaderReachesNoMetaNode`, `TestDrainEndsWhileTheLogLeaderReachesNoMetaNode`, expected to fail.
