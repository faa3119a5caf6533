# Import and export

## Import

Three requirements conflict: several requests in flight, file order for a repeated key, and a simple statement of what
was written when a row is invalid. Only the last option was built.

| Option | Assessment |
|---|---|
| One request at a time | Correct, but each commit is idle time |
| Lanes by key hash | Keeps order without waiting, but a failure leaves no prefix of the file that is known to be written |
| A window of four batches, where a batch waits for those that share a key | Kept. A file full of repeats degrades to one request at a time |

Leaving validation to the gateway would refuse the invalid row's whole batch after later batches were sent. The importer
calls the same validation functions first, so exactly the rows before the invalid one are written.

Under overload it resends refused rows without limit. It stops on rows whose outcome is still unknown after the client's
timeout: a resend has a new sequence number, and the first write could commit after a later row with the same key.

## Export

A view lives on one query node and cannot be resumed on another. A cursor by position would survive a failover, but a
key overwritten in between would appear twice. Each shard is therefore one stream, spooled to an unlinked file and
appended to the output only when complete. The gateway chooses the replica with an ordinary count of that shard, which
reuses the waits, token checks and hedging of the other reads.

## Measurements

100,000 rows of 768 dimensions, 12 shards, single runs on a shared, loaded machine (load average about 120 on 32 cores).
CPU and peak resident memory are the command's own.

| Format | Import rows/s | CPU | Memory | Export rows/s | CPU | Memory |
|---|---|---|---|---|---|---|
| `.npy` | 42,000 | 1.4 s | 217 MB | | | |
| Arrow | 42,000 | 1.0 s | 448 MB, with the mapped 307 MB file | 22,000 | 5.1 s | 174 MB |
| Parquet | 31,000 | 2.6 s | 176 MB | 18,000 | 6.0 s | 207 MB |
| JSON Lines | 18,000 | 11.9 s | 137 MB | 7,700 | 13.2 s | 87 MB |

Export was the worst gap. It read one shard at a time, and gob encoded and decoded every float of the spool. Now eight
shards are read at once, the first 8 MiB of each stay in memory, spooled vectors are bytes, and JSON is formatted on all
cores. These were measured only together. The runs below have 60,000 rows with two attributes in 256 shards, on the same
shared, loaded machine (load average 12 to 50); ranges cover three alternating runs.

| Change | Rows/s before | After | CPU before | After |
|---|---|---|---|---|
| Arrow export | 7,600 to 8,800 | 57,000 to 83,000 | 8.0 to 8.8 s | 1.9 to 2.3 s |
| JSON Lines import with the gateway's one-pass vector parser | 20,000 to 38,000 | 26,000 to 49,000 | 9.8 to 10.5 s | 6.4 to 6.9 s |
| A window of eight batches, Arrow import, one run; not kept | 113,000 | 111,000 | 1.2 s | 1.3 s |

Single runs exported Parquet at 45,000 rows/s and JSON Lines at 42,000. Arrow import reached its 113,000 with no change to the
importer, so the first table measured the machine's load and the server. Parquet import (48,000) decodes on one core.

## Faults found

- arrow-go's float16 conversion keeps the fraction bits of a subnormal number and zeroes its exponent, so any component
  below 2^-14 becomes almost zero. Half-precision embeddings have such components. Found by reading its source; we use
  `x448/float16`, and the test files contain 2^-20.
- arrow-go takes end-of-file between two messages for the end of a stream. Import now requires the end marker.
- The first cluster round trip lost an empty list attribute: gob decodes an empty slice as nil, JSON wrote null, and
  import skips null. The format's property test had passed, because it does not go through the spool.
- `encoding/json` writes 1e18 as an integer, which import refuses as a rounded ID. Export writes the exponent form.
- Of 53 variants of a JSON Lines file (encodings, line ends, spellings), none was misread. Ten were rejected with the
  line and the cause: bare CR line ends, a JSON array, a comment, a code fence, a trailing comma, and non-numeric components.
- Of 240 single-byte changes to small Parquet and Arrow files, none hung and 122 gave an error. One made arrow-go request
  4 TB, which ended the command with the runtime's out-of-memory report. Lengths in the schema are now checked first.
  The other 117 were imported: these
  files carry no checksums, so a changed value cannot be detected.
- Parquet had the same kind of fault, which one changed byte rarely shows because its lengths are varints: five bytes at
  the start of a Snappy page allocated 4 GiB. The codec is now wrapped, and the footer's Arrow schema is checked too.

## Many files

A backfill is thousands of files, and its last row for a key must still win.

| Option | Assessment |
|---|---|
| Write several files at once | Needs files with disjoint keys, which only a pass over all keys could show. A failure leaves no known prefix |
| Decode later files into spool files | Parallel at any file size, but writes and reads every row once more. Not built |
| Download and decode eight files at once, 48 MiB ahead, and write in order | Kept |

`BenchmarkImport` reads and validates without a cluster. Single runs on a shared machine (load average 19 to 27), on Parquet with two attributes, in rows/s:

| Input | Read ahead only | Also validating chunks concurrently |
|---|---|---|
| 200,000 x 768, one file | 52,000 | 52,000 |
| The same in 16 files | 169,000 | 287,000 |
| 2 million x 64, one file | 287,000 | 286,000 |
| The same in 16 files | 337,000 | 618,000 |

One Parquet file is bound by one core, of which arrow-go's repetition and definition levels take most. Splitting by row group would not help pandas' files,
whose groups have a million rows. The race detector found that a canceled reader validated its last chunk twice.

A gzip or zstd checksum is at the end, so a corrupt file would write wrong rows before the error. Import therefore decompresses each file twice.

Resumption stores a row count on the client. Comparing rows with the collection would need no state, but costs as much as writing them. The checkpoint
fingerprints only the files up to the last written row, so correcting the file that stopped the import keeps the progress.

## Many small shards

Exporting 100 rows from 1,024 shards took 21.9 s on a gateway with `--max-in-flight-bytes 16MiB`. Each stream reserved 12 MiB, so one ran at a time and
the others were refused and backed off. A stream now reserves no more than its shard's row count can fill: 0.4 s (single runs).

## Unfinished exports

A directory holds `_temporary` until the export is complete, and then `_SUCCESS` and a marker that counts the parts. Import refuses it while it is unfinished, or if a part is missing or added.
A new export replaces an unfinished one that has been inactive for 10 s, and on S3 aborts its uploads. A lifecycle rule has to remove other incomplete uploads.

Every export has checksums, except uncompressed JSON Lines. Import verifies them before it writes the rows that they cover.
