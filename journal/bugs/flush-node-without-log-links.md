# A flush node that reached no log node kept its shards

**Found by.** An independent test of the backup fixes (model-run). d25c06e has it too.

**Symptom.** While one of two flush nodes reached no log node, flush calls, snapshots and backups failed, and an undrop was incomplete after 75 s.

**Cause.** The node kept its lease, and only a failed storage probe took shards and snapshot work from a live node.

**Fix.** A flush node pings the live log nodes every second, and a silent one also through those that answer. From feature version 4 on, its record counts the nodes that have missed five rounds.
The coordinator, the gateways and the snapshot tasks use the flush nodes with the lowest count, so a log node that none reaches moves nothing.

**Failed attempt.** At first any log node's answer sufficed, because that node relays calls. It may itself be cut off from every leader.

**Tests.** `TestFlushNodeWithoutLogLinksLosesItsShards`, `TestFlushNodeThatReachesOnlyAnIsolatedLogNodeLosesItsShards`.

**Cost.** One ping per second for each pair of a flush node and a log node, and a tunnel per second and relay beside a broken link.
