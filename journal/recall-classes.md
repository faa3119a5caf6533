# Measuring the recall of every class of search

## Problem

The [meter](measured-recall.md) had one recall for each sample, and one effort for unfiltered, filtered and grouped searches. [Four kinds of search](bugs/recall-meter-hides-misses.md) stayed at 0.72-0.86 beside reports of up to 0.997.
The options below were decided on paper, and the chosen ones were then run.

## Which recall

| Option | Verdict |
|---|---|
| Only that of the 10 nearest | It is the promise, but a top 100 would lose the correction of its distant hits |
| The lower of the two, for each sample | The mean of a minimum is too low |
| **Report the 10 nearest, and keep a deficit for each of the two** | The level rises if either misses the target |

A search for 1,000 hits nearly always misses one, so the meter would repeat it at every higher level. It now stops once the 10 nearest are found and the others have at most half of the allowed misses.

A hybrid search or a `rank_by` is measured by its ranking by distance, which the gateway merges anyway. Its final hits would need the text's statistics of that time, and may not depend on the index at all.

## Which searches share an effort

Adding hybrid searches to the existing kinds would have caused a new bug. They read 1,000 candidates and so find their 10 nearest more often, which hides the misses of plain searches in a mean.
A *class* is therefore a kind, a depth (up to 10, up to 100, or more), a range of targets whose allowed misses differ by at most a factor of 2, and whether it is reranked.
Each has its own samples and level. That replaces the weight by which low targets were discounted. The report still has three kinds, weighted by their classes' traffic.

The index's metadata stores a level under the name of each class. A class without one starts at that of its kind, which is what earlier releases store and read.

## Rows that change

An exact search cannot tell an update from an insert, since both have a later position.

| Option | Verdict |
|---|---|
| Store the position of each row's insert | A new format for one consumer |
| Count every later neighbor as missed | Inserts would raise the effort |
| **Repeat the search between two exact searches** | The meter already did so for changed hits. A row that both return counts, whether found or missed |

## Limits

- The loop corrects the mean of a class. All filters of one depth and target share a class.
- The reported recall is the mean of a kind, and `is_below_target` is also set if one class on one gateway is below its target. At first it was not, and an independent model-run test hid a recall of 0.6 behind 97% of searches with `rank_by`. Every class gets an equal share of the samples, so that correction took 43 to 82 s instead of 30 s.
- A row that keeps leaving and re-entering the neighbors can count as missed. That understates the recall.
- The levels still only add effort. A controller that also removes margin can use the same classes and both recalls, with levels below 0.
