# A meta node with a hung disk was ready and healthy

**Found by** an independent test of assumptions (model-run), which froze one meta node's file system. Status named no problem and `/readyz` passed, so stopping the next meta node lost the quorum.

**Cause.** The node reported only whether etcd knows a leader, and a blocked Raft loop keeps its last one.

**Fix.** The node syncs a small file every 2 s. A write that fails or takes 2 s appears in the status and fails `/readyz`. Observing etcd's own writes would show nothing in an idle cluster.

**Test.** `TestMetaNodeWithAHungDiskIsReportedAndNotReady` failed before the fix. It hangs only the probe's write; the frozen file system was checked by repeating the original test.

**Cost.** One synced write every 2 s on each meta node.
