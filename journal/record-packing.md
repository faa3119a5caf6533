# Lossless packing of float32 records

**Problem.** A log leader sends each row five times, and on separate machines the write path is limited by bytes. A float32
collection must still return every bit.

**Constraints.** A record holds one shard's rows of one frame, which at 256 shards is often a single row. A codec therefore gets
no context to learn from. Log nodes must not pay for it, so they only validate sizes. The work is one packing and three unpackings
per row (two query replicas and the flush node).

**The limit.** The exponent has 2.55 bits of entropy on the generator, 2.64 on the text set and 2.57 on the image set. If sign and mantissa
are noise, no code of single components saves more than 17%.

## Options

`BenchmarkCompareCodecs` is in commit aa64729 and was removed afterwards. It uses 2,000 vectors of 768 dimensions per set. Times are
nanoseconds per row, the worst of three short runs on one core of a shared, busy AMD EPYC. A plain copy took 50 to 110.

General floats, as all three sets are. Records have one row; the last column has 16.

| Codec | Saved: generator, text, images | Pack | Unpack | Saved with 16 rows |
|---|---|---|---|---|
| **28-bit components with exceptions** | 12.4%, 11.6%, 12.4% | 430, 940, 500 | 210, 230, 190 | The same |
| Huffman code of the exponents (huff0), with 24 raw bits | 16.1%, 15.8%, 16.1% | 6,500, 4,500, 5,300 | 4,600, 4,500, 4,600 | 16.6 to 16.8%, at 3,000 and 2,100 |
| zstd | 2.7%, 1.0%, 8.0% | 28,000 to 36,000 | 1,900 to 9,900 | 7.2 to 7.6% |
| S2 | -0.2% | 470 to 3,700 | 80 to 100 | 0% |

The same sets, rounded to 16 bits and widened again, as many models emit them. None of the three has that form by itself.

| Codec | Saved: float16, bfloat16 | Pack | Unpack |
|---|---|---|---|
| **Store the 16 bits** | 50.0%, 50.0% | 420 to 670 | 80 to 150 |
| zstd | 33 to 36%, 47% | 36,000 to 70,000 | 11,000 to 16,000 |
| S2 | 0 to 8%, 12 to 15% | 1,500 to 7,600 | 80 to 2,400 |

## Choice

Both bold codecs are on by default, chosen per vector by one byte. Together they cost 0.7 to 1.6 µs a row over all nodes: 0.06 cores
at 40,000 rows/s. Huffman saves 4 points more for 18 to 20 µs, or 0.8 cores, and a quarter of that time would be in the one goroutine per log node
that encodes a gateway's frames.

- A vector's 4 exponent bits count down from its largest component. Zero has its own code, so sparse vectors have no exceptions.
- The text set has about four exceptions a row. They cost 0.8 points, and double the packing time, because a group with one is scanned without SIMD.
- Without SIMD (arm64), packing takes 2.4 to 5.4 µs and unpacking 0.4 to 2.1 µs.
- Packing happens after the gateway has hashed the request, so a retry matches whichever gateway or feature version encoded it.
- Segments are not packed: they are mapped and searched in place, and pyarrow reads them.

## On a cluster

`veclog bench peak-768 --rows-per-s 12000 --shard-count 32 --seal-interval 2s --duration 8s`, alternately, on the shared machine:

| | Log nodes' disk writes, MB/s | Seals, MB/s | Server cores |
|---|---|---|---|
| float32, not packed | 214, 215, 216 | 32, 33, 33 | 3.7, 4.2, 4.3 |
| float32, packed | 175, 203, 204 | 32, 32, 32 | 3.5, 4.4, 4.5 |
| float16 | 111, 113, 113 | 16, 16, 16 | 4.0, 4.9, 4.4 |

Disk writes are over twice the rows' bytes in these short runs, and so are only a rough measure of record size. CPU followed the machine's other
load, and shows no gain on loopback. The gain in latency on real links was not measured here.
