# A recovery kept nothing of a WAL without its identity file

**Found by.** A code review (model-run). A test confirmed both parts.

**Symptom.** A quarantined WAL yielded no entry if its identity file was lost, and none of a group whose snapshot frame was corrupt.

**Cause.** Only the identity file held the salt of the frame headers. Only a snapshot record maps a group's key to its collection.

**Fix.** XXH64 of 24 bytes is a bijection of its seed, so each header determines the salt. The salvage takes the first on which two headers agree, and follows frames from the start of a file so that no payload can supply one.

From feature version 4, a record with the group's ID precedes its entries in every frame. Without the snapshot, a shard's rows count if they begin at position 1, or are committed and continue its checkpoint.

**Rejected.** Matching entries to a checkpoint could give one collection another's rows. An outdated truncate record would name the group in the existing format, but earlier releases take it for the snapshot once the real one's file is released.
Writing the ID once after each snapshot needs knowledge of frame boundaries, and misses copied entries.

**Tests.** `TestSalvageWithoutTheIdentityFile`, `TestSalvageWithoutTheSnapshotFrame` and, with real nodes, `TestRecoverIncludesANodeThatReturnsWithAQuarantinedWAL`. Each failed without its fix.

**Cost.** About 14 bytes for each group in each append. Entries that were written before feature version 4 still need their snapshot.
