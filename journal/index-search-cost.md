# The cost of one search on a large node

## Problem

Three loads missed their search rate ([slow-machine-runs.md](slow-machine-runs.md)). The goal was a search 2.5 times cheaper at equal recall. **It is missed**: B became 1.2-1.8 times cheaper,
and A and C 1.0-1.2 times, with a recall about 0.01 higher.

| Set | Collection | The node |
|---|---|---|
| A | One topic of 360 million generated rows x 64, float16 | A ninth |
| B | 4 million photos in shoots of text embeddings x 768. Half of the queries are in a shoot, and filters list correlated categories | A third |
| C | One topic of 8.4 million generated rows x 768 | A third |

A program ran the real lists over mapped segments. Recall counts the node's rows among the collection's top 10, and each node plans its own search. Times are thread CPU time on a busy Zen 5 VM,
whose speed varied twofold. Variants therefore ran at the same time on one core. Each figure is the median of three passes, with the worst in parentheses.

| Set, share that passes | Lists before | Recall before | After | µs before | After |
|---|---|---|---|---|---|
| A | 223 | 0.958 | 0.969 | 927 (965) | 863 (915) |
| A, 10% | 334 | 0.958 | 0.963 | 1,845 (1,903) | 1,547 (1,918) |
| B | 223 | 0.986 | 0.983 | 1,128 (1,204) | 778 (821) |
| B, 50% | 366 | 0.985 | 0.985 | 2,417 (3,031) | 1,326 (1,743) |
| B, 10% | 706 | 0.974 | 0.966 | 3,329 (3,780) | 1,889 (2,010) |
| B, 1% | 3,693 | 0.977 | 0.966 | 4,481 (4,864) | 3,644 (3,841) |
| C | 138 | 0.968 | 0.977 | 498 (612) | 494 (524) |
| C, 50% | 155 | 0.961 | 0.976 | 904 (943) | 802 (836) |
| C, 10% | 226 | 0.978 | 0.986 | 1,340 (1,413) | 1,180 (1,298) |
| C, 1% | 409 | 0.982 | 0.987 | 1,004 (1,160) | 992 (1,102) |

## Roofline

With huge pages, one core of that VM loads random pieces of 512 bytes at 4 GB/s, of 1,536 bytes at 7-10, of 6 KB at 8-13, and of 64 KB at 17-21. A search of A reads 2 MB of entries in pieces of 1,536 bytes,
which is 210-300 µs. Its profile had 37% in those loads, 20% in the scan kernel, 8% in selection and 6% in listing the blocks. B had 30% in loads, 28% in sampling the lists and 16% in ordering them, which overlap.
Rescoring, the suspect for B, took 7%. No part is large enough for a factor of 2.5, which needs fewer entries as well as one plan for all nodes.

## Kept

| Change | Gain alone |
|---|---|
| The kernel takes all runs of a list, masks their rows and returns the lowest estimate. Selection skips a list whose minimum is too high | 2%, 9% and 3% on A, B and C; the same results |
| The AVX-512 kernel makes two passes. The compiler allocates 15 vector registers, and had kept the sums on the stack | 11%, 3% and 8%; the same results |
| Signatures are tested with AVX-512, and a set of them with a bitmap and linear probing instead of a Go map | Measured only with the first change, on separate cores: 17-39% on five filtered cases. B at 1% was slower in that run, within the differences among cores |
| [The reach in ranks counts lists, not rows](index-stopping.md#ranks-of-lists) | B scans 25-45% fewer entries at a threshold of 5.6, and A and C 1-8% more |
| Later, the AVX2 kernel also masks its rows, instead of a loop over the excluded ones | In the cache, 1.5-3.8 times as fast with a 10% filter, and the same without one. That loop had been about 9% of a filtered search of 10 million rows |
| The quarters of a run are loaded together | 0-11% in ten cases, 2% at the median. Interleaving gave 40% in a loop of only loads |

## Not kept

| Option | Result |
|---|---|
| Huge pages for the lists | A wrong guess: they already had them |
| Contiguous lists, by adding the rows in list order | 627 µs against 630 on A |
| Loading only the first line of each run | 9-25% slower |
| Loading 14 runs at a time instead of 64; two or four runs together | Within 2%; no better than quarters |
| Three times as many lists | A: 37% fewer entries, the same time, and a recall of 0.936. B: half the entries and 7-25% less time in single passes, for 184 bytes a row instead of 128 |

A second entry for each row (SOAR) was only counted here, with fixed probe counts. It was [built later](index-second-entry.md).

| Lists and entries that hold 96.5% of the neighbors | One entry | Two entries |
|---|---|---|
| A | 207, 77,700 | 84, 59,500 |
| B, for 99% | 238, 45,500 | 96, 37,800 |
| C | 126, 21,500 | 54, 17,500 |
