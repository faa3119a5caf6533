# The status blamed a flush node for a log leader's broken links

**Found by** an independent test of the log's fixes (model-run), once, and then repeated on real processes.

**Symptom.** While one log node reached no meta node, the status said that a healthy flush node did not seal, and that its rows did not reach the object store.

**Cause.** A shard's leader reports whether its checkpoint is overdue, and learns of checkpoints from the meta nodes.

**Fix.** The status names that leader, and says that its shards refuse inserts once its backlog is full. A flush node with a fault of its own is still named first.

**Test.** `TestSingleProblems/leader that learns of no seal` failed without the fix, and the real cluster now reports only the log node.
