# A repeated export erased the versions of an earlier one

**Found by** an independent test of the store's assumptions (model-run), against a mock.

**Symptom.** A versioned bucket kept a deleted, complete export as noncurrent versions. Repeating an interrupted export to that prefix erased them permanently.

**Cause.** Export deleted the unfinished files with the cluster store's `Delete`, which removes every version for the sake of erasure.

**Fix.** `S3Bucket.Delete`, the deletion in users' buckets, names no version.

**Test.** `TestDeleteKeepsVersionsOfUserFiles`.

**Cost.** The parts of an unfinished export, and one empty heartbeat object for each second of any export, stay as noncurrent versions until a lifecycle rule expires them.
