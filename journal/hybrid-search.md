# Hybrid search and rank_by

## Problem

A fusion needs each row's rank in the whole collection, and both rankings from one state of each shard. With 1,000 candidates in each ranking, their attributes are about a hundred times the response.
The times below have the setting of [facets and ordered scans](facets-and-order.md#problem).

## Design

| Decision | Alternative, not built | Why |
|---|---|---|
| The vector search runs unchanged, and passes its retained views to the text ranking | Two calls; or views that the caller pins for every search method | Two calls can fuse two versions of a row. Pinned views would have changed the shared scans and the read epochs of the lists |
| Nodes return each ranking, and the gateway fuses | Each node fuses its own rows | A rank on a node is not the rank in the collection |
| Only likely hits carry attributes. If the gateway selects another row, it repeats the search with all | A get of the final hits | A get costs every search a round trip, and can find a later version that no longer matches |
| `group_by` and `max_distance` apply after the fusion | Grouping each ranking | The best row of a group can differ between the rankings |

With `rank_by`, the gateway keeps an unknown prefix of a node's candidates. A row carries its attributes unless twice the needed hits precede it both in that order and by score.
For 10 hits, the test of that rule requires that over three quarters of 1,000 candidates have none.

## Results

| Call | Query node CPU, ms |
|---|---|
| A vector or two words alone, 10 hits | 2 to 4 |
| Hybrid, 100 candidates | 3.5 to 8 |
| Hybrid, 1,000 candidates | 20 to 34 |
| The same with `rank_by` | 23 to 34 |
| `rank_by` over 100,000 matches, with `exact` | 100 to 250 |

The first run of a hybrid search took 564 ms. All its titles had eight words, so thousands of rows tied at the last candidate, and the sort verified both rows in each comparison.
Verifying each tied row once, together with one verification of each candidate instead of three, gave 71 ms. The table has titles of 3 to 14 words, which tie less.

| `rank_by` on a row with 40 keywords (`-bench Ranking` in `search/filter`) | ns |
|---|---|
| cel-go | 7,500 to 9,500 |
| cel-go on only the attributes that the expression names | 3,300 |
| Arithmetic on doubles and direct conditions, without cel-go | 68 to 84 |

A batch of 1,024 hybrid searches first reserved the candidates of every search until the last had ended, which is 260 MB. Each search now releases its own.
