# A smaller rule for how many lists a search scans

## Problem

The [previous rule](index-stopping.md) had 33 fitted constants, and read the best row of every list, which took 13-50% of a search. It delivered 0.99 for a target of 0.95 on near-duplicates, with filters and on many mirror sets.
Its [calibration](index-calibration.md) took 9-23 s of CPU, three times for each codebook, which made the query nodes [47% slower](cost-of-the-loss-fixes.md) after a preload.

## Method

The engine recorded, for 600 queries in each of about 100 cells, the order of the lists, the best matches after each quarter more lists, and the lists of the true neighbors. Rules were fitted on those records, and then corrected in the engine.
The rows were 505,000 text embeddings, 750,000 rows derived from 30,000 of them, 110,000 CLIP images, the generator at 64 and 768 dimensions, Gaussian rows, clusters, a new topic, and the hard sets of the unit tests.
Queries were held-out rows and words, with filters, for 10 to 100 hits, on 1 to 16 mirror sets. **The weights were fitted on these cells.** Shoots, videos and most data under `dot` were held out, and each needed a change.

## Options

Cells have the lists for 97.5% of the neighbors, with the best threshold for that cell.

| Rule | Text | Words | CLIP words | Generator, a tenth of the categories | New topic |
|---|---|---|---|---|---|
| A fixed count | 166 | 610 | 594 | 760 | 217 |
| The count over the mean rank of the best 32 matches | 135 | 696 | 266 | 444 | 566 |
| The expected misses under a softmax of the keys, fitted to those matches | 171 | 818 | 396 | 615 | 766 |
| The gap from their keys to the next, in deviations | 323 | 1,195 | 424 | 317 | 328 |

**The principled model lost.** Real embeddings have heavier tails than it assumes, and its best threshold ranged from -1 to 7 over the cells. No single term was good everywhere.
A greedy search kept the mean rank, the count, two gaps and the nearness of the hits. Further terms gained 1-2% each. A sample of 20 or 64 matches was worse than 32.
Other orders of the lists gained at most 14% on real embeddings.

| Change in the engine | Effect alone |
|---|---|
| Subtract how badly the query's own list describes it | Words among derived rows: 1.7% below 0.5 before, 0.3% after. A new topic: 0.955 to 0.965 |
| Raise the threshold of a long search only with a filter or in a new topic | Without a filter, the rise had cost 50% more lists for 0.002 of recall: the misses are in the searches that stop early |
| Count the members of groups among the needed hits | A top 100 of shoots: 176 lists instead of 354 |
| Halve the nearness in a new topic | 0.933 to 0.993. Without any nearness, 22% more lists |
| Under `dot`, count remoteness beyond its usual limit, and twice with a filter | CLIP words: 0.90 to 0.96. A filtered new topic: 0.88 to 0.99 |
| Take at most four matches of a list if the sample is in fewer than eight | Frames of videos: 1.4% below 0.5 before, 0.1% after |

The score now has 11 fitted constants and the rule for [wide lists](bugs/recall-mixed-density.md) five. It reads no row beyond the best matches.

## Calibration

It searches 1,024 rows instead of 2,048 queries, to a reference of about five times the lists instead of ten. A row's near-duplicates are hidden by their estimates, not by their exact distances. It counts poor searches directly, in place of a model of near-duplicates.
That takes 0.2-2.5 s of CPU on the real and generated sets of 768 or 512 dimensions. Only the first one of a codebook takes more than an idle core.

The mixed queries that stood for words are gone. The leader instead measures 512 queries of its users, in at most 1% of a core, and raises the threshold while they miss the target.
They cannot lower it, because the next queries may be of another kind.

One calibration for all placements was tried. It held on real embeddings, but gave 0.94 for long rows under `dot` on 16 sets, so smaller sets are still calibrated in advance.

## Results

Cells have the lists of a set, the recall, and the CPU seconds of the calibration, before and after. The last two rows also gain from [groups](index-groups.md) and their training.

| Rows, queries, sets | Lists | Recall | Calibration |
|---|---|---|---|
| Text, held out, 1 | 166, 167 | 0.979, 0.975 | 9.2, 1.6 |
| 3 | 194, 141 | 0.982, 0.976 | 9.8, 1.6 |
| 16 | 353, 211 | 0.992, 0.985 | 11.2, 2.4 |
| Text, words, 1 | 452, 552 | 0.966, 0.964 | |
| Generator, 1 | 71, 77 | 0.971, 0.975 | 1.9, 0.3 |
| 16 | 151, 117 | 0.998, 0.994 | 3.6, 0.7 |
| Derived rows, 1 | 235, 168 | 0.990, 0.985 | 15.4, 1.8 |
| Generated shoots, 1 | 97, 58 | 0.986, 0.987 | 5.8, 0.5 |

**Plain text on one set scans no fewer lists, and recall is still 0.975-0.99.** On text, words with a filter have 0.955 at the same threshold, which leaves no room. Among near-duplicates, the limit of 1% below 0.5 binds, not the mean:
of 3,000 held-out queries among 750,000 rows in shoots of text embeddings, 0.3-0.7% were below 0.5 in different calibrations on one or three sets, against 0.6% before. A top 1 misses its row in 1.7% of the searches.
Second entries for all rows gained nothing there at an equal share of poor searches.

### In a cluster

`bench production --category-filters --filtered-search-fraction 0.5 --new-keys` ran with 700,000 float16 rows derived from 30,000 text embeddings, 1,500 rows/s and 300 searches/s, on four cores of a machine with a load of 55-100.
Cells have the query nodes' cores in two alternating runs, which precede the [wider slack of groups](rescoring-by-bounds.md#what-the-tests-of-other-data-then-found).

| | First 15 s | Next 15 s | Recall |
|---|---|---|---|
| 362a797c | 1.20; 1.17 | 0.97; 0.97 | 0.987-0.989 |
| Now, with all other changes of this release | 1.20; 1.17 | 1.12; 1.07 | About 0.96 |

**The target of 0.55 times the CPU is missed: this workload gained nothing.** Searches took 3.2 s of a profile before and 3.6 s now, of which the filtered half takes about three quarters. Calibrations took 14% of the first 15 s.

## The router

It takes 11-23% of an unfiltered search in process. Looking ahead no longer makes it order further lists, which was not measured alone. A random codebook of 267,000 lists took 0.42 ms to order 150, against 0.05 ms for 4,262 real lists.
Only the planning set pays that, so it was left alone.
