# Scrubbing a query node's files

Segments were verified only at load, and quantized codes and spill files never. The kernel can evict a page and read it back
changed. A wrong vector gives a wrong distance, and a wrong code silently loses a hit.

| Option | Assessment |
|---|---|
| Verify on each read | The only one without a window, but a second pass over the codes in every scan. Not built or measured |
| Lock the pages in memory | A node could then hold no more than its memory |
| Reread files with direct I/O | Also finds damage under a cached page, but needs a descriptor for each unlinked file |
| Reread through the mapping, at a limited rate | Chosen. It checks the bytes that searches get, for all kinds of file, and costs no I/O for resident pages |

Each range gets a CRC-32C: for codes and spill files from the bytes before they are written, and for a segment in an extra
pass at load. By itself, that left damage to be served until the next pass.

Replacing only the damaged segment looked sufficient, but the key index compares stored keys. An overwrite that met a
damaged key would have left two live rows for good. The whole replica is discarded instead.

## Verifying what a read returns

A scan reads every row, but a read returns few, so those few can be checked.

| Unit of a checksum | Heap per row | Assessment, on paper |
|---|---|---|
| One row | 4 bytes | The key index already takes up to 22 of the 24 bytes allowed |
| A 4 KiB page | 0.3 bytes at 64 dimensions, 3 at 768 | A row's columns and offsets lie in up to seven pages |
| **8 rows, over all their columns and offsets** | 0.5 bytes | Chosen. It also fits spilled chunks |

`go test ./internal/querynode/replica -bench VerifyRow` on 64 MiB of vectors, three runs on an idle machine:

| Dimensions | One random row, as for a hit | Each row in sequence, as for an export or a load |
|---|---|---|
| 64 | 1.7-1.9 µs | 41-69 ns |
| 768 | 5.4-6.5 µs | 540-620 ns |

Reading eight vectors per hit proved too slow for a large `top_k`. Since `018f5f0` each vector has its own checksum, stored after a segment's codes and
so off the heap, and the 8-row checksum covers the other columns. On a busier machine, a random row then took 0.9-1.8 µs at 64 dimensions and 1.5-2.0 µs at 768,
and a row in sequence 116-134 and 510-730 ns.

The scan itself is unchanged. Returned rows were not the whole problem: a damaged key made a get report its row as absent, and made an overwrite leave
both versions live. A lookup whose hash matches but whose key differs now verifies the row. That is rare otherwise.

That left omission. A damaged code, vector or position could make a scan reject a row that belongs in the result, until the scrub found it.

## Verifying what a filter reads

A filter read attributes before any verification. An offset outside the column ended the process, and any other damage could omit a hit. An
attribute index built at that moment kept the omission even if the page was later read back correctly, so that no scrub would find it.

| Option | Assessment |
|---|---|
| Report only invalid offsets | Free, but misses valid wrong offsets and damaged values. On paper |
| Verify each rejected row | Up to eight checksums of each block, for each query of a batch. On paper |
| **Verify a block at its first read in a scan** | Chosen. One bit per block, shared by the batch and by index builds |

After the scan, any damage reported for one of its replicas fails it, because a concurrent scan may have built the index that it used.

`go test ./internal/querynode -bench 'FilteredScan/chunk=2048/./batch=1$'`, CPU ns per row, two alternating runs. The machine was noisy: an unfiltered scan took 8 to 17.

| Case | Unverified | Verified |
|---|---|---|
| Indexed, three attributes | 15.2, 15.4 | 15.8, 15.3 |
| First search, which builds one index | 166, 148 | 265, 252 |
| No index, and no row matches | 193, 130 | 220, 244 |

## Verifying what rejects a row

The manual still said that corruption could hide a row for an hour. We had called the fix too costly without measuring it.

| Option | Assessment |
|---|---|
| Verify only after a page fault | On paper. Free for resident pages, but another thread can take the fault, and a write through the page cache causes none |
| Keep codes and positions on the heap | On paper. A third of the vectors' size, and the vectors would still need checksums |
| **Verify each unit at its first use in a read** | Chosen. A batch of searches shares the cost |

| Bytes | Unit | Checksums |
|---|---|---|
| A vector that is rescored, estimated or encoded | The row. Its position is the checksum's seed, so a lookup that a corrupt position misled fails too | Already stored |
| Codes | A panel of 32 rows, because a scan skips panels | 1/8 byte of heap a row |
| Sketches | A tile | Negligible |
| Positions that say that a row is absent, or precedes a range | The two neighbors of the row found. If they are intact and enclose the position, the other reads of the search do not matter | Already stored |
| Keys that break a tie in an exact search | 8 rows | Already stored |
| Keys, positions and tombstones that a rebuild indexes | A batch | Negligible |
| Everything from which a load derives codes and checksums | The file, once more at the end of the load | Already stored |

The tests of `replica/omission_test.go` change every ninth byte of a compacted segment and its codes, and expect the same result or a report. All four fail without the change.

All times are from a shared machine at a load average of 40 to 120 on 32 CPUs, with three alternating runs.

An indexed search of 300,000 float32 rows of 768 dimensions rescores 41 rows for 10 hits, and 309 for 100 (`postings`, `BenchmarkSearch`, µs):

| Version | 10 hits, before | After | 100 hits, before | After |
|---|---|---|---|---|
| CRC-32C; the benchmark omits the verification of hits | 164-218 | 188-279 | 453-514 | 543-841 |
| IEEE polynomial, hits not verified twice; the benchmark includes them | 222-398, median 310 | 251-348, median 321 | 909-1,082, median 1,016 | 918-1,146, median 1,013 |

Go computes the IEEE polynomial with AVX-512: 143 ns for 3,072 bytes instead of 220, and 81 for 1,536 instead of 110, but 47 for 256 instead of 39. In a profile of the final version the vectors'
verification is 5.4% of a search for 10 hits, of which a quarter replaces that of the hits. The call that carries the search is not included, and a 16-bit vector costs about half.

An exact search pays more, because it reads a byte of each component and does little else (`BenchmarkFilteredScan`, 64 dimensions, Gaussian rows, CPU ns per row and query):

| Version | A lone search, before | After | A batch of 32, before | After |
|---|---|---|---|---|
| CRC-32C before the kernel, which then no longer overlaps its memory reads | 11.4-16.6 | 24.0-30.1 | 0.84-1.38 | 1.14-1.84 |
| IEEE after the kernel | 8.8-10.9 | 13.0-18.3 | 0.76-0.90 | 0.90-1.11 |

On clustered rows, whose sketches prune, the scanner alone with an equivalent verifier took these multiples of its former time:

| Rows | A lone search | A batch of 32 |
|---|---|---|
| 1,000,000 x 64 | 1.25, 1.20, 1.12 | 1.65, 1.26, 1.53 |
| 200,000 x 768 | 1.22, 1.24, 1.19 | 1.02, 1.04, 0.92 |

The batch at 64 dimensions was not profiled. We accept these costs, because a wrong answer comes before speed. The further pass of a load was not measured.

No checksum of ours covers these:

- Corruption of memory: the heap, the inverted lists, growing rows, or a page between its verification and its use, microseconds apart. The fault model excludes it.
- A change that keeps a 32-bit checksum, one in four billion.
- The position of the last delete in `veclog explain`, the order of equidistant hits that an index chooses, and the rows that an extension trains on. None is promised.
