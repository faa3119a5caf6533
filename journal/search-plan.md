# Planning a search once

The plan is now called a probe set. Since [pages need a token](page-token.md), it serves only to save CPU time, and a group of three uses none.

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

A plan adds a round trip, so at first up to three pairs used none. **A group of three becomes slower**, and uses a plan only because its pages must agree.

On eighths of the small data sets of the engine's tests:

| Rows | Recall, independent and planned | Lists | Rescored rows |
|---|---|---|---|
| Groups of 20 near-duplicates | 0.984, 0.997 | 1,714, 1,648 | 283, 311 |
| Thousands of near-duplicates | 0.989, 1.000 | 512, 516 | 2,277, 2,301 |
| Clusters, of which a filter passes half | 0.985, 0.996 | 2,932, 3,058 | 299, 692 |

`veclog bench recall` on 8 pairs, with generated rows of 96 dimensions and a top 10, met the target in all 35 cells. The lowest had 0.961, with 0.6% of its queries below 0.5.

With the later stopping rule, **one of those cells failed**: an unseen topic with an excluding filter had a mean of 0.974, but 1.4% of its 500 queries below 0.5, against a limit of 1%.
To find the cause, that cell ran alone with 2,000 queries. It had 0.4% both with and without a plan, and means of 0.984 and 0.966. [Later runs](#one-decision-for-all-sets) attributed the miss to the plan.

## How many sets need a plan

210,000 text embeddings in float16, all processes on five shared cores, three alternating runs of 8 s with a third of the searches filtered. Recall was 0.97-0.99 in all.

| Pairs | Version | Query cores at 700 (three pairs) or 900 searches/s | Search p50, ms |
|---|---|---|---|
| 3 | Independent | 2.36, 2.52, 2.47 | 7.9, 10.4, 7.7 |
| | **Planned** | 2.09, 2.10, 1.97 | 8.8, 8.0, 5.8 |
| 2 | **Independent** | 2.17, 2.25, 2.14 | 3.7, 4.7, 3.9 |
| | Planned | 2.05, 1.96, 2.04 | 5.2, 4.5, 5.2 |

Two pairs would save 5-13% for about 1.2 ms, and use none.

## One decision for all sets

Independent sets rarely all stop too early, whereas a plan repeats one mistake. On three pairs and 3,000 queries, the unseen topic with an excluding filter had the same mean in both versions,
but 0.4% of its queries below 0.5 without a plan and 1.2% with one. Another seed had none in either.

| Stopping rule, with a plan and 2,000 queries | Below 0.5 | Entries scanned |
|---|---|---|
| The [next one](index-stopping.md) | 0.7% | 230,000 |
| Remoteness judged by the tenth match instead of the last needed one | 0.7% | 230,000 |
| **`remoteNoveltyEffort` 1.6 instead of 1.2** | 0.2% | 247,000 |

The same topic with a filter that passes every row did not change.

## Rescoring only for the merged result

The aim was a tenth of the rescored rows, as in the prototype: 16 instead of 163. The stopping rules had already done most of that. On nine machines with 360 million rows,
a node rescored 39 rows instead of the earlier 213, in 3% of its CPU time. From nine sets on, the planning set needs only its first hit.

The best 8,192 estimates and distances of 500 queries were recorded for nine data sets, and rules were compared on random shares of them. Cells have the recall within the
scanned lists, and the rows that one set rescores. The generator has 3 million rows of 64 dimensions.

| Bound of the other sets | Generator, 9 sets | 25 sets | Text, 25 sets | Text in groups of 20, 25 sets | 2,000 near-duplicates, 25 sets |
|---|---|---|---|---|---|
| Where the planning set stopped | 0.9985, 26 | 1.000, 19 | 1.000, 17 | 0.9995, 18 | 0.991, 88 |
| It completes 5 hits, and its count is scaled to the merged top 10 | 0.980, 17 | 0.944, 7 | 0.941, 4 | 0.877, 6 | 0.996, 88 |
| Twice that count | 0.997, 23 | 0.989, 10 | 0.991, 6 | 0.975, 8 | 0.996, 88 |
| It completes 4 hits, scaled likewise by 1.5, and at least 5 rows | 0.991, 17 | 0.990, 8 | 0.9985, 6 | 0.988, 8 | 0.991, 87 |
| Its needed hit plus one standard error | 0.976, 12 | 0.992, 7 | 0.999, 6 | 0.989, 7 | 0.975, 83 |
| The shortest prefix, from 6 rows, that satisfies its stopping rule | 0.997, 22 | 0.999, 14 | 0.9996, 9 | 0.999, 10 | 0.986, 79 |

A point of recall costs about 13% more entries, so in memory no rule that loses one pays. The last was chosen, but only for a search that stopped at its minimum count, which exempts near-duplicates.
A second round where the merged result shows too low a bound was not built: nodes keep no state, so it would repeat the scan, which costs twenty times the rescoring.

| `veclog bench recall` on 8 pairs: rows rescored in all, and recall | Before | After |
|---|---|---|
| Clustered rows | 131, 1.000 | 82, 0.998 |
| Photo shoots | 141, 0.992 | 102, 0.988 |
| Clustered rows, a filter that passes 1% | 851, 1.000 | 156, 1.000 |

The last row had the minimum of 128 rows by which a search of all lists finds out whether it is exact.

With all changes of this entry, the 35 top-10 cells meet their limits on 8 pairs: the lowest recall is 0.982, and at most 0.2% of a cell's queries are below 0.5.
**Keyword queries of text stay at the edge.** On 8 pairs the tighter bound took them from 0.954 to 0.952, and the next stopping rule to 0.955. Three pairs have 0.960.

## Smaller changes

- A planned search still assigned the query to its own list, which took 2.6% of a query node's time on 2 million rows. The plan now carries that entry.
- A set that follows a plan is asked for 8 hits instead of 10 with nine sets, and for 5 instead of 8 with 25. The gain was not measured alone; verifying and copying hits had taken 6%.

## Choosing lists by the planning set's estimates

The planning set scans a sample of each list, which might predict better than the centroid where the other sets' neighbors are. A Poisson regression ranked the lists of 1,000 queries,
and was evaluated on the same ones. Cells are the entries that hold 97% of the neighbors, with a ninth of the rows as the sample.

| Lists chosen by | 6 million rows of one topic, 3,000 a list | Text, 240 a list |
|---|---|---|
| A fixed count | 183,700 | 10,160 |
| Rank, centroid distance and length | 175,300 | 7,830 |
| Also the sample's lowest estimates, mean and deviation | 173,800 | 7,650 |

**It gains 1-2%**, and was not built.

## What remains

- On small collections, many sets exceed the target: 0.99 on 8 pairs. A filtered search also needs 128 matches in the planning set alone, for the guarantee of exact results.
- A list with over 1,024 equal entries hides the excess of each call, which still depends on the call's shards.
- The gains of a plan were not measured beyond 2 million rows, nor with vectors on disk.
