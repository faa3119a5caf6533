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
| A second bound after half of the components (commit `41cb2b4`, removed by `3fe7c69`) | On clustered data, 0.78x to 1.00x on the loaded machine. We distrusted that and repeated it on an idle one with 30 workers: 1.00x to 1.15x for a lone query, 0.74x to 1.10x in batches (all interleaved) | We expected 1.5x to 2x. Counters show that it ends 84% to 94% of the 768-d panels early, yet the time barely falls. We suspect that the skipped halves are prefetched anyway. Storing the halves apart is untried |
| A hit buffer with quickselect instead of the shared heap (commit `862be00`, removed by `8695ad4`) | At `top_k` 1,000, 1,714 to 2,242 against 1,942 to 2,108; slower at 100 (16 vCPUs, batch 32, three alternating runs) | The heap is 32% of the profile at `top_k` 1,000, but a buffer's threshold lags, so more rows are rescored |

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

## The targets missed at `058b20a`

[Sketches](search-sketches.md), [scheduling](search-scheduling.md) and the [fan-out](search-fan-out.md) continue from here.

- **`search-only` at 2x Faiss.** The scanner alone is 2.2x Faiss at batch 32. End to end, the gateway takes 3.6
  of the 16 cores, about 440 µs a search, in a flat profile of three gRPC calls. In the query nodes,
  the integer kernel takes 45% of the samples, the bound 14%, rescoring 12% and gRPC about 8%. Sending a
  gateway's concurrent searches to each query node in one frame would free most of those cores; it is not built.
- **`search` p99 of 50 ms.** The load is 12 to 15 billion pairs a second, counting superseded rows. All 32 vCPUs together
  scan 18 billion, and the write path and the generator need about ten of them. The machine is therefore saturated,
  and batches grow until they keep up. One scan at a time per node instead of two saved 1.6 cores and did not
  lower p99 (487 to 564 ms against 362 to 527 ms). The kernel's own limit is about 400 vector operations per 128 pairs
  on four ports: an estimated 3.2 billion pairs/s per physical core at 2.5 GHz, against 1.9 measured on one vCPU.
- **Large `top_k`.** A query rescores about `k ln(n/k)` rows on each node, each a cache miss followed by a locked heap update,
  whereas Faiss already has every float score. At 1,000 the scanner alone reaches half of Faiss. The end-to-end figure is lower
  still with the servers under half busy; the checker spends 4 ms a search under contended locks, so it is probably the limit.
