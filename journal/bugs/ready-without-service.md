# Nodes that serve nothing pass `/readyz`

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A gateway that reaches no log or query node passes `/readyz`. So does a query node that reaches no log node, so a rolling restart can stop the last fresh replica. Check `veclog status` before each restart.

**Cause,** by reading. `monitorIsolation` changes only the gateway's gRPC health. `checkShardsLoaded` accepts a stale shard without a known lag after 5 s. That rule is meant for an outage of the log, and ignores whether other replicas are fresh.

**Tests.** `TestGatewayThatReachesNoLogOrQueryNodeIsNotReady`, `TestQueryNodeWithOnlyStaleShardsIsNotReadyBesideAFreshReplica`, expected to fail.
