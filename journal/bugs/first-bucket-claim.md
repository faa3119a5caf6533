# Flush nodes raced to claim a new bucket

**Found by** our scale-out runs ([scale-out](../scale-out.md)).

**Symptom.** At the first start on SeaweedFS, several flush nodes waited 10 s for the conditional PUT of `cluster.json`.

**Cause.** All of them wrote that key at once.

**Fix.** Until a bucket is registered, a node takes a lock in etcd that expires after 3 s. The others wait for the registration. The conditional writes still decide.

**Test.** `TestOneFlushNodeWritesTheIdentityOfANewBucket`.

**Cost.** A node that fails during its claim delays the next one by 3 s.
