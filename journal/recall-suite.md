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
| 5ed5eaa | None | The table below |

At 5ed5eaa, 0daf24f ran at the same time, at a load average of 46 to 140 on 26 cores, and met the limits in 58 cells. Their median CPU time is 0.83 of its own, but
10 of them exceed the goal of 1.10, eight of these in `shoots/fresh`, and 30 scan over 1.10 times as many entries. CPU ratios are from one run, and include the fixed cost of a call.
The baseline is itself noisy: its calibration changes during a run, so `clustered/fresh/grouped/top-10` had 0.275 in the first run and 0.986 in this one.

Training is not seeded, so the small suite varies too. On 77e742e, `shoots/held-out/unfiltered/top-10` had 1% or more of its 500 queries below 0.5 in 4 of 8 runs, and
`shoots/fresh/excluding/top-10` once had a recall of 0.913. On 5ed5eaa the first still reached 1.0% in one of five runs. Six runs of 3,000 queries put its share at 0.4% to 0.6%,
so the test gives that query set 3,000 queries at `top_k` 10, with the same limits.

| Cell | Recall in 0daf24f | Recall | Scanned | Ratio | Rescored | Ratio | CPU µs | Ratio |
|---|---|---|---|---|---|---|---|---|
| `clustered/held-out/unfiltered/top-10` | 0.997 | 0.998 | 1441 | 1.00 | 75 | 1.15 | 833 | 0.66 |
| `clustered/held-out/unfiltered/top-100` | 1.000 | 0.999 | 1441 | 1.00 | 284 | 0.93 | 1350 | 0.70 |
| `clustered/held-out/all-passing/top-10` | 0.997 | 0.998 | 1441 | 1.00 | 75 | 1.15 | 1007 | 0.69 |
| `clustered/held-out/all-passing/top-100` | 1.000 | 0.999 | 1441 | 1.00 | 284 | 0.94 | 1540 | 0.68 |
| `clustered/held-out/uncorrelated-1%/top-10` | 0.997 | 0.998 | 4451 | 1.04 | 42 | 0.66 | 1950 | 0.83 |
| `clustered/held-out/uncorrelated-1%/top-100` | 0.974 | 0.972 | 7977 | 1.03 | 264 | 0.87 | 3000 | 0.85 |
| `clustered/held-out/correlated-10%/top-10` | 0.767 | 0.990 | 4234 | 4.69 | 142 | 1.94 | 1950 | 1.15 |
| `clustered/held-out/correlated-10%/top-100` | 0.771 | 0.992 | 5644 | 4.88 | 527 | 1.66 | 2830 | 1.04 |
| `clustered/held-out/correlated-2%/top-10` | 0.851 | 0.997 | 3090 | 2.97 | 179 | 2.29 | 3340 | 1.27 |
| `clustered/held-out/correlated-2%/top-100` | 0.872 | 0.995 | 3441 | 2.73 | 467 | 1.45 | 3980 | 1.24 |
| `clustered/held-out/excluding/top-10` | 0.629 | 0.980 | 9918 | 11.26 | 176 | 2.40 | 1550 | 0.96 |
| `clustered/held-out/excluding/top-100` | 0.583 | 0.981 | 13821 | 12.81 | 688 | 2.24 | 3080 | 1.23 |
| `clustered/held-out/grouped/top-10` | 0.662 | 0.979 | 26151 | 4.65 | 2218 | 1.37 | 6600 | 1.01 |
| `clustered/held-out/grouped/top-100` | 0.862 | 0.981 | 176262 | 2.34 | 20010 | 0.97 | 50540 | 0.70 |
| `clustered/fresh/unfiltered/top-10` | 0.785 | 0.991 | 154004 | 25.30 | 469 | 1.58 | 6140 | 3.96 |
| `clustered/fresh/unfiltered/top-100` | 0.818 | 0.999 | 201514 | 26.51 | 718 | 1.50 | 7220 | 3.27 |
| `clustered/fresh/all-passing/top-10` | 0.785 | 0.991 | 154004 | 25.30 | 469 | 1.58 | 6720 | 3.65 |
| `clustered/fresh/all-passing/top-100` | 0.818 | 0.999 | 201371 | 26.49 | 718 | 1.50 | 9200 | 3.46 |
| `clustered/fresh/uncorrelated-1%/top-10` | 0.930 | 0.983 | 30729 | 2.78 | 932 | 2.46 | 6060 | 1.42 |
| `clustered/fresh/uncorrelated-1%/top-100` | 0.977 | 1.000 | 30732 | 1.00 | 2040 | 1.45 | 8600 | 1.05 |
| `clustered/fresh/correlated-10%/top-10` | 0.787 | 0.991 | 22515 | 11.72 | 469 | 1.58 | 4330 | 2.34 |
| `clustered/fresh/correlated-10%/top-100` | 0.807 | 0.999 | 28206 | 13.21 | 718 | 1.51 | 5420 | 2.26 |
| `clustered/fresh/correlated-2%/top-10` | 0.608 | 1.000 | 4748 | 2.60 | 3829 | 4.11 | 8380 | 1.94 |
| `clustered/fresh/correlated-2%/top-100` | 0.772 | 1.000 | 4752 | 1.75 | 3931 | 2.44 | 10300 | 1.58 |
| `clustered/fresh/excluding/top-10` | 0.364 | 0.987 | 237512 | 12.66 | 5474 | 4.49 | 21360 | 5.22 |
| `clustered/fresh/excluding/top-100` | 0.506 | 0.980 | 201068 | 4.12 | 13504 | 1.51 | 55300 | 2.77 |
| `clustered/fresh/grouped/top-10` | 0.986 | 1.000 | 317706 | 1.72 | 15419 | 0.67 | 243880 | 0.79 |
| `clustered/fresh/grouped/top-100` | 1.000 | 1.000 | 256257 | 1.02 | 1902 | 0.41 | 413620 | 0.97 |
| `real/held-out/unfiltered/top-10` | 0.964 | 0.970 | 12542 | 1.32 | 64 | 0.61 | 1720 | 0.75 |
| `real/held-out/unfiltered/top-100` | 0.972 | 0.971 | 25567 | 1.14 | 420 | 0.62 | 3580 | 0.82 |
| `real/held-out/all-passing/top-10` | 0.964 | 0.971 | 13338 | 1.41 | 64 | 0.62 | 2500 | 1.25 |
| `real/held-out/all-passing/top-100` | 0.972 | 0.971 | 26466 | 1.18 | 424 | 0.62 | 3740 | 0.63 |
| `real/held-out/uncorrelated-1%/top-10` | 0.986 | 0.988 | 13294 | 1.17 | 101 | 0.98 | 3300 | 0.92 |
| `real/held-out/uncorrelated-1%/top-100` | 0.999 | 0.990 | 24752 | 0.83 | 388 | 0.71 | 6220 | 0.92 |
| `real/held-out/correlated-10%/top-10` | 0.971 | 0.973 | 21189 | 1.17 | 73 | 0.68 | 2180 | 0.78 |
| `real/held-out/correlated-10%/top-100` | 0.984 | 0.968 | 45871 | 0.85 | 439 | 0.61 | 5020 | 0.78 |
| `real/held-out/correlated-2%/top-10` | 0.973 | 0.981 | 26237 | 1.20 | 138 | 0.83 | 4760 | 0.98 |
| `real/held-out/correlated-2%/top-100` | 0.997 | 0.985 | 39251 | 0.89 | 534 | 0.63 | 7080 | 0.78 |
| `real/held-out/excluding/top-10` | 0.964 | 0.970 | 13359 | 1.34 | 67 | 0.62 | 2000 | 0.77 |
| `real/held-out/excluding/top-100` | 0.970 | 0.968 | 26775 | 1.14 | 431 | 0.62 | 3760 | 0.60 |
| `real/held-out/grouped/top-10` | 0.984 | 0.982 | 18209 | 1.09 | 168 | 0.46 | 2290 | 0.71 |
| `real/held-out/grouped/top-100` | 0.987 | 0.989 | 69014 | 1.34 | 2131 | 0.61 | 8500 | 0.69 |
| `real/fresh/unfiltered/top-10` | 0.945 | 0.998 | 14403 | 2.64 | 430 | 1.04 | 1980 | 0.90 |
| `real/fresh/unfiltered/top-100` | 0.986 | 0.995 | 21469 | 2.18 | 547 | 0.80 | 2680 | 0.86 |
| `real/fresh/all-passing/top-10` | 0.945 | 0.998 | 14806 | 2.72 | 430 | 1.04 | 2440 | 0.95 |
| `real/fresh/all-passing/top-100` | 0.986 | 0.995 | 21469 | 2.18 | 552 | 0.81 | 3380 | 0.92 |
| `real/fresh/uncorrelated-1%/top-10` | 0.996 | 0.998 | 15877 | 1.76 | 107 | 1.22 | 4000 | 1.17 |
| `real/fresh/uncorrelated-1%/top-100` | 1.000 | 0.994 | 27772 | 0.91 | 382 | 0.72 | 6080 | 0.96 |
| `real/fresh/correlated-10%/top-10` | 0.935 | 0.984 | 24546 | 1.56 | 97 | 0.86 | 2730 | 1.09 |
| `real/fresh/correlated-10%/top-100` | 0.993 | 0.982 | 55468 | 0.96 | 447 | 0.65 | 4890 | 0.73 |
| `real/fresh/correlated-2%/top-10` | 0.978 | 0.989 | 30038 | 0.98 | 162 | 0.65 | 4230 | 0.86 |
| `real/fresh/correlated-2%/top-100` | 0.998 | 0.981 | 38630 | 0.88 | 616 | 0.64 | 6140 | 0.82 |
| `real/fresh/excluding/top-10` | 0.964 | 0.989 | 16239 | 2.22 | 154 | 0.93 | 2100 | 1.01 |
| `real/fresh/excluding/top-100` | 0.985 | 0.978 | 38108 | 1.89 | 404 | 0.61 | 3460 | 0.76 |
| `real/fresh/grouped/top-10` | 0.993 | 0.997 | 67937 | 2.31 | 1333 | 0.94 | 5900 | 0.73 |
| `real/fresh/grouped/top-100` | 0.989 | 0.997 | 225764 | 2.16 | 4763 | 0.84 | 21320 | 0.95 |
| `shoots/held-out/unfiltered/top-10` | 0.864 | 0.988 | 8127 | 3.85 | 94 | 1.18 | 1167 | 0.96 |
| `shoots/held-out/unfiltered/top-100` | 0.768 | 0.990 | 10584 | 4.33 | 390 | 1.22 | 1600 | 0.81 |
| `shoots/held-out/all-passing/top-10` | 0.864 | 0.989 | 8211 | 3.89 | 94 | 1.19 | 1480 | 0.95 |
| `shoots/held-out/all-passing/top-100` | 0.768 | 0.991 | 10671 | 4.36 | 391 | 1.22 | 2350 | 0.89 |
| `shoots/held-out/uncorrelated-1%/top-10` | 1.000 | 1.000 | 4331 | 1.01 | 36 | 0.56 | 1900 | 0.82 |
| `shoots/held-out/uncorrelated-1%/top-100` | 0.999 | 0.997 | 5638 | 0.70 | 168 | 0.55 | 2520 | 0.72 |
| `shoots/held-out/correlated-10%/top-10` | 0.880 | 0.994 | 7542 | 3.30 | 62 | 0.93 | 1690 | 1.27 |
| `shoots/held-out/correlated-10%/top-100` | 0.865 | 0.991 | 9901 | 2.44 | 270 | 0.88 | 2260 | 0.98 |
| `shoots/held-out/correlated-2%/top-10` | 0.953 | 0.998 | 13308 | 1.91 | 192 | 1.76 | 3980 | 1.34 |
| `shoots/held-out/correlated-2%/top-100` | 0.957 | 0.996 | 14352 | 1.23 | 367 | 1.08 | 4740 | 0.96 |
| `shoots/held-out/excluding/top-10` | 0.863 | 0.988 | 8581 | 4.05 | 92 | 1.18 | 1240 | 0.84 |
| `shoots/held-out/excluding/top-100` | 0.758 | 0.991 | 11172 | 4.46 | 389 | 1.22 | 2070 | 0.99 |
| `shoots/held-out/grouped/top-10` | 0.860 | 0.994 | 11394 | 4.46 | 320 | 1.50 | 1880 | 0.98 |
| `shoots/held-out/grouped/top-100` | 0.840 | 0.999 | 23859 | 5.43 | 2809 | 1.56 | 8480 | 1.36 |
| `shoots/near/unfiltered/top-10` | 0.960 | 0.993 | 5560 | 2.96 | 119 | 1.22 | 1100 | 0.82 |
| `shoots/near/unfiltered/top-100` | 0.994 | 0.994 | 8667 | 1.31 | 420 | 0.94 | 1910 | 0.78 |
| `shoots/near/all-passing/top-10` | 0.994 | 0.993 | 5569 | 1.58 | 119 | 0.85 | 1367 | 0.73 |
| `shoots/near/all-passing/top-100` | 0.994 | 0.995 | 8677 | 1.06 | 420 | 0.87 | 2320 | 0.82 |
| `shoots/near/uncorrelated-1%/top-10` | 1.000 | 0.999 | 4269 | 0.97 | 36 | 0.56 | 2260 | 0.94 |
| `shoots/near/uncorrelated-1%/top-100` | 1.000 | 0.996 | 5514 | 0.46 | 166 | 0.55 | 2800 | 0.58 |
| `shoots/near/correlated-10%/top-10` | 0.988 | 0.995 | 7280 | 1.62 | 65 | 0.81 | 1800 | 0.87 |
| `shoots/near/correlated-10%/top-100` | 0.996 | 0.995 | 9683 | 0.89 | 282 | 0.82 | 2590 | 0.78 |
| `shoots/near/correlated-2%/top-10` | 0.985 | 0.996 | 12514 | 1.47 | 190 | 1.32 | 3980 | 0.97 |
| `shoots/near/correlated-2%/top-100` | 0.996 | 0.996 | 13643 | 1.06 | 369 | 0.94 | 4260 | 0.81 |
| `shoots/near/excluding/top-10` | 0.978 | 0.993 | 8068 | 1.62 | 95 | 0.82 | 1520 | 0.91 |
| `shoots/near/excluding/top-100` | 0.993 | 0.994 | 10927 | 1.05 | 375 | 0.83 | 2230 | 0.77 |
| `shoots/near/grouped/top-10` | 0.995 | 0.999 | 16938 | 1.25 | 802 | 1.16 | 3160 | 0.96 |
| `shoots/near/grouped/top-100` | 0.999 | 1.000 | 31236 | 0.99 | 4255 | 1.14 | 11300 | 0.83 |
| `shoots/fresh/unfiltered/top-10` | 0.981 | 0.993 | 42825 | 2.34 | 401 | 0.94 | 2630 | 1.26 |
| `shoots/fresh/unfiltered/top-100` | 0.987 | 0.999 | 50198 | 2.02 | 555 | 0.81 | 3260 | 1.07 |
| `shoots/fresh/all-passing/top-10` | 0.981 | 0.993 | 65796 | 3.60 | 429 | 1.00 | 4280 | 1.53 |
| `shoots/fresh/all-passing/top-100` | 0.971 | 1.000 | 103097 | 4.76 | 738 | 1.12 | 6480 | 1.54 |
| `shoots/fresh/uncorrelated-1%/top-10` | 0.989 | 1.000 | 28742 | 3.03 | 236 | 2.90 | 5980 | 1.79 |
| `shoots/fresh/uncorrelated-1%/top-100` | 0.999 | 1.000 | 30364 | 0.99 | 663 | 1.60 | 6940 | 1.02 |
| `shoots/fresh/correlated-10%/top-10` | 0.977 | 0.992 | 60812 | 5.41 | 226 | 2.41 | 6200 | 2.83 |
| `shoots/fresh/correlated-10%/top-100` | 0.995 | 1.000 | 67432 | 2.07 | 1128 | 1.66 | 8240 | 1.43 |
| `shoots/fresh/correlated-2%/top-10` | 0.987 | 0.998 | 17447 | 1.05 | 385 | 1.60 | 6180 | 1.11 |
| `shoots/fresh/correlated-2%/top-100` | 0.986 | 1.000 | 17436 | 0.92 | 1130 | 2.12 | 6900 | 0.92 |
| `shoots/fresh/excluding/top-10` | 0.957 | 0.998 | 86446 | 6.79 | 303 | 1.41 | 5180 | 2.31 |
| `shoots/fresh/excluding/top-100` | 0.985 | 1.000 | 121422 | 6.49 | 708 | 1.39 | 7740 | 2.95 |
| `shoots/fresh/grouped/top-10` | 0.975 | 0.999 | 225167 | 7.06 | 2404 | 1.99 | 12320 | 2.42 |
| `shoots/fresh/grouped/top-100` | 0.996 | 1.000 | 355361 | 2.61 | 28203 | 2.25 | 56380 | 1.55 |
