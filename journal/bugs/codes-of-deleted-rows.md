# The codes of a few deleted rows stayed in a query node's memory

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** The list entry of one deleted row among 1,000 was never removed.

**Cause.** A sweep started only at 2% of dead entries.

**Fix.** A sweep is also due one hour after the first dead entry. Query nodes did not know a shorter `--purge-delay`, so the flush owner of shard 0 now stores one in the index's metadata.

**Test.** `TestEntryOfASingleDeletedRowIsErased`, and `TestListsEraseADeletedRowAfterThePurgeDelay` on real nodes.

**Cost.** At most one more sweep an hour, or a `--purge-delay`, for each collection.
