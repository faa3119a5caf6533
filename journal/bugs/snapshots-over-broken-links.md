# One broken link stopped snapshots, drops and flush calls

**Found by.** An independent test of backups (model-run), on d25c06e. Independent tests of the core and of the operator's tools (model-run) found the other triggers.

**Symptom.** With the link between two flush nodes cut, snapshots and backups failed, an undrop hung, and all scheduled snapshots expired. With a gateway's link cut, a flush call waited for the seal interval. A delay of 1.2 s to the log nodes stopped drops.

**Cause.** Each seal request needed a direct connection to the shard's owner, even for a sealed shard. The heads had a fixed timeout of 1 s.

**Fix.** Sealed shards are skipped. If a live owner answers no ping, the request also goes through a log node's relay. Waiting for the periodic seal would not do, because the interval can be an hour. A gateway forwards a snapshot call to a flush node that answers its ping. The heads use the attempt's timeout. A failing schedule is named in the status.

The first version relayed every call that took 500 ms. In a storage stall, each pending flush call would then have opened a tunnel per second.

**Tests.** `TestSnapshotsCrossABrokenLink`, `TestStatusNamesAScheduleThatCreatesNoSnapshot`. The slow link was checked only with the tester's script.

**Cost.** A read of the manifests per snapshot, and a ping per forwarded call. Log nodes of d25c06e relay only to log nodes.
