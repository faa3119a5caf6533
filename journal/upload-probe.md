# A small probe passed while every seal failed

**Found by** an independent test of assumptions about other software (model-run).

**Symptom.** One flush node's link lost requests above 1,400 bytes. It kept its shards, and flush calls timed out.

**Cause.** The probe was a 26-byte PUT of an existing key, and status 412 counted as success. It tested no read either.

**Open; the fix was undone.** After a failed seal, a node counted as without storage until it had stored a probe of that size. That caused [a permanent outage](upload-probe-never-passes.md) and [stopped expiry](full-store-stops-expiry.md) in plain use. Only the read probe remains.

**Rejected.** Judging by real seals alone. A node without shards has none, so it would never get shards back, or would get them back while still broken.

**Test.** `TestStorageProbeFailsIfOnlySmallUploadsSucceed` (expected failure), `TestStorageProbeFailsWithoutReads`.

**Other routes, also open.** Even with that probe, an independent test of the storage fixes (model-run) saw a node keep its shards, and erasure stop, if it could not write below `collections/`, if only its compactions were refused, or if its spool disk hung during a compaction, which has no timeout. The last shows in neither status nor metrics, and has no test.
