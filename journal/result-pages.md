# Pages that repeat no hit

[Pages only by token](page-token.md) supersedes this entry. The stages are deleted.

## Problem

A page was the tail of one search for `offset + top_k` hits. A deeper search of an index finds neighbors that a shallower one missed, and each pushes
a hit of the earlier page onto the next one and is itself never shown. With five pages of 24 from an idle collection, 72-80% of the queries repeated a hit, and
34-46% never showed one of their top 24.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A cursor with the keys or the last distance shown | The API has `offset`. A distance bound also loses every neighbor that an earlier page missed |
| Keep the ranking on the gateway or the node | The next page may reach another gateway and another mirror |
| Search every page at one large depth | Every search without an offset may be a first page, and would pay for that depth |
| Repeat each earlier page's search, and exclude its hits | Correct, but page n makes n searches, and `offset` 16,000 makes 1,600 |
| Stages of 1, 2, 3, 5, 8, ... pages in one call to each node | Chosen |

A node returns the union of its stages' results, with a bit for each stage in each hit. The gateway merges each stage as it would an ordinary search, and gives the
next ranks to the best hits that have none. The first stage is the ordinary search, so a later page knows exactly what the first one showed. Stages that doubled
would have made page five search eight pages deep.

Three cases needed care:

- **A node's share.** A node is asked only for the hits that its shards plausibly hold, and for all if that proves too few. The second request starts at the
  stage that failed, so every page that includes that stage makes the same one.
- **A short stage**, under `max_distance` or with few groups, leaves its remaining ranks empty. Filling them later would put hits on a page that was already shown.
- **A filter that becomes too selective** in a later stage turns into an exact scan of other views. The earlier stages' hits are looked up in those views by position. At first they only marked the scan's hits, so one outside the exact result vanished from its stage, and the row that took its rank was on no page.

## Different answering nodes

A node's result depends on which shards it answers. In a pair that is always the same set. A group of three holds the sets AB, BC and CA, and the
least loaded node used to answer two of them, so the split changed from page to page.

| Option | Verdict |
|---|---|
| Search each set separately | Not built. It holds under every fault, but costs a group of three 50% more, and a node with many sets, as during moves, several times as much |
| One stopping rule over the merged result | Not built. It needs several round trips for each search |
| The query's hash chooses the split, unless a node is impaired | Chosen. The load still chooses between the two nodes that can answer the remaining set |

[mirror-choice.md](mirror-choice.md) has the attempts to define *impaired*.

## Result

None of 100 queries repeats a hit in five pages of 10, on 160,000 clustered rows. With pages of 24 over 1 million rows of 64 dimensions on one node, page five takes 1.52 ms of its CPU time
and page one 0.75 ms; on the gateway they take 0.66 and 0.45 ms. That is one run on a loaded machine.

On three query nodes and 200,000 rows in 200 topics, none of 100 queries repeated a hit, whether unfiltered, filtered, or grouped by topic or by shoots of five, and the five pages together had a recall of 0.993-0.999.
Grouped by topic, page five took 36 ms and page one 10; by shoot, 4.8 and 3.4. Those times include the cluster's own recall measurement, so they understate the ratio.

The split by hash did not hold once a member was impaired. [A plan](search-plan.md) has replaced it.

## What can still change a page by `offset` alone

[A page token](bugs/pages-across-index-changes.md) now covers these.

- **A move of shards.** The stopping rules see one mirror set, so other sets give another plan. Only a single shard is always on one node, and a 256th of the rows is too poor a sample to plan with.
- **The settling of an extension.** It serves before the older rows have moved, and each mirror moves them at its own pace. That is a part of the change of the codebook, but lasts beyond its publication.
- **A [calibration](index-calibration.md)** whose difficulty differs by 0.25. It follows only writes.
