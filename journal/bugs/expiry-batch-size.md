# Large schemas stopped every expiry

**Found by.** An independent test of assumptions about libraries (model-run), on d25c06e.

**Symptom.** After 26 drops of collections with 256 long declarations, no snapshot or drop in the cluster expired.

**Cause.** One transaction started the timers of 32 records of any size. Each holds its schema, and etcd accepts 1.5 MiB.

**Fix.** A batch ends at 512 KiB. The other batches of snapshots only delete keys.

**Tests.** `TestSnapshotsWithLargeSchemasExpire`.

**Cost.** More transactions for large schemas.
