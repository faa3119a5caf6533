# Calibrating the stopping rule

A [cheaper calibration](list-stopping-rule.md#calibration) has replaced this one. The code calls the difficulty a *threshold offset*, and the evidence a *stopping score*. [Feedback](recall-feedback.md) corrects what the calibration misjudges.

## Problem

The [stopping rule](index-stopping.md) had one threshold for all data. The generator got a recall of 0.98-0.995 for a target of 0.95, while 1.1% of the filtered searches of photo shoots were below 0.5.

New records of the rule's evidence showed that the misses were worse than known. The table has the *difficulty*, an addition to the threshold, at which the scanned lists hold 96.2% of the top 10 and at most 0.6% of the queries
are below 0.5. The ranges cover six filters. One unit is about 1.6 times the lists.

| Rows | Queries | Without a filter | With filters |
|---|---|---|---|
| Generator, 200,000 x 384 | Held out | -2.0 | -1.8 or less |
| Generator, 10 million x 768 | Held out | -1.2 | -1.3 to -1.0 |
| A ninth of one topic, 60 million x 64, two entries | Held out | -0.6 | -0.7 to 0.2 |
| A ninth of 8 million Gaussian rows x 32 | Held out | 0.0 | -0.1 (two filters) |
| 120,000 text embeddings | Held out | -1.4 | -1.5 to -0.8 |
| | Keywords | -0.5 | -1.6 to -0.6 |
| 2.4 million photos in shoots of those | Held out | 0.5 | -0.4 to 1.2 |
| | Keywords | 1.5 | 0.7 to 1.5 |
| 2 million rows derived from those, 17 of each | Held out | 1.6 | -0.8 to 1.6 |
| | Keywords | Over 2 | -0.4 to over 2 |

On smooth data the difficulty hardly depends on the filter, `top_k` or the node's share, so it is a property of the collection. Near-duplicates raise it, because one missed neighbor takes most of the top 10 with it.

## Where to measure it

| Option | Verdict |
|---|---|
| In training | Not built. A sample of 1% of the rows shows no small groups of near-duplicates, and the trainer would need a second search engine |
| Feedback from `measured_recall` | Not built. It mixes easy and hard searches, needs exact scans, and misses the target whenever the queries change |
| **The leading query node searches its own lists, and stores the result in the index's metadata** | All mirrors agree, and no file format changes |

A calibration of 2,048 queries takes 1-2 core-s on 200,000 rows, 9 on the 10 million, and 30 on the shoots. A new codebook keeps its predecessor's until it has its own, and `ready` waits for that.
The first index of a collection uses the [highest difficulty](bugs/recall-before-calibration.md) for those seconds.

## Queries

The [first calibration](index-probing.md) searched for stored rows, whose near-duplicates share their lists, and so got 0.51. Cells have the difficulty at which 2.5% of the neighbors are missed.

| Query | Generator, 200,000 | Text | Shoots | Derived rows |
|---|---|---|---|---|
| **A row, without the rows within half of the median list sample** | -1.8 | -0.9 | -0.6 | -0.5 |
| A mix of 2 rows | -1.8 | -1.7 | -0.7 | -0.6 |
| Of 4 | -1.3 | -0.8 | 0.2 | 0.1 |
| **Of 8** | -1.6 | -0.5 | 0.5 | 0.2 |
| Of 16 | -1.6 | -0.7 | 1.0 | 0.3 |

The harder of the two chosen kinds decides. With 3% for the mixes, keyword queries of text had only 0.952, against 0.961.

| Limit for near-duplicates | Result |
|---|---|
| 0.4% of the pairs of neighbors may be missed together | The derived rows got 0.1-0.5, and 1.1-1.5% of their held-out queries stayed below 0.5. Real queries have one nearest group far more often than mixes do |
| 0.7% of the neighbors, divided by the share of the rows with five near-duplicates | Seven misses are too few: the shoots got 1.2-2.0 in six runs |
| **The same, extrapolated from 2.5%** | 1.5-2.0 in five runs, and 1.2-1.4 on the derived rows |

**A mistake:** the first version judged only the hits that the node's share needs. A ninth's second hit is often outside the merged top 10, and is missed more often. That raised the cost of 360 million rows by 27%.
Judging a search for the node's own top 10 took the topic from 0.25 to -0.2. That [missed the target](bugs/recall-outliers-and-dense-cluster.md) on other data, so the share is judged again, now rounded down.

## Searches unlike the measured ones

A filter for 1% of the categories had 0.929 on the topic, even at a difficulty of 0, and it scans 30 times the usual lists. A new topic also needs far more lists.
The difficulty therefore rises to 0.5 while a search goes from the usual number of lists to eight times that. That filter's lists then hold 0.96.

## Refitting the rule

With a free difficulty for each data set, new weights lowered the modelled cost by 4%. One further term gained at most another 3.5%, and all 15 together 11%. The rule was left alone.
One more unit of rescoring evidence gave 0.001-0.004 of recall for 30-40% more rows. Second entries made the shoots slower, at a difficulty of 2.

## Results

Cells have the engine's figures for a top 10 without and with the calibration, over 512 to 3,072 queries. CPU times varied by a third on the busy machine, and followed the lists.

| Rows, queries | Difficulty | Lists | Recall | Below 0.5 |
|---|---|---|---|---|
| Generator, 10 million x 768 | -0.9 | 189, 136 | 0.980, 0.963 | 0 |
| A filter of 50% | | 204, 151 | 0.984, 0.971 | 0 |
| Of 10% | | 270, 210 | 0.982, 0.968 | 0 |
| Of 1% | | 458, 430 | 0.989, 0.982 | 0 |
| Text, held out | -0.8 | 208, 164 | 0.983, 0.975 | 0 |
| Keywords | | 494, 459 | 0.971, 0.961 | 0 |
| Gaussian rows on nine nodes, two entries | 0.2 | 355, 410 | 0.957, 0.967 | 0 |
| Shoots on three nodes, held out | 1.7 | 190, 468 | 0.976, 0.989 | 1.0%, 0.3% |
| Half of the categories | | 238, 580 | 0.976, 0.989 | 0.9%, 0.2% |
| One category | | 1,514, 3,827 | 0.953, 0.989 | 2.4%, 0.2% |
| Keywords | | 347, 986 | 0.953, 0.982 | 2.4%, 0.7% |
| Derived rows on three nodes, held out | 1.4 | 191, 421 | 0.974, 0.987 | 1.5%, 0.8% |
| Keywords | | 401, 1,153 | 0.940, 0.974 | 4.1%, **1.8%** |

In three alternating passes, the unfiltered search of the generator took 1,197-1,286 µs without the calibration and 911-970 with it.

**Hard data pays twice the cost for its correctness.** Keyword queries of the derived rows still miss the limit of 1%, and in the records they only reach it at a difficulty of about 2.
A ninth of 90 million generated rows x 64 gets -0.1, because mixes of its four topics are harder than its rows, which alone would give -0.5.

A part of a collection that is much harder than the rest, and too small to show in the sample, is protected only by its number of lists.

## A limit on the extrapolation

The shoots' difficulty of 1.5-2.0 exceeded the 1.2 that their held-out queries need in the records, and [overloaded 15 machines](slow-machine-runs.md#real-embeddings-with-the-calibration).
The extrapolation for near-duplicates now ends at 1.4, which leaves the derived rows unchanged.
On 2.4 million photos in shoots, 0.2-0.3% of 2,048 held-out queries and 0.1-0.8% of the keyword queries are then below 0.5, with no filter and with two of categories. An unfiltered search probes 410 lists instead of 468.
