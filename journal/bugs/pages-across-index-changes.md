# Pages across a change of the index or the placement

**Found by** a review of [result pages](../result-pages.md) (model-run). Pages repeated or skipped hits after each of these changes, without a write:

| Change between two requests | Test |
|---|---|
| Shards move | `TestPagesRepeatNoHitAcrossAMoveOfShards` |
| Every replica loses its lists | `TestPagesRepeatNoHitAcrossALossOfLists` |
| The calibration changes | `TestPagesRepeatNoHitAcrossACalibration` |
| An extension settles | `TestSettlingOfAnExtensionChangesNoResult` |

**Cause.** A later page recomputes the earlier ones, and each of these changes alters which neighbors a search misses.

**Fix.** Each response has a [token](../../docs/formats/page-token.md) with the hashes of all hits so far. With it, the gateway runs one ordinary search for `offset + top_k` hits, and returns the best that the token lacks.
That needs no agreement between the searches, so it also holds across writes, retraining, mixed releases and split mirror sets. Query nodes are unchanged.
`offset` stays required, so a caller whose token is empty, as during an upgrade, still gets the next page and not the first.

The first three tests assert this on real nodes, and `TestPagesWithATokenRepeatAndSkipNoHitWhicheverRowsASearchMisses` for arbitrary misses.

An independent test (model-run) found that a returned row which then changed its group displaced two hits, so the page was short and looked like the last.
A returned row now counts for its present group: `TestPageIsFullAfterReturnedRowsChangeTheirGroups`.
One that has left the hits still counts for the group in which the caller saw it, as documented, and the page stays full: `TestReturnedRowThatLeavesTheHitsCountsForItsFormerGroup`.

**Cost.** A response grows by 14 characters and 11 for each hit so far, or 22 with groups, and the gateway computes a SHA-256 for each. Not timed. A later page needs one stage instead of several.

## Why `offset` alone cannot be fixed

Two callers, one with a first page from before the change and one from after it, send the same request for the second. If a hit is on only one of their first pages, the second
page repeats it for one caller or withholds it from the other. So all first pages must be equal. A node without lists can only rank exactly, and a retraining changes every list,
so every first page would have to be exact. The four tests keep that case as expected failures.

Moves alone could be covered by a result that is independent of the placement. Only a single shard is always on one node, so it would have to plan every search.
That was built for ungrouped searches, and measured with `veclog bench production --dimension 64 --preload-rows 1000000 --rows-per-s 0 --probes-per-s 0 --searches-per-s 100 --duration 10s`,
in three alternating runs on a loaded machine:

| Planned by | Search p50, ms | Query cores, with the recall meter's initial burst | Recall |
|---|---|---|---|
| A mirror set | 3.2, 4.9, 3.0 | 0.79, 0.55, 0.82 | 0.974-0.977 |
| One shard | 11.8, 13.2, 8.2 | 1.77, 1.85, 1.82 | 0.998-1.000 |

A 256th of the rows is too poor a sample: its best hit is far beyond the merged top 10. The added 10 ms of CPU time would be 30 cores at 3,000 searches/s, so it was removed. Grouped searches take no plan, and would need a call for each shard.

## Each trigger, for pages by `offset` alone

Release d25c06e promised equal results across sealing, compaction and restarts for the same rows, codebook and answering nodes. Its pages excepted changed rows, codebook, calibration or placement, and lost lists.
The docs had since widened that list to a "state of the index". They have the earlier wording again.

| Trigger | Promised? | Outcome |
|---|---|---|
| Shards move | Excepted | Failed attempt: one shard plans every search, above |
| Every replica loses its lists | Excepted | No fix is possible: every first page would have to be exact |
| A new calibration, codebook or extension | Excepted | No fix is possible, by the same argument, unless the index never changes |
| An extension settles, or a node restarts meanwhile | Yes, if the adoption counts as the change of the codebook | Failed attempt, below |
| Mirrors of d25c06e and of this release | Yes | Fixed for ordinary searches, below |
| The upgrade to feature version 4 completes | Yes | No fix is possible: the [recall fixes](recall-mixed-density.md) change which neighbors a search misses, and must start at some moment. An earlier page has no token. `TestPagesRepeatNoHitAcrossTheCompletionOfAnUpgrade` is an expected failure |
| Mirrors cannot confirm the freshness of different shards | Yes | [Fixed](pages-beside-a-paused-node.md) |
| Mirrors lack writes of different shards for over 1 s | Yes, if those writes preceded the first page | No node has the rows that the stopping rules must see together. Failing would break the promise that one replica of each shard suffices, and a result that is independent of the division is the failed attempt above. `TestPagesRepeatNoHitWhileEveryMirrorLacksAWrite` is an expected failure, with fake query nodes |

**Restarts.** An independent test (model-run) saw such pages change after one of four rolling restarts on three query nodes. In nine repetitions that recorded the placement, pages changed in the three in which a shard
had moved, over half a minute after the last query node's restart, and in no other.

**Settling.** The attempt was to add every moved row to the extension before that serves. In the model of `TestSettlingOfAnExtensionChangesNoResult`, 88 of 300 results differ from the settled ones at the adoption, and 40 still do after
that step, because the rows' earlier entries remain. None differs once those are removed, but the previous codebook needs them while it serves. So only a copy of the lists gives equal results. That was the [first design](../index-extensions.md#extending-in-place): it took 103 s
at 360 million rows, where an extension is promised within seconds.

**Releases.** A plan of this release [extends to the next match](plan-near-duplicates.md), which a mirror of d25c06e does not. That now starts with feature version 4. On three query nodes that were upgraded in turn, 26, 51 and 79 of 500 pages
differed from those of d25c06e before, and none does now. `TestPlanOfFeatureVersion3EndsAtARow` covers it. Until the upgrade ends, near-duplicates keep the recall of d25c06e.
Results still differ before an index's first calibration, and where d25c06e [falls back to an exact scan](pages-signature-columns.md), which its own mirrors do not agree on either.
