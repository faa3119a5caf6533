# Open: pages across a change of the index or the placement

**Found by** a review of [result pages](result-pages.md) (model-run). Tests now reproduce each case, as expected failures:

| Change between two requests, without a write | Test |
|---|---|
| Shards move | `TestPagesRepeatNoHitAcrossAMoveOfShards` |
| Every replica loses its lists | `TestPagesRepeatNoHitAcrossALossOfLists` |
| The calibration changes | `TestPagesRepeatNoHitAcrossACalibration` |
| An extension settles | `TestSettlingOfAnExtensionChangesNoResult` |

**Cause.** A later page recomputes the earlier ones, and each of these changes alters which neighbors a search misses.

**Why it is open.** Two clients, one with a first page from before the change and one from after it, send the same request for the second. No answer suits both
unless their first pages were equal. A node without lists can only rank exactly, so with `offset` alone every first page would have to be exact.

| Option | Verdict |
|---|---|
| A cursor with the keys already returned | It covers all four cases, but is a new API, and does nothing for `offset`. Not built |
| One shard plans every search | It covers only moves, and a 256th of the rows is too poor a sample. Not built |
| An extension serves only once it has settled | Mirrors would still switch at different times, and a new topic would stay slow for longer. Not built |
