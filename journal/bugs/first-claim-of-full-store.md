# A first start on a full store skipped the check of `If-None-Match`

**Found by** a model-run review of the code, and reproduced with an injected fault.

**Symptom.** If the quota ran out between `cluster.json` and the probe, the flush node registered the bucket. A server that ignores `If-None-Match` was then used until the next start of a flush node.

**Cause.** The probe passed on every [full store](full-store.md), so that a flush node can start and free it.

**Fix.** It passes only if the bucket is already registered, which every release does after the probe. An unregistered bucket holds nothing that a flush node could free.

**Test.** `TestFirstClaimOfAFullStoreWaitsForTheProbe` failed before the fix.

**Cost.** Such a first start waits until the store has space.
