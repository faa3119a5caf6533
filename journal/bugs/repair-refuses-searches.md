# Moves of query replicas refuse searches

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A repair, a drain or a new query node loads shards on both nodes of a mirror pair at once. That refused up to 17% of the searches for 30 s, at about 35% CPU use. Lower `--max-moves-per-node`.

**Cause,** by reading. `planQueryReplicas` starts all moves at once, whatever the load, on both nodes of a pair and on a sole survivor. The loads bypass the query node's scheduler. With `--max-moves-per-node 1`, one run had no failure. The figures precede the [lower priority of term builds](../build-priority.md).

**Test.** `TestMovesLeaveEachShardAReplicaThatLoadsNothing`, expected to fail. It checks the planned moves, because the refusals need millions of rows.
