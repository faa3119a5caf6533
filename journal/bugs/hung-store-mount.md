# A hung mount of the store blocked flush and query nodes

**Found by** an independent test of storage (model-run).

**Symptom.** A flush node whose mount hung counted no failure and kept its shards. A query node stopped following the placement, so a new collection was not served.

**Cause.** The directory store blocked in system calls whatever their context, so no timeout or cancellation took effect. The spool of an S3 upload had the same mistake.

**Fix.** A node makes these calls on another goroutine and stops waiting when the context ends. The goroutine shares no buffer with its caller, and an upload's producer stays on the caller's goroutine, behind a pipe. At most 2,048 calls run at once, because each hung one holds a thread.
A canceled upload gets 1 s to end. Abandoning it at once would let objects appear after the cleanup of a dropped collection, on healthy disks too.

**Test.** `TestReadOfAHungFileEndsWithItsContext`, `TestUploadAndListingOnAHungMountEndWithTheirContext`.

**Cost.** One more copy of each uploaded byte, and of each byte read from a directory store, which no longer uses `copy_file_range`. Not measured.
