# Planning a search once

## Problem

Every called node ordered the lists, sampled them and applied both [stopping rules](index-stopping.md). On 200,000 text embeddings, ordering took 13% of a query
node's CPU time and sampling another 13%. Neither shrinks when nodes are added.

The rules also made a node's result depend on all the shards of its call. In a group of three, [pages](result-pages.md) therefore changed when a member became slow.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The gateway orders the lists | It would need every codebook and its switches, and cannot know how many lists a search needs. Sampling remains |
| A first call only orders the lists | The same guess, and one more call |
| Nodes stop early, and the gateway asks again where the merged last hit is beyond their evidence | It would rescore the fewest rows, but with 50 nodes most searches would need a second round |
| One mirror set searches first, and the others scan the same lists and rescore up to the same estimate | Chosen |

Keys are hashed, so each set is a random sample of the rows, and what lies beyond its stopping point is the same in expectation for every other set. The query's hash chooses the planning set.
The plan names its codebook, and a node with another one searches by itself. Whether a planned search rescores a row depends on no other row, so mirrors can divide the remaining sets in any way.
That replaced the rule by which the query's hash chose the split unless a node was impaired.

A grouped search has rounds with filters of their own, and takes no plan. In a group of three it makes one call for each set, so three instead of two.

## Measurements

200,000 text embeddings of 768 dimensions in 256 shards, all processes on five shared cores, three alternating runs of 3 s. The recall meter's initial burst took 23-39% of the query nodes' time in profiles of these clusters.

| Query nodes | Version | Searches/s with 64 callers | Query CPU, ms a search | p50 with one caller, ms |
|---|---|---|---|---|
| 8 pairs | Independent | 557, 578, 604 | 7.0, 6.8, 6.8 | 4.6, 3.3, 3.3 |
| | Planned | 588, 823, 691 | 6.2, 4.8, 5.8 | 6.1, 4.3, 4.7 |
| A group of three | Independent | 2,775, 2,539, 2,758 | 1.28, 1.44, 1.34 | 1.9, 2.3, 2.1 |
| | Planned | 2,161, 2,458, 2,533 | 1.69, 1.47, 1.46 | 3.7, 3.4, 3.3 |

A plan adds a round trip, so up to three pairs use none; that threshold is an estimate. **A group of three becomes slower**, and uses a plan only because its pages must agree.

On eighths of the small data sets of the engine's tests:

| Rows | Recall, independent and planned | Lists | Rescored rows |
|---|---|---|---|
| Groups of 20 near-duplicates | 0.984, 0.997 | 1,714, 1,648 | 283, 311 |
| Thousands of near-duplicates | 0.989, 1.000 | 512, 516 | 2,277, 2,301 |
| Clusters, of which a filter passes half | 0.985, 0.996 | 2,932, 3,058 | 299, 692 |

`veclog bench recall` on 8 pairs, with generated rows of 96 dimensions and a top 10, met the target in all 35 cells. The lowest had 0.961, with 0.6% of its queries below 0.5.

With the later stopping rule, **one of those cells failed**: an unseen topic with an excluding filter had a mean of 0.974, but 1.4% of its 500 queries below 0.5, against a limit of 1%.
To find the cause, that cell ran alone with 2,000 queries. It had 0.4% both with and without a plan, and means of 0.984 and 0.966. The miss is therefore neither attributed nor fixed.

## What remains

- **A plan rescores no fewer rows.** Its bound is the planning set's own last needed hit, not that of the merged result.
- A list with over 1,024 equal entries hides the excess of each call, which still depends on the call's shards.
- Nothing was measured beyond 200,000 rows.
