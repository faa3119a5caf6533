# One of five meta nodes waits for two dead peers

**Found by** an independent test of the core (model-run). Two of five meta nodes were dead, and a third restarted. No flush succeeded until `--lost-meta-endpoints` named one of the two. d25c06e started after 6 s, [without knowing](meta-disk-rollback.md) whether its disk was old.

**Cause.** Only groups of up to three voters record absences. The restarted node may have committed changes with the two silent ones.

**Not fixed, and not attempted.** Five voters could record absences too, if a start then awaited every other peer. Readmission would need a new rule, because today's awaits all other voters, including a second dead one. Draining a dead node avoids the wait.

**Test.** `TestOneOfFiveMetaNodesRestartsBesideTwoLongDeadPeers` is expected to fail.
