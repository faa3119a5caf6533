# Deleted rows stayed in the WAL after a start

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** A restarted log node without writes never erased its WAL. One that had been down for two days recorded an erasure, but kept a row that was sealed just before its stop.

**Cause.** The reclaimer waited for the first write, so that it could not raise the sync counter before the disk check. And an overdue pass ran within 0.4 s of the start, before the groups truncated their logs, so it copied the row forward.

**Fix.** The node allows reclamation once its disk is verified. An overdue pass is followed by another 3 to 4 minutes after the start, and only that one is recorded.

**Test.** `TestIdleNodeReplacesOverdueFilesAfterItsStart`, `TestEntryThatIsTruncatedSoonAfterALateStartIsErased`.

**Cost.** After about 12 hours of downtime, the live log is copied three times instead of once. A group that cannot truncate within 3 minutes of the start waits for the regular passes.
