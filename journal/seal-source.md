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
removes 123 MB/s per node at peak from the network and the store (calculated). It was not measured across machines.

## Decision

Neither wins everywhere, so `--seal-source=auto` re-encodes unless the store is `file://`.

The cost: a download reads each new object back, so a corrupt upload shows within seconds. With re-encoding it
shows at the next compaction. Neither repairs it, and with re-encoding the cache holds an intact copy.

## Merges

Under steady overwrites of full shards, compaction's outputs were 5.6 of the 7.6 bytes that the query nodes received for each byte of rows (calculated). A node has all inputs of a merge, and lacks only the set of rows that it keeps.

| Source of that set | Verdict |
|---|---|
| Repeat the selection from the inputs' keys | Rejected on paper. It needs the job's parameters in the manifest, a key table on each replica, and every intermediate manifest |
| A list of positions in the manifest | Rejected on paper. It would be megabytes in etcd |
| **The output's own key columns, by range requests** | Chosen. It needs no new format, and works after skipped manifests. A merge that drops nothing needs no request |

The price is one request for each 4 MiB batch instead of one for the object, and a read of the inputs from the local disk. Nothing reads a whole output back until the next merge.

`bench peak-768 --rows-per-s 1500 --shard-count 1 --seal-interval 100ms --duration 25s --key-count 15000 --batch-size 20`, with one query node, SeaweedFS and no searches. Three alternating runs on a loaded machine:

| | Bytes that the node read, for each byte of vectors sent | Its CPU seconds |
|---|---|---|
| Download | 1.77, 1.77, 1.79 | 2.01, 1.99, 1.97 |
| Repeat | 0.90, 0.90, 0.90 | 1.99, 2.05, 1.70 |

The bytes are `rchar` of the process. Deletes and overwrites within a request keep them below 1. Two replicas thus receive 1.8, against a target of 3. Full shards, where the keys are 2 to 5% of more output, were not run.
