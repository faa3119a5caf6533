# An unsealed row kept another shard's deleted rows in the WAL

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** With a `seal_interval` of a week, a row that was sealed and deleted stayed in the WAL past the 13 hours.

**Cause.** A group truncates only a prefix of its log. An earlier unsealed row of another shard kept the sealed one, and each erasure copied it forward.

**Fix.** A replica that has kept a sealed row that way for 25 minutes, or for one to two minutes after its start, requests seals of the group's other shards. It then truncates without waiting for more bytes.

Our first version repeated the requests until the truncation, which waits for `--retention-time`. An independent test (model-run) counted 48 seals of 16 shards after one restart. They now end once the entries are flushed.

**Cost.** The shards of such a group can be sealed every 25 minutes, whatever their `seal_interval`.

**Test.** `TestUnsealedRowDelaysNoErasureOfAnotherShard` checks the request and the truncation's deadline. The tester's script passes.
