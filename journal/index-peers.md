# The index against Faiss and ScaNN

## Problem

The target is twice the searches per core of the best of Faiss HNSW, Faiss FastScan and ScaNN, one query at a time, at recall@10 0.95.
[The earlier estimate](index-speed.md) of 300 µs rested on one run of Faiss with a flat coarse quantizer and no projection.

**The target is missed.** veclog has about half the speed of the best peer, ScaNN with PCA and SOAR, on both data sets.

## Method

- Zen 5 VMs with 8 vCPUs on shared hosts. The same veclog search took 162 to 975 µs, depending on the VM and the minute, so only paired passes compare.
- Faiss 1.16.1 and ScaNN 1.4.2 from PyPI. veclog ran `newCorpus` and `runSearch` of `BenchmarkSearch`, in a child process of the script that timed the peer. The script is not kept.
- The generator has 1 million x 768 rows (seed 1). Text is 505,000 mpnet embeddings, rounded to float16 for the transfer and normalized again.
- A pass is 2,000 held-out queries, one call each, on one pinned core. Each VM alternated five passes of a peer with five of veclog. A ratio is the peer's time over veclog's in one pair.
- Every engine got the least effort that reached recall 0.95 on those queries, by bisection. For veclog that is a probe factor of 4.4 on the generator (0.9507) and 7.2 on text (0.9505). The peers had 0.950 to 0.955.
- Each VM also tuned the rescoring depth, and for FastScan the coarse quantizer (flat, HNSW or FastScan) and `implem`. HNSW had `efConstruction` 100. ScaNN had spherical, quantized centroids and an anisotropic threshold of 0.2. Training took 250,000 rows.
- The peers' times include a Python call. Their `malloc` had huge pages; without them two VMs gave about the same ratios (0.74 against 0.76 for ScaNN, 0.79 against 0.89 for Faiss).
- The first runs used veclog before its scan loaded 16 runs together. The tables pool them with the later ones; every run of ScaNN with AVX2 is a later one.

**ScaNN's wheel did not detect AVX2 on these VMs.** It contains AVX2 and AVX-512 kernels, but `perf` showed `LUT16Sse4`, and its exported variables `should_use_avx2`,
`should_use_avx512` and `should_use_avx512_vnni` were false. After they were set through `ctypes`, `perf` showed `LUT16Avx2`, and a search took 114 µs instead of 141 on the steadiest VM.
Rows marked SSE4 precede that. Faiss reported AVX-512 dispatch.

## Results

Times are the best / median / worst pass in µs. A ratio above 1 means that veclog is faster. ScaNN has 2,000 leaves and rescores from bfloat16; Faiss and veclog rescore from float32.

| Generator | VMs | Peer | veclog | Median ratio | Worst |
|---|---|---|---|---|---|
| Faiss `HNSW32` | 2 | 415 / 463 / 578 | 251 / 294 / 474 | 1.65 | 1.13 |
| Faiss `HNSW32,SQ8`, no rescoring | 2 | 385 / 448 / 538 | 234 / 316 / 509 | 1.42 | 0.97 |
| Faiss `IVF4096,PQ384x4fs,RFlat` | 2 | 332 / 414 / 674 | 293 / 362 / 660 | 1.16 | 0.81 |
| Faiss `OPQ128_256,IVF4096,PQ128x4fs,RFlat` | 4 | 199 / 260 / 739 | 204 / 298 / 935 | 0.95 | 0.64 |
| Faiss `PCAR128,IVF4096,PQ128x4fs,RFlat` | 6 | 184 / 348 / 576 | 204 / 366 / 758 | 0.89 | 0.62 |
| Faiss `OPQ96_192,IVF8192,PQ96x4fs,RFlat` | 1 | 297 / 314 / 362 | 347 / 398 / 456 | 0.81 | 0.75 |
| ScaNN, 2 dimensions a block | 3 | 364 / 398 / 514 | 283 / 331 / 466 | 1.21 | 0.80 |
| The same with SOAR (lambda 1.5) | 1 | 386 / 404 / 486 | 419 / 456 / 479 | 0.90 | 0.88 |
| ScaNN, PCA to 128, 1 dimension a block | 4 | 172 / 256 / 525 | 249 / 478 / 975 | 0.55 | 0.41 |
| The same with SOAR | 7 | 152 / 203 / 305 | 279 / 388 / 668 | 0.54 | 0.28 |
| **ScaNN, PCA to 192, 2 dimensions a block, SOAR** | 2 | 182 / 207 / 280 | 286 / 464 / 614 | **0.45** | 0.39 |

| Text | VMs | Peer | veclog | Median ratio | Worst |
|---|---|---|---|---|---|
| Faiss `HNSW32` | 3 | 125 / 224 / 275 | 128 / 313 / 425 | 0.72 | 0.58 |
| Faiss `HNSW32,SQ8`, no rescoring | 3 | 125 / 209 / 246 | 127 / 247 / 370 | 0.90 | 0.58 |
| Faiss `IVF4096,PQ192x4fs,RFlat` | 1 | 236 / 246 / 251 | 205 / 218 / 222 | 1.15 | 1.07 |
| Faiss `OPQ192_384,IVF4096,PQ192x4fs,RFlat` | 3 | 145 / 388 / 574 | 130 / 297 / 523 | 1.12 | 0.81 |
| Faiss `PCAR192,IVF4096,PQ192x4fs,RFlat` | 1 | 273 / 346 / 373 | 225 / 339 / 364 | 1.08 | 0.97 |
| ScaNN, 2 dimensions a block | 2 | 419 / 466 / 536 | 302 / 376 / 462 | 1.17 | 0.97 |
| ScaNN, PCA to 256, 2 dimensions a block | 3 | 200 / 294 / 406 | 241 / 393 / 822 | 0.76 | 0.48 |
| **The same with SOAR** | 3 | 165 / 190 / 240 | 229 / 420 / 698 | **0.45** | 0.34 |

Slower on the generator, as median ratios: FastScan with residuals 1.36 and 1.63; Faiss RaBitQ FastScan 1.49, or 1.33 after PCA; ScaNN (SSE4) with `autopilot` 2.33,
4,000 leaves 2.24, and two levels over 6,000 leaves 1.89. ScaNN with 4 dimensions a block missed the recall in two of three configurations, and with PCA under `squared_l2` it failed to build.
A comparison with ScaNN as installed and self-configured would therefore have shown the target as met.

veclog's ratio tends to be lower where it is slow. Against ScaNN with PCA to 128 (SSE4), it was 0.87 on a VM where veclog took 162 µs, and 0.65 on two where it took about 550.

On 8 cores, veclog trained and loaded either set in at most 16 s. For the generator, the listed FastScan indexes took 20 to 89 s, ScaNN 37 to 98 s, and HNSW 108 to 177 s.
veclog's times also include checking that a row is live, and choosing the probe count for each query.

## Roofline

On the generator, a search reads 14,300 entries in 78 lists (1.5 MB), about 0.35 MB of the codebook and 60 vectors (0.18 MB). At [16 GB/s](index-speed.md#roofline) that is 127 µs.
The steadiest VM took 164 µs, and ScaNN with PCA to 128 took 114 there. Twice its speed is 57 µs, or 0.9 MB in all, so **no tuning of this format reaches the target**.
In a profile, loads that only prefetch took 53% of the time, and the scan kernel 12%.

The faster peers read less. Both sets have most of their variance in a few directions, so 4 bits for each of 128 principal components or pairs (64 bytes) rank
well enough, where veclog spends 104 bytes evenly on all 768. SOAR stores each row in two lists, which cut the probes on text from 50 to about 17, for twice the memory.
Three changes could close the gap, and none was tried:

| Change | Cost |
|---|---|
| Codes over principal components | A new codebook and entry format; a dense projection of every row on ingest; a projection that is stale under drift |
| A second list for each row | Twice the entries, against a limit of 145 bytes a row |
| A prefetch instruction | Go has none outside the runtime, and the project has no assembly |

## Not kept

One process rotated between the variants, for nine passes each. A figure is the median of a variant's time over the base's in one rotation, on one VM. The base loaded 16 KB of runs, one after another.

| Variant | Relative time |
|---|---|
| Huge pages for the codebook | 0.98, 1.01, 0.97, 1.00 |
| Loading the next run inside the scan kernel / the run after it | 1.40 / 1.43 |
| Loading every second cache line | 1.45 |
| Loading 16 lines an iteration instead of 4 | 0.96, 1.02, 0.98, 1.01 |
| Loading the four quarters of a run together | 0.99, 0.96, 1.02 |
| Loading the router's centroids together / not in advance | 1.00, 1.00, 1.01 / 1.03 |

None gained more than the noise. Loading 16 runs together gave 0.91, 0.97, 0.93 and 0.99, and the scan now does that.

## With short codes

veclog now has [codes over principal components](index-projection.md), and the comparison is a committed tool, `tools/index_peers`. **The target is still missed.**
The machine was a 32-vCPU Zen 5 VM at a load average of 30 to 330. veclog's median at recall 0.95 varied from 840 to 4,000 searches/s between peers, so only the ratios mean anything, and they are noisier than those above.
Each cell is the median ratio of five pairs of passes. The binary preceded the last change of the tails' bound, which does not affect such queries.

| Recall | 0.85 | 0.9 | 0.95 | 0.98 | 0.99 |
|---|---|---|---|---|---|
| Generator: ScaNN, PCA to 192, 2 dimensions a block, SOAR | 1.07 | 0.77 | 0.76 | 0.88 | |
| ScaNN, PCA to 128, 1 dimension a block, SOAR | 0.93 | 0.77 | 0.79 | 0.83 | |
| Faiss `PCAR128,IVF4096,PQ128x4fs,RFlat` | 1.64 | 1.36 | 1.51 | 1.60 | 1.67 |
| Faiss `HNSW32` | 1.66 | 1.90 | 2.45 | 2.65 | 2.29 |
| Text: ScaNN, PCA to 256, 2 dimensions a block, SOAR | 0.85 | 0.52 | 0.59 | 0.48 | 0.56 |
| Faiss `PCAR192,IVF4096,PQ192x4fs,RFlat` | 1.94 | 1.74 | 1.68 | 2.87 | 2.20 |
| Faiss `HNSW32` | 1.08 | 1.03 | 0.91 | 0.87 | 1.00 |

ScaNN did not reach 0.99 on the generator with up to 160 rescored rows. FastScan had only an HNSW coarse quantizer and its default `implem`, so it was tuned less than above, and OPQ and `HNSW32,SQ8` were not repeated.

At 0.95 on text, ScaNN reads 15 long lists with a prefetch instruction, and rescores from bfloat16. veclog chooses and opens 78 short ones, and rescores from float32. A second list for each row is the largest remaining
difference, and does not fit 145 bytes a row.

## After the faster loads

The tool ran once more, with the [new order of loads](index-second-entry.md#loads) and the stopping rule of that entry. These sets are too small for second entries. The text had only 110,000 rows, so it does not compare with the
rows above. The generator's comparison overlapped a short test on the same cores. Cells are the median ratio of five pairs, with the worst in parentheses. **The targets of 1.2 times ScaNN and twice Faiss are missed.**

| Recall | 0.85 | 0.9 | 0.95 | 0.98 | 0.99 |
|---|---|---|---|---|---|
| Generator: ScaNN, PCA to 192, SOAR | 0.79 | 0.85 | 0.97 (0.86) | 0.95 | |
| Faiss FastScan | 1.22 | 1.55 | 1.62 (1.50) | 1.69 | 1.73 |
| Faiss `HNSW32` | 1.97 | 2.10 | 2.01 (1.77) | 3.03 | 3.10 |
| Text: ScaNN, PCA to 256, SOAR | 0.66 | 0.80 | 0.80 (0.69) | 0.69 | 0.79 |
| Faiss FastScan | 0.94 | 1.33 | 2.24 (1.17) | 2.25 | |
| Faiss `HNSW32` | 0.87 | 0.96 | 1.15 (1.06) | 1.31 | 1.55 |

At 0.85, veclog ran at its lowest target, and may have exceeded that recall. On the text, 21% of a search orders lists, 15% samples them and 16% rescores, whereas a peer gets its effort in advance.
A search that follows a plan omits the first two, and takes half the time.
