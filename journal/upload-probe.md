# A small probe passed while every seal failed

**Found by** an independent test of assumptions about other software (model-run).

**Symptom.** One flush node's link lost requests above 1,400 bytes. It kept its shards, and flush calls timed out.

**Cause.** The probe was a 26-byte PUT of an existing key, and status 412 counted as success. It tested no read either.

**Fix.** After a failed seal, the node counts as without storage until a seal or a probe object of that size is stored. The probe also reads.

**Rejected.** Judging by real seals alone. A node without shards has none, so it would never get shards back, or would get them back while still broken.

**Test.** `TestUploadProbeHasTheSizeOfTheFailedSeal`, `TestStorageProbeFailsWithoutReads`, `TestFlushNodeThatWritesOnlySmallObjectsLosesItsShardsUntilItRecovers`.

**Cost.** At most one more upload at a time for each node, only while its seals fail and small requests succeed.
