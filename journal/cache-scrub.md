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

What remains is omission. A damaged code, vector or position can make a scan reject a row that belongs in the result, until the scrub finds it.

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
