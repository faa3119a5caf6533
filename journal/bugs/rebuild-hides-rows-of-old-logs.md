# A rebuild of the metadata hid the rows that old log disks had acknowledged

**Found by** an independent model-run test of [the earlier fixes](../history-identity.md). Meta and log disks returned from copies, and the store had a later catalog. The flush node exited and named `declare-lost`, while the gateways acknowledged 150 rows. After that command, 100 of them were gone.

**Cause.** The rebuild took the store's checkpoint, and compared no row with the log. The log had assigned the positions before that checkpoint again, so no node read them, and the log was truncated.

**Fix.** A manifest whose checkpoint a rebuild has raised is marked `is_log_unverified`, and log nodes do not truncate through it. Its next owner first compares all rows that the log still holds with the segments.
If they are equal, it commits the manifest without the mark. Otherwise it reports a conflict, so writes are refused, and `veclog recover` compares from the log's first record and keeps both histories.

| Rejected option | Reason |
|---|---|
| Compare in `declare-lost` | A restarted log node opens no replica without a meta quorum |
| Keep the old checkpoint | The empty meta disk has none, and compaction has replaced its segments |
| Let the flush node stay up and refuse writes | Rows are acknowledged before it starts, and the rebuild would still hide those |

**Cost.** After a rebuild, a shard is sealed and compacted only once its log has a quorum, and its retained records and the segments at their positions have been read. A corrupt one of those segments stops the shard's seals until it is repaired. We did not time the comparison.
The manifest and the end of a truncated subscription each have a new field.

**Limits.** The mark needs feature version 6. A difference goes unnoticed if the log's row at the checkpoint is a delete, and compaction has dropped every stored row that would differ.
Until the recovery, reads lack the hidden rows.

**Test.** `TestRebuildBesideOldLogsKeepsTheirLaterRows`.
