# An exhausted S3 quota was not a full store

**Found by** a model-run review of [the fix for directories](full-store.md), and reproduced against a mock.

**Symptom.** The refused upload was no "full" error, and failed the flush node's probe. By the code, a purge then deletes nothing, no flush node starts, and none expires snapshots.

**Cause.** Only `ENOSPC` and `EDQUOT` counted. A server can also check its quota before it finds that the probe's key exists.

**Fix.** Status 507 and error codes that end in `QuotaExceeded` count too. A full store passes the probe that decides whether a flush node is usable. The status still reports the failing writes.

**Test.** `TestExhaustedS3QuotaIsAFullStoreThatPassesTheProbe`. No real server with a quota has run.

**Cost.** None. A bucket has no reserve for metadata.
