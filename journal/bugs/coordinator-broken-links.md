# A coordinator without links to the log nodes kept its role

**Found by** an independent test of the core (model-run), in random faults. One meta node lost its links to two log nodes, which kept their leases through the others. Creates failed and a drain did not end while that lasted, and the status blamed the log nodes. d25c06e does the same.

**Cause.** The role depended only on a lease, and the coordinator calls log and query nodes directly.

**Fix.** Meta nodes report the log and query nodes that do not answer them, so the status names those links. From feature version 4, a coordinator that misses more nodes than a working peer in three consecutive checks hands the role to it.
A plain resignation was rejected on paper: beside a node that no meta node reaches, the role would rotate, and each new coordinator restarts the delay before a repair.
Our first version counted such a link as a fault of the meta node, and an independent test (model-run) saw "the metadata continues on 0 of 3 meta nodes" while all worked. It is now a problem of its own.

**Test.** `TestCollectionIsCreatedWhileTheCoordinatorReachesNoLogQuorum` failed before the fix.

**Cost.** The coordinator pings each log and query node every second. A create waits several seconds for the handover, and still fails if no meta node reaches enough log nodes.
