# A search by a frequently rewritten key repeated until its deadline

**Found by** an independent model-run test. One key got a new vector about 100 times a second, and the gateway's messages were delayed by 100 ms. 12 of 15 searches by that key failed after 10 s.

**Cause.** The gateway reads the vector, searches, and [starts again](search-by-key-versions.md) if the searched view has another. Any write within one round trip caused that.

**Fix.** From the second attempt on, the shard of the key answers first, with the vector that the row has when the search arrives, and returns it. The other shards then get that vector.
A conflict now needs a write while the search waits on that one node. This needs feature version 6.

The original case now answers all 5 searches in 0.6 to 0.8 s, beside 583 writes/s.

The first version asked that shard for the content of all candidates. An independent test showed that 11 to 14 of 150 searches with 5,000 candidates of 15 KB then exceeded the response limit. It now does so only if the merge selects a row without content.

**Cost.** The first attempt is unchanged. A later one takes one more round trip and no shared plan, and the recall meter does not sample it.

**Limit.** A search still repeats while its row changes faster than it passes the queue of an overloaded query node.

**Tests.** `TestSearchByAFrequentlyRewrittenKeyUsesTheVectorOfItsShard`, `TestSearchWithTheStoredVectorIgnoresAnOutdatedOne`, `TestSearchesByARewrittenKeyUseOneOfItsVectors`, `TestSearchByARewrittenKeyReadsOnlyTheContentOfItsHits`.
