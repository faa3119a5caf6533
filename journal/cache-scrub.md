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

## A checksum for each row

This supersedes the 8-row checksums of this entry, and the bit for each block of a scan. With 40 keywords, verifying one scattered row read about 4 KB, which was 38% of a hybrid search.
Each row now has a checksum of its position and key, and one of its version and attributes. Both follow that of its vector, off the heap, for 8 more bytes of disk a row.
A tie, or a candidate whose attributes are omitted, verifies only its key.

| Three or four alternating runs on a busy machine | 8 rows | Each row |
|---|---|---|
| `-bench VerifyRow/64`, a random row | 2.0-14 µs | 1.0-2.3 µs |
| The same, in sequence | 111-226 ns | 124-446 ns |
| 1,000 candidates of a keyword among 500,000 rows, in one process | 11-14 ms | 2.7-5.3 ms |
| The same with `rank_by` | 10-14 ms | 3.9-5.2 ms |

Rows in sequence cost more, and the searches of a batch no longer share the verification of a filter's rows. The cost of the latter was not measured.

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

The further pass of a load was not measured.

### Making it cheaper

Those costs exceed our limit of 10% for a regression. Skipping a verification was rejected on paper: neither the time since the last one nor a count of page faults proves that a page was not read again,
because readahead or another process can load it. The same bytes are therefore verified at the same times, more cheaply.

`go test ./internal/search/vector -bench Verification` alternates each search with and without verification in one process. The table has the ratios of their CPU times, for 1,000,000 x 64 and
200,000 x 768 rows at a load average of 37 to 67. Each row adds one change to the previous one; a range covers two to five runs, and a single figure one.

| Change | Gaussian, lone: 64; 768 | Gaussian, batch of 32 | Clustered, lone | Clustered, batch of 32 |
|---|---|---|---|---|
| Before: CRC-32 after the kernel | 1.43-1.52; 1.37-1.88 | 1.14-1.18; 1.14-1.28 | 1.17; 1.09 | 1.63; 0.96 |
| One AES round for each 64 bytes, on four independent registers | 1.17-1.23; 1.19-1.33 | 1.03-1.13; 1.03-1.06 | 0.94; 0.91 | 1.31; 0.93 |
| Verify a panel before the kernel; load the candidates' checksums together | 1.19-1.25; 0.89-1.18 | 1.13; not run | Not run | 1.13; not run |
| Verify sketches only if they are used | **0.97-1.19; 0.88-1.16** | **0.98-1.04; 1.01-1.04** | **0.96-1.04; 0.87-0.92** | **1.08-1.14; 0.88-0.96** |
| The same with CRC-32, as on a CPU without AVX-512 VAES | 1.01-1.29; 1.09-1.47 | 1.03-1.07; 1.05-1.12 | 1.12-1.29; 1.03-1.07 | 1.23-1.30; 0.98-1.03 |

- A scan of Gaussian rows read only the sketches' headers, to find them useless, but verified all their bytes. Headers that only cause a skip reject no row.
- At 64 dimensions a batch waited for one more cache miss for each candidate, its checksum: 1.2 of 8.6 s in a profile.
- Ratios below 1 are probably the checksum's sequential loads acting as a prefetch. The highest of a lone Gaussian search are from the run in which the unverified one was fastest, so an idle machine probably **misses** the limit there:
  the checksum waits for memory while the kernel does not run. Verifying the next panel before the current one's kernel did not help (1.15-1.28; 1.03-1.17). A checksum inside each kernel was not built.
- `BenchmarkFilteredScan` took 12.6-15.9 ns a row before and 8.9-12.3 after for a lone search, and 0.91-1.44 and 0.86-1.20 in a batch.

A sum in SIMD lanes would be as fast, but two flips of one bit position can cancel in it. Unlike a CRC, the AES state's reduction to 32 bits detects even one flipped bit only with the probability below.
Indexed searches use the same function for their vectors; that gain was not measured.

### What remains

No checksum of ours covers these:

- Corruption of memory: the heap, the inverted lists, growing rows, or a page between its verification and its use, microseconds apart. The fault model excludes it.
- A change that keeps a 32-bit checksum, one in four billion.
- The position of the last delete in `veclog explain`, the order of equidistant hits that an index chooses, and the rows that an extension trains on. None is promised.
