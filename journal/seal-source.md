# Download a seal, or re-encode it from growing rows

## Problem

A query node receives every row twice: from the log, and 10 s later in the seal. Between machines, bytes per
row are the limit. The segment writer is deterministic, so the node can produce the same file from its chunks
and prove it with the manifest's checksum. If it has not applied the rows, or the checksum differs (as it may
during an upgrade), it downloads.

## Measurement

`BenchmarkLoadSeal`: one seal of 1,560 rows, written, mapped, verified and quantized. CPU of the query process in
ns per row, three alternating runs on a shared, loaded machine. S3 is SeaweedFS on loopback without TLS, and
the server's CPU is not counted.

| Source | 64 dimensions | 768 dimensions | Wall time at 768 |
|---|---|---|---|
| Copy from a local directory | 831, 721, 1,228 | 3,895, 3,760, 3,872 | 4.1 to 4.8 ms |
| Re-encode | 1,731, 958, 1,064 | 4,619, 5,085, 4,435 | 5.4 to 6.4 ms |
| Download from S3 | 2,032, 1,624, 1,815 | 8,455, 7,718, 8,631 | 12.5 to 15.8 ms |

By the medians, re-encoding takes 41 to 45% less CPU than S3 and 19 to 28% more than a local copy. It also
removes 123 MB/s per node at peak from the network and the store (calculated). Compaction outputs are still
downloaded. It was not measured on a whole cluster or across machines.

## Decision

Neither wins everywhere, so `--seal-source=auto` re-encodes unless the store is `file://`.

The cost: a download reads each new object back, so a corrupt upload shows within seconds. With re-encoding it
shows at the next compaction. Neither repairs it, and with re-encoding the cache holds an intact copy.
