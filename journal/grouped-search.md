# Grouped searches and batches

A results page shows at most a few photos of each shoot, and one shoot can hold thousands of the nearest rows. An exact search must
still give the exact page, and an index must keep its recall.

## Grouping on a query node

| Option | Verdict |
|---|---|
| Fetch a fixed multiple of `top_k`, and group on the gateway | Not built. It gives a short or wrong page once a group exceeds the multiple |
| Repeat from the gateway with a growing filter | Not built. The rounds would read different views, so a key could appear twice |
| A heap with a limit per group, inside the scan and inside the lists' searcher | Not built. It needs one pass, but is a second top-k in two engines, and the lists choose their probes from the ungrouped matches |
| Rounds of ordinary searches on the same views, each without the full groups | Chosen. One collector serves both engines, and neither changed |

A round of at least `top_k` rows either completes the page or fills a group. A row that the whole collection keeps is also kept by
its node, and is among that node's first `top_k`, so the gateway can merge. It must ask each node for all `top_k`, not for its share.

## What the exclusion costs

200,000 rows of 128 dimensions in shoots of 20 and one of 5,000; 256 shards, two query nodes. Medians of 15 searches over HTTP, in ms.
The machine was shared, with a load average of 35 to 170 on 32 cores, so only large differences mean anything.

| Indexed search | Exclusion checked row by row | Also by summaries (two runs) |
|---|---|---|
| Top 10, ungrouped | 2.5 | 1.7, 1.8 |
| Top 10 by shoot | 3.9 | 3.3, 3.8 |
| The same, inside the shoot of 5,000 | 14.6 | 3.5, 4.4 |
| Top 10 by an attribute with three values | 110 | 2.6, 6.7 |
| Top 1,000, ungrouped | 10.7 | 8.3, 8.5 |
| Top 1,000 by shoot | 126 | 104, 129 |

The first version assumed that few rows would be rejected. With three values all are, and the lists evaluated some 35,000 before they fell
back to a scan, which took 11 ms with its attribute index. The exclusion is now a selector, like a filter's. A lower limit on rejected rows
would have sent a large shoot to a scan of the whole collection, and sampling rows would have made the plan depend on the stored layout.

Top 1,000 by shoot remains slow, because it ranks about 20,000 rows. The second run sizes each round from the previous one's rate, instead of
always fetching four times as many. That fetches 15 rows instead of 160 in the second round of a top 10 over shoots of 5; it made no measurable difference above.

Recall of 300 grouped top-10 searches in `TestResultPages` was 0.996 and 0.997, at a target of 0.95.

## Groups that correlate with the vectors

With a topic as the group, recall was 0.56-0.83, and 0.28-0.86 in the clustered cells of `veclog bench recall`: every round after the first has a filter that excludes the nearest lists. The new
stopping rules raised that to 0.945-0.973. A group's best row is still missed more often than a round's average row, so later rounds now allow half as many misses.

A limit for each group inside the search was then built and compared (commit "postings: limit the hits of each group inside the search"). After an ordinary first round, it rescored matches in the
order of their estimates, and dropped by their summaries those that their own group outranked. Each cell has the recall, the rows rescored and the query nodes' CPU time in ms, on 200,000 rows and
two pairs. The load average was 100 to 230, so times vary by half. The third column has 200 queries, and the others 500.

| Cell | Rounds | Limit in the search | Rounds with half the misses; kept | Ungrouped, ms |
|---|---|---|---|---|
| Clustered, top 10 | 0.973, 2,096, 9.7 | 0.977, 1,073, 11 | 0.991, 2,578, 13 | 1.3-2.9 |
| Clustered, top 100 of 300 topics | 0.945, 26,923, 95 | 0.987, 8,415, 56 | 0.979, 26,912, 96 | 2.6 |
| Inside a shoot, top 10 | 0.996, 903, 5.7 | 0.994, 706, 5.8 | 0.996, 989, 6.1 | 2.0 |
| Inside a shoot, top 100 | 0.992, 4,025, 16 | 0.984, 2,844, 13 | 0.999, 4,510, 17 | 3.1 |
| Shoots of a new topic, top 100 | 0.999, 14,699, 74 | 0.997, 12,006, 68 | 0.999, 17,811, 84 | 7.8 |
| Real, top 10 | 0.986, 331, 3.7 | 0.986, 333, 3.1 | 0.988, 336, 3.4 | 2.1 |
| Real, fresh shoots, top 100 | 0.984, 4,795, 20 | 0.957, 3,222, 18 | 0.982, 5,676, 23 | 3.6 |

It was up to twice as fast, but brought none of the costly cells near five times the ungrouped cost: the hundredth topic is about as far as all others, so every list must be scanned. It also needed 400 lines
and stopping rules of its own, which missed the target (0.947) one step below the setting shown, and it kept the rounds for searches with few groups. It was removed.

Two further changes were measured together, side by side with that version. The first round fetches twice `top_k` and is continued to four times if that is too few, and the misses are halved only
from the third round. Real top 10 then rescored 168 rows instead of 333, and top 100 scanned 66,000 entries instead of 93,000. The other cells took 0-32% less CPU time, and the lowest recall was 0.979.
Grouping now costs 1.7-5.4 times an ungrouped top 10. For a top 100 it costs 2.7-5.4 times, but 8 and 15 times among fresh shoots, and 29 times for 100 of 300 topics.

A query from a new topic is about equally far from all old topics, and their codes cannot order them. Both designs then became an exact search, at 400-800 ms. Subtracting the error that all groups share did not prevent that.

Exact searches do limit each group inside their second scan, which needs no stopping rule. They make two scans instead of up to `top_k`. The gain was not measured by itself.

## Rounds that end by their cost

A round's size followed from the nearer groups. After a few groups of 400 rows it fetched 10,000, even if the next 40 had enough groups. Each round now starts at twice `top_k` and doubles.
The extra effort of a filtered search in a new topic was also meant for its lists, and now counts only half for rescoring. Cells have the rows rescored for 100 queries on two pairs.

| Grouped cell | Before | Doubling up to the old size | Also half the rescoring effort | **Also doubling only while a hit gets cheaper** |
|---|---|---|---|---|
| Clustered, top 10 | 2,183 | 1,301 | 1,298 | 1,247 |
| Inside a shoot, top 10 | 780 | 503 | 503 | 526 |
| Shoots of a new topic, top 10 | 3,467 | 1,551 | 1,128 | 1,109 |
| The same, top 100 | 36,156 | 19,765 | 11,854 | 9,941 |
| Its CPU time, ms | 61 | 39 | 27 | 18 |
| New clusters, top 10: exact searches, ms | 100%, 244 | 100%, 196 | 100%, 197 | 60%, 132 |
| The same, top 100 | 100%, 421 | 100%, 300 | 100%, 260 | 70%, 281 |

`clustered/fresh/excluding/top-100` has 0.970 with half of that effort, 0.955 with a third and 0.928 with none.

**New clusters are still not bounded.** Their queries are nearly orthogonal to the old rows, so the error of a code exceeds the differences among the distances, and the exact scan's own codes prune little too.
Ending at a fixed number of rows would give up the recall target without saying so, and was not built. Removing the directions in which the old rows do not vary from the query might help, and was not tried.

## Batches

A batch is 64 concurrent searches on the gateway with one plan. The search stream already packs them into few messages, and a query
node already shares its scans among concurrent searches, so a batch call to query nodes was not built.

| 1,000 searches, in ms | Batch | One after another | 64 concurrent calls |
|---|---|---|---|
| Go, indexed | 86 to 104 | 1,590 to 1,970 | 96 to 130 |
| Go, indexed, under more load | 296 to 317 | 2,470 to 2,900 | 410 to 505 |
| Go, exact | 257 to 281 | 3,670 to 4,200 | 279 to 482 |
| Go, exact, under more load | 282 to 1,105 | 9,500 to 15,600 | 378 to 1,574 |
| Python, indexed | 214 to 326 | 3,480 to 4,930 | |
| HTTP, indexed | 76 to 240 | | |
| Command, indexed | 227 to 504 | | |

A batch is far faster than sequential calls, and only a little faster than a Go client that keeps 64 in flight.
