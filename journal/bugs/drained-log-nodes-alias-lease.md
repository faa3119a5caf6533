# Drained log nodes renewed a partitioned gateway's alias lease

**Found by** an independent test of the core (model-run), and by our search for [the same mistake](drained-gateway-fence.md). Two drained log nodes and a gateway lost the meta nodes. A switch succeeded, and the gateway kept using the former target.

**Cause.** The switch asked the log nodes of the new catalog, which no longer listed the two. The gateway asked those of its old one.

**Fix.** Our first version kept a drained log node's record while some gateway had no lease. That failed when the log nodes' leases ended first. Now a gateway does not ask a drained log node without a lease,
and the coordinator deletes such a record only once every gateway has stopped or has confirmed that it sees this state.

**Test.** `TestAliasSwitchWaitsForDrainedNodesThatMayStillRun/log` failed before the fix, and with the first version.

**Cost.** While a gateway is unreachable, a killed log node stays registered after its drain until [all other log nodes have answered once](replaced-nodes-block-aliases.md).
