# BM25 used the lengths of superseded rows

**Found by** an independent model-run test.

**Symptom.** After an overwrite had shortened 20,000 titles, two hits had the wrong order, also 70 s after the last write.

**Cause.** Above 16,384 indexed rows, the mean length was that of live and superseded rows together. We had guessed that it changes a ranking little. A gateway keeps statistics until the next write.

**Fix.** A node tests about 32,768 live rows, which is exact up to that many. It scales each file's exact sum of lengths by the live share of the words in the file's sample. The mean of the sample itself
would vary with a few very long rows, even if nothing were superseded. An exact sum for each shard, cached on the node, would put a pass over all rows into some searches.

**Cost.** The mean took 3.8-5.3 ms of one node with 200,000 rows, instead of 11-14 µs. A gateway therefore caches it apart from the words, and one search renews it before it expires.
Until feature version 6 the sample has 1,024 rows, because earlier gateways ask for the mean with each uncached word.

**Tests.** `TestWordCountOmitsTheLengthsOfSupersededRows` and `TestOneSearchRenewsTheStatisticsBeforeTheyExpire`.
