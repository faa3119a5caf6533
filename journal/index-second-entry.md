# A second entry for each row

## Problem

On nine query nodes with 360 million rows of 64 dimensions, 35% of a node's CPU time waited for entries, at about 4.5 GB/s a core, and 27% went to scanning and listing them.
[Tuning the scan](index-search-cost.md) had gained little, so a search had to read less. Counts had predicted 2.5 times fewer lists and 1.3 times fewer entries from a second entry for each row (SOAR).

## Method

A program ran the real lists and stopping rule over mapped segments, with 2,000 queries. Cases alternated every 100 queries on one core of a busy Zen 5 VM.
Times are thread CPU time, as the median of three passes with the worst in parentheses. **They compare only within one table**, because the VM's speed varied twofold.

| Set | Collection | The node |
|---|---|---|
| A | One topic of 360 million generated rows x 64 | A ninth |
| B | 2.1 million photos in shoots of text embeddings x 768 | A third |
| C | One topic of 8.4 million generated rows x 768 | A third |
| T | 110,000 text embeddings x 768 | All |

Recall weighs each of the node's own neighbors by the probability that it is among the collection's top 10. On A, that is 0.008-0.016 below the recall against all rows, which only the result below uses.
A *planned* search follows its own earlier [plan](search-plan.md).

## Result

These are planned searches of A, in one pass, with the faster loads of the last section in all rows.

| Codebook | Recall | Lists | Entries | µs | With a 10% filter: recall | µs | Bytes a row |
|---|---|---|---|---|---|---|---|
| One entry | 0.963 | 265 | 102,000 | 660 | 0.966 | 1,226 | 35 |
| Two entries | 0.966 | 97 | 71,000 | 482 | 0.963 | 814 | 79 |
| **Two entries, twice the lists** | 0.970 | 126 | 47,000 | 359 | 0.956 | 672 | 83 |

With the later [stopping rule](index-stopping.md), the first and last rows have recalls of 0.964 and 0.974, and take 586 (639) and 359 (385) µs. With the filter they have 0.966 and 0.962, and take 1,051 (1,125) and 636 (664).

Index files grow from 36 to 64 bytes a row. The second entry adds about 20% to the CPU time of an assignment, and the further lists 30%. Their training has twice the sample.

## Meeting a row twice

The stopping rule judges the ranks of the lists with good rows. A second entry puts every good row in a later list too.

| Option | Evidence needed | A: recall, lists, µs | T: recall, lists |
|---|---|---|---|
| One entry | As before | 0.951, 265, 809 (876) | 0.975, 153 |
| Keep a row's lower estimate, with a hash map | As before | 0.993, 342 | |
| | 1.25 less | 0.957, 110 | About 0.990, 103 |
| **Count a row only in the earlier of its lists** | As before | 0.971, 147, 821 (893) | 0.991, 97 |
| | 0.8 less | 0.950, 93, 569 (603) | 0.985, 67 |

At equal recall, both options gain about 1.4 times on A. With the first, a search scanned *more* lists than before, and the threshold had to guess how much the second entries help. A quarter of a unit moved
the recall from 0.957 to 0.933. With the second, the ranks shrink by themselves where they help, and the same recalls are half a unit apart. It needs no state for each row, but a link of 6 bytes in each entry, which
names the other list. It has had 4 bytes since [extensions](index-extensions.md#extending-in-place) copy no lists.

The second entry is a part of the bytes that `EncodeRow` returns, so index files, backups and builds did not change.

## Choosing the second list

| Scored lists, weight of the parallel component | A: recall | Entries |
|---|---|---|
| 20, 1.5 | 0.957 | 79,100 |
| 10, 1.5 | 0.957 | 80,000 |
| 20, 3 | 0.955 | 82,000 |
| 20, 0.7 | 0.957 | 76,300 |

It scores 10 with a weight of 1. On C, 6 were as good, and 20 gave 0.003 more recall. Omitting second entries whose loss exceeds three times the first residual removed none.

## Who gets them

| Set | Rows of the node | Gain at equal recall, interpolated | For a planned search |
|---|---|---|---|
| A | 40 million | 1.4 | 1.4 |
| C | 2.8 million | 1.1 | 1.25 |
| B | 700,000 | 0.9 | 0.9 |
| T | 110,000 | 1.05 | 1.2 |

Small searches spend their time on routing, samples and sketches, and near-duplicates share their lists. So only nodes with at least 8 million rows request second entries. **That threshold is an interpolation**, and real
embeddings were not measured at that size.

The choice belongs to the codebook. If each node chose, a plan's list count would mean different things on different nodes. The node that requests a training needs 1.25 times the memory of such lists and their successors.
Any node that has less than that memory itself requests a codebook with one entry, while both sets still fit.

### After a load without query nodes

A flush node knows neither the rows nor the memory of a query node, so the codebooks that it requests have one entry and the usual lists. The calibration keeps the recall, but a large node paid up to 1.4 times the cost until the collection doubled.

| Option | Verdict |
|---|---|
| The flush node chooses second entries for a large collection | Rejected. A node without the memory could not load its index files, and would scan exactly until another training |
| The leading query node requests a training at its start | Rejected. Further nodes may still start, and all would build lists during their first searches |
| **It does so after an hour, once** | Chosen. The codebook records that a flush node has requested it. No cluster has run this path |

Small nodes lose nothing. With 1 million generated rows of 768 dimensions on eight mirror sets, one entry took 1,405 µs at a recall of 0.978, and two took 1,480 at 0.982, in single runs.

## More lists

Three times the lists had once gained nothing. Planned searches no longer order lists, and second entries double their length.

| Lists, sample rows for each | A: recall | Entries | Planned, µs |
|---|---|---|---|
| Usual, 32 | 0.955 | 71,000 | 494 (530) |
| **Twice, 32** | 0.954 | 47,000 | 376 (410) |
| Twice, 16, with a target of 0.96 | 0.953 | 59,300 | 456 (473) |
| Three times, 32 | 0.936 | 36,800 | 324 (339) |

Three times the lists on the usual sample gained about 1.1 times. The gain thus needs the larger training, and beyond twice the lists the stopping rule loses recall. A codebook with second entries has one list for
160 rows of a node, within once and twice the usual number.

## Loads

| Change | Gain alone, on planned searches |
|---|---|
| Load four runs together, instead of the quarters of one | 1.11 on A; 1.06-1.08 on B, C and T |
| Keep only the blocks with an estimate that the plan can rescore | 1.03 on A |
| Load the centroid's flags with the list, and seek the query's own entry after the loads | 1.05 on A |

| Not kept | Time on A |
|---|---|
| Loading a later run inside the kernel, 1 to 12 runs ahead | 1.5-1.9 times |
| No loads in advance | 1.9 times |
| Groups of 16, 32 or 256 runs instead of 64 | 1.00-1.06 times |
| One block each of 8 to 64 runs in turn | 1.09-1.13 times |
| Not loading the ends of all runs first | 1.10 times |

One core loads random pieces of 1,536 bytes at 10 GB/s, and of 6 KB or more at no more than 14. A search of A now reads 1.1 MB, which is 110 µs at the former, and its profile has 43% in those loads.

These were only estimated. A 16-bit bias would save a sixth of the bytes, or 7% of the time, but equal estimates would no longer imply identical rows. Pages of 128 rows would save as much, and waste twice the memory.
A first pass over one bit plane would still load about half of the blocks.

## More lists with one entry

A node that holds a whole large collection has lists of 1,000 to 2,000 entries. These are single runs with 64 dimensions.

| | Usual lists | Twice as many |
|---|---|---|
| 50 million rows: recall; entries scanned without a filter, and at 10% | 0.972; 324,000; 372,000 | 0.974; 234,000; 290,000 |
| CPU ms without a filter, at 10% and at 1%, on lightly loaded shared cores with AVX-512 | 2.8, 4.6, 3.5 | 2.7, 4.8, 5.0 |
| 100 million rows on a saturated fresh VM with AVX2: searches/s with and without writes | 2,190; 3,052 | 2,683; 3,534 |
| From the end of that load to a ready index | 123 s | 139 s |

The first comparison showed no gain, and the change was dropped until the second. Nodes with at least 8 million rows now ask for a list for each 320 entries, with one or two entries a row.
