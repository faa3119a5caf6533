# A query node with a hung disk kept its reads

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If a query node's disk hangs, exact searches and gets time out beside a healthy replica. Stop the node, whose `/readyz` reports the disk.

**Cause,** by reading. Reads block in page faults, but the node stays fresh and answers `replicaHealth.sendProbe`, which reads no shard. The gateway therefore keeps its routes, and hedges only 5% of the reads.

**Test.** `TestReadsAvoidAQueryNodeWithAHungDisk`, expected to fail.
