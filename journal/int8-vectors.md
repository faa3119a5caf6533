# The int8 vector type

**Problem.** Two billion rows of 768 dimensions take 3.3 TB a copy in float16. Bytes also limit the write path, and decide how much of a query node's
files fit in its page cache. The goal was half of that, with every promise holding for the stored vector.

## The encoding

| Option | Result |
|---|---|
| One scale for the collection, or one for each dimension | Not built: it needs training before the first write, and a later row may overflow it |
| A scale for each row, with all 24 bits | Not built: a code times the scale is then rounded, so a row that is read and written again could change |
| **A scale for each row, truncated to 16 bits** | 7 + 16 bits fit a float32. The largest decoded component is exactly 127 scales, so rounding is idempotent, and export and import change nothing |
| Integer kernels on the codes | Not built: `l2` between two scales would cancel badly near 0, and its bits would differ from those of the plain float32 loop |

A row is decoded just before a float32 kernel reads it, as [for the 16-bit types](vector-types.md). No distance kernel and no part of the index changed.

- Codes come from a division, not from a multiplication by the reciprocal. The midpoint of two codes times the scale is itself a float32, so the
  division rounds as exact arithmetic does. Go, NumPy and both checkers thus agree on every tie.
- A subnormal scale would have fewer than 16 bits. Such a vector, whose magnitudes are below 1.5e-36, is stored as zero. Its squares underflow anyway.
- A gateway decodes and encodes even the int8 bytes of a client. Otherwise a code of -128 or a scale of 24 bits would be stored, and its row would not find itself.
- In a segment, the scale is the first four elements of the row's `list<int8>`. A column of scales would be easier for pyarrow, but a mapped vector
  would no longer be one slice, and each rescored row would read another page.
- Responses carry float32. A field for int8 bytes would shrink them, but few searches return vectors.

## Assumptions that broke

- Sizes were computed as components times bytes, also for several rows at once. `vectortype.Type.GetSize` now takes one vector's dimension.
- Validation rounded a vector in chunks of 256 components, which would have given each chunk its own scale.
- The first byte of a [packed](record-packing.md) float32 vector was any valid type, or 3. The new type is also 3, so accepting it would have misread existing logs.
- A scan page allowed for vectors that double when widened. With 4,200 rows of 4,096 dimensions, it exceeded the limit of a response.

## The checkers

The benchmark's checker selects candidates by dot product, with a margin for the norms that rounding changes. A worst-case margin for int8 would be 0.55
at 768 dimensions, which selects most rows. It now adds the actual norm errors of the query and of each block of rows, for every type.
The audit rounds its expected vectors itself, and decodes the segments with Arrow alone.

## Recall

Recall@10 of an exact cosine search against the float32 answer, with rows and queries rounded, for 1,000 held-out queries of the [real embeddings](../tools/embeddings/README.md).
NumPy ranked the 400 true nearest rows of each query (200 for shoots), with the Python client's encoder. No returned row was beyond true rank 127.
A shoot is 128 generated copies of one real vector, with Gaussian noise, and a query is a further copy. Each set has 500 shoots.

| Rows | Median distance of the 10th neighbor | float16 | int8 | Mean error of an int8 distance |
|---|---|---|---|---|
| 505,000 texts | 0.38 | 1.000 | 0.996 | 0.0003 |
| 118,839 CLIP images, image queries | 0.080 | 1.000 | 0.979 | 0.0005 |
| The same, text queries | 0.72 | 0.999 | 0.922 | 0.0012 |
| Shoots of texts | 0.077 | 0.998 | 0.960 | 0.00015 |
| | 0.009 | 0.996 | 0.894 | 0.00008 |
| | 0.0004 | 0.985 | 0.570 | 0.00008 |
| Shoots of CLIP images | 0.076 | 0.999 | 0.922 | 0.0005 |
| | 0.009 | 0.997 | 0.793 | 0.0004 |
| | 0.0004 | 0.983 | 0.317 | 0.0004 |

The expectation of 0.99 on images was wrong for CLIP. Its distances err up to five times as much as those of the texts, because one large component sets the
scale of all others: the largest is typically 8.5 times the root mean square, against 3.7. These losses come on top of the index's, so an index at 0.95 returns about 0.88 of the float32 neighbors of a text query over CLIP images.
A rotation before rounding would spread such components, but the stored vector would no longer be a short exact product.

## Bytes and time

The rows are real texts of 768 dimensions, with four attributes, written by `veclog bench production`.

| Bytes a row | float16 | int8 |
|---|---|---|
| Segment files | 1,626 | 862 |
| Written by one log node, in requests of 100 rows, three runs | 1,615 to 1,620 | 848 to 850 |

The times are from a shared machine that was overloaded, so only large differences count. This table has the lowest and the median of 24 short runs, in nanoseconds for
768 components, alternating with the build before the change.

| | float16 before | float16 after | int8 |
|---|---|---|---|
| Decode, AVX-512 | 56, 77 | 52, 71 | 47, 53 |
| Decode, AVX2 | 106, 127 | 118, 135 | 41, 65 |
| Decode, portable | 294, 424 | 289, 520 | 325, 445 |
| Encode, AVX2 | 150, 171 | 154, 179 | 151, 175 |
| Encode, portable | 2,470, 2,940 | 1,970, 3,110 | 1,320, 1,570 |

`BenchmarkSearchWithoutCodes`, one query over 130,000 rows of 768 dimensions on one core, in milliseconds: the lowest and the median of 30 runs.

| Exact scan | float32 before | float32 after | float16 before | float16 after | int8 |
|---|---|---|---|---|---|
| With codes | 5.3, 8.2 | 5.7, 7.8 | 4.9, 7.5 | 4.7, 7.9 | 7.9, 10.1 |
| Without codes | 35, 44 | 37, 45 | 40, 50 | 42, 49 | 29, 36 |

With codes, int8 also looked slower in separate processes (medians of 7.3 against 6.2 ms), but only by 6% when both ran at the same time. Their profiles
then had 5.4 and 5.2 s in the kernel that reads the codes, which is the same for all types, and 0.05 and 0.04 s in decoding. This was not settled on a quiet machine.

An indexed search over 210,000 texts took 1.20, 1.29 and 1.16 ms of query node CPU in int8, against 1.22, 1.33 and 1.20 ms in float16, with each pair of clusters
measured at the same time. Runs one after the other, over 260,000 rows, followed the machine's load: 2.9, 2.8 and 3.1 ms against 2.6, 3.0 and 1.7 ms.
Both types had a recall of 0.97 to 0.98 against their stored vectors.
