# A meta node waited for a drained or long-dead peer

**Found by** an independent test of the fixes to meta nodes and fences (model-run). It was a regression from [the wait for witnesses](meta-disk-rollback.md). A restarted meta node never turned ready
if its only peer had just been drained, or if it was upgraded from d25c06e while one peer was dead.

**Cause.** `member.json` follows the membership only every 200 ms, so it still listed the drained peer. And d25c06e records no absent peers.

**Fix.** A start ignores the peers whose removal is in etcd's database. Writing the file at shutdown would not have covered a kill.
At the first start after an upgrade, peers that are serving and complete a quorum confirm the disk.

**Tests.** `TestMetaNodeDoesNotWaitForARemovedPeer` and `TestMetaNodesAreUpgradedBesideALongDeadPeer` failed before the fix.

**Cost.** A disk that an earlier release wrote last is protected little better than in that release: a serving peer that was partitioned while the other two committed changes confirms an old copy of it.
An upgrade that stops all meta nodes at once still waits for a dead one, because no peer is serving. Drain it first.
