# A seal of an abandoned history replaced newly acknowledged rows

**Found by** an independent model-run test, after `declare-lost` beside an old log disk, and after a return of all volumes beside the live store. The cluster acknowledged and flushed 150 rows, and 100 of them disappeared.

**Cause.** The next owner adopted a seal that ended past the log's head, and discarded as many new records as the seal had rows.

**Fix.** An owner commits a stored seal only if the log delivers the same rows, by a sum of their hashes. A log that differs, or ends before the seal, is a conflict: the shard is not sealed, writes are refused, and the status names `veclog recover`.
That command now keeps both histories. It copies the rows of the store, and appends the log's other rows as later writes. Naming the seal's last Raft entry would [not have been enough](../history-identity.md#options-that-we-rejected).

**Cost.** An adopted seal is read twice.

**Tests.** `TestSealOfAnotherLogIsNotAdopted`, `TestUploadDoesNotCommitTheSealOfAnotherLog`, `TestRecoveryFromOldVolumesKeepsFlushedAndLaterRows`, and the rollback phase of the simulation.
