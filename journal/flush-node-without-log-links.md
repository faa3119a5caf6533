# A flush node that reached no log node kept its shards

**Found by.** An independent test of the backup fixes (model-run). d25c06e has it too.

**Symptom.** While one of two flush nodes reached no log node, flush calls, snapshots and backups failed, and an undrop was incomplete after 75 s.

**Cause.** The node kept its lease, and only a failed storage probe took shards and snapshot work from a live node.

**Fix.** A flush node pings the live log nodes every second. After five rounds without an answer it sets `log_unreachable` in its record, from feature version 4 on. The coordinator, the gateways and the snapshot tasks then use other flush nodes, if any is usable. In one run each, the four commands completed within 15 s with refused connections, and within 21 s with hanging ones.

**Test.** `TestFlushNodeWithoutLogLinksLosesItsShards`.

**Cost.** One ping per second for each pair of a flush node and a log node.

**Still open.** Any log node's answer counts, even if that node is itself cut off from every leader: `TestFlushNodeThatReachesOnlyAnIsolatedLogNodeLosesItsShards` is expected to fail.
So is `TestFlushNodeWhoseUploadsHangOnlyForSegmentKeysLosesItsShards`, because the [probe](upload-probe.md) uploads no segment.
