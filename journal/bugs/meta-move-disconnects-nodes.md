# Moving the only meta node disconnected the running nodes

**Found by** an independent test of the log and meta nodes (model-run). The old meta node was drained as soon as the new one was ready, and other nodes never found the new one.

**Cause.** Nodes discover members at their next probe, and the drain did not wait for that. Discovery also had a fixed timeout of 250 ms, which a slow link never met.

**Fix.** Each node's record lists the meta endpoints that it knows, and the drain waits until every live node knows a remaining voter. Faster discovery alone would have left a race. The timeout now adds the duration of the preceding probe.

**Test.** `TestNodesFollowAMoveOfTheOnlyMetaNode` failed before the fix.

**Cost.** Such a drain waits for the nodes' next probe and lease renewal. It does not wait for a node without a lease, or of an earlier release.

The drain cannot wait for a node without a lease, which may be dead. If that one knows no remaining meta node, it needs a restart with a current endpoint.
