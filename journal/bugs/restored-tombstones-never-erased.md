# Restored tombstones were never erased once their retention was removed

**Found by** an independent model-run test, which undropped a collection, and removed its retention while the flush node restarted. The deleted key stayed until the next write.

**Cause.** Removing a retention schedules a purge only for a shard with ages, and the first manifest of a copy has none.

**Fix.** The owner gives such a manifest an age of zero. That covers restores, undrops and `recover`.

**Test.** `TestCopiedShardDropsItsTombstonesOnceTheRetentionIsRemoved`.

**Cost.** A restored shard without a retention scans its keys once, after the purge delay.
