# Segment files: checksums and safe decoding for Arrow IPC

## Problem

Segments are Arrow IPC files, so that pyarrow opens them and query nodes map them. Arrow has no checksums. A checksum
in the manifest is not enough, because adoption and restore read seals that no manifest names. Compaction must also read
the keys of a 24 GB shard without its vectors, and verify what it read.

## Options

| Option | Result |
|---|---|
| Checksums in batch metadata | Leaves the schema and the footer unprotected, and they must be parsed to find the checksums |
| A second object per segment | Twice the uploads, and the pair is not atomic |
| A trailer after the closing magic | Not an Arrow file any more |
| **A block between the end-of-stream marker and the footer** | Arrow readers seek from the end to the footer and from there to the batches, so they skip it |

The block also holds each batch's offset and three sizes, which determine all seven buffers. Our readers therefore
parse no FlatBuffers, whose Go runtime has no verifier: a hostile length there is a panic or an allocation of
any size. arrow-go still writes the file.

The cost is a dependence on arrow-go placing buffers end to end with 8-byte padding (read in `ipc/writer.go` at 18.9.0).
`TestAllReadersReturnTheWrittenRows` compares both our readers with arrow-go's, so a change fails it. The writer hashes each
byte twice, for the file and for its section; each reader hashes once.

## Temporary files of the directory store

| Option | Result |
|---|---|
| `O_TMPFILE` and `linkat` | Leaks nothing, but is Linux-only and absent on NFS, so it needs a second mechanism |
| Remove files above an age | Any age is wrong for a paused writer, and deleted rows stay until then |
| **Hold `flock` on the file; remove unlocked files** | Exact, portable, no timeout |

The first version kept all temporary files in one directory. A profile at 40,000 rows/s with repeated flush calls showed 30% of a flush node's CPU
in `open(O_CREAT)`; we had expected `fsync`, which took 5%. The 256 uploads of a flush call contend for the directory's lock. Time for 256 concurrent
objects of 200 KB, 18 alternating rounds each, ext4 on a shared, loaded machine:

| Temporary directories | 1 | **16** | 64 |
|---|---|---|---|
| Median (range), ms | 166 (52-403) | 62 (46-95) | 60 (42-112) |
