# The codes of a few deleted rows stayed in a query node's memory

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** The list entry of one deleted row among 1,000 was never removed.

**Cause.** A sweep started only at 2% of dead entries.

**Fix.** A sweep is also due one hour after the first dead entry. A `--purge-delay` below that is still missed, because query nodes do not know it.

**Test.** `TestEntryOfASingleDeletedRowIsErased`, with an expected failure for the short delay.

**Cost.** At most one more sweep an hour for each collection.
