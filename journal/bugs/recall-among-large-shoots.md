# Too many searches miss their neighbors among large shoots

**Found by** an independent test (model-run) on generated rows that are all in shoots of 1 to 2,048 near-duplicates, or in video clips. 140,000 rows then have only about 450 distinct centers.

**Symptom.** The mean recall is above 0.95, but more than 1% of the searches find under half of their neighbors, because all ten are in one shoot that is missed as a whole.

| Rows | Query | Below 0.5 | Release 362a797c |
|---|---|---|---|
| Shoots, 64 dimensions, `cosine` | Near a stored row | 0.1-0.3% of 1,000 | 0.3-0.4% |
| The same | Of a new shoot | 1.5-2.1% of 1,000, and 2-4% of 300 | 3.2-3.9% |
| The same | With a filter that excludes its own shoot | 2.0-2.3% of 300 | Not run |
| Shoots of unequal norms, 64 dimensions, `l2` | Of a new shoot | 2.3-3.7% of 300 | Not run |
| Clips, 8 dimensions, `dot` | Near a stored row | 0.3-2.3% of 300 | 2.9%, with remoter queries |

Each range is one cluster before and after deletes. In the same test, clips of 64 dimensions stayed below 1%, and so did every cell of `bench recall` on text embeddings.

**Cause.** The missed rows were far from the centroid of their list, which therefore ranked late. [Searches now scan the lists with such outliers](../index-outliers.md).
A `target_recall` of 0.999 had found the nearest row of all 40 such searches that were repeated, and the calibration on stored rows ended at its lowest offset, -1.25, so the calibration was suspected first.
A wide shoot fills all of a row's first 12 lists, so 53% of the rows held out almost none of their near-duplicates. But a minimum radius of 0.12 for that did not raise the offset.

`TestFewQueriesMissTheirNeighborsAmongLargeShoots` now has 0.2% of such searches.

## Under `dot`, the mean recall fails too

With lognormal norms (a deviation of 1) at 48 dimensions, a few long shoots hold the neighbors of most queries. Most of the missed ones were in the last quarter of the rows, which followed the training and the calibration.
In four runs on one query node, the worst kind of search had a recall of 0.85 to 0.96 within a minute of that load, and release 362a797c had 0.89 to 0.93. `measured_recall` showed 0.93 in a run with 0.86 to 0.90.
The calibration was again at -1.25 where it was logged. Whether the gateway's effort levels restore the target later was not measured.

`TestRecallHoldsUnderDotAmongLaterShootsOfUnequalNorms` had a recall of 0.87. The cause was the same, and it now has 0.995.
