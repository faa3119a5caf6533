# A small conditional write gets a 400 if its stored rows exceed 64 MiB

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** An update or a conditional write gets a 400 if its stored or resulting rows exceed 64 MiB in one shard, however small the request. Send at most 2,000 rows in each.

**Cause,** by reading. `computeWrites` divides the read between shards, never within one. `computeWrite` also limits one shard's resulting rows to 64 MiB, because they commit together.

**Test.** `TestSmallWriteOfLargeStoredRowsIsAccepted`, expected to fail. Its fake query node applies the real one's response limit.
