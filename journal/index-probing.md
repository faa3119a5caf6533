# How far a search of the index looks

These rules and their calibration have been replaced: see [index-stopping.md](index-stopping.md).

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

## A lighter tail for wide searches

The rule above overspends on hard queries and selective filters, so the distribution does not quite keep its shape. The probe count is now the factor times the mean rank to a power, equal at a rank of 16.
Each row has the factor that gives 0.96 without a filter, with short codes. Cells are recall (lists), over 2,000 queries without a filter and 500 with one.

| Power | Generator | 10% | 1% | 1%, correlated | Text | 10% | 1% | 1%, correlated |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.961 (86) | 0.975 (163) | 0.990 (360) | 0.996 (3,201) | 0.960 (137) | 0.967 (275) | 0.987 (1,102) | 0.990 (2,368) |
| **0.8** | 0.963 (81) | 0.962 (126) | 0.967 (226) | 0.983 (1,875) | 0.960 (102) | 0.954 (169) | 0.959 (488) | 0.957 (1,081) |
| 0.7 | 0.963 (79) | 0.954 (112) | 0.940 (176) | 0.966 (1,813) | 0.961 (96) | 0.949 (150) | 0.940 (350) | 0.912 (640) |
| 0.6 | 0.961 (77) | 0.944 (102) | 0.911 (143) | 0.954 (1,802) | 0.961 (93) | 0.946 (136) | 0.922 (265) | 0.860 (435) |

A scan is cheaper now, so the rescoring margin fell too. At a power of 0.7, lowering it by 0.4 and 0.8 standard errors took the generator from 65 rescored rows to 51 and 42, for 3% and 18% more entries.
Text went from 81 to 60 and 47, for 0% and 7%.

## Drift

Queries of a topic that the codebook lacks had a recall of 0.71-0.73 at the usual factor, and 0.87-0.88 at a factor of 8, with 10,000 and 100,000 such rows beside 1 million.
Their lists say little about their neighbors. A query's *relative residual* is the ratio of the unexplained to the explained part of its squared norm, over a quantile of that ratio in training. It multiplies the factor.

| Rule | Unseen topic | Text without drift |
|---|---|---|
| None | 0.71-0.73 | 0.951 from 11,793 entries |
| From the 90th percentile, up to 4 times | 0.97-0.98 | 0.945 from 14,289: hard queries already scan far, and multiplying them is waste |
| **From the 99th, up to 3 times** | 0.96-0.97 | 1% of the queries are widened |

Real drift was milder. With one of six clusters of the text withheld from training, its queries had 0.944 against 0.953 without any widening, and scanned 2.6 times the entries.

In the whole system (1 million rows, 10,000 rows/s, 500 searches/s, a quarter from the unseen topic, 70 s, a limit of 3.5, one run on a shared machine), the worst 10 s had **0.955**, where they had 0.904. Rows under 10 s old had 0.969, and findable p99 was 75 ms.
The price is time: with 100,000 drifted rows such a query reads 70,000 sketches and rescores 2,000 rows, which took 9 ms on that machine.

## Queries that predate the rows

The test of retraining on drift failed once, with 0.923 for queries of the new topic. The first measurement of the new codebook had used only the sampled searches, which were of the old topics, and those had become easy.
Over 9 runs the new topic had 0.932-0.960, with a mean of 0.947. The relative residual adds a second way to this fault: widened queries would lower the factor for all others.

A measurement now has a second group of stored rows, and takes the lower recall at each factor. Over 12 runs the new topic had 0.952-0.968, with a mean of 0.960. That doubles the exact searches of a measurement,
which stays within its share of the CPU by running half as often. Pooling the groups would have halved the error instead of removing it.
