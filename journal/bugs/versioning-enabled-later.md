# Rows stayed in a bucket that had just become versioned

**Found by** an independent test of assumptions about other software (model-run).

**Symptom.** A segment that was deleted just after versioning was enabled got only a delete marker. Its version kept a deleted row, without a warning.

**Cause.** The status "unversioned" was cached for a minute, and no listing returns such a key again.

**Fix.** `Delete` reads the response's `x-amz-delete-marker`. After an unexpected marker it erases the versions, with retries, or logs a warning with the key.

**Rejected.** Reading the status before each deletion. That doubles the requests and still has a race.

**Test.** `TestDeleteLeavesNoVersionJustAfterVersioningIsEnabled`.

**Cost.** No further request on an unversioned bucket. A crash between the first marker and the erasure still leaves that version.
