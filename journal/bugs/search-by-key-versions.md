# A search by key mixed two versions of its row

**Found by** an independent test of clients (model-run). While a row's vector was being replaced, about 30% of the exact searches by its key returned another row first.

**Cause.** The gateway read the vector from one view, and searched a later one.

**Fix.** The request names the key. The node of its shard reports whether the searched view has that vector, and otherwise the gateway starts again.
A second read after the search was rejected: comparing vectors misses a change and its reversal, and comparing versions starves beside updates of attributes.

**Tests.** `TestSearchByKeyReportsOnlyAChangedVectorOrADelete`, `TestSearchByKeyStartsAgainIfItsVectorIsOutdated`. The original case now has 0 of 1,047.

**Cost.** One key lookup. A search whose row got a new vector during every attempt timed out, until [a later fix](search-by-hot-key-never-ends.md). An older query node makes no check.
