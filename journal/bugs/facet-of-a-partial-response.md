# A facet of 40 values was refused as invalid during a fault

**Found by** `TestMarketplaceUnderFaults`, in one of about 7,000 counts of its long runs. No release has the bug, and no count was wrong.

**Symptom.** While one of two query nodes was rebuilt, a count failed with the non-retryable `the most frequent values of "category" cannot be determined from 16776300 bytes of them`.

**Cause.** A call for all shards asked for only `facet_limit` values, in both rounds, because a sole response needs no more. But a node can omit a stale shard,
which another call then reads. The merge of two such short summaries is rarely certain.

**Fix.** The last round always asks for further values. `TestFacetIsExactIfTheNodeOfAllShardsOmitsSome` fails without that.
Searches and ordered scans also size a call by its shards, but a partial response has more than its share there.
