# A restore of a drop's snapshot deleted the drop

**Found by** an independent test of backups and recovery (model-run). d25c06e has it.

**Symptom.** After `restore --snapshot drop-ID --as inspection` and a purge of that copy, the undrop failed, and the rows were gone.

**Cause.** `PublishRestore` deleted every source that was a drop, whichever call had begun the copy.

**Fix.** It deletes the drop only if all requests of the copy were undrops.

**Test.** `TestOnlyAnUndropDeletesItsDrop`.
