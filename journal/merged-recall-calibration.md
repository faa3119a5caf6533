# Calibrating many mirror sets for the merged result

## Problem

One of 86 query nodes scanned 1,365 lists and 138,000 entries for a call, where an earlier stopping rule had scanned 37,000. Adding nodes raised the lists of each call, and hardly lowered its entries.

The [calibration](list-stopping-rule.md#calibration) judges one set's first hit. With 86 sets, only 12% of those outlast the merge, and [it assumed](bugs/recall-outliers-and-dense-cluster.md#more-sets-and-a-target-of-099)
that all misses are among them. It thus allowed the first hit to be missed in 0.26% of the searches, instead of 2.2%.

## Method

A program held the lists of 3 of 256 shards of one generated topic: 5.9 million rows of 768 dimensions, under the codebook of 2 billion. It planned 800 held-out queries on them.
The true top 10 came from a pass over all 500 million rows of the topic. That pass pruned by the first 16 and 64 components before the rotation; 3 of the 8,000 neighbors were within 15% of its first limit.
A second index held those neighbors, and followed each plan as the other nodes would. No plan had a recall below 0.5.

| Threshold offset | Merged recall | Lists | Entries | Misses of the first hit | Of the quarter that stands out most |
|---|---|---|---|---|---|
| -1.25 | 0.941 | 244 | 26,000 | 9.9% | 9.4% |
| -0.75 | 0.968 | 378 | 39,000 | 5.8% | 5.5% |
| -0.25 | 0.984 | 542 | 56,000 | 3.1% | 2.3% |
| 0.25 | 0.993 | 756 | 79,000 | 1.5% | 0.9% |
| 1.59, as calibrated | **0.9985** | 1,617 | 167,000 | About 0.2% | About 0.1% |

Filters that pass 50%, 10% and 1% had the same or a higher recall at each offset.

## Options

| Rule | Offsets of the generator, in 8 calibrations | Verdict |
|---|---|---|
| All misses are among the hits that outlast the merge | 0.7 to 1.6 | Three times the needed work |
| The miss rate of all first hits | About 0 | Unsafe. Beside a dense cluster on 64 sets, 2.1% of the first hits were missed, and 4.9% of the merged ones |
| Extrapolate from the miss rates of the first hits to the merged ones | | Not built. Only three hits are rescored completely, and a slope from those doubles the noise |
| The miss rate of the first hits with the largest gap to the second | 0.2 to 0.6 | It predicts the dense cluster's misses (5.5%). The count of poor searches then decided, because missing 3 of a node's 5 hits is mostly chance |
| **Also weigh that count by the share of the first hits that outlast the merge, and keep the old rule in proportion to the near-duplicates** | -0.7 to 0.1 | Chosen |

A shoot of 20 rarely has two members in one of 86 sets, so that set cannot count the poor searches that a missed shoot causes. The last rule therefore counts how often a later hit is a near-duplicate of the first,
and scales that to the collection. Under `dot` the old rule stays. Up to 10 sets, this changes nothing.

| Rows, sets | Offset, before and after | Merged recall | Lists |
|---|---|---|---|
| Generator x 768, 86 | 1.59, 0.09 | 0.9985, 0.990 | 1,617, 679 |
| Generator x 64, 86 | 1.19, -0.20 | 0.9994, 0.987 | 1,340, 513 |
| 300,000 text embeddings, 16 | 0.20, -0.13 | 0.994, 0.989 | 332, 269 |
| The same, 64 | 0.87, -0.70 | 0.999, 0.992 | 973, 306 |
| A dense cluster, 16 and 64 | 1.43 and 2.20, unchanged | 0.978, 0.985 | 520, 607 |

Each row is the first calibration of its kind. Shoots of 20 around text embeddings get the lowest offset on 16 and 64 sets, with a recall of 0.99 and 0.6-0.8% of 1,000 queries below 0.5.

## Poor searches on a few sets

From five sets on, a search counts as poor if it misses 3 of its set's first 5 hits. On one of 12 nodes, with 43 million rows, that count decided the offset although none of 800 merged results was poor even at a recall of 0.94.
Unless a later hit is a near-duplicate of the first, such a search now counts as the squared share of the hits that judge it: a quarter for 5 of 10. That weight is a choice, not a fit. One set is unaffected.

| Six calibrations | Offsets | Lists and merged recall at their mean, interpolated |
|---|---|---|
| Before | 0.04 to 0.27 | 485, 0.976 |
| After | -0.30 to 0.12 | 403, 0.969 |

## What remains

Many sets still exceed the target, at 0.98-0.99, and the lists for 0.975 would be a quarter fewer. A quarter of 1,024 queries has about six misses, so the offset also varies by 0.3 between calibrations.
