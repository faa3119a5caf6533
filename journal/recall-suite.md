# A recall suite for the searches that a marketplace sends

## The problem

Every benchmark reported a recall of 0.96, and users' scripts found 0.5 to 0.8. The benchmarks' vectors were four smooth, overlapping topics,
their filters were independent of the vectors or followed one principal component, and nothing was grouped or nearly duplicated. On a collection that several
generators shared, each also knew only its own rows.

## Decisions

| Question | Choice | Why |
|---|---|---|
| True neighbors | The suite computes them: float32 dot products select candidates, and float64 orders them | The server's exact search would share its faults. Float32 alone cannot order photos 0.02 apart: their dot products differ by about 1e-6, which is its rounding error |
| Ties | A true neighbor is found if a hit has its distance, and each hit counts once | Counting every hit up to the last true distance accepts the wrong photo of the right group |
| A category for any vectors | The leaves of a random projection tree with equal shares | It needs seven dot products a row, where the nearest of 100 centers needs 100, and a selectivity is then a number of leaves. Its borders cut through clusters, so it is milder than the `clustered` set's categories |
| `measured_recall` of one cell | Before each cell the suite raises the index's target by one float64 step, which restarts the measurement | Otherwise a cell would have to send searches until the window had turned over, about a minute each |
| Starting generators together | Rows in a second collection, each listing the random IDs that its writer has read | A count of arrivals is fooled by the rows of an earlier run, and a time needs the preload's length |
| Recall of a shared collection | The cluster's exact answers, after the load | A generator does not know the others' writes. These answers are not independent, so the figure has its own name |

A wrong guess: the manual told each generator to use its own `--seed`. The seed also selects the topics, so generators searched each
other's rows with queries from another distribution. `--part` now varies only the schedule.

## 0daf24f

200,000 rows, four query nodes, 500 queries a cell. 39 of 98 cells missed 0.95 or had 1% of their queries below 0.5, and `measured_recall` was
over 0.02 off in 61. Real text embeddings passed every held-out cell, and failed only among fresh near-duplicates.

## The new stopping rules

| Commit | Cells that miss | Notes |
|---|---|---|
| 76d694f | `clustered/fresh/excluding/top-100`, 0.947 | In a new topic, a filter that passes every row tripled the scan |
| 77e742e | The same, 0.937 | With the gateways' measurement on: `measured_recall` was at most 0.0061 off |
| 5ed5eaa | None | |
| 6b19498 | None | The table below |

At 5ed5eaa, 0daf24f ran at the same time, at a load average of 46 to 140 on 26 cores, and met the limits in 58 cells. Their median CPU time is 0.83 of its own, but
10 of them exceed the goal of 1.10, eight of these in `shoots/fresh`, and 30 scan over 1.10 times as many entries. CPU ratios are from one run, and include the fixed cost of a call.
The baseline is itself noisy: its calibration changes during a run, so `clustered/fresh/grouped/top-10` had 0.275 in the first run and 0.986 in this one.

Training is not seeded, so the small suite varies too. On 77e742e, `shoots/held-out/unfiltered/top-10` had 1% or more of its 500 queries below 0.5 in 4 of 8 runs, and
`shoots/fresh/excluding/top-10` once had a recall of 0.913. On 5ed5eaa the first still reached 1.0% in one of five runs. Six runs of 3,000 queries put its share at 0.4% to 0.6%,
so the test gives that query set 3,000 queries at `top_k` 10, with the same limits.

## With a calibration

At 2f32dd7, with the [calibration](index-calibration.md), all 98 cells meet the limits in one run. The lowest recall is 0.962, at most 0.2% of a cell's queries are below 0.5, and `measured_recall` is at most 0.004 off.
**The cost limit is still missed.** Against the counts of 0daf24f behind the next table, 34 of 56 cells scan over 1.1 times as many entries (median 1.17, maximum 4.7), and 15 rescore over 1.1 times as many rows (median 0.86).
The text embeddings were built again. Searches that need far more lists than usual, as with selective filters, scan up to 27% more than in that table.

## Every cell at 6b19498

One run on two pairs; generated rows have 384 dimensions. The text embeddings are another sample than before. `measured_recall` was at most 0.003 off.
**The cost limit of 1.1 is missed.** 0daf24f met the limits in 56 of the 96 cells that it ran. Of those, 41 scan over 1.1 times as many entries (median 1.48, maximum 5.9), and 20 rescore over 1.1 times as many rows (median 0.9).
In the 23 such cells of text, the median CPU time is 0.99 of 0daf24f's, and 8 exceed 1.1, up to 2.4. The load average was 100-400, so those times are rough, and the other cells have none.

0daf24f calibrated each collection to its unfiltered queries. One rule for all data must instead reach the target on the hardest, and [the attempts to tell easy data from it](index-stopping.md#where-the-excess-goes) failed.
The two `clustered/fresh/grouped` cells are still exact searches, at 320 and 530 ms of CPU time.
The planned cell that [missed on 8 pairs](search-plan.md) had a recall of 0.995 there, with 0.2% of 2,000 queries below 0.5.

| Cell | Recall in 0daf24f | Recall | Below 0.5 | Measured | Scanned | Ratio | Rescored | Ratio |
|---|---|---|---|---|---|---|---|---|
| `clustered/held-out/unfiltered/top-10` | 0.995 | 0.998 | 0.0% | 0.998 | 1436 | 1.00 | 74 | 1.14 |
| `clustered/held-out/unfiltered/top-100` | 1.000 | 0.999 | 0.0% | 0.999 | 1436 | 1.00 | 284 | 0.93 |
| `clustered/held-out/all-passing/top-10` | 0.995 | 0.998 | 0.0% | 0.999 | 1436 | 1.00 | 74 | 1.14 |
| `clustered/held-out/all-passing/top-100` | 1.000 | 0.999 | 0.0% | 0.999 | 1436 | 1.00 | 284 | 0.93 |
| `clustered/held-out/uncorrelated-1%/top-10` | 0.998 | 0.999 | 0.0% | 0.999 | 5526 | 1.31 | 43 | 0.67 |
| `clustered/held-out/uncorrelated-1%/top-100` | 0.974 | 0.995 | 0.0% | 0.995 | 13756 | 1.80 | 288 | 0.95 |
| `clustered/held-out/correlated-10%/top-10` | 0.781 (missed) | 0.992 | 0.0% | 0.992 | 3809 | 4.13 | 143 | 1.96 |
| `clustered/held-out/correlated-10%/top-100` | 0.784 (missed) | 0.993 | 0.0% | 0.993 | 5747 | 4.80 | 536 | 1.69 |
| `clustered/held-out/correlated-2%/top-10` | 0.845 (missed) | 0.996 | 0.0% | 0.996 | 2657 | 2.62 | 162 | 2.05 |
| `clustered/held-out/correlated-2%/top-100` | 0.870 (missed) | 0.995 | 0.0% | 0.996 | 3304 | 2.68 | 471 | 1.47 |
| `clustered/held-out/excluding/top-10` | 0.639 (missed) | 0.989 | 0.0% | 0.987 | 13262 | 15.60 | 180 | 2.43 |
| `clustered/held-out/excluding/top-100` | 0.591 (missed) | 0.988 | 0.0% | 0.988 | 19183 | 18.22 | 716 | 2.33 |
| `clustered/held-out/grouped/top-10` | 0.672 (missed) | 0.994 | 0.0% | 0.996 | 34862 | 6.12 | 2254 | 1.39 |
| `clustered/held-out/grouped/top-100` | 0.863 (missed) | 0.997 | 0.0% | 0.997 | 231229 | 3.11 | 18791 | 0.91 |
| `clustered/fresh/unfiltered/top-10` | 0.759 (missed) | 0.990 | 0.0% | 0.988 | 55336 | 7.93 | 477 | 1.71 |
| `clustered/fresh/unfiltered/top-100` | 0.814 (missed) | 0.995 | 0.0% | 0.996 | 65234 | 6.86 | 719 | 1.53 |
| `clustered/fresh/all-passing/top-10` | 0.759 (missed) | 0.990 | 0.0% | 0.990 | 55336 | 7.93 | 477 | 1.71 |
| `clustered/fresh/all-passing/top-100` | 0.814 (missed) | 0.995 | 0.0% | 0.995 | 65274 | 6.87 | 719 | 1.53 |
| `clustered/fresh/uncorrelated-1%/top-10` | 0.932 (missed) | 0.985 | 0.0% | 0.986 | 30429 | 3.25 | 1015 | 3.23 |
| `clustered/fresh/uncorrelated-1%/top-100` | 0.979 | 1.000 | 0.0% | 1.000 | 30677 | 1.02 | 2040 | 1.47 |
| `clustered/fresh/correlated-10%/top-10` | 0.763 (missed) | 0.989 | 0.0% | 0.988 | 9888 | 4.30 | 477 | 1.70 |
| `clustered/fresh/correlated-10%/top-100` | 0.814 (missed) | 0.995 | 0.0% | 0.995 | 11069 | 3.94 | 719 | 1.53 |
| `clustered/fresh/correlated-2%/top-10` | 0.563 (missed) | 1.000 | 0.0% | 1.000 | 4696 | 2.25 | 3899 | 3.90 |
| `clustered/fresh/correlated-2%/top-100` | 0.726 (missed) | 1.000 | 0.0% | 1.000 | 4704 | 1.55 | 3942 | 2.29 |
| `clustered/fresh/excluding/top-10` | 0.476 (missed) | 0.990 | 0.0% | 0.990 | 234283 | 7.64 | 7631 | 5.19 |
| `clustered/fresh/excluding/top-100` | 0.695 (missed) | 0.988 | 0.0% | 0.989 | 183918 | 2.92 | 15991 | 1.92 |
| `clustered/fresh/grouped/top-10` | Not run | 1.000 | 0.0% | 1.000 | 148598 |  | 12703 |  |
| `clustered/fresh/grouped/top-100` | Not run | 1.000 | 0.0% | 1.000 | 226935 |  | 2818 |  |
| `real/held-out/unfiltered/top-10` | 0.946 (missed) | 0.984 | 0.0% | 0.984 | 17809 | 2.34 | 69 | 0.69 |
| `real/held-out/unfiltered/top-100` | 0.958 | 0.979 | 0.0% | 0.979 | 29861 | 1.74 | 445 | 0.69 |
| `real/held-out/all-passing/top-10` | 0.946 (missed) | 0.984 | 0.0% | 0.981 | 18520 | 2.44 | 70 | 0.70 |
| `real/held-out/all-passing/top-100` | 0.958 | 0.979 | 0.0% | 0.979 | 30606 | 1.79 | 451 | 0.70 |
| `real/held-out/uncorrelated-1%/top-10` | 0.974 | 0.994 | 0.0% | 0.994 | 17611 | 2.33 | 136 | 1.56 |
| `real/held-out/uncorrelated-1%/top-100` | 0.999 | 0.997 | 0.0% | 0.997 | 28762 | 0.97 | 409 | 0.78 |
| `real/held-out/correlated-10%/top-10` | 0.957 | 0.981 | 0.0% | 0.981 | 24361 | 1.82 | 76 | 0.75 |
| `real/held-out/correlated-10%/top-100` | 0.966 | 0.977 | 0.0% | 0.976 | 50839 | 1.47 | 465 | 0.75 |
| `real/held-out/correlated-2%/top-10` | 0.957 | 0.982 | 0.0% | 0.981 | 25369 | 1.70 | 134 | 1.01 |
| `real/held-out/correlated-2%/top-100` | 0.980 | 0.987 | 0.0% | 0.986 | 40419 | 1.13 | 540 | 0.73 |
| `real/held-out/excluding/top-10` | 0.946 (missed) | 0.983 | 0.0% | 0.980 | 18896 | 2.41 | 71 | 0.70 |
| `real/held-out/excluding/top-100` | 0.956 | 0.977 | 0.0% | 0.977 | 31741 | 1.77 | 458 | 0.69 |
| `real/held-out/grouped/top-10` | 0.970 | 0.988 | 0.0% | 0.986 | 23521 | 1.80 | 182 | 0.52 |
| `real/held-out/grouped/top-100` | 0.978 | 0.992 | 0.0% | 0.991 | 62821 | 1.71 | 2204 | 0.69 |
| `real/fresh/unfiltered/top-10` | 0.943 (missed) | 0.997 | 0.0% | 0.998 | 13295 | 3.57 | 428 | 1.06 |
| `real/fresh/unfiltered/top-100` | 0.984 | 0.996 | 0.0% | 0.996 | 21049 | 1.86 | 583 | 0.76 |
| `real/fresh/all-passing/top-10` | 0.956 (missed) | 0.997 | 0.0% | 0.996 | 13368 | 2.64 | 428 | 1.01 |
| `real/fresh/all-passing/top-100` | 0.988 | 0.996 | 0.0% | 0.996 | 21206 | 1.77 | 585 | 0.75 |
| `real/fresh/uncorrelated-1%/top-10` | 0.995 | 0.999 | 0.0% | 0.999 | 21922 | 1.76 | 172 | 1.52 |
| `real/fresh/uncorrelated-1%/top-100` | 0.998 | 0.997 | 0.0% | 0.996 | 29149 | 0.96 | 433 | 0.72 |
| `real/fresh/correlated-10%/top-10` | 0.976 | 0.993 | 0.0% | 0.990 | 30620 | 1.49 | 83 | 0.64 |
| `real/fresh/correlated-10%/top-100` | 0.991 | 0.982 | 0.0% | 0.981 | 63140 | 0.89 | 530 | 0.54 |
| `real/fresh/correlated-2%/top-10` | 0.988 | 0.993 | 0.0% | 0.991 | 28506 | 1.15 | 160 | 0.80 |
| `real/fresh/correlated-2%/top-100` | 1.000 | 0.987 | 0.0% | 0.985 | 43295 | 0.91 | 588 | 0.61 |
| `real/fresh/excluding/top-10` | 0.990 | 0.995 | 0.0% | 0.995 | 18272 | 1.75 | 105 | 0.64 |
| `real/fresh/excluding/top-100` | 0.989 | 0.984 | 0.0% | 0.984 | 34415 | 1.36 | 489 | 0.53 |
| `real/fresh/grouped/top-10` | 0.991 | 0.998 | 0.0% | 0.999 | 52014 | 1.73 | 1401 | 0.84 |
| `real/fresh/grouped/top-100` | 0.994 | 0.996 | 0.0% | 0.996 | 154861 | 1.55 | 5339 | 0.82 |
| `shoots/held-out/unfiltered/top-10` | 0.874 (missed) | 0.992 | 0.0% | 0.990 | 9968 | 4.78 | 94 | 1.22 |
| `shoots/held-out/unfiltered/top-100` | 0.787 (missed) | 0.993 | 0.0% | 0.993 | 11551 | 4.63 | 388 | 1.22 |
| `shoots/held-out/all-passing/top-10` | 0.874 (missed) | 0.992 | 0.0% | 0.994 | 10043 | 4.81 | 94 | 1.22 |
| `shoots/held-out/all-passing/top-100` | 0.787 (missed) | 0.993 | 0.0% | 0.993 | 11639 | 4.66 | 390 | 1.22 |
| `shoots/held-out/uncorrelated-1%/top-10` | 1.000 | 1.000 | 0.0% | 1.000 | 4838 | 1.13 | 37 | 0.58 |
| `shoots/held-out/uncorrelated-1%/top-100` | 0.999 | 0.999 | 0.0% | 0.999 | 7819 | 0.99 | 172 | 0.57 |
| `shoots/held-out/correlated-10%/top-10` | 0.887 (missed) | 0.994 | 0.0% | 0.996 | 7265 | 3.18 | 64 | 0.96 |
| `shoots/held-out/correlated-10%/top-100` | 0.851 (missed) | 0.995 | 0.0% | 0.995 | 9270 | 2.27 | 273 | 0.89 |
| `shoots/held-out/correlated-2%/top-10` | 0.976 | 0.995 | 0.0% | 0.996 | 8365 | 1.56 | 118 | 1.39 |
| `shoots/held-out/correlated-2%/top-100` | 0.925 (missed) | 0.996 | 0.0% | 0.996 | 12565 | 1.19 | 352 | 1.03 |
| `shoots/held-out/excluding/top-10` | 0.868 (missed) | 0.991 | 0.0% | 0.988 | 10313 | 4.89 | 93 | 1.24 |
| `shoots/held-out/excluding/top-100` | 0.771 (missed) | 0.993 | 0.0% | 0.993 | 11936 | 4.62 | 389 | 1.23 |
| `shoots/held-out/grouped/top-10` | 0.858 (missed) | 0.997 | 0.0% | 0.997 | 12865 | 5.08 | 322 | 1.56 |
| `shoots/held-out/grouped/top-100` | 0.846 (missed) | 0.999 | 0.0% | 0.999 | 24785 | 5.49 | 2784 | 1.54 |
| `shoots/near/unfiltered/top-10` | 0.963 (missed) | 0.996 | 0.0% | 0.995 | 5646 | 2.94 | 117 | 1.18 |
| `shoots/near/unfiltered/top-100` | 0.878 (missed) | 0.994 | 0.0% | 0.995 | 8634 | 3.99 | 420 | 1.18 |
| `shoots/near/all-passing/top-10` | 0.963 (missed) | 0.996 | 0.0% | 0.997 | 5672 | 2.95 | 117 | 1.18 |
| `shoots/near/all-passing/top-100` | 0.906 (missed) | 0.994 | 0.0% | 0.994 | 8659 | 2.54 | 421 | 1.10 |
| `shoots/near/uncorrelated-1%/top-10` | 1.000 | 0.999 | 0.0% | 0.998 | 4735 | 1.10 | 36 | 0.56 |
| `shoots/near/uncorrelated-1%/top-100` | 1.000 | 0.999 | 0.0% | 0.999 | 7654 | 0.66 | 171 | 0.56 |
| `shoots/near/correlated-10%/top-10` | 0.975 | 0.995 | 0.2% | 0.994 | 7077 | 1.99 | 65 | 0.86 |
| `shoots/near/correlated-10%/top-100` | 0.984 | 0.996 | 0.0% | 0.997 | 9238 | 1.14 | 284 | 0.87 |
| `shoots/near/correlated-2%/top-10` | 0.980 | 0.994 | 0.0% | 0.993 | 7351 | 1.12 | 115 | 0.97 |
| `shoots/near/correlated-2%/top-100` | 0.990 | 0.994 | 0.0% | 0.995 | 11371 | 0.92 | 363 | 0.96 |
| `shoots/near/excluding/top-10` | 0.965 (missed) | 0.993 | 0.0% | 0.992 | 8723 | 2.25 | 92 | 0.89 |
| `shoots/near/excluding/top-100` | 0.986 | 0.994 | 0.0% | 0.994 | 10945 | 1.40 | 379 | 0.93 |
| `shoots/near/grouped/top-10` | 0.989 | 1.000 | 0.0% | 1.000 | 17261 | 1.70 | 800 | 1.26 |
| `shoots/near/grouped/top-100` | 0.997 | 1.000 | 0.0% | 1.000 | 30753 | 1.32 | 4234 | 1.16 |
| `shoots/fresh/unfiltered/top-10` | 0.973 | 0.989 | 0.0% | 0.988 | 28557 | 1.98 | 402 | 1.03 |
| `shoots/fresh/unfiltered/top-100` | 0.981 | 0.999 | 0.0% | 0.999 | 26991 | 1.36 | 566 | 0.88 |
| `shoots/fresh/all-passing/top-10` | 0.973 | 0.989 | 0.0% | 0.989 | 57113 | 3.96 | 445 | 1.14 |
| `shoots/fresh/all-passing/top-100` | 0.981 | 1.000 | 0.0% | 1.000 | 92155 | 4.65 | 863 | 1.34 |
| `shoots/fresh/uncorrelated-1%/top-10` | 1.000 | 1.000 | 0.0% | 1.000 | 27512 | 1.53 | 229 | 1.67 |
| `shoots/fresh/uncorrelated-1%/top-100` | 0.999 | 1.000 | 0.0% | 1.000 | 30909 | 1.01 | 827 | 1.74 |
| `shoots/fresh/correlated-10%/top-10` | 0.982 | 0.983 | 0.0% | 0.986 | 60559 | 3.22 | 259 | 1.95 |
| `shoots/fresh/correlated-10%/top-100` | 0.998 | 1.000 | 0.0% | 1.000 | 67788 | 1.12 | 1509 | 1.42 |
| `shoots/fresh/correlated-2%/top-10` | 0.999 | 1.000 | 0.0% | 1.000 | 17950 | 1.00 | 517 | 1.79 |
| `shoots/fresh/correlated-2%/top-100` | 0.998 | 1.000 | 0.0% | 1.000 | 17949 | 0.96 | 1512 | 2.34 |
| `shoots/fresh/excluding/top-10` | 0.976 | 0.996 | 0.0% | 0.996 | 98514 | 4.70 | 346 | 1.34 |
| `shoots/fresh/excluding/top-100` | 0.988 | 1.000 | 0.0% | 1.000 | 100503 | 4.12 | 864 | 1.63 |
| `shoots/fresh/grouped/top-10` | 0.965 | 1.000 | 0.0% | 1.000 | 204148 | 5.90 | 3095 | 2.64 |
| `shoots/fresh/grouped/top-100` | 0.996 | 1.000 | 0.0% | 1.000 | 308349 | 2.02 | 35350 | 2.66 |

## All 142 cells at 7eb5bd08

Two cells of `clustered` failed before the fixes for [new topics](bugs/recall-of-filtered-new-topics.md) and for [searches beyond a cluster](bugs/recall-beyond-the-first-cluster.md). Each cell then met both limits, in one run of 200,000 rows on two pairs.
`clustered` had 768 dimensions and 200 queries a cell, `real` text embeddings and 500 queries, and the others 384 dimensions and 500 queries.
Only `clustered/fresh` ran with the final margin of shrunk cosines, its `grouped/top-100` with seed 2 and 100 queries. The other rows ran with the option before it, which differs only for queries with an unusual tail.

| Queries | Cells | Lowest recall | Its cell | Highest share below 0.5 |
|---|---|---|---|---|
| `clustered/held-out` | 14 | 0.988 | `excluding/top-10` | 0 |
| `clustered/fresh` | 14 | 0.974 | `correlated-2%/top-10` | 0 |
| `shoots/held-out` | 14 | 0.992 | `unfiltered/top-100` | 0 |
| `shoots/near` | 14 | 0.992 | `unfiltered/top-100` | 0 |
| `shoots/fresh` | 14 | 0.966 | `correlated-10%/top-10` | 0 |
| `keywords/held-out` | 10 | 0.993 | `keyword-10%/top-10` | 0 |
| `keywords/near` | 10 | 0.995 | `keyword-10%/top-100` | 0 |
| `keywords/fresh` | 10 | 0.968 | `keyword-10%/top-10` | 0.8% |
| `real/held-out` | 14 | 0.965 | `unfiltered/top-100` | 0 |
| `real/text` | 14 | 0.961 | `unfiltered/top-100` | 0 |
| `real/fresh` | 14 | 0.977 | `correlated-10%/top-10` | 0 |

**Some cells have little room.** These further runs used the final code:

| Cell | Run | Recall | Below 0.5 |
|---|---|---|---|
| `shoots/fresh/correlated-10%/top-10` | 3,000 queries, seeds 1 and 2 | 0.954, 0.986 | 0.7%, 0.2% |
| `keywords/fresh/keyword-10%/top-10` | 3,000 queries | 0.965 | 0.2% |
| `clustered/fresh/correlated-2%/top-10` | 100 queries, seed 2 | 0.959 | 0 |

At this size the `uncorrelated-1%` cells are exact searches, as are most with a rare keyword, so they do not test the lists. A filter for 1% of 505,000 text embeddings therefore ran in process, with 500 queries.
Held-out rows had 0.958 on one set and 0.980 on three, and words 0.967 and 0.984. That agrees with a cluster's 0.945 on about 170 samples, whose standard error is about 0.02.

Not run: CLIP images, `cosine` and `dot`, more than two pairs, and the check of `measured_recall`.

## Names of cells

`--cells` selects cells by a regular expression.
The suite's CPU times include the cluster's own measurement, unless you pass `--measurement-timeout 0 --node-flag gateway=--recall-cpu-share=0`.

| Part of a cell's name | Values |
|---|---|
| Data set | `clustered`: 300 separate topics. `shoots`: runs of 1 to 2,048 near-duplicates, as with `--photo-shoots`. `keywords`: those with 40 keywords a row. `real`: `--vectors`, which also sets the others' dimension (384) |
| Queries | `held-out`. `near`: further photos of stored shoots. `text`: the short texts of `NAME-text-queries.EXT` beside `--vectors`. `fresh`: among 2% more rows, of a new topic or new shoots, that follow the training |
| Search | `unfiltered`, `all-passing`, `uncorrelated-1%`; `correlated-10%` and `correlated-2%` on a category; `excluding` the query's own category; `grouped` by topic, shoot or region. `keywords` has only `keyword-10%` to `keyword-0.01%`, and `two-keywords-1%` |
| `top_k` | `top-10`, `top-100` |
