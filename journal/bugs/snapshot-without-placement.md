# A snapshot of a new collection was empty

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** A flush node stopped receiving metadata between a collection's creation and its placement. A snapshot, and a backup, of 1,000 acknowledged rows succeeded with none.

**Cause.** The seal requests were built from the cached placement. Without one there were none, which counted as success.

**Fix.** A placement that does not cover every shard is an error, and the attempt is repeated.

**Tests.** `TestSealRequestsCoverEveryUnsealedShard`. It tests a function that the fix extracted, so only the tester's script was run on both builds.

**Cost.** None.
