# A search misses the neighbors beyond its own cluster

**Found by** `clustered/held-out/grouped/top-100` of `bench recall` at 768 dimensions, which had 0.942 in two runs.

## Cause

The rounds that exclude full groups were suspected first, but they missed about 1% of the groups' first rows. The first round missed 32-63% of them, all in lists that it had not scanned.
It has no filter, and deepens to thousands of rows. Two things went wrong:

- The [stopping score](../list-stopping-rule.md) averages over the best matches, and those of the query's own cluster raise it. The calibration is low, because a top 10 never leaves that cluster. **Searches without groups missed the target too**, if `top_k` was a few times the size of a cluster.
- Most groups have few rows in a round, and those are its farthest. A round that finds 95% of its rows can thus miss a third of the groups' first rows.

## Options

Cells have the lists, the recall of the rows, and that of each cluster's first row, for 30 queries in process among 60,000 rows of 256 dimensions.

| Rule for more than 32 matches | Clusters of 200, top 400 | Clusters of 50, top 400 | Generator, top 400 |
|---|---|---|---|
| Before | 75, 0.940, 0.60 | 191, 0.952, 0.83 | 145, 0.988, 0.99 |
| Raise the threshold of a long search, as with a filter | 240, 0.984, 0.91 | 201, 0.957, 0.84 | 180, 0.992, 0.99 |
| That, and judge only the farther half | 320, 0.995, 0.98 | 212, 0.964, 0.87 | 144, 0.981, 0.99 |
| **Judge the matches beyond a gap, at the raised threshold** | 256, 0.986, 0.91 | 273, 0.975, 0.92 | 145, 0.988, 0.99 |
| **With groups, also judge the first match of each** | 442, 0.995, 0.99 | 428, 0.990, 0.98 | 148, 0.989, 0.99 |

The farther half alone lowered a top 60 of overlapping clusters to 0.92. A gap counts if it exceeds the range of all later estimates, which needs no origin of the distances and is rare without separate clusters.
An ungrouped search for up to 32 matches is unchanged. The first matches of groups double the lists of a round among overlapping clusters, where their recall was 0.93.

The cell now has 0.998, for 17% more entries and 6% fewer vectors. Its top 10 scans 29% more entries. `TestRecallHoldsBeyondTheClusterOfTheQuery` covers both rules.
