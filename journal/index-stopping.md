# When a search of the index stops

These rules have been replaced: see [list-stopping-rule](list-stopping-rule.md) and [rescoring-by-bounds](rescoring-by-bounds.md).

## Problem

The rules of [index-probing.md](index-probing.md) met the target on the queries that they were calibrated on, and missed it by far on others: 0.45-0.77 with a filter
on clusters, 0.71 among near-duplicates, 0.77 after a mass delete, and 0.51 on groups of near-duplicates, whose stored rows calibrated to 1.000.

- The probe count was a multiple of the mean rank of the best 30 rows' lists. A filter that empties the lists between two clusters makes the first cluster look like all there is,
  and 30 near-duplicates of two rows are two samples, not 30.
- Rescoring stopped a few standard errors above the last hit. Near-duplicates share their error, so it says nothing about the next one.
- Each node completed its own top-k, and the calibration measured the node's own neighbors. On a ninth of 10 million rows, that gave a recall of 0.995 for a target of 0.95.

## Method

A program recorded, for 600 to 2,700 queries in each of about 100 cells, the order of the lists, the best rows and the best row of each list after every 15% more lists, and
the lists of the true neighbors. Rules were then compared on those records with NumPy, in seconds. The cells cross filters (none, uncorrelated, correlated, excluding), top 10 and 100,
and a ninth of the rows, with these data sets: the generator (300,000 to 10 million rows; 64, 96 and 768 dimensions; all metrics), Gaussian clusters, unclustered Gaussian and uniform rows,
groups of 20 and 25 near-duplicates, 700 near-duplicates added later, unseen topics, 310,000 text embeddings, and those of `veclog bench recall`.

Cost is entries scanned, plus 60 for a list and 3,000 for a search, relative to the old rule with a calibration on the same data. **The weights were fitted on these cells.** Image embeddings and keyword queries were held out, and the latter needed a change.

## Lists

The first guess was one rule in the unit of distance: stop when the next list's key, less the last hit's distance, exceeds the mean *gain* of the samples (a list's key less its row's distance) by z deviations.
It does not care about emptied lists. But with the best z for each data set it cost 1.25-1.4 times as much as the old rule on smooth data, and that z ranged from 2.2 to 4.3.
One sample for each of 32 lists, instead of 30 rows, gave 1.2-1.26 and 1.6 to 3.0. Adding the old rule's evidence, the reach in ranks, was what made one threshold fit all.

Each row has the threshold that gives a mean of 0.975 on four smooth and real data sets. The 85 cells exclude unseen topics.

| Evidence | Cost on those four | Cells below 0.95 | Worst cell | Most queries below 0.5 |
|---|---|---|---|---|
| Old rule, calibrated to 0.965 | 1 | 21 | 0.450 | 66% |
| Reach in ranks only | 1.28 | 18 | 0.570 | 33% |
| Distance and margin only | 1.69 | 3 | 0.928 | 4.2% |
| All but distance and margin | 1.15 | 11 | 0.800 | 3.5% |
| All but the margin of the last hit | 1.16 | 10 | 0.854 | 2.5% |
| All but the reach | 1.67 | 4 | 0.904 | 2.5% |
| All but the number of lists among the best rows | 1.26 | 6 | 0.884 | 4.4% |
| **All** | 1.19 | 0 | 0.951 | 1.5% |

Further terms gained 3% at most, and were left out: the skew of the gains, the density of lists, the share of all lists scanned, and keys smoothed over ranks. Samples from 24 or 48 lists cost 3% more and 2% less.

One threshold for all data means that **no calibration is needed**, and it was deleted: about 450 lines, an exact scan for each codebook, and the fault that one collection's measurement blocked all others.
The price is that easy data gets more recall than it asked for, 0.97-0.985, and scans about 1.2 times as much on one node. Unclustered Gaussian rows set the threshold; letting them fall to 0.93 would save 7%.
A calibration that only lowers the threshold would recover that, and is how groups of near-duplicates got 0.51.

| Threshold | 6.5 | 7 | 7.3 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|
| Worst cell | 0.841 | 0.917 | 0.950 | 0.974 | 0.992 | 0.997 | 0.9987 | 0.9993 |
| Cost | 0.80 | 1.03 | 1.20 | 1.65 | 2.44 | 3.34 | 4.29 | 5.30 |

The engine then showed what the records lacked:

| Fault | Change | Effect alone |
|---|---|---|
| Top 1,000 had 0.90, and top 5,000 had 0.70 | Sample the ranks of all needed hits, and every list that holds one | 0.98 and 0.99. With a third of the ranks and 32 lists, top 100 of a 1% filter on clusters had only 0.89 |
| That cell had 0.950 on two nodes | A sample counts as at most 4 deviations nearer than the last hit | 0.976 |
| 1.1-1.4% of the queries missed a whole group of near-duplicates | Subtract the probability that two of the best rows share a list | About 0.3-0.8% in the records, for 1.2-1.4 times the cost on such data and 1.1 on text |
| A query of an unseen topic whose filter excludes its own cluster had 0.84 | The relative residual raises the effort of filtered searches | 0.97-0.99, by scanning most lists |
| That made every filtered search of the topic 2-3 times as costly | Only if the last hit is about as far as the query's centroid: the ratio is 0.2 or 0.9 | 1,363 lists instead of 2,652 |
| Keywords as queries of text, which no record had, gave 0.954, 0.942 and 0.931 on 1, 2 and 8 nodes | A margin above 1.1 deviations must hold for ten rows, not only for the node's share | 0.955, 0.951 and 0.958. On 8 nodes the generator scans 7-16% more |

Deciding the last case by whether the first lists hold a match failed: 0.81. With a margin of up to 6 deviations, meant to make searches for near-duplicates cheaper, it had 0.92. It reached 0.99 after that was undone and the limit on the residual doubled, in one step.

## Rescoring

Cells are recall among the best 1,024 estimates, and rows rescored.

| Rule | 10 million x 64 | Text | 700 near-duplicates |
|---|---|---|---|
| The next estimate is 1.6 standard errors above the last hit (old) | 0.997, 205 | 0.997, 58 | 0.819, 570 |
| The gain rule of the lists | 0.989, 194 | 0.997, 71 | 0.818, 572 |
| 3.7 times as far as the mean position of the best 10 | 0.903, 49 | 0.976, 31 | 0.980, 862 |
| Both the first and the third | 0.997, 181 | 0.995, 51 | 0.982, 857 |
| **Standard errors plus the logarithm of that multiple** | 0.991, 130 | 0.995, 47 | 0.992, 701 |

Doubling the second term's weight took near-duplicates of text from 1.2% of the queries below 0.5 to 0.3%, for 3% more rows. Measuring the error only on the nearest rows gained nothing.

## Many nodes

Keys are hashed, so a node with a ninth of the shards expects 1.1 of the top 10, and uses its second hit as the bound of both rules. It needs no message from the others, and works with any filter.
In the records, a ninth of 10 million rows costs 0.63 times as much as before at a recall of 0.967, and a ninth of the text 0.43 at 0.956. Limiting the margin, above, has since taken back a part of that. It rescores 20-40 rows instead of 52-98.
A grouped search gets no such gain: a node's best rows of ten groups can precede its one row that counts.

Routing once in the gateway was not built. Routing is 14% of a search on a node with 350 entries a list, and the gateway would need every codebook and extension.

## Identical vectors

With 450,000 identical rows of 500,000, a search near them took 13 times as long as an exact one.

| Option | Time, relative to the exact search |
|---|---|
| Fall back to the exact scan after reading 32,768 rows | 3.4 |
| Fall back once the selection meets that many ties (a4f0aa7) | 3.0: one mirror scans everything, while an exact search uses both |
| **Keep the first 1,024 or more of a list's equal estimates, by shard and position** | 0.86 |

A search for that very vector must return the first keys, as the exact search does, and still falls back to it.

## Time

On 6 million x 64 and 700,000 x 768 rows, on a machine with a load of 45-70 on 26 cores, 30-45% of a search waits for the entries. Selection is 8-10%, so selecting during the scan was not built.

| Loading runs before their scan (µs of CPU a search) | 64 | 768 | 64, 10% filter | 768, 10% filter |
|---|---|---|---|---|
| 16 runs, a line of each in turn (old) | 558 | 379 | 1,086 | 657 |
| 16 runs, one after the other | 568 | 391 | 983 | 627 |
| Only every second line | 739 | 471 | 1,193 | 746 |
| Only the first three lines | 652 | 424 | 1,280 | 738 |
| 16 runs: the first line of each, then one after the other | 509 | 354 | 1,021 | 621 |
| **The same for 64 runs** | 499 | 351 | 977 | 595 |

A second entry for each row was not tried.

## Results

`veclog bench recall` ran once, with 200,000 rows on two mirror groups. All 98 cells meet the target, where 59 did. Costs are the median and the maximum of the ratio to 0daf24f, over
the cells that already met it. **The limit of 1.1 times is missed**: 41 of those 59 scan more than that.

| Rows / queries | Lowest recall before | Now | Entries scanned | Rows rescored |
|---|---|---|---|---|
| Clustered / held out | 0.592 | 0.976 | 1.01, 1.05 | 0.91, 1.07 |
| Clustered / unseen topic | 0.275 | 0.963 | 2.3, 3.6 | 2.1, 2.8 |
| Photo shoots / held out | 0.853 | 0.989 | 1.04, 1.3 | 0.55, 1.06 |
| Photo shoots / near a shoot | 0.929 | 0.989 | 1.4, 2.8 | 1.15, 2.5 |
| Photo shoots / unseen topic | 0.960 | 0.980 | 2.6, 11.5 | 1.5, 4.0 |
| Text / held out | 0.961 | 0.967 | 1.3, 2.0 | 0.65, 1.03 |
| Text / new near-duplicates | 0.895 | 0.977 | 1.7, 3.8 | 0.81, 1.4 |

51,000 image embeddings give 0.995-0.997. Groups of 20 near-duplicates give 0.961 in the first seconds of a ready index, instead of 0.51.

What remains:

- Keyword queries are at the edge of the target, and data with a heavier tail could miss it. `measured_recall` would show that, but nothing corrects it except a higher target.
- A query of a topic that has no extension yet can scan most lists. With `group_by` it often ends as an exact search: 357 ms of CPU on the clustered rows, where a recall of 0.275 took 8.

## Ranks of lists

On 4 million photos in shoots of text embeddings, the median search scanned about 100 lists, and one in a hundred 1,000 to 2,500, nearly always in vain. One shoot in a late list filled the best 32 rows, and so set their mean rank.
New records had 156 cells: the sets of [index-search-cost.md](index-search-cost.md), and 200,000 rows each of text, Gaussian rows, groups of 20, clusters and shoots, with unseen topics and four selectivities.
CMA-ES minimized the cost, with a penalty for each cell below about 0.955 or with more poor queries than before. **Keyword queries were not among them.**

| Rank evidence | Cost on B | On A |
|---|---|---|
| The old terms, fitted again | 0.82 | 1.12 |
| Ranks of the best 32 rows and of the sampled lists, and the number of lists | 0.71 | 1.13 |
| **Ranks of the sampled lists and of the best 10 rows** | 0.58 | 1.19 |
| The same with further margins, the probe count, or all 14 terms | 0.53-0.58 | 1.20-1.24 |

A costs more in every row, because Gaussian rows of 32 dimensions had only 0.947 under the old rule, and no term tells them from the generator's.
The fitted rule then failed the test with groups of 20 on 60,000 rows, which no record had: 1.05% of its queries were below 0.5. Subtracting the share of the best rows in one list gave 0.55%.

With a threshold of 5.6, all 96 cells of `veclog bench recall` that ran met the target, with 0.958 at the lowest. `clustered/fresh/grouped` and `measured_recall` were left out. Most `shoots` cells scan 5-25% less, and
`clustered/fresh/unfiltered/top-10` half as much again. Gaussian rows fell from 0.944 to 0.936 after rescoring, so the threshold is 5.75, which takes A from 0.958 under the old rule to 0.969.

A with three times as many lists has 0.953 instead of 0.936. **The Gaussian rows still miss the target**, with 0.944 as before.

## Where the excess goes

`bench production` with text embeddings, shoots and category filters probed 470 lists a search at a recall of 0.99. The guess was that each node completed its own top 10, and the goal a cost 1.5-2 times lower.
**The guess was wrong, and the goal is missed.** One of three nodes with 2.4 million such rows, a third of them newer than the codebook, had:

| Query, share that passes | Share of searches | Lists | Recall | Queries below 0.5 |
|---|---|---|---|---|
| Held out | 33% | 152 | 0.970 | 0.9%, and 1.2% with a plan |
| In a shoot | 33% | 117 | 0.992 | 0 |
| Held out, 50% | 6% | 185 | 0.965 | **1.3%** |
| Either, 10% | 11% | 303-394 | 0.969-0.981 | 0.5-0.7% |
| Either, 1% | 11% | 2,600 | 0.985 | 0.2-0.3% |

Two thirds of the probes are the mostly empty lists of the 1% filter. Held-out queries had no excess: a missed shoot takes most of the top 10 with it, so the limit on poor queries binds, not the mean.

New records had about 640 cells, with one and with [two entries](index-second-entry.md) a row, on 1 to 24 nodes. They added keyword queries, new clusters of five spreads, and 8 million Gaussian rows of 32 dimensions.
**The last had 0.89-0.95 under the old rule.** BFGS fitted a smoothed stop, with a penalty for each cell that missed a limit. Costs are modelled, as entries plus 80-210 for a list and 12,000 for a search, relative to the old rule.

| Evidence | Production mix | Generator | Outcome |
|---|---|---|---|
| The old terms, fitted to meet the limits | 1.12 | 1.29 | |
| Up to 34 linear terms, chosen greedily | 0.80 | 1.2 | An unseen topic of a held-out set had 0.68 |
| A network that predicts the missed share, with 8 to 24 hidden units | 1.1-1.2 | 1.0-1.1 | Over 30 cells still missed, and the worst had 0.53-0.59 |
| A network of 4 units, fitted like the linear rule | 0.70 | 0.96 | 100 weights that nobody can review. Fitted without the large Gaussian set |
| Nearness, the probe count and the number of needed hits (feb7966) | 0.88 | 1.02 | The large Gaussian set fell to 0.88-0.93 |
| The same, fitted with that set | 1.03 | 1.29 | |
| **The same with the number of lists among 32 matches** | 0.86 | 1.23 | The worst cell has 0.958 |
| The same with a bonus for steep keys, in 13 settings | 0.74-0.83 | 0.84-1.18 | Each missed a limit on shoots or on the large Gaussian set |

The production mix rose from 0.87 to 0.92 without nearness, and to 1.03 without the probe count, in fits that lacked the large Gaussian set. Nearness also made searches in tight new clusters 2-25 times cheaper in the model.
The router was not the Gaussian rows' fault: six times as many groups left their recall at 0.89-0.93.

In the engine, on eight nodes with two entries, the large Gaussian set now has 0.957, and 0.956 with a 10% filter. Keyword queries have 0.957-0.965.
**The generator pays for that**: it has 0.98-0.995, and no term separated it from the hard sets at the list where it could stop. A [calibration](index-calibration.md) has since done so.
With a plan, 3,000 held-out queries of the production data have 0.8%, **1.1%** and 0.9% below 0.5, without a filter and with those of 50% and 10%. They probe 180, 226 and 337 lists.
Queries in a shoot probe 89, and those with the 1% filter 1,600. The mix thus has about 330 lists instead of 430, and as many entries as before.

Two entries a row lowered those shares to 0.2-0.7% of 600 queries. On nodes of 70,000 to 800,000 rows they took 0.76-1.29 times the CPU time, less with selective filters and more without, so their minimum size stays.

## Samples by scan estimate

Finding a list's best match by its refined estimate refined whole shoots, and sampling took 44% of an unfiltered search. A sample is now the match with the lowest *scan* estimate, and only that row is refined.
On the production data, a search refined 1,077 rows instead of 2,485, or 764 instead of 1,803 in a shoot. It took 22-25% less CPU time in one side-by-side run, and 0-22% less with filters. It probed up to 5% more lists, for a recall up to 0.003 higher.
Nodes that follow a [plan](search-plan.md) take no samples, and gain nothing.

## Low targets

The slope below the default target is 0.75: the hardest cells then have 0.84-0.88 for a target of 0.8. On a small collection, the first lists already hold nearly all neighbors, and a top 10 with a target of 0.5 had 0.987.
`TestMeasuredRecallDescribesTheSearchesOfAllGateways` needs a recall below 0.99, so it asks for 50 hits.

## Unclustered rows, measured again

The manual once warned that vectors without clusters can fall short of the target. In one run of `veclog bench recall --vectors FILE` on standard normal rows of 64 dimensions (about 200,000, normalized),
held-out queries had a recall of 0.981 for the top 10 and 0.990 for the top 100, and none was below 0.5. They scanned 188,000 and 243,000 entries, so the manual now warns of the cost instead.
