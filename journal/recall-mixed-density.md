# Recall of remote queries, and before the first calibration

**Found by** an independent test of searches (model-run): 0.915-0.928 at a target of 0.95 among clusters of mixed density, in one run of 100 queries. The [calibration's measurements](index-calibration.md) had shown the other two cases.

## Remote queries

**Cause.** The first guess was the rescoring rule, because half of the misses remained when most lists were scanned. Classifying them showed that 222 of 305 were in unscanned lists.
A query far from every cluster first meets the lists of a dense one, whose samples barely vary, and so stops before a wide list with nearer rows. Only filtered searches of an unknown topic had extra effort for remote hits.

Cells have the recall and the lists of 300 queries, on 90,011 rows of 64 dimensions in 100 clusters with deviations from 0.001 to 2.

| Rule | Negated rows, L2 | Cosine | Own cluster filtered out, L2 | Cosine | Unseen topic of the generator |
|---|---|---|---|---|---|
| Before | 0.940, 76 | 0.935, 154 | 0.943, 135 | 0.939, 197 | 0.992, 325 |
| The fourth moment of the estimates' errors in rescoring | 0.941, 76 | 0.936, 154 | | | 0.992, 325 |
| The samples' deviation scaled by the radius of the next lists | 0.950, 99 | 0.938, 160 | 0.956, 167 | 0.939, 201 | 0.992, 325 |
| The filtered searches' effort for all searches | 0.971, 457 | 0.969, 850 | | | 0.999, 918 |
| **Half of it, only if the last hit is about as far as the centroid** | 0.963, 189 | 0.964, 421 | | | 0.992, 325 |
| **More effort if a filter's last hit is over four times as far** | | | 0.958, 207 | 0.953, 385 | |

**Fix.** The last two rules. They apply from feature version 4 on, so that the mirrors agree during an upgrade. The calibration omits them, so no search gets less effort than before. `dot` met the target without them.

**Tests.** `TestRecallHoldsForRemoteQueriesAmongClustersOfMixedDensity`, `TestFewQueriesOfAnotherDistributionMissTheirNearDuplicates`.

**Cost.** Such queries scan 1.5 to 2.7 times the lists. Held-out queries of the generator, with and without filters, were unchanged; a filter for a tenth of 100 clusters scanned 14% more.

## Keywords, and the time before a calibration

The first index of a collection used a difficulty of 0 until it was calibrated. It now uses the highest, 2: `TestSearchesAssumeTheHardestDataUntilTheFirstCalibration`.

850,000 rows were derived from the embeddings (all-MiniLM-L6-v2) of 50,000 Debian package descriptions, and searched as three sets with a plan. Cells have the recall of 2,000 queries, the share below 0.5, and the lists.

| Rule | Held-out descriptions | Keywords |
|---|---|---|
| Not calibrated, a difficulty of 0 | 0.976, 1.55%, 123 | 0.941, 4.30%, 393 |
| Not calibrated, a difficulty of 2, with the two rules above | 0.995, 0.25%, 491 | 0.993, 0.30%, 2,223 |
| Calibrated (1.4), before | 0.992, 0.45%, 317 | 0.984, 1.10%, 1,352 |
| With the two rules above | 0.992, 0.45%, 333 | 0.987, 0.85%, 1,597 |
| **Also half the difficulty in place of a lower novelty** | 0.995, 0.25%, 444 | 0.994, 0.20%, 2,074 |

The limit is 1% below 0.5. The last rule costs collections of near-duplicates 40% more lists for an unfiltered search, and others nothing, because their difficulty is negative.
The set of 2 million rows on which 1.8% of the keywords were below 0.5 was not rebuilt.

## Open: remote queries under L2 at 32 dimensions

**Found by** an independent test of the rules above (model-run), on a real cluster with 2 query nodes: 160,000 rows in 120 clusters with deviations from 0.001 to 2, calibrated to a difficulty of -1.9.

| Recall of 500 queries, standard error up to 0.011 | With the rules | d25c06e |
|---|---|---|
| Held out | 0.990 | 0.990 |
| Negated row | 0.931 | 0.857 |
| Center of an unseen cluster | 0.930 | 0.854 |
| Own cluster filtered out | 0.939 | 0.911 |

Another seed gave 0.895 for negated rows. Cosine reached at least 0.977, and 64 dimensions at least 0.949.

**Cause, not confirmed.** The calibration on stored rows gives a negative difficulty, which also lowers the effort of remote queries unless their novelty is positive. Four sets of 90,011 rows in one process fit that guess:

| Dimensions | Difficulty | Recall of 500 negated rows |
|---|---|---|
| 32 (the test's set) | -2.0 | 0.929 |
| 32, other centers | -1.5 | 0.947 |
| 24 | -1.3 | 0.931 |
| 16 | 0.7 | 0.962 |

No fix was tried, because there was no time to measure its recall and cost. The next attempt should ignore a negative difficulty for a query whose last hit is remote.

**Test.** `TestRecallHoldsForRemoteQueriesAt32Dimensions` is an expected failure.
