# Restoring a store restarted the erasure deadline

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** With `--purge-delay 40s`, a deleted row left the new store after 72 s.

**Cause.** The restore took the newest checkpoint record's time as that of the oldest unpurged write.

**Fix.** It keeps the statistics of the shard's manifest copy. If those give no time for unpurged positions, the purge is due at once.

**Tests.** `TestRestoredStoreContinuesTheErasureDeadline`.

**Cost.** Such a shard is purged directly after the restore, and until then `veclog_flush_oldest_delete_age_seconds` counts from 1970.
