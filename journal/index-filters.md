# Filters in the inverted lists

## Problem

A third of the production searches have a filter with new constants. At 1%, a search must reject about 13,000 candidates to find its matches.
Reading one row's attributes through its position takes about ten cache misses.

## Options

Times are of `BenchmarkSearch` at 1M x 768, on a shared machine unless stated.

| Option | Outcome |
|---|---|
| Evaluate candidates in the order of their estimates | 4.4 ms at 10% and 12 ms at 1%, against 1 ms without a filter. Kept for filters that have no summary |
| A bitmap for each search from the attribute index | Not built: 5,000 stripes of several cache misses each, at 10 million rows, are 3-10 ms for every search |
| A dictionary code for each entry | Not built. It depends on a sample, and decays when values rise with time |
| **A stateless 8-byte summary for each entry and filtered attribute** | 2.3 ms at both 10% and 1%. Chosen |

On a quiet 8-core node, after loading 16 lists together and testing ranges with AVX2 (not measured apart):

| Passing | All | 50% | 10% | 1% | 0.01% |
|---|---|---|---|---|---|
| Independent of the vectors, ms | 0.71 | 1.28 | 1.05 | 0.98 | 6.3 |
| Correlated | | 1.32 | 1.80 | 5.0 | |

The target is five times the unfiltered cost. It is **missed** where a search must visit most lists. Those cost 8 bytes a row of summaries, 8 MB or 0.8 ms
at this machine's 10 GB/s, and 0.4 µs a list to order, or 2.4 ms. Skipping the order for lists without a match would need another definition of a list's rank, and was not tried.

## Building a column: the first version collapsed

A sweep first computed the summaries, and searches ran without them meanwhile, because results do not depend on them. That passed every test and a run at 400,000 rows.
At 10 million rows, 3,000 searches/s fell to 538-1,149 in three runs and never recovered. A profile at 3 million rows showed why:

- Half of the CPU evaluated filters on scattered rows, most of it in the checksums of their blocks.
- The sweep read rows in list order, and each step waited twice for the slowest running search. After 13 s it had built four fifths of the column.

Now a column is built from a hash table that is filled in stored order, and searches that need it wait. The first searches waited 0.4 s at 2 million rows.
At 10 million, filtered searches waited 2-3 s on a saturated machine, while the build still took three passes over the lists; it now takes one.

Waiting was then needed only to protect the build. Now a quarter of the workers may search without the column, each for up to 32,768 rows, and only the other searches wait. At 10 million rows the first
24 searches took 83-126 ms, and the build 0.6-0.7 s, on an otherwise idle machine. The metadata names the columns, so a restarted node builds them with its lists.
Building a column for every attribute in advance was rejected: 8 bytes a row each, for attributes that no filter may ever use.

An accepted row's block is no longer verified during the search, only if it becomes a hit. That had been 30% of the time spent on matches.

## With short codes

One run on a shared machine, at a factor that gives 0.954 without a filter; calibration aims at 0.965. A search that needs half of the lists now takes all, without ordering them.

| Passing | All | 50% | 10% | 1% | 0.1% | 0.01% |
|---|---|---|---|---|---|---|
| Independent: ms (recall) | 0.17 (0.954) | 0.32 (0.951) | 0.39 (0.958) | 0.48 (0.965) | | 4.3 (1) |
| The extreme values of one component | | | 0.43 (0.955) | 1.9 (0.982) | 3.4 (0.992) | |

The target of five times is still **missed** where a search visits half of the lists or more: 11 times at a correlated 1%, and 25 times at 0.01%. Those take 0.7 µs a list, mostly to load its summaries.
A second column with one byte of each summary's quantile would read 7 cache lines a list instead of 25. By calculation that leaves 7 and 11 times, so it was not built. The target needs an index from values to entries.

## The cliff at 100 million rows

`bench production --dimension 64 --preload-rows 100000000 --vector-type float16` completed 426 of 4,000 searches/s. Signatures had a sixteenth of the memory limit, and a column needed room for twice its size, so there was none.
One node with 50 million rows and half of that memory reproduced it. These are single runs on 8 shared vCPUs, in ms of the query node's CPU time for a search.

| Passing | All | 50% | 10% | 1% | 0.1% | 0.01% |
|---|---|---|---|---|---|---|
| No column | 3.6 | | 11.7 | 50 | | |
| A column | 2.8 | 4.2 | 4.6 | 3.5 | 6.1 | 8.1, 9.8 |
| A column, correlated | | 11 | **45** | **47, 69** | | **46, 68** |

Without a column, 69% of the time resolved candidates, half of that to verify the rejected rows. The 24 first searches at 0.01% took 19-21 s.

| Budget of the columns | Outcome |
|---|---|
| Also half of the list memory that a retraining would leave, and at least one column | A second attribute had none. Its correlated 10% filter completed 12 searches/s, at 550 ms each |
| **Also all that the serving lists leave, and at least one column** | Both had one. A retraining then waits for columns in use, and displaces idle ones |

A column now grows by an eighth instead of doubling. Its build reads the signatures into an array with a hash table of 64-position bitmaps, which takes 9 instead of up to 48 bytes a row, and so one pass over the lists for 57 million
rows instead of 16. That took 3.5 s for 50 million rows on half of the cores, and 2.6 s in turns on all search cores: 6.9 core-s to read the rows, 4.5 to look them up and about 2 in page faults.
Two nodes with 100 million rows each took 4.3-7.7 s on 32 vCPUs. The earlier build had taken 12 s for 40 million rows with two entries, on other machines and under load.

The whole benchmark, on fresh 32-vCPU VMs without AVX-512. Each row is one run, with phases of 15 or 20 s and without the final check of every key. The last two shared a VM.

| Build | Lists | Of 4,000 searches/s with writes | Of 7,000 without | At 1,500: search p99; query cores |
|---|---|---|---|---|
| 5e1c8f2, with phases of 30 s | | 426 | 753 | |
| c1a18e0, with a column | 53,068 | 1,756 | 2,541 | |
| With the calibrated stopping rule | 48,656 | 2,190 | 3,052 | 24 ms; 12.8 |
| **[Twice the lists](index-second-entry.md#more-lists-with-one-entry)** | 97,737 | 2,683 | 3,534 | 23 ms; 11.5 |

**Both targets are missed.** Nothing read the disk. At c1a18e0, 37% of a query node's time loaded memory, 25% ran the AVX2 scan and 10% tested signatures and listed blocks.
A search of 50 million rows scans 5.6 MB with twice the lists, so one of 100 million scans about 9 MB by extrapolation. 7,000 a second are 63 GB/s, and allow 3.3 ms each where 6.5 are needed.
Second entries would save about a third, but with room for a retraining they need three times the list memory that these nodes have.

The correlated filters miss their target of five times because a search visits 10,000-20,000 of the 42,445 lists on average. Most of that time loads memory.

## Fewer groups than hits

A grouped search with fewer groups than `top_k` must test every signature, and each of them is in the set of the full groups, so its bitmap rejects none.
With 20 million rows and two entries, 8 groups and a `top_k` of 10 took **112-116 ms** of CPU time, against 2.3-4.0 without grouping, which misses the target. Comparing such pages with each hash in SIMD (e58502b) took 123-169 ms
in alternating runs, and was removed. Groupings by 100 correlated values, or by thousands of independent ones, took 1.3-5.2 ms.
