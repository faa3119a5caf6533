# A recovery kept nothing of a WAL without its identity file

**Found by.** A code review (model-run). A test confirmed both parts.

**Symptom.** A quarantined WAL yielded no entry if its identity file was lost, and none of a group whose snapshot frame was corrupt.

**Cause.** Only the identity file held the salt of the frame headers. Only a snapshot record maps a group's key to its collection.

**Fix.** XXH64 of 24 bytes is a bijection of its seed, so each header determines the salt. The salvage takes the first on which two headers agree, and follows frames from the start of a file so that no payload can supply one.

**The second part is open.** Entries hold shard indexes and positions, but no collection. Matching them to a checkpoint could give one collection another's rows. A fix needs a WAL format that repeats the mapping, which we did not attempt.

**Tests.** `TestSalvageWithoutTheIdentityFile`. `TestSalvageWithoutTheSnapshotFrame` is expected to fail.

**Cost.** None while the identity file is intact.
