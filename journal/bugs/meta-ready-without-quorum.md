# A meta node without a quorum was ready

**Found by** an independent test of the log and meta nodes (model-run). With the other two killed or paused, `/readyz` still passed after 15 s.

**Cause.** Readiness was cleared only during a rejoin.

**Fix.** Each `/readyz` request makes a linearizable read through the local member, with a timeout of 1 s. Checking for a leader's ID would pass on a member that has stopped applying entries.

**Test.** `TestMetaNodeWithoutAQuorumIsNotReady` failed before the fix.

**Cost.** A meta node can be unready during an election.
