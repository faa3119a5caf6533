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

The tables above precede [a checksum for each row](cache-scrub.md#a-checksum-for-each-row), which lowered verification from 38% of a hybrid search to 14%.
Single runs on a much busier machine gave 30 ms before and 20 after, 26 and 26 with `rank_by`, and 233 and 142 with `exact`.

## Against OpenSearch

The target was twice OpenSearch's searches/s per core beside inserts, at equal recall. [`tools/text_peer`](../tools/text_peer/README.md#hybrid-search-against-opensearch) ran OpenSearch 3.5.0 with Lucene's HNSW,
on 160,000 sentences with their 768-dimensional embeddings, in one shard without replicas. Both servers and the caller shared three vCPUs at a load average of about 100. Queries had 1 to 3 keywords, and went through HTTP.
The figures are searches for each CPU second of all server processes beside 200 inserted rows/s, in three alternating trials of 10 s.

| Candidates | veclog | Its recall | OpenSearch | Its recall | Ratio |
|---|---|---|---|---|---|
| 100 | 157, 100, 122 | 0.96 | 128, 89, 81 | 0.96-0.97 | **1.1-1.5** |
| 1,000 | 41, 36, 42 | 0.95 | 51, 44, 44 | 0.95-0.96 | **0.8-0.95** |

**The target is missed.** OpenSearch's fusion plugin was not available, so it computed both rankings and fused nothing. It also had one merged segment at the start, and refreshed once a second.
Its first trials were a third as fast as its later ones, so a short comparison would have shown a false gain.

The vector ranking is three quarters of the query node's time with 1,000 candidates, and half of that time is the rescoring of 3 KB vectors. Sorting all hits after each step and verifying the vectors after they had left the cache
took 10% each. Both were changed before these trials, but the gain was within the noise. A fusion needs exact ranks only near the top, so ordering the deeper candidates by their estimates is the next thing to try.
