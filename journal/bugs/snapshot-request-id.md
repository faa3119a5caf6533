# Snapshots refused a valid request ID

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** `CreateSnapshot` refused a `request_id` of 512 bytes, the documented limit.

**Cause.** Snapshots, restores and undrops applied the limit of backup fingerprints, 256 bytes.

**Fix.** They use the limit of writes.

**Test.** `TestSnapshotsAcceptTheLongestRequestID`.
