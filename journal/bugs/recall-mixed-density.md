# Recall of remote queries, and before the first calibration

**Found by** an independent test of searches (model-run): 0.915-0.928 at a target of 0.95 among clusters of mixed density, in one run of 100 queries. The [calibration's measurements](../index-calibration.md) had shown the other two cases.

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

The first index of a collection used a difficulty of 0 until it was calibrated. This fix made it 2, which was then the highest, and a [later one](recall-before-calibration.md) 6.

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

## Lists that are wider than those of the hits

**Found by** an independent test of the rules above (model-run), on a real cluster with 2 query nodes: 160,000 rows in 120 clusters with deviations from 0.001 to 2, calibrated to a difficulty of -1.9.

| Recall of 500 queries, standard error up to 0.011 | With the rules | d25c06e |
|---|---|---|
| Held out | 0.990 | 0.990 |
| Negated row | 0.931 | 0.857 |
| Center of an unseen cluster | 0.930 | 0.854 |
| Own cluster filtered out | 0.939 | 0.911 |

Another seed gave 0.895 for negated rows. Cosine reached at least 0.977, and 64 dimensions at least 0.949.

**A wrong guess** was the negative difficulty. A difficulty of 0.5 took negated rows only from 0.918 to 0.927 on one set. A sweep also found far worse cases, with 0.78 for queries of three times a center's norm, at 64 dimensions too.

**Cause.** Both stopping rules judge by the lists of the best matches, which for a remote query belong to a dense cluster.

- The order of the lists ignores the radius under L2. A list of radius r at distance D has rows up to about 2zrD/√d nearer than D² + r², for z deviations in d dimensions. The median missed list of the worst queries lay 3.6 times as deep as the scan.
- The error of an estimate is proportional to the radius. Rows that were scanned but not rescored came from lists with 5 to 9 times the radius of the rescored ones (medians).

**Fix.** From feature version 4 on, each list is also judged by its own radius, as if its rows varied equally in all dimensions. That does nothing among lists of one size, and less at many dimensions.

| Rule | Added alone, negated rows / far queries, L2, 64 dimensions |
|---|---|
| None | 0.940 / 0.783 |
| Scan a list of 1.5 times the hits' radius if a row at 3.5 deviations would be a hit | 0.968 / 0.938 |
| Then rescore one of its errors beyond the last hit, if a row at 2.5 deviations would be | 0.992 / 0.976 |
| Both grow with the target, and with the size of the lists | On a million rows, 0.955 / 0.932 without this. A like set had 0.984 / 0.969 with it |
| Scan a list of half the hits' radius or more for a row at 3 deviations | Held-out queries of 128 dimensions under cosine, target 0.99: 0.983 before, 0.995 after |
| Under `dot`, an unfiltered search gets half the effort of a remote one for its novelty | Target 0.99: 0.982 before, 0.994 after. The missed rows were outliers far beyond their list's radius |

Scanning all lists from the hits' radius on with the first rule was rejected: on 3 million generated rows of 32 dimensions, a 10% filter took 460 lists instead of 196. Changing the order of the lists would be cheaper for remote queries, but changes every ordinary search. It was not tried.

A sweep had 432 cells of 400 queries on 90,011 rows: 8 to 256 dimensions, three metrics, three seeds and six kinds of query. The constants were chosen on cells of the same sweep.

| Target | Cells below it before | Lowest | After | Lowest |
|---|---|---|---|---|
| 0.95 | 60 | 0.779 | 0 | 0.952 |
| 0.99 | 273 | 0.838 | 7 | 0.985 |

On the finder's real cluster, with two seeds and far queries added, every kind now has at least 0.976. The lowest cell of a million rows on four nodes, in process, has 0.950.

**Cost.** Without the last rule, held-out queries of the generator, with and without near-duplicates or a 10% filter, scan within 1% of the same lists at 64 and 768 dimensions. At 32 they scan up to 14% more, and at 16 up to 2.3 times as many.
Among clusters of mixed density, remote queries scan up to about 3 times the lists. They rescore 2 to 3 times the rows at the median, and 20 times on a million rows, because they can rescore a whole dense cluster. Held-out queries there rescore up to 8 times the rows.
Under `dot`, queries of a topic without an extension scanned 1,729 lists instead of 1,434. No real embeddings were measured.

An independent test (model-run) measured the query nodes' CPU time on 200,000 rows and 2 nodes, with 120 held-out queries and one run for each seed. The dense rows are near-duplicates at the mean of all rows.

| Data | CPU ms a search, with the rules / d25c06e | Recall | Searches that became exact |
|---|---|---|---|
| 20% dense, L2, 64 dimensions, two seeds | 25.0 / 1.95 and 22.7 / 2.07 | 0.963 / 0.888 and 0.966 / 0.912 | 46 and 43 / 0; 79 at a target of 0.99 |
| 10% dense, cosine, 256 dimensions | 9.8 / 1.5 | 0.972 / 0.883 | 0 |
| 3% dense, L2 | 3.6 / 1.0 | 0.958 / 0.900 | 0 |
| No dense rows | 1.5 / 1.35 | 0.962 / 0.961 | 0 |

An exact search took 17-21 ms, so **an indexed search can cost more**: rescoring reaches the wide lists' rows only through the whole dense cluster, exceeds its limit on candidates, and an exact scan follows.
Eleven other data sets took 0.9-1.3 times the CPU time without a filter, and up to 1.9 times with a filter on topics. A [later fix](recall-outliers-and-dense-cluster.md) replaced the 2.5 deviations by 3.5, which adds to this cost.

**Tests.** `TestRecallHoldsForRemoteQueriesAt32Dimensions`, `TestRecallHoldsForRemoteQueriesAmongClustersOfMixedDensity`, `TestHighTargetHoldsForQueriesInsideSmallClusters`, `TestHighTargetHoldsUnderDotForRowsFarOutsideTheirLists`.

## High targets under dot

The seven cells that remained had 0.985 or more for a target of 0.99. A new sweep had 144 cells of 600 queries at that target: three metrics, 16 to 128 dimensions, three seeds and four kinds of query.
Five missed it, with 0.984-0.988, all under `dot` at 64 dimensions: two with a filter that excludes the query's cluster, and three with queries of three times the norm.

**Cause.** Distances under `dot` have no origin, so the rules cannot tell that the hits are remote. The calibration covers that at the default target, but the misses then fall more slowly with the effort than the rules assume.

| Attempt | Result |
|---|---|
| A constant effort for every filtered search under `dot` | The filtered cells pass, but the default target scans 45% more lists |
| More effort above the default target, for every metric | All cells pass, but L2 and cosine did not need it |
| That only under `dot`, with one weight for lists and rescoring | The [outliers](recall-outliers-and-dense-cluster.md) need a weight of 2, and so three times the lists |
| **Weights of 0.75 for the lists and 3 for rescoring** | All 48 cells under `dot` have 0.993 or more. The weights were chosen on twelve of them |

It applies from feature version 4 on.

**Cost.** Under `dot`, generated rows take 1.5 times the lists and about 3.5 times the rescored rows at a target of 0.99, and about 2.5 and 13 times at 0.999.
Other metrics and the default target are unchanged, except that later rounds of a grouped search use a higher target.

**Test.** `TestHighTargetHoldsUnderDotIfAFilterExcludesTheClusterOfTheQuery`.
