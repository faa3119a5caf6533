# Garbage collection truncated a mapped segment

**Found by** an independent test of storage (model-run).

**Symptom.** With the directory store and the query cache on overlayfs, as in a container, a query node died of SIGBUS when a view outlived the grace period.

**Cause.** The store freed a deleted file [in steps](../production-disk.md#discards) if it got a write lease, which we took as proof that nothing maps the file.
Overlayfs grants the lease despite a mapping whose descriptor is closed.

**Fix.** The store only unlinks objects. A list of file systems with reliable leases would be one more assumption, and no lease covers a reader on another machine. Only WAL files, which nothing maps, are still freed in steps.
The query cache truncates no file: it unlinks one before it downloads it again.

**Test.** `TestDeleteDoesNotTruncateTheFile` observes the file through an `O_PATH` descriptor, which a lease misses too, so it needs no mount.

**Cost.** On a volume that is mounted with `discard` and shared with a WAL, an object's blocks are discarded at once. Not measured again: the earlier figures for the slowest sync were 11, 16 and 17 ms without steps, and 3, 40 and 6 ms with them.
