# Codebooks, codes and routing of the index

## Problem

Three nodes assign each of 40,000 rows/s to one of 19,000 lists, so a microsecond costs 0.12 core, and all three must get the same bits.
A prototype with exact int16 distances to all first-level centroids took about 40 µs a row at 768 dimensions, and handled only unit vectors under L2.

Times are thread CPU time on a Zen 5 VM with 32 vCPUs and a load average of 30 to 90. They vary up to twofold; each is the best of five batches.
"Share" is the share of rows scanned for recall@10 0.95 before rescoring, over 1,000 held-out queries. It moves by about 5% between trainings on real data.
Text is 505,000 mpnet embeddings, images are 51,000 ViT embeddings, and the rest comes from the benchmark's generator.

## Result

| Data | Lists | Largest / mean | Probes | Share | Depth for 99% | Encode, µs | 128 probes, µs | Training, core-s |
|---|---|---|---|---|---|---|---|---|
| Text, cosine | 4,268 | 3.0 | 75 | 1.72% | 21 | 5.4 | 45 | 17 |
| Images, cosine | 1,353 | 1.8 | 16 | 1.16% | 20 | 4.2 | 32 | 3 |
| 1M x 64, L2 | 6,006 | 1.7 | 62 | 1.06% | 64 | 3.7 | 43 | 7 |
| 1M x 768, cosine | 5,999 | 1.8 | 67 | 1.16% | 40 | 7.5 | 50 | 23 |
| 10M x 768, cosine | 18,995 | 2.6 | 113 | 0.64% | not measured | 9.0 | 70 | 55 |

The mean of one `BenchmarkCodebook` run at a load of 79 was worse: 14 and 130 µs on `avx512`, 14 and 113 on `avx2`, and 136 and 744 on `portable`.

## Routing

Both levels are stored like rows: an int8 offset from the parent, and a 1-bit code of it. One table scans the codes of 551 groups (57 KB instead of
850 KB of int16), and then those of the best groups' lists. Only the best few of each level are scored from their offsets.
Ordering all lists by their true distances instead lowered the share by 4% on text and 0% on the generator (3% at 65,536 lists).

| Scored groups, expanded groups, scored lists of an assignment | Text | 10M x 768 |
|---|---|---|
| 16, 10, 8 | 1.70% | 0.636% |
| **12, 8, 6** | 1.71% | 0.640% |
| 8, 4, 3 | 1.83% | 0.642% |
| 6, 3, 2 | 1.95% | 0.667% |

- **A wrong guess: codes can rank the groups of any data.** Their error grows with the distance from the root. With five clusters 8 units from the origin and
  12,000 lists, the largest list had 53 times the mean, and a random row's list 2.55 times. Also scoring the groups within twice the observed mean error gave 24
  and 1.12, and a share of 0.57% instead of 0.67%, at no measurable cost on ordinary data. The same for lists gained nothing, and doubled the time at 100 units.
  There the int8 offsets of the groups are too coarse: lists stay unbalanced (125 and 6.9), and the share is 1.5%.
- **Huge pages** for the 15 MB of offsets gained nothing (median 12.4 against 12.2 µs). Touching the scored offsets column by column was 10 to 20% slower than one by one.
- **One table for all lists** is too coarse where a list is small relative to its distance from the center, as in every collection of a few dimensions. Such a list is
  marked local, and gets a table of its own residual. One million rows of 1 and 2 dimensions then need 1 and 2 probes and a depth of 17.

## Order of the lists

| Weight of the squared radius in a list's rank | 0 | 0.25 | 0.5 | 1 |
|---|---|---|---|---|
| Text, cosine | 2.50% | 2.20% | 2.05% | 2.56% |
| 1M x 768, cosine | 1.26% | 1.23% | 1.25% | 1.37% |
| Text with log-normal norms, L2 | 3.98% | 7.68% | 17.0% | 33.3% |

Cosine uses 0.4, and L2 uses 0. Under dot, a rank subtracts a multiple of the radius: for text with log-normal norms, 0, 0.1, 0.2, 0.3 and 0.5 gave 4.1, 2.9, 2.9, 3.3
and 4.3%, and unit text preferred 0.3. It is 0.25.

Under dot, a common offset broke the first version: the component along the offset decides the ranking, and k-means ignores it if its variance is small.
Rows are now stretched along the center by `sqrt(1 + w * |center|²)`, and queries shrunk (200,000 rows):

| `w` | 0 | 1 | 8 | 30 |
|---|---|---|---|---|
| Generator plus 3 in each of 320 components | 86% | 0.055% | 0.055% | 0.055% |
| Text plus the same | 7.1% | 0.30% | 0.076% | 0.077% |
| Unit text | 3.03% | 3.00% | 2.77% | 3.03% |

It is 10. With 1% of the rows 10^12 times as long, the share was 11 to 78%, until a centroid was shortened to a typical norm before it serves as the query's reference: 0.19%.

## Training

| Change | Text | 10M x 64 | Core-seconds for text |
|---|---|---|---|
| Groups, then lists within each group; 32 rows a list | 2.79% | 0.515% | 9 |
| 1, 3 and 8 more iterations across groups | 2.56, 2.46, 2.31% | 0.501, 0.508, 0.500% | 11, 14, 21 |
| 3 such iterations, with 64 and 100 rows a list | 2.07, 2.18% | 0.494, 0.481% | 24, 40 |
| 3 such iterations, without splitting large clusters | 2.31%; largest 5.1 instead of 3.2 | 0.543% | 14 |

Training runs two such iterations. It takes 64 rows a list up to 500,000 rows, and never fewer than 32, at two bytes a component: 1 GB for 10 million rows of 768 dimensions.

## Scan

Nanoseconds a row, in runs of 64 rows at random addresses of 1 GiB of huge pages:

| | In cache | Loads alone | No prefetch | Touch 4 runs in turn | Touch 16 runs together |
|---|---|---|---|---|---|
| 768-d, `avx512` | 2.2 | 6.3 | 15.3 | 10.2 | 8.9 |
| 768-d, `avx2` | 3.6 | 5.9 | 18.9 | 13.7 | 10.5 |
| 64-d, `avx512` | 0.85 | 2.1 | 6.4 | 4.2 | 3.1 |

A scan is the sum of its loads and its arithmetic, since a load that stands in for a prefetch blocks retirement. `ShiftAllRight` compiled to an SSE `movq` inside the loop,
so the kernels shift with `MulHigh`; that made no measurable difference on this CPU, and Intel was not measured.
