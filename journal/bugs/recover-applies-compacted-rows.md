# A recovery from old disks undid flushed deletes and overwrites

**Found by** an independent model-run test of [the earlier fixes](../history-identity.md). Meta and log disks were copied with 100 unflushed rows, which were then deleted or overwritten, flushed and compacted. The disks returned, and no client wrote. After `veclog recover`, 50 deleted rows were back, and 50 had their first revision.

**Cause.** The command took every row after the last equal one as a new write, also where compaction had left nothing to compare it with.

**Fix.** The return of the disks restarts every replica, so the new writes begin with a new term. The rows of a term count as old if the term has the committed checkpoint or a row that equals the store's, and as new if it has one that differs.
If neither or both hold for rows that compaction has dropped, the command fails with their positions, until `--ambiguous-rows` says `skip` or `write`.

We did not store the log's branch IDs in the manifest, which would decide more cases. The seals after the last manifest copy, and all data below feature version 6, would still need this rule.

**Cost.** A frozen record has its term. The refusal comes after the fence, because only a frozen log can be read, so the collection stays unavailable until the command is repeated.

**Limits.** One choice covers all ambiguous rows of all shards, although they can be from both sides. A term counts as old if a client has repeated an equal write at the same position in it, and none of its other rows can be compared.
It counts as new if its only comparable row is an uncommitted one that the store's history had replaced.

**Test.** `TestCopyAppliesOnlyRowsOfAnotherHistory`.
