# The instructions of an index entry

## Problem

Both query replicas and the flush node encode each row, which takes about 2 cores in `marketplace` with AVX2. The two products of the projection were 40% of that.
The disassembly showed that **about 40% of the instructions of most kernels computed addresses**. Go 1.26 spends two `LEA` on each SIMD load from an indexed element,
and folds a constant offset into the load only if a loop carries the pointer. Two virtual cores share one core's dispatch, so such instructions are not free.

## Changes

Every result keeps its bits, so stored entries stay valid. Each figure is the median of 15 or 25 repetitions in one of the alternating runs, on a Zen 5 VM.
In the first three runs the machine was less busy than in the last three.

| Change | Benchmark | Before | After |
|---|---|---|---|
| **A product sums 16 columns in 16 bits**, which halves its multiplications, and its loop advances a slice | `BenchmarkProjection`, AVX2, µs | 4.7, 4.8, 5.1; 7.0, 7.1, 7.1 | 4.4, 4.5, 4.3; 4.9, 5.0, 5.2 |
| | AVX-512 | 3.8, 4.9, 4.2 | 3.4, 3.4, 3.1 |
| **The scan's loop advances pointers**: 55 instructions for two lines instead of 87 | `scan` of `BenchmarkCodebook`, AVX2, ns | 151, 191, 193; 203, 184, 173 | 140, 168, 159; 177, 165, 172 |
| | AVX-512, within the noise | 118, 120, 127 | 117, 129, 103 |
| Both, the same in five other loops, and a kernel for the projection's scales | `encode`, 768 dimensions and 4,000 lists, AVX2, µs | 6.3, 9.4, 6.4; 9.9, 9.6, 9.9 | 8.2, 8.5, 6.0; 8.6, 7.6, 8.2 |
| | AVX-512 | 7.2, 7.7, 6.9 | 7.0, 6.9, 5.2 |

The gain is clear only on a busy machine. Alone on a core, the products now read their 393 KB at the bandwidth of the second-level cache.

The 16-bit sums wrap around, so only the final sum of a span must fit. The Cauchy-Schwarz inequality proves that for each vector, from its longest span and that of the matrix.
A rotated vector nearly always passes, and any other takes the previous 32-bit loop. The matrix became the unsigned operand, so that the correction for its offset depends only on the vector.
The other way round, it would have needed a table of an eighth of the matrix.

The first AVX-512 version was 50% slower than the old one. The compiler schedules instructions by their source lines, so a helper with two loads made it hoist all 16 loads and spill them.
