# How far a search of the index looks

## Problem

Users state a recall, and must get it for any `top_k`, filter and data set. The design study had a fixed probe count, with
factors for filters (1.5 at 10%, 2.5 at 1%) that were measured on one generator with independent filters. Its plan must also depend
only on live rows, or a compaction would change results.

## Options

| Option | Outcome |
|---|---|
| A fixed probe count, times a power of selectivity and `top_k` | Not built. It needs a selectivity estimate, and has no answer for a filter that excludes the query's neighborhood |
| A budget of scanned entries | Not built. List lengths include dead entries, so a sweep would change results |
| Stop when a list's distance exceeds a multiple of the k-th distance | Rejected by calculation: at 1% the k-th squared distance grows 1.4 times, which would admit about 100 times the lists where 2.5 are needed |
| **Scan until the lists reach a multiple of the mean list rank of the best 30 matches** | Chosen. One parameter, the probe factor |

The last rule assumes that the distribution of neighbors over the probe order keeps its shape and changes only its scale.
`BenchmarkSearch` tested that, with 1,000 and 500 held-out queries. "Correlated" filters on a component of the vector.

| Recall (lists) | Generator, 1M x 768, factor 5 | Text, 505,000 x 768, factor 8 |
|---|---|---|
| Top 10 | 0.966 (104) | 0.954 (135) |
| Top 100 | 0.990 (201) | 0.974 (374) |
| 50%, random / correlated | 0.972 (124) / 0.972 (154) | 0.951 (159) / 0.950 (199) |
| 10% | 0.983 (190) / 0.984 (458) | 0.964 (344) / 0.967 (658) |
| 1% | 0.994 (404) / 0.997 (3,232) | 0.985 (1,306) / 0.987 (2,544) |

No filter fell more than 0.004 below the unfiltered recall, so one calibration serves all. The rule spends too much on selective filters.

| Factor | 4 | 6 | 8 | 12 | 16 | 24 |
|---|---|---|---|---|---|---|
| Generator | 0.922 | 0.983 | 0.995 | 0.999 | | |
| Text | 0.873 | 0.927 | 0.954 | 0.974 | 0.982 | 0.992 |

I had hoped that the factor would be nearly the same for all data. It is 5 on the generator and about 10 on text for a recall of 0.965, so calibration is needed.
The curve used before the first calibration lies below both. The rule scans up to 15% more rows than the best fixed count ([index-speed.md](index-speed.md)).

## Rescoring depth

A fixed depth would need a second calibration, and fails among near-duplicates. A search instead measures the error of the estimates
on the rows that it has rescored. It rescored 66 rows on the generator, 39 on text and about 110 at 10 million rows.

## Who calibrates

| Option | Outcome |
|---|---|
| Every query node for itself | Not built. Mirrors would answer differently, and a restart would change results |
| The trainer, on its sample | Not built. It sees no queries, and neighbors in a sample are farther away |
| **One query node, which stores the curve in the metadata** | Chosen |

The exact scan reads one shard at a time: holding all views for its 10 to 25 s would pin more growing rows than a node has room for.

Real queries make the factor follow the traffic, and also make the cost follow it. After 8 s of queries from another distribution,
searches of a 10-million-row collection scanned 222,000 rows instead of about 90,000; recalibration is the likely cause, but I did not confirm it.
