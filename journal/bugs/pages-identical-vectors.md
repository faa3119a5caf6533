# Pages among many identical vectors

**Found by** a review of [result pages](../result-pages.md) (model-run), and documented as an exception until a test reproduced it.

**Cause.** A search considers the first 1,024 copies of a vector among all shards of its call. In a group of three, two sets may or may not share a call.

**Fix.** A node reports that it has omitted copies. If that call had several sets, the gateway starts again with one call for each set.
Keeping the lowest keys would read every copy, and a limit for each shard would multiply the rescored rows.
The first attempt had no effect, because the search stream copies each response field by name.

**Test.** `TestPagesOfIdenticalVectorsAreTheSameWhicheverNodesAnswer`.

**The same for near-duplicates.** Two sets in one call could exceed the limit of 32,768 candidates and become an exact scan, where each alone used the lists.
Such a call is now repeated in the same way: `TestNoSetBecomesExactBecauseItSharesACall`. Only the method was seen to differ, not the hits.

**Cost.** In a group of three, such a search can run twice. Not timed.
