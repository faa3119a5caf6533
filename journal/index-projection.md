# Short codes of the principal components

## Problem

A search of 10 million x 768 rows [scanned 9.4 MB](index-production.md), and [ScaNN was twice as fast](index-peers.md) because it reads less. An entry spent 96 bytes evenly on 768 directions.
A row's variance along a direction enters the error of a dot product squared, so the weak directions hardly matter for ranking. Memory had to stay under 145 bytes a row, and rows may drift into any direction.

## Candidates, offline

NumPy, with exactly ordered lists, 400 held-out queries, and a fixed probe count for recall 0.96. These counts do not depend on the machine.
Text is 505,000 mpnet embeddings, images 51,000 ViT embeddings, and the generator has 1 million rows.

| Scanned entries (probes) | Generator | Text | Images |
|---|---|---|---|
| 6√N lists in all 768 dimensions | 17,016 (64) | 10,169 (73) | 795 (17) |
| In 256 principal components | 15,910 (70) | 10,431 (78) | 797 (18) |
| In 128 | 15,204 (75) | 13,830 (107) | 807 (19) |
| A second list for each row (SOAR, lambda 1.5) | 12,798 (35) | 5,823 (21) | 788 (9) |
| Twice the lists | 12,691 (124) | 6,495 (98) | 549 (24) |

The last two rows use 128 components for the generator and 256 otherwise. Twice the lists also had twice the training rows, which is all of the images and half of the text.

The next table gives the rescoring depth that keeps 99% of the scanned neighbors: from the code alone / after adding a 448-bit sketch of the tail. It has 120 queries, and 12 for 100,000 isotropic rows.

| Components x bits | Bytes | Generator | Text | Images | Isotropic |
|---|---|---|---|---|---|
| 768 x 1, as before | 96 | 39 | 22 | 18 | 1,964 |
| 128 x 1 | 16 | 177 / 135 | 655 / 41 | 56 / 30 | 79,481 / 21,584 |
| 64 x 2 | 16 | 419 / 44 | 2,074 / 37 | 200 / 23 | 71,308 / 24,761 |
| 192 x 1 | 24 | 127 / 103 | 136 / 39 | 40 / 28 | 43,821 / 15,115 |
| 96 x 2 | 24 | 123 / 44 | 1,088 / 25 | 90 / 23 | 62,095 / 22,574 |
| 256 x 1 | 32 | 104 / 99 | **49 / 38** | **30 / 27** | 43,508 / 10,686 |
| 128 x 2 | 32 | **75 / 39** | 355 / 25 | 45 / 18 | 50,678 / 22,303 |
| 64 x 2 and 128 x 1 | 32 | 61 / 48 | 98 / 28 | 31 / 21 | 50,222 / 14,933 |
| 32 x 3, 32 x 2 and 96 x 1 | 32 | 62 / 49 | 171 / 26 | 37 / 19 | 43,567 / 18,752 |
| 128 x 2 and 128 x 1 | 48 | 40 / 40 | 30 / 21 | 21 / 18 | 44,089 / 15,893 |

| Option | Decision |
|---|---|
| **A 32-byte code, and a sketch in the cache line of the row's reference** | Chosen. A candidate loads that line anyway, so the sketch costs no further miss. An entry has 104 bytes instead of 112, and a scan reads 40 instead of 104 |
| Bits by variance, in tiers | Not built. The best uniform code of each set is as good, and tiers need a scale each |
| A short code alone | Not built. It sees almost nothing of a topic that the basis lacks |
| SOAR | Not built. It saves 44% of the entries and 73% of the probes on text, but only 16% of the entries on the generator. Two codes and a sketch take at least 136 bytes. **It is the main reason why ScaNN is still faster on text** |
| Twice the lists | Not built. In a profile of the query node, choosing and opening lists cost about as much as scanning them, so 65% more probes outweigh 17% fewer entries |
| A basis for each region | Not evaluated. It would suit the generator's four topics, and costs a projection for each region that a query visits |

## Lazy refinement without history

Results may depend only on live rows, but which rows get refined depends on dead entries too. So a row's estimate is defined as the greater of the scan's optimistic one and the sketch's.
The first is then a true lower bound, and any order of refinement finds the same best rows. A search refines about 200 of 14,000.

The tails of neighbors are not orthogonal: their mean cosine is 0.06 on the generator and 0.42 on text. The scan assumes the 95th percentile, which the trainer measures.

| Assumed for a query whose tail is unusually long | Drifted rows, recall | Text with noisy, shifted queries: refined of 95,000 rows |
|---|---|---|
| Its excess is parallel to every row's tail | 0.97 | 85,057 |
| **Only to the excess of a row's tail** | 0.97-0.98 | 35,174 |

At recall 0.995 those queries rescored 3,953 rows, against 1,469 at 0.993 without a projection. Queries from another distribution than the rows remain the projection's worst case.

## Choosing the code

The trainer takes 256 held-out rows with their 16 nearest in the sample, and computes each layout's errors in units of the neighbors' spacing. The candidates grow exponentially with that ratio.

| Rule | Outcome |
|---|---|
| The shortest code whose scan error is under 8 times the full code's | Chose 128 x 1 for the generator: 190 rescored rows instead of 57, and slower than before |
| A cost in bytes, with a margin of 2 standard errors | Chose 64 x 2 and 192 x 1: 628 and 460 refined rows, where it predicted 196 and 96 |
| A margin of 3, and scanned rows in proportion to the lists | Right at 1 million rows, but 128 x 1 at 6 million: candidates grow with the collection too |
| **A margin of 3.5, at one size** | 128 x 2 for the generator, 256 x 1 for text and images; no projection for isotropic rows or tight clusters |

One thread of a quiet Zen 3 VM (AVX2), 6 million generated rows, one run each:

| Code | Recall | Scanned | Refined | Rescored | µs |
|---|---|---|---|---|---|
| 768 x 1, before all changes | 0.958 | 55,782 | | 94 | 1,134 |
| 128 x 1 | 0.966 | 58,258 | 937 | 279 | 1,016 |
| 64 x 2 | 0.956 | 54,119 | 1,180 | 93 | 601 |
| 96 x 2 | 0.964 | 56,735 | 473 | 72 | 619 |
| **128 x 2** | 0.950; 0.964 | 49,838; 57,737 | 274; 289 | 57; 60 | 458; 536 |

The first row is a mean and the others are the best batch, which favors them. They also include the changes of [the probing rule](index-probing.md#a-lighter-tail-for-wide-searches).

The model does not see clusters with fewer than 16 rows in its sample of 32,768. If those are tight and get a projection, a search rescores more of its cluster.

## Mistakes and smaller changes

- **The first version was slower than the old format on Zen 3**: 5.7-6.3 ms a search against 4.8 in the whole system. I had measured only AVX-512. A loop over the two halves of a block carried a 128-bit value,
  which the compiler moved with one SSE instruction, and the scan's share of the profile tripled. Without it, a cached row takes 1.5 ns against the old format's 5.2.
- **The projection** first multiplied int16 by int8, and took 8.6% of a loaded query node. Rounding the vector to 7 bits allows byte products. Encoding a row then takes 11.7 µs on Zen 3, against 15.5 for the old format.
  That rounding ruined clusters 100 radii from the center (recall 0.4), until the cost model included it.
- A sketch of 72 bytes straddled cache lines, and cost 100 ns. Sketch and reference now fill a power of two.
- A filtered search kept its best 128 matches up to date, only to prove that 128 exist. Any 128 do. This, the prefetch of row lookups, and an interpolation search of compacted positions were not measured apart.
- A sweep now takes the lowest free page first, which gathers the free ones into ranges that are returned to the system.

## What remains

Loads that only prefetch take 36-41% of a search, at about 10 GB/s. Choosing lists takes 10-20%, and rescoring 15-20%.
A node with 6 million x 64 rows had 35 bytes a row of lists and 17 of key index. Its other 240 MB were mostly the garbage collector's headroom.
