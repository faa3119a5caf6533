# An interrupted snapshot delayed erasure by two minutes

**Found by** an independent test of operator tools (model-run), which interrupted `veclog snapshot create` during the write of its document. No segment of the collection was collected for 2 minutes, and no command showed the cause.

**Cause.** The incomplete record stops garbage collection, and only its expiry, which is meant for a crashed node, removed it.

**Fix.** A call or schedule that ends with an error deletes its record, in a transaction that spares a completed one. After a crash, or while the meta nodes are unavailable, the record still lasts 2 minutes.

**Test.** `TestCanceledSnapshotLeavesNoRecordThatStopsErasure` failed before the fix.

**Cost.** A flush node that stops during a snapshot without meta nodes takes up to 2 s longer.
