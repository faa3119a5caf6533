# Reading less than a byte per component

## Problem

With [one-byte codes](search-kernels.md) (`058b20a`), a lone search at 768 dimensions was bound by memory. At the end of `peak-768` it reads
2.4 million x 780 bytes, 34 ms at 55 GB/s, and 30 searches arrive each second. `search` was bound by the integer kernel, and a large `top_k` by rescoring.

Unless stated, figures are CPU nanoseconds per row and query: one worker, L2, top 10, 750,000 x 64 or 187,500 x 768 rows in 192 blocks, on a Zen 4 VM.
A throwaway program linked every version, alternated between them, and took the median of 7 batches of 32, or of 21 lone searches. Six such programs ran at once,
and the host's speed varied twofold, so only figures in one cell compare, and 10% is noise. `BenchmarkSearch` has a variant for each stage.

| Data, all synthetic | Rows |
|---|---|
| Clusters | Unit vectors in 1,024 clusters with a cosine of 0.8 inside, as in `veclog bench` |
| Offset | The same plus a common component, so that unrelated rows have a cosine of 0.5 |
| Skewed | Offset, with variances of 1/i along rotated axes. "Unnormalized" adds log-normal norms |
| Gaussian | No near neighbors |

## Each change by itself

| Change | Data | 64-d, lone | 64-d, batch | 768-d, lone | 768-d, batch |
|---|---|---|---|---|---|
| Two-bit sketches, scanned with table lookups | Clusters | 8.5 to 4.0 | 1.31 to 0.76 | 88 to 46 | 17.3 to 9.4 |
| Sketch the offset from the mean direction (`f790d8c`) | Offset | 5.4 to 3.6 | 1.07 to 0.58 | 57 to 51 | 15.2 to 11.6 |
| | Skewed | 5.8 to 5.2 | **1.77 to 2.22** | 105 to 57 | 14.5 to 10.8 |
| Regroup queries for each stage (`40254d2`) | Skewed | | 2.22 to 1.91 | | 10.8 to 8.7 |
| Price a candidate by its cache miss (`2680fc9`) | Skewed | 5.4 to 5.1 | 1.91 to 1.85; 1.62 to 1.35 in another run | 54 to 53 | 8.7 to 9.5 |
| A one-query sketch loop (`4a964e1`) | Clusters | 4.5 to 4.0 | | 50 to 43 | |
| A bound after 60% of a sketch (`4a964e1`) | Clusters | | | 44 to 35; 43 to 46 in another run | 9.3 to 7.5; 10.7 to 9.4 |
| Extrapolated threshold, top 1,000 | Clusters | 14.2 to 10.6 | 6.1 to 2.8 | 205 to 127 | 55 to 31 |
| Estimate in any order before the exact sum, top 1,000 | Clusters | 10.8 to 10.6 | 2.8 to 2.8 | 138 to 127 | 34 to 31 |

The center made sketches partly effective on skewed data, and that was slower than not at all: one query that needed the codes made its whole quad pay for both
stages, and a sketch that leaves 3% of the rows costs more in cache misses than it saves. The next two changes remove that loss.

The gain of rescoring in lists (`36e4fc6`) is not recorded. A hit buffer instead of the heap was tried again with extrapolated thresholds (`aa8dbc5`), and was
30% slower at `top_k` 1,000 (removed by `646a226`).

## Two gaps that only a running cluster showed

- **No AVX-512.** One benchmark VM had only AVX2, and so no sketches. `peak-768` had a findable p99 of 168 ms there, and `search` collapsed.
  `a4c52a3` adds a layout of two 16-entry tables per byte. With AVX-512 disabled, `058b20a` against that commit on clusters: 18.4 to 5.3, 3.0 to 1.6, 196 to 52 and 31 to 15.
- **Growing rows had no sketches.** Codes were still 30% of a scan in `peak-768`. Counters showed 100,000 rows per node without sketches: a 256 KiB chunk holds
  63 rows, and sketches began at 64. A chunk that filled up with keys first also left its last rows without codes. After `f4556f8`, codes are about 2% of a scan (on the AVX2 VM).

## Wrong guesses

- We expected a prefix of half the components to end nearly every panel. It ended 28%: rounding each deficit down adds 0.03 to the bound, which we had left out. The prefix is
  now 60%. It helps only if hits need a cosine of about 0.78, as in tight clusters or with a small `max_distance`, and it made no difference on skewed data.
- On Gaussian data, reading sketch headers is 11% of a lone cosine search. Backing off while the threshold is loose gained 8%, but delayed the first useful sketch enough to fail a test. Not kept.
- Prefetching every candidate made a lone search of near-duplicates take 719 ns at 768 dimensions, against 384 if consecutive rows are left to the CPU.
- Summing a cosine's norms in a second loop made duplicates twice as slow as at `058b20a`. One loop with a branch on the metric (`8a9e2af`) fixed that, but the compiler put an SSE move
  in it, and on the AVX2 VM it took 48% of a query node at 768 dimensions and `top_k` 1,000. Each metric now has its own loop (`9f6c5ba`), which takes 4%: 913 searches/s became 1,337 to 1,508.

## Other data, against `058b20a`

| Data | 64-d, lone | 64-d, batch | 768-d, lone | 768-d, batch |
|---|---|---|---|---|
| Unnormalized, L2 | 7.0 to 7.0 | 1.59 to 1.82 | 99 to 50 | 17.9 to 15.5 |
| Unnormalized, cosine | 10.2 to 7.7 | 1.34 to 1.78; 1.32 to 1.50 | 82 to 53 | 17.3 to 14.0 |
| Unnormalized, dot | 8.4 to 10.4 | 1.58 to 1.82 | 50 to 53 | 16.5 to 18.3 |
| Unnormalized, L2, top 1,000 | 15.4 to 10.6 | 5.5 to 2.2 | 127 to 110 | 52 to 29 |
| Gaussian | 4.3 to 6.3; 1.0x to 1.3x in other runs | 1.70 to 1.92 | 61 to 59 | 17.1 to 10.6; 15.3 to 16.2 |
| Near-duplicates, L2 (at most 62,500 rows) | 94 to 65 | 32 to 18 | 608 to 492 | 412 to 190 |
| Near-duplicates, cosine | 113 to 96 | 63 to 58 | 365 to 547 | 399 to 433 |
| Near-duplicates, dot | 97 to 72 | 26 to 25 | 529 to 606 | 210 to 337 |

At 64 dimensions, data on which sketches fail typically costs 10% to 30% more than before. On near-duplicates, all stages together cost 0.56x to 1.18x the exact
stage alone (target 1.3x). That stage now takes four arbitrary pairs instead of eight rows of one query, and is up to 1.4x slower for cosine and dot.

## Costs

| Cost of sketches | 64 dimensions | 768 dimensions |
|---|---|---|
| Bytes per row in chunks, spill files and the cache, beside the codes | 25 beside 76 (AVX2: 19) | 259 beside 780 (AVX2: 195) |
| Encoding a row, without and with (`BenchmarkWriteCodes`, three runs) | 0.15-0.18 and 0.33-0.39 µs | 1.1-1.2 and 3.2-3.6 µs |
| Calculated: ingest of 40,000 rows/s, per replica | 0.01 core | 0.09 core |
| Calculated: handoff of a 1,560-row seal | 0.3 ms | 3.5 ms |
| Calculated: start with 100 million rows | 20 core-seconds | 220 core-seconds |

## Exactness

Any center gives exact results, because residuals are as far apart as the directions themselves. The oracle property test draws random centers, both sketch layouts or none, frozen blocks and
skipped stages. Another test aims queries where the bounds are tight. Each of five deliberate errors failed it: the slack times 0.8, the prefix slack times 0.7, the suffix norm
times 0.9, the residuals' distance times 0.8, and a regrouped query with another's terms. The random test alone missed two of them.

## The missed targets

[Performance](measurement-history.md#search) has the figures. Profiles are shares of the query nodes' CPU time on the AVX2 VM.

| Case | Profile | Limit |
|---|---|---|
| 768 dimensions, top 1,000 | Codes 33%; candidates 40%, of which cache misses 29%; verifying hits about 10% | The 1,000th hit is an unrelated row, so sketches discard nothing. Twice Faiss is 700 million pairs/s, which takes over three physical cores at the codes' roofline. The bound then leaves an estimated 4,600 rows of 3 KB per search: about 50 GB/s of random reads, less what a batch shares |
| 64 dimensions, top 1,000 (before `9f6c5ba`) | Codes 31%, verifying hits about 20%, exact sums 14%, the heap 10%. The gateway takes another 2.3 cores | Twice Faiss leaves 2.4 µs of CPU per hit. The gateway takes 0.8 and verification about 0.8, before any scan. Faiss returns only row numbers, in process |
| 768 dimensions, top 100 | Profiled only without sketches: codes 69%, candidates 16% | A node needs 76 of its about 98 rows in the query's cluster, so the threshold probably becomes tight only late in the scan |

The attempts were the extrapolated threshold, estimates, two hit buffers, and the [fan-out](search-fan-out.md) changes. A second pass with the query's own quantization error,
which would halve the codes' bound, is untried.

At top 10 the nodes reach a quarter to a third of the compute roofline per vCPU, and two vCPUs probably share a core. In `search`, the sketch kernel is 51% of the profile and the candidates' cache misses 9%.
One of its three runs had a p99 of 123 ms. The host withheld 150 vCPU-seconds in the 86 s that included it, against 25 and 0.6 for the other two.
