# Pages differed beside a paused query node

**Found by** the test suite, at a load average of about 130 on 32 cores. In `TestPagesAreTheSameWhileANodeOfAGroupOfThreeIsPaused`, a few adjacent pages of 160 changed after the pause,
without a write or a move. 48 more runs, 24 at a time, passed.

**Cause.** A node's result depends on all shards of its call, and the gateway could split a mirror set among calls in two ways:

- If it suspected every replica of a set, each shard went to its own first replica. A pause of the remaining mirror forces this on real nodes, and fits the failure: one node was paused, and the other late.
- A node that had waited 100 ms for a lagging shard answered the others.

**Fix.** All shards of a set go to one node. If the responses still split a set, the search starts again, with calls that cover all their shards or none.

Refusing partial responses from the start would need a timeout too, because mirrors can lag on different shards. That timeout would also pass while a shard is
unavailable on every replica, so it starts only when the replicas together have covered the set.

The second round also carries the positions of the first round's responses. A view that has applied one is as fresh as that response was, so a mirror that has all rows answers for the whole set, even if it cannot confirm its shards.
Without that, such mirrors cost 1 s and then gave a split result. An older node ignores the positions.

**Tests.** The test above now pauses each remaining mirror, and failed in both runs without the fix. `TestIndexSearchUsesNoResponseForAPartOfAMirrorSet` forces both causes.
`TestIndexSearchCombinesMirrorsThatLagOnDifferentShards` again requires an answer without a delay. `TestIndexSearchCombinesMirrorsThatLackDifferentWrites` bounds the delay if no mirror has all rows.
`TestStaleViewQualifiesOnlyWithTheFreshPosition` covers the query node. No test on real nodes makes two mirrors stale on different shards.

**Cost.** A search that met a lagging shard can run twice. While no replica has all writes of a set, it takes 1 s longer, or half its remaining timeout, and then uses the split.
Only a [page token](pages-across-index-changes.md) keeps such pages apart.

**A later run.** Before these fixes, one page of 54,415 had changed beside single pauses, and was not traced. After them, none of 12,668 changed on three query nodes beside 63 pauses and 6 kills. 1,188 of those pages had a `contains` filter that needs prefiltering.
That run is too short to exclude the earlier rate.

**One unexplained failure.** At a load average of about 300 on 32 cores, `TestPagesRepeatNoHitWhileNodesOfAGroupOfThreeArePaused` once found that two pages lacked a hit of a separate search with `target_recall` 0.5. No hit was repeated, and the gateway had not changed the effort. Eight further runs passed.
The split above would explain it, but that was not traced.
