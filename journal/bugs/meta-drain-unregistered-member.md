# A meta node that died before its registration could not be drained

**Found by** a reading of the drain (model-run). The node stayed an etcd voter, and `veclog drain` reported it as unknown.

**Cause.** A meta node registers only after its promotion, and the drain took the role from that record.

**Fix.** A name without a record counts as a meta node if etcd has a member of that name.

**Test.** `TestMetaNodeThatDiedBeforeItsRegistrationCanBeDrained` failed before the fix.
