# Making the exact scan fast

## Problem

At the [baseline](baseline.md), `search-only` sustained 366 searches/s and `search` collapsed. The scan
also starved the write path in `peak-768`. Results had to stay bit-identical to a float32 loop.

Unless stated, figures are million row-query pairs per second on one vCPU, top-10, over 1,000,000 x 64
or 200,000 x 768 Gaussian rows in 256 blocks. They come from a shared, loaded machine, where the same
binary varied by a factor of 2 with the load on the sibling hyperthread. Ratios marked "interleaved"
are medians of 21 alternating searches in one process, and are more reliable.

## What defines a distance

A SIMD dot product normally sums in lane order and fuses multiply-add, so its bits depend on the CPU.
Two replicas on different machines would then disagree. We fixed index order without fusion, and
vectorize across eight rows instead, with a 4x8 transposition. That kernel is slow for a float scan
(39 at batch 32), which is acceptable only because few rows reach it.

## The integer kernel

Go exposes no VNNI instruction. The usual substitute takes three instructions per 64 products: multiply
bytes, widen, add. We need two. The codes are scaled so that each int16 lane's 32 codes have a norm of at
most 181. By Cauchy-Schwarz the lane's total then fits, partial sums may wrap, and widening happens once per
64 components. The codes reach ±90, which is finer than 7 bits.

The same limit gives the portable kernel: four queries share one `uint64`, so one scalar multiplication
computes four products.

| Step | 64-d, batch 32 | 768-d, batch 32 | Note |
|---|---|---|---|
| Exact float32 kernel only | 39 | 5.9 | |
| First AVX-512 kernel | 764 | 79 | We had estimated 5,000. The compiler uses 15 vector registers and schedules all multiplications first, so two accumulators spilled on every step |
| A bounds check in mid-loop splits the basic block | 1,338 | 99 | No spills |
| Stepped pointers, unrolled bound | 1.1x to 1.25x at batch 256 | | One noisy pair gave 1.9x. Indexed addresses cost an `LEA` per load |
| AVX2, before and after the split | 426, 791 | 45, 61 | |
| Portable, one row and then four rows per loop | 43, 131 | 5.3, 9.7 | |
| A lone query, AVX-512 against float32 | 104, 22 | 19, 2.7 | Bound by memory, so a lone query simply uses the 4-query kernel |

Sharing a pass between 32 queries is worth 13x at 64 dimensions and 5x at 768.

## What did not work

| Attempt | Result | Why |
|---|---|---|
| A nil check to split the block | Spills returned | The compiler proved it away |
| Queries stored already broadcast | 1.07x at 64-d, 0.65x at 768-d (interleaved) | 48 KiB per four queries overflows the L1 cache. The compiler does not fuse a load with a broadcast |
| A second bound after half of the components (commit `41cb2b4`, removed by `3fe7c69`) | On 256 clusters: 0.78x at 64-d, and 1.00x at 768-d in batches; 0.79x for a lone query (interleaved) | We expected 1.5x to 2x. One surviving pair of 128 forces the second half. For lone queries the likely cause is that skipping half of each panel defeats the hardware prefetcher |

## Data that defeats the bound

On near-duplicates a lone search first cost 1.22x (64-d) and 1.30x (768-d) the float32-only scan, because
it read the codes as well. Workers now bypass the bound for up to 16 panels after it discards nothing:
1.14x and 1.02x, and no overhead in batches (interleaved). The bypass grows slowly, because the bound also
discards nothing until a query has its first `top_k` hits.

## Growing rows

A panel is quantized only when its 32 rows are complete, so readers never race with the writer. The rows
after the last full panel of each chunk took the exact kernel, and rescoring was 9.5% of a query node's
profile in `search`. Quantizing that tail once per batch of six or more queries left 7.0%.

## Testing the bound

Random data leaves Cauchy-Schwarz loose, so a test also aims queries along each row's quantization error,
where it is tight. With the bound's weight cut to 0.4, that test and the oracle property test both fail.
