# A backup was silent about a collection that was being undropped

**Found by** an independent test's reading of the code (model-run), and reproduced with hung uploads.

**Symptom.** During a long `undrop --as`, a backup had the collection under neither name.

**Cause.** Neither name is live then, and a backup includes no drop. That keeps its promise, but the operator had no sign of it.

**Change.** The report names each unfinished undrop and restore. Waiting for them would delay the backup of all other collections by hours. Copying the drop would start again when the undrop deletes it, and store the rows twice.

**Test.** `TestBackupNamesACollectionThatIsBeingUndropped`.
