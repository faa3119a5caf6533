# Pages across a change of the index or the placement

**Found by** a review of [result pages](result-pages.md) (model-run). Pages repeated or skipped hits after each of these changes, without a write:

| Change between two requests | Test |
|---|---|
| Shards move | `TestPagesRepeatNoHitAcrossAMoveOfShards` |
| Every replica loses its lists | `TestPagesRepeatNoHitAcrossALossOfLists` |
| The calibration changes | `TestPagesRepeatNoHitAcrossACalibration` |
| An extension settles | `TestSettlingOfAnExtensionChangesNoResult` |

**Cause.** A later page recomputes the earlier ones, and each of these changes alters which neighbors a search misses.

**Fix.** Each response has a [token](../docs/formats/page-token.md) with the hashes of all hits so far. With it, the gateway runs one ordinary search for `offset + top_k` hits, and returns the best that the token lacks.
That needs no agreement between the searches, so it also holds across writes, retraining, mixed releases and split mirror sets. Query nodes are unchanged.
`offset` stays required, so a caller whose token is empty, as during an upgrade, still gets the next page and not the first.

The first three tests assert this on real nodes, and `TestPagesWithATokenRepeatAndSkipNoHitWhicheverRowsASearchMisses` for arbitrary misses.

An independent test (model-run) found that a returned row which then changed its group displaced two hits, so the page was short and looked like the last.
A returned row now counts for its present group: `TestPageIsFullAfterReturnedRowsChangeTheirGroups`.

**Cost.** A response grows by 14 characters and 11 for each hit so far, or 22 with groups, and the gateway computes a SHA-256 for each. Not timed. A later page needs one stage instead of several.

## Why `offset` alone cannot be fixed

Two callers, one with a first page from before the change and one from after it, send the same request for the second. If a hit is on only one of their first pages, the second
page repeats it for one caller or withholds it from the other. So all first pages must be equal. A node without lists can only rank exactly, and a retraining changes every list,
so every first page would have to be exact. The four tests keep that case as expected failures.
A mirror of an earlier release also misses other neighbors: with one of three, pages repeated hits in 2 of 112 queries.

Moves alone could be covered by a result that is independent of the placement. Only a single shard is always on one node, so it would have to plan every search.
That was built for ungrouped searches, and measured with `veclog bench production --dimension 64 --preload-rows 1000000 --rows-per-s 0 --probes-per-s 0 --searches-per-s 100 --duration 10s`,
in three alternating runs on a loaded machine:

| Planned by | Search p50, ms | Query cores, with the recall meter's initial burst | Recall |
|---|---|---|---|
| A mirror set | 3.2, 4.9, 3.0 | 0.79, 0.55, 0.82 | 0.974-0.977 |
| One shard | 11.8, 13.2, 8.2 | 1.77, 1.85, 1.82 | 0.998-1.000 |

A 256th of the rows is too poor a sample: its best hit is far beyond the merged top 10. The added 10 ms of CPU time would be 30 cores at 3,000 searches/s, so it was removed. Grouped searches take no plan, and would need a call for each shard.
