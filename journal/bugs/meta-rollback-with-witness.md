# A slightly old meta disk erased a change although its witness was up

**Found by** an independent test of the core (model-run). A and B committed a snapshot while C was down. All were killed, and B returned with a disk from 20 ms earlier. In 7 of 13 runs the snapshot was gone.

**Cause.** Sync counters are announced every 200 ms, after the acknowledgement, so B passed its check and could elect a leader with C.

**Fix.** A starting member compares the ends of the voters' logs. Those that are behind start in the order of their names while they are a minority, and the rest wait for a quorum.
Comparing with the witness's commit index was rejected on paper: etcd does not sync it, and it does not say whether B or C lost the entry.

**Tests.** `TestMetaNodesElectNoLeaderWithoutTheLongestLog` failed before the fix. `TestStartedVotersFormOnlyQuorumsWithTheLatestLog` checks that some quorum always starts.

**Cost.** A restarted node that is behind waits while the two others cannot reach each other. A peer of an earlier release reports no log end.
