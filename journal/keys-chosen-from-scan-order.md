# Keys chosen from the scan order slow a shard

**Found by** a review of the journal (model-run).

**Symptom.** A writer that keeps only keys that are adjacent in a scan makes their probe sequences as long as their number.

**Cause.** Scans follow the order of the key index, whose home slot is monotonic in the hash. The secret hides the hash, but not that order.

**Fix.** Open, and not attempted. A fix needs an ordered index with a bounded worst case, or a scan order that is independent of the table.

**Test.** `TestKeysAdjacentInScanOrderHaveShortProbeSequences`, an expected failure.
