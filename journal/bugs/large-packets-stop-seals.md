# A node that loses only large packets stops seals

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A flush node or an etcd leader that loses only large packets, as with a wrong MTU, keeps its work, so seals and flushes stop. Stop that node.

**Cause,** by reading. A flush node's small lease renewals succeed, and `shardHealth.recordResult` ignores failed commits. etcd sends heartbeats on another stream than appends, so no follower campaigns for 20 to 40 s or more, and readiness only reads.

**Test.** None yet.
