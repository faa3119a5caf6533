# The speed of one indexed search

## Problem

A top-10 search of 1 million x 768 rows took 550 to 600 µs on a quiet core, at a probe factor of 5. The target is twice the best of Faiss and ScaNN at equal recall.
Faiss 1.12 had earlier done 1,650 searches/s on this generator at recall 0.95, which makes the target 300 µs. ScaNN was not measured.

Figures are thread CPU time on a Zen 5 VM with 32 vCPUs and a load average of 70 to 180. One process alternated between variants in batches of 200 held-out queries.
The host's speed varied twofold, so times compare only within one table. Recall and row counts are exact.

## Roofline

At recall 0.955, a search reads 15,100 entries (1.6 MB), about 0.35 MB of the codebook and 61 vectors (0.19 MB). One core loads scattered pages at 16 GB/s, which is 130 µs.
The scan kernel adds 33 µs, because Go has no prefetch instruction with which to overlap it. Such a search took 270 µs in the best batch, 386 in the median and 430 in the worst.
A later [comparison with tuned peers](index-peers.md) shows that 300 µs was too lenient, and that **the target is missed**.

| Share of the time, at factor 5 | |
|---|---|
| Loading and scanning entries | 55% |
| Ordering the lists | 15% |
| Rescoring | 11% |
| Selecting candidates | 7% |
| Resolving positions | 5% |

## Kept

| Change | Before | After |
|---|---|---|
| Slicing a page's references loaded its first byte, to check for nil: one cache miss at a time. The address is now computed | `addRuns` took 15% | 3%; a part of that moved to the overlapped loads |
| Rows that are excluded or taken get a NaN estimate, and a bisection with SIMD counts replaces quickselect | Selection took 1.2 times as long as the scan kernel | 0.65 times |

## Not kept

| Prefetch, at factor 5 | Best, µs | Median | Worst |
|---|---|---|---|
| **16 KB of runs, one after another** | 297 | 329 | 548 |
| 8 runs, advancing through all together | 292 | 347 | 558 |
| 16 runs | 278 | 325 | 504 |
| 32 runs | 304 | 364 | 653 |

Sixteen runs had gained 13% in [a loop over full pages](index-engine.md#scan), and huge pages for the codebook had gained nothing there. Loading the next run inside the kernel was not tried.

| Rescoring margin, in standard errors | 2.0 | 1.6 | 1.2 | 0.8 |
|---|---|---|---|---|
| Rescored rows | 64 | 51 | 41 | 34 |
| Recall | 0.9706 | 0.9683 | 0.9640 | 0.9549 |

In memory, the 14 rows that 1.6 saves cost about as much as the further lists that would restore the recall. It may pay when vectors are on disk.

| Probe count: recall and scanned rows | Generator | Text, 505,000 rows |
|---|---|---|
| **From the ranks of 30 matches** | 0.9551: 15,088; 0.9644: 16,590 | 0.9515: 10,343; 0.9777: 24,051 |
| The same, growing by at least 1.1 instead of 1.25 | 0.9541: 14,683; 0.9635: 16,171 | 0.9477: 9,455 |
| From 60 matches | 0.9572: 14,531; 0.9697: 16,547 | 0.9512: 10,006 |
| From 100 matches | 0.9591: 14,278 | 0.9446: 8,358 |
| Fixed | 0.9524: 12,761; 0.9620: 14,578 | 0.9510: 9,925; 0.9745: 18,557 |

A fixed count scans about 10% fewer rows on the generator, and up to about 15% fewer on text: the mean rank of 30 matches is noisy, and does not find the hard queries.
But it would need a calibration for each `top_k` and filter. A minimum of 60 matches recovers about half of the difference, but gives top 10 more samples a hit than larger
searches: at the factor that gave top 10 a recall of 0.951 on text, top 20 had 0.940. Six samples for every hit would double the filter evaluations of large searches, and was not measured.
