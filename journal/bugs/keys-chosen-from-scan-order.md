# Keys chosen from the scan order slowed a shard

**Found by** a review of the journal (model-run).

**Symptom.** A writer that kept only keys that were adjacent in a scan made their probe sequences as long as their number: 9,957 slots for 10,000 keys.

**Cause.** Scans follow the order of the key index, whose home slot is monotonic in the hash. The secret hides the hash, but not that order.

**Fix.** A partition of the index becomes a list of sorted blocks once an insert or a resize probes over 2,048 slots. That keeps the scan order, which cursors of earlier releases need, and takes a binary search for each key. It becomes a table again when it shrinks.

**Option not taken.** An overflow list beside the table would leave deletions linear, because they shift a whole cluster.

**Tests.** `TestKeysAdjacentInScanOrderHaveShortProbeSequences` and `TestIndexOfClusteredHashesEqualsAMap`.

**Cost.** Such a partition takes up to 36 bytes per key instead of 17. `BenchmarkApplyOneRowRecord` took 1,639, 1,706 and 1,631 ns, against 1,584, 1,578 and 1,773 ns, in alternating runs on a loaded machine.
