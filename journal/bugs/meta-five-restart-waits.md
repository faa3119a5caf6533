# One of five meta nodes waited for two dead peers

**Found by** an independent test of the core (model-run). Two of five meta nodes were dead, and a third restarted. No flush succeeded until `--lost-meta-endpoints` named one of the two. d25c06e started after 6 s, [without knowing](meta-disk-rollback.md) whether its disk was old.

**Cause.** Only groups of up to three voters recorded absences. We had assumed that an exclusion is useless in a larger one, where an absent peer can complete a quorum through a third voter.

**Fix.** That third voter is then the leader, and has the entry. So every group records absences, and a start beside too many silent peers awaits all that are not absent. A returned peer is readmitted once too few voters lack the later counter to be all that an old copy awaits.

**Tests.** `TestOneOfFiveMetaNodesRestartsBesideTwoLongDeadPeers` failed before the fix. `TestOneOfFiveMetaNodesAwaitsEveryPeerThatIsNotAbsent` checks the remaining wait, and `TestOneOfFiveMetaNodesIsReadmittedOnlyWithTwoWitnesses` fails if one witness suffices.

**Cost.** Five voters now have the window of three: if one is absent and two others fail before or within about 0.5 s after its return, the quorum waits for one of those two. d25c06e served.
