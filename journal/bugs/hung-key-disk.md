# A flush node's hung data directory stopped its seals

**Found by** an independent test of the core (model-run), with `fsfreeze`.

**Symptom.** A flush timed out after 60 s, while the node kept 8 of 16 shards.

**Cause.** Each seal also writes a key file, a mere cache, without a timeout.

**Fix.** A call to a key file fails after 5 s, and further calls fail at once until it returns. Sealing and compaction already work without the cache. Files are closed in the background.

Hung calls cannot use up the 2,048 threads that they share with a directory store: only the 64 uploads and the few compaction jobs make them, and none starts once one is overdue.

**Test.** `TestSealsContinueWhileTheKeyDiskHangs`.

**Cost.** One more copy of the keys. Not measured.
