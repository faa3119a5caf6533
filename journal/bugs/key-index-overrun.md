# Deletes could not end a key index overrun

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** Past 1.25 times the budget, a collection stayed unreadable until memory or nodes were added.

**Cause.** The paused replica applied no deletes. Its rebuild from their seal was refused because of the replica's own memory.

**Fix.** A rebuild discards such a replica before it checks the limit.

**Test.** `TestSealedDeletesEndAKeyIndexOverrun`, on a query node with a fake log, with the deletes sealed and compacted.

**Cost.** The paused shard gives no stale reads from then until it is rebuilt.
