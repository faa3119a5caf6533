# Measurement history

The manual gives each current figure once. This entry keeps the single runs, the comparisons between builds and the remarks on bad runs that
its performance and capacity pages held up to b78dcbe. Each section names the build that it measured.

## One machine

Unless a section says otherwise, figures are from 32-vCPU AMD EPYC VMs with 125 GiB of memory and one virtual disk (ext4). The whole
cluster and the load generator share one VM: three log replicas with fsync, two query replicas, 256 shards
and a directory object store. A range covers three runs; anything else is one run. No run had a violation.
The baseline is commit e424568. [Benchmarks](../docs/benchmarks.md) describes the workloads, and
[the next part](#separate-machines) has figures from separate machines.

The sections from "Latency at 40,000 rows/s" to "Search" were measured at a00c133, on tightly clustered vectors and without an index.
Latency, ceilings, failover and the scaled stall were measured on Zen 3 VMs without AVX-512. A new VM is slow to
provide a memory page on first use, so 80 GB were written and freed once before those runs.

### The production load

`veclog bench production` with default flags and one disk, without warming the memory: 10 million indexed rows of 768 dimensions, 40,000 rows/s and
3,000 searches/s for 60 s. These are three consecutive runs of 4e9745c on a fresh Zen 3 VM without AVX-512. [The journal](production-latency.md) has the profile and every attempt.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Cores that the VM's host took away | 3.4 | 0 | 0 | |
| Rows/s; searches/s | 39,935; 2,992 | 39,994; 3,000 | 39,992; 2,999 | |
| Refused or failed | 0 | 0 | 0 | 0: met |
| Findable p50 / p99 / p99.9, ms, of 6,000 probes | 81 / 829 / 1,024 | 13 / 55 / 206 | 14 / 60 / 127 | p99 of 50: **missed** |
| Findable maximum, ms | 1,268 | 261 | 172 | 1,000: **missed** in one run |
| Search p50 / p99, ms | 48 / 699 | 5.1 / 35 | 5.5 / 40 | p99 of 25: **missed** |
| Acknowledgement p99, ms | 503 | 30 | 30 | |
| Recall; of rows under 10 s old | 0.959; 0.944 | 0.962; 0.966 | 0.966; 0.956 | 0.95: **missed** for new rows in one run |
| Cores of the servers and the generator | 23.8 | 23.5 | 23.9 | |
| Disk writes, MB/s, of which the logs have 340-346 | 573 | 601 | 596 | |
| Query node memory per row, bytes | 275 | 269 | 269 | 190: **missed** |

The load needs the whole VM. Later builds had a findable p99 of 0.6-2.6 s on most fresh VMs, and refused rows ([journal](background-load.md)). On hosts that slowed the disk to about 350 MB/s or took more cores, three earlier runs refused rows, with a findable p99 of 2-7 s. Give the logs a disk of their own.
The first searches on a new filter attribute took 83-126 ms, and its summaries 0.6-0.7 s.

| Further figure (one run each) | Measured | Target |
|---|---|---|
| Searches/s beside the writes, with only the logs on the disk, in 7 s trials | 2,734 at a p99 of 16 ms; 3,208 when overloaded, on a host that was short of CPU | 5,000: **missed** |
| The same without writes | 9,066 at a p99 of 61 ms | 8,000: met, but not within 25 ms |
| Query node memory per row when idle, with 8 bytes of summaries | 179 bytes | 145: **missed** |
| `--dimension 64 --preload-rows 100000000` | Overloaded by its 3,000 searches/s: 28,000 requests failed, and findable p99 was 0.9-1.5 s in every 2 s | **Missed** |
| 30 minutes | Not measured | |

The filters below were measured with an earlier format of the index, whose entries were longer.

| Filter, without writes | None | 1% | 0.01% | Correlated: a mix of 50%, 10%, 1% and 0.01% |
|---|---|---|---|---|
| Query node CPU per search (target: 5x unfiltered) | 3.0 ms | 4.7 ms | 11 ms | 34 ms: **missed** |
| Recall | 0.960 | 0.983 | 1 | 0.957-0.999 |

### The production load at 97fbc21 and 5e1c8f2

These are all runs, in their order, on two fresh 32-vCPU VMs without AVX-512, with about 78 GB of free disk and no warming. No run had a violation or a missed probe. No profile was taken,
and 0daf24f did not run `production` on these VMs, so the runs do not separate the build from the machine. A failed search counts as 10 s.

The first VM ran `production --preload-rows 2500000 --key-count 10000000` at 97fbc21, three times with `--drift-fraction 0.25` (a new topic) and then once without.
The second ran `production` with its defaults at 5e1c8f2.

| Figure | New topic 1 | New topic 2 | New topic 3 | No new topic | Defaults 1 | Defaults 2 | Defaults 3 |
|---|---|---|---|---|---|---|---|
| Cores that the host took away | 3.55 | 0.28 | 0.05 | 0.24 | 1.10 | 0.12 | 0.03 |
| Rows/s | 38,888 | 39,988 | 38,853 | 38,074 | 34,039 | 37,503 | 39,975 |
| Searches/s | 2,304 | 2,721 | 2,812 | 3,000 | 2,903 | 2,953 | 2,930 |
| Findable p50, ms | 924 | 108 | 22 | 20 | 1,256 | 985 | 226 |
| Findable p99, ms | 2,093 | 1,400 | 1,467 | 2,431 | 2,468 | 2,535 | 2,167 |
| Findable p99.9, ms | 2,482 | 1,850 | 1,601 | 2,486 | 3,293 | 3,052 | 2,640 |
| Findable maximum, ms | 2,873 | 2,357 | 2,128 | 2,585 | 3,398 | 3,461 | 3,496 |
| Search p50, ms | 57 | 7.1 | 4.9 | 3.9 | 14 | 8.0 | 7.6 |
| Search p99, ms | Failed | Failed | Failed | 108 | Failed | Failed | Failed |
| Failed searches, of about 180,000 | 41,509 | 16,600 | 11,215 | 0 | 5,786 | 2,730 | 4,075 |
| Acknowledgement p99, ms | 6,820 | 564 | 1,794 | 10,002 | 17,891 | 10,297 | 672 |
| Refused rows | 73,562 | 0 | 25,849 | 20,301 | 87,839 | 64,002 | 0 |
| Unsent rows | 0 | 0 | 0 | 26,257 | 281,137 | 65,629 | 0 |
| Recall | 0.987 | 0.987 | 0.988 | 0.986 | 0.980 | 0.979 | 0.981 |
| Recall of rows under 10 s old | 0.989 | 0.993 | 0.986 | 0.980 | 0.993 | 0.979 | 0.976 |
| Recall in the worst window | 0.983 | 0.983 | 0.981 | 0.980 | 0.973 | 0.973 | 0.975 |
| Busy cores | 21.9 | 22.3 | 21.7 | 19.7 | 22.3 | 22.9 | 22.9 |
| CPU seconds of the query nodes | 752 | 751 | 748 | 585 | 767 | 793 | 756 |
| Disk writes, MB/s | 477 | 494 | 475 | 471 | 518 | 579 | 587 |
| Mean disk write, ms | 2.5 | 3.2 | 1.9 | 3.2 | 5.8 | 3.5 | 9.1 |
| Query node memory per row, bytes | 445 | 451 | 405 | 424 | 466 | 473 | 507 |

Recall meets its target; latency, refusals and memory miss theirs. The run without a new topic refused rows too, so it gives no normal p99 to compare with.
The mean disk write is about ten times that of the 20 s runs below, or more, which suggests that the disk causes the refused rows. Searches failed only with a new topic or 10 million rows.

The second VM then ran `production --dimension 64 --preload-rows 100000000 --vector-type float16` once, with two phases of 30 s. The preload took 190 s and the index 101 s more.
A time limit ended the run during the final check of every key, so that check is missing.

| Phase | Completed searches/s | Failed searches | Findable p99; maximum | Recall | Cores of the query nodes |
|---|---|---|---|---|---|
| 4,000 searches/s and 40,000 rows/s | **426** | 107,144 | 3.3; 4.7 s | 0.968 | 18.3 |
| 7,000 searches/s, no writes | **753** | 187,218 | | 0.985 | 22.1 |

No row was refused, the acknowledgement p99 was 34 ms, a disk write averaged under 0.6 ms, and the host took 0.05 cores at most. Without writes, the query nodes spent 29 ms of CPU for each completed search.
These are rates under overload: the capacity at a lower offered rate was not measured.

The first VM also ran `peak` and `peak-768` for 20 s, alternately with 0daf24f. In each pair 0daf24f ran first, which may favor it on the disk. Nothing was refused or failed.

| Three pairs | 0daf24f | 97fbc21 | Change |
|---|---|---|---|
| `peak`: server CPU per row, µs | 158, 156, 156 | 144, 142, 143 | -9%, -9%, -8% (target -25%: **missed**) |
| Findable p99, ms | 12.8, 13.7, 13.6 | 15.5, 15.2, 13.8 | Higher in every pair |
| Search p99, ms | 6.7, 6.7, 6.4 | 7.8, 7.7, 7.5 | 15-18% higher |
| `peak-768`: server CPU per row, µs | 240, 240, 250 | 226, 218, 247 | -6%, -9%, -1% (**missed**) |
| Findable p99, ms | 30, 44, 31 | 106, 149, 39 | Higher in every pair |
| Acknowledgement p99, ms | 15, 33, 16 | 88, 122, 17 | Higher in every pair |

Most of the saving is on the log nodes, which take 12-19% less CPU. A disk write averaged 0.1-0.2 ms.

A third VM ran `peak-768` in the reverse order, with a sync and a 10 s pause between runs: aa7a35f three times, and 0daf24f twice before a time limit.
Findable p99 was 43, 32 and 38 ms against 33 and 34 ms, and server CPU per row 275, 238 and 262 µs against 247 and 280 µs. The p99 over 100 ms did not recur, and the CPU ranges overlap.

### Real embeddings

These use the [two real sets](../docs/benchmarks.md#vectors), without warming the memory, and were measured at 0daf24f or earlier. Latency is from `peak-768 --vectors FILE --duration 30s --probes-per-s 100
--exact-check-interval 0s --targeted-search-fraction 0`, which has no index. Recall is from `production --vectors FILE --metric cosine` without writes, over about 760 held-out queries.

| Set | Findable p99 | Acknowledgement p99 | Recall at the target of 0.95 | With filters of 50% / 10% / 1% |
|---|---|---|---|---|
| 500,000 texts | 45 ms | 21 ms | 0.963 | 0.962 / 0.972 / 0.989 |
| 50,000 images, mostly Fashion-MNIST | 40 ms | 21 ms | 0.962 | 0.958 / 0.979 / 0.999 |

| `target_recall`, on the texts | 0.9 | 0.95 | 0.99 |
|---|---|---|---|
| Recall | 0.929 | 0.963 | 0.994 |
| Searches per second of query node CPU | 930 | 690 | 370 |

### Recall by kind of search

All 98 cells of the [recall suite](../docs/benchmarks.md#recall-suite) meet the target of 0.95, and no query is below 0.5. These are single runs of `veclog bench recall`, with `--vectors` for the
text embeddings, beside 0daf24f on an overloaded 32-vCPU machine and without the gateways' measurement. In a run with it, `measured_recall` was within 0.007 in every cell.

| Queries, 14 cells each | Lowest recall | In 0daf24f | Entries scanned, unfiltered top 10 | Rows rescored | CPU time over 0daf24f's: median, highest |
|---|---|---|---|---|---|
| `clustered/held-out` | 0.972 | 0.583 | 1,441 | 75 | 0.91, 1.27 |
| `clustered/fresh` | 0.980 | 0.364 | 154,004 | 469 | 2.30, 5.22 |
| `shoots/held-out` | 0.988 | 0.758 | 8,127 | 94 | 0.96, 1.36 |
| `shoots/near` | 0.993 | 0.960 | 5,560 | 119 | 0.82, 0.97 |
| `shoots/fresh` | 0.992 | 0.957 | 42,825 | 401 | 1.53, 2.95 |
| `real/held-out` | 0.968 | 0.964 | 12,542 | 64 | 0.78, 1.25 |
| `real/fresh` | 0.978 | 0.935 | 14,403 | 430 | 0.91, 1.17 |

A query from a small topic that the training has not seen can scan most of the 204,000 rows.

### Latency at 40,000 rows/s

| Command | Figure | veclog | Baseline | Target |
|---|---|---|---|---|
| `veclog bench peak-768` (baseline: `--duration 20s`) | Acknowledgement p99 | 15-18 ms | 0.59-1.8 s | 20 ms: met |
| | Findable p99 | 30-40 ms | 1.1-2.6 s | 100 ms: met |
| | Findable maximum | 49-73 ms | 1.4-3.2 s | 1 s: met |
| `veclog bench peak` | Acknowledgement p99 | 8.2-8.8 ms | 32-40 ms | 10 ms: met |
| | Findable p99 | 13-14 ms | 69-86 ms | 50 ms: met |
| | Findable maximum | 18-20 ms | 123-164 ms | 1 s: met |
| | Cores, without query nodes | 3.65-3.75 | 13.2-13.4 | 4 in all: met without query nodes, **missed** with them |
| | Cores of query nodes, with searches | 1.4-1.6 | 6.6-7.2 | |
| | Flush call | 88-109 ms | 133-212 ms | 1 s: met |
| `veclog bench peak --duration 120s` | Acknowledgement p99 | 9.3, 9.8 and 46 ms | 168 ms | 10 ms: **missed** in one run |
| | Findable p99 | 17, 17 and 73 ms | 301 ms | 50 ms: **missed** in one run |
| | Findable maximum | 20-172 ms | 522 ms | 1 s: met |
| | Flush call | 94-120 ms | 135 ms | 1 s: met |
| `veclog bench peak --duration 15s --unary-writes` | Acknowledgement p99 | 10.8-11.4 ms | | |
| `veclog dev` with an idle 256-shard collection | Cores | 0.23-0.25 | | 0.3: met |

The VM's host was short of CPU around the third 120 s run. The baseline alternated with veclog on one VM, except for its single 120 s run.
Without the write stream (`--unary-writes`), the gateway uses 1.6-1.8 cores instead of 0.7.

### Thirty minutes at peak

`veclog bench peak --duration 30m --key-count 1000000`, confined to 12 vCPUs while tests used the others and the disk, acknowledged
all 72 million rows through 92,160 replica handoffs, with a p99 of 18 ms. Findable p99 was 25 ms, and the maximum 262 ms.

| Highest sample | Minutes 5-10 | Minutes 25-30 |
|---|---|---|
| Anonymous memory of a log / query / flush / gateway node, MiB | 571 / 292 / 146 / 168 | 572 / 293 / 147 / 176 |
| A node's log on disk | 604 MB | 604 MB |
| etcd database | 3.7 MB | 3.7 MB |
| Query lag | 0 rows | 0 rows |
| Segments in a shard (target 32) | 11 | 11 |
| Live segments, for about 255 MB of live vectors (target 2x) | 391 MB | 388 MB |

### Throughput

Each rate was sustained in a trial of 12 s, which fits in the disk's burst capacity. Over minutes, the [disk roofline](#rooflines) is lower.
The peers and the baseline ran on the same VM, in three rounds. In the third, the VM's host was short of CPU: veclog refused 23% of the rows at 900k and 7% at 112k,
and the table has the next lower rate tried. No rate above those of the commands was tried.

| Acknowledged rows/s | veclog | Baseline | pgvector | NATS | Against the peer's best run |
|---|---|---|---|---|---|
| 64 dimensions, 100-row requests | 899k, 899k and 799k | 291-476k | 168-197k | 394-458k | 4.1-4.6x pgvector (target 4x: met); 1.74-1.96x NATS (target 2x: **missed**) |
| 768 dimensions, 100-row requests | 112k, 112k and 96k | | 50-55k | | 1.7-2.0x (target 2x: **missed** in one run) |
| 64 dimensions, single-row requests | 278-280k | | | 104-108k | 2.6x (target 2x: met) |

```sh
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 900000
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 112000 --dimension 768 --searches-per-s 10
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 280000 --single-row-fraction 1
```

Both peers ran closed-loop for 8 s, with three replicas and fsync, and served no searches. pgvector
0.8.1 on PostgreSQL 18.6 had 32 connections, quorum commit and no vector index. NATS JetStream 2.15, a log only,
had 256 streams on 16 cores, with 1,024 messages of 28,000 bytes or 65,536 of 280 bytes in flight. At its
single-row rate its acknowledgement p99 was 1.2-1.3 s; veclog's was 132-185 ms.

#### Other calls

`CGO_ENABLED=0 GOEXPERIMENT=simd go test ./test -run '^$' -bench Calls -benchtime 2s` runs closed loops over 100,000 keys of 64 dimensions, without searches (one run).

| Call | Rows per request | Callers | Rows/s | p50 / p99, ms |
|---|---|---|---|---|
| Insert, write stream | 1 | 1 | 561 | 1.7 / 2.6 |
| Insert, write stream | 1 | 1,024 | 136k | 6.8 / 19 |
| Insert, unary gRPC | 1 | 1,024 | 97k | 9.1 / 28 |
| Insert, HTTP/JSON | 1 | 1,024 | 52k | 15 / 89 |
| Insert, gRPC | 100 | 128 | 641k | 19 / 40 |
| Insert, HTTP/JSON | 100 | 128 | 595k | 20 / 41 |
| Insert, gRPC, all keys in one shard | 100 | 128 | 710k | 17 / 40 |
| Insert, gRPC | 10,000 | 4 | 993k | 38 / 70 |
| Insert, HTTP/JSON | 10,000 | 4 | 416k | 92 / 168 |
| Delete | 100 | 128 | 973k | 12 / 29 |
| Get | 1 | 128 | 43k | 2.5 / 11 |
| Get | 100 | 32 | 778k | 3.6 / 11 |

| `veclog bench peak --duration 8s` with (one run) | Acknowledgement p50 / p99, ms | Cores without query nodes | Flush call, ms |
|---|---|---|---|
| `--shard-count 1` | 4.7 / 11 | 1.8 | 50 |
| `--shard-count 1024` | 5.6 / 11 | 5.0 | 278 |
| `--connections 10000` | 5.2 / 1,283, from opening them all in the first 2 s | 6.4 | 109 |

#### Updates, import and recovery

On a 32-vCPU VM with one disk. Ranges cover three runs; the recovery workload ran once.

| Workload | Result | Target |
|---|---|---|
| `veclog bench updates --duration 12s`, beside 40,000 inserts/s | 19,950 updates/s, p99 13-14 ms, none failed; findable p99 17-18 ms | 20,000 offered: met |
| Import of 960,000 x 768 from 64 Parquet files in memory | 106,000-109,000 rows/s: 89-93% of what the cluster accepted when offered 130,000 for 8 s | 80%: met |
| `veclog bench recovery`: a snapshot at `peak-768` | Median 0.53 s, maximum 0.78 s (8 snapshots) | 2 s: met |
| A backup at `peak-768` | 351 MB/s | |
| Restore of 1.7 million x 768 from a snapshot / through a gateway / with `--target-store` | 1,125 / 780 / 633 MB/s; 348,000 / 241,000 / 196,000 live rows/s | 5x reinsertion: **missed**, at 1.6-2.9x the ingest ceiling |

### Failover

`veclog bench failover` kills and pauses one node of each role under `peak` load. No request failed.
The longest delays met the targets of 300 ms for a kill and 1 s for a pause.

| Longest delay, ms | Kill: write | Kill: search | Pause: write | Pause: search |
|---|---|---|---|---|
| Gateway | 34-45 | 12-30 | 359-367 | 192-326 |
| Log | 85-102 | 8-11 | 586-612 | 22-34 |
| Query | 21-26 | 114-137 | 16-19 | 123-144 |
| Flush | 24-43 | 8-11 | 28-34 | 9-12 |
| Meta | 16-20 | 10-15 | 14-22 | 9-16 |

### Storage stall

Object storage writes hang for 60 s at 768 dimensions, and the run ends 25 s later. The full rate needs more than this disk can
[write](#rooflines), so the plot and the first column are **scaled down to 25,000 rows/s**. These VMs had no AVX-512.

| | `veclog bench stall --rows-per-s 25000` | `veclog bench stall` | Target |
|---|---|---|---|
| Refused rows, counting retries | 0 | 1.1 million, all after second 60: **missed** | 0 |
| Findable maximum | 115, 133 and 613 ms | over 10 s: **missed** | 1 s |
| Anonymous memory growth of a log / query / flush node, MiB | 618-698 / 899-926 / 751-798 | 833 / 991 / 898 | 1,024 |
| Unflushed rows at the end | 122,000-123,000 | 192,000, but only because of the refusals: **missed** | 5 s of writes, as in steady state |

The scaled rate has little margin. On a VM that was much slower to provide new memory pages, the replay after a shorter stall refused rows in one of two runs.

![Memory, backlog and findable latency through the stall](../docs/images/stall.png)

The plot shows a separate run, from `--time-series`; [stall.csv](../docs/images/stall.csv) has its data.

### Cold start

`veclog bench preload --rows 100000000 --address ADDRESS` fills a `veclog dev` cluster with 30 GiB of 64-dimension segments. After a restart with
those files evicted from the page cache, both query nodes load every shard. Two runs, on a VM without AVX-512:

| Figure | Measured | Limit or target |
|---|---|---|
| Start of `veclog dev` to the first complete search | 14.6 and 16.0 s | The disk delivers 2.3-2.4 GB/s meanwhile |
| Heap of a query node per sealed row | 19.7 and 19.8 bytes | 24 bytes: met |

### Overload

`veclog bench overload --ceiling-rows-per-s 850000 --duration 12s` offers 2.55 million rows/s. It ran on a VM with AVX-512 that sustained
850,000 rows/s in both of two trials. No higher rate was tried there, so the goodput's share of the true ceiling may be lower.

| Figure | Three runs | Target |
|---|---|---|
| Goodput | 804,000-899,000 rows/s (95-106%) | 90%: met |
| Refusal p99 | 82, 89 and 204 ms | 50 ms: **missed** |
| Refused rows that appeared | 0 | 0: met |

A fourth run, beside tests on two of the vCPUs, gave 75% and 278 ms. The generator shares the saturated machine. These runs used an earlier limiter than the [limit on queue delay](../docs/design.md#overload).

### Rooflines

| Resource | Measured limit | Need | Consequence (calculated) |
|---|---|---|---|
| Disk, new data | 0.9-1.6 GB/s for the first 10 to 40 GB, then 300-480 MB/s | 4.8 bytes per vector byte before compaction: three logs, one object, two sets of quantized codes | 20,000-32,000 rows/s at 768 dimensions, or about ten times that at 64, if every byte is new |
| Disk, overwrites | 1.5-2.0 GB/s on a 1.5 GB file | The logs recycle their files, so 130 of the 520 MB/s of `peak-768` are new with a bounded key set | Not the limit: `peak-768 --duration 200s --key-count 1000000` measured a p99 of 25 ms to acknowledge (target 20: **missed**) and 47 ms to find |
| Disk during a stall | as for new data | 5.8 bytes per vector byte: three growing logs, and two spills beyond the 9 GB that may stay dirty | The full rate needs 715 MB/s |
| Disk after a stall | as for new data; 270-770 MB/s of 20 KB reads | To catch up in 25 s, 6.6 bytes written and 3.4 read per live vector byte | The full rate needs 800 MB/s of writes beside 420 MB/s of reads |
| Sync latency | 0.3 ms median, 0.9 ms p99 | The leader's and a follower's, in parallel | A small part of the 5 ms median acknowledgement |

At `peak`, CPU goes to messages and wake-ups, not to rows. Larger batches show the cost of the rows themselves:

| CPU per row, microseconds | Gateway | Three log nodes | Flush nodes |
|---|---|---|---|
| `peak` (20,200 requests/s), 10 s runs | 18-19 | 65-66 | 8.0-8.5 |
| `ceiling` (8,000-9,000 requests/s) | 4.1-4.3 | 5.7-6.0 | 1.9 |

### Search

These ran on a VM with the `avx2` kernel (Zen 3), with the servers or Faiss confined to 16 vCPUs. Each veclog figure is the highest
sustained rate of single-query requests, from `veclog bench search-only --duration 9s --trials 3 --top-k K`, with
`--dimension 768 --preload-rows 200000` for the larger vectors and a first `--searches-per-s` near the result. Faiss 1.10 (`IndexFlatIP`, OpenBLAS)
ran in process after each run, with batches of 32 from 16 threads, for 2 s. The target is twice Faiss.

| Rows | `top_k` | Searches/s | p99, ms | Faiss searches/s | Faiss p99, ms | Ratio |
|---|---|---|---|---|---|---|
| 1,000,000 x 64 | 10 | 11,177-13,719 | 52-226 | 3,872-4,290 | 165-169 | 2.8-3.2 |
| | 100 | 7,367-10,148 | 64-156 | 3,230-3,753 | 178-183 | 2.3-2.7 |
| | 1,000 | 2,505-3,231 | 91-144 | 2,872-3,829 | 191-205 | 0.8-0.9: **missed** |
| 200,000 x 768 | 10 | 5,775-7,515 | 116-235 | 1,586-2,060 | 487-594 | 3.6-4.2 |
| | 100 | 3,012-4,303 | 132-210 | 1,712-2,085 | 351-482 | 1.8-2.1: **missed** in two runs |
| | 1,000 | 1,337-1,508 | 147-173 | 1,618-2,018 | 464-536 | 0.7-0.9: **missed** |

These rows lay in tight clusters, unlike the [present generator's](../docs/benchmarks.md#vectors), which suits [sketches](../docs/design.md#exact-search). On data without near neighbors a scan costs about twice as much,
whereas Faiss does not depend on the data.

`veclog bench search --duration 15s` holds 2,996-2,999 searches/s over 4 million rows beside 40,000 writes/s, and none fails. Its p99
was 28, 40 and 123 ms (target 50 ms: **missed** in one run, while the VM's host was short of CPU).

A range filter costs at most 1.3x (target 2x). These are the closed-loop estimates of `search-only --duration 6s --trials 1`:

| `--filtered-out-fraction` | 0 | 0.5 | 0.9 | 0.97 | 0.999 |
|---|---|---|---|---|---|
| Searches/s | 10,233 | 9,531 | 8,805 | 7,817 | 16,775 |

The rooflines are calculated, from 55 GB/s measured on a Zen 4 VM, and from four AVX2 operations per cycle at 2.6 GHz.

| Million row-query pairs per second | 64 dimensions | 768 dimensions |
|---|---|---|
| Memory roofline of a lone search: whole sketches / codes | 2,900 / 720 | 280 / 70 |
| Compute roofline of a batch, per physical core: whole sketches / codes | 4,400 / 2,600 | 360 / 220 |
| Measured above at `top_k` 10, per busy vCPU of the query nodes | 960-1,200 | 90-115 |

### Index engine

These are in-process top-10 searches of 768 dimensions at recall 0.95, one query at a time on one core of a Zen 5 VM that other jobs kept overloaded. veclog alternated with each peer for
five passes. A figure is veclog's searches/s over the peer's: the median, then the worst pair of passes. The target of twice the best peer is **missed**.
[`tools/index_peers`](../tools/index_peers/README.md) has the commands, and [a later section](#against-search-libraries) a plot for other recalls.

| Peer | 1,000,000 generated rows | 505,000 text embeddings |
|---|---|---|
| Faiss 1.16 HNSW32 | 2.45, 2.21 | 0.91, 0.66 |
| Faiss IVF-PQ FastScan with PCA and refinement | 1.51, 1.23 | 1.68, 1.32 |
| ScaNN 1.4 with PCA and SOAR | 0.76, 0.74 | 0.59, 0.56 |

A search of 6 million generated rows took 0.46 ms at recall 0.950 and 0.54 ms at 0.964, on one thread of an idle Zen 3 VM (AVX2; the best batch of one run).

`GOEXPERIMENT=simd go test ./internal/querynode/postings -run '^$' -bench 'Search/top=10$'` times veclog alone.

### Against Qdrant

veclog 3996bd6 and Qdrant 1.18.3 got load alternately on the same three 8-vCPU Zen 5 VMs, from [`tools/compare`](../tools/compare/README.md) on a fourth. Both had three searchable
replicas and synced their logs, and veclog's machines also ran its object store. Qdrant acknowledges a write once every live replica has applied it; veclog once two of three logs have it.
Unless stated, the collection starts with 1 million generated rows of 768 dimensions, and Qdrant has one shard and 2-bit binary quantization with rescoring, the fastest of the settings tried.
Trials took 3-6 s when idle and 20 s with writes, so no rate is shown to be sustained. [The journal](system-peers.md) has the tuning and every result.

| | Runs | veclog | Qdrant | Ratio |
|---|---|---|---|---|
| Idle searches/s at recall 0.951-0.957, closed loop | 3 | 15,800-17,900 | 7,500-8,000 | 2.0-2.4x (target 2x: met) |
| The same, open loop with a p99 under 50 ms | 1 | 13,200 | 5,200 | 2.5x |
| Idle searches/s at recall 0.953 on 300,000 text embeddings, closed loop | 3 | 15,000-15,400 | 20,600-21,400 | 0.70-0.75x: **missed** |
| Findable p99 at 1,000 rows/s, beside 1,000 searches/s | 1 | 20 ms | 31 ms | |
| At 10,000 rows/s | 1 | 54 ms | Over 10 s; it accepts 3,300 rows/s | |
| At 40,000 rows/s | 1 | 2.3 s; it accepts 23,700 rows/s | Over 10 s; it accepts 3,100 rows/s | |
| Highest rows/s tried with a findable p99 under 1 s | 2 | 10,000; 15,000 in one run | 2,500, but not 3,500 or 4,000 | 4-6x (target 10x: **missed**) |
| Recall of rows 1-10 s old at 1,000 / 10,000 / 40,000 rows/s | 1 | 0.93 / 0.97 / 0.96 | 1 / 1 / 1 | |
| First insert to fully indexed; on other machines, with six Qdrant shards | 1 | 68 s; 89 s | 219 s; 159 s | 3.2x; 1.8x |
| Anonymous memory per row and machine, idle. Both also map 3,150 bytes of files | 1 | 800-920 bytes, of which 310-340 in the query node | 350-370 bytes | |
| Longest write / search when one machine's processes are killed (texts; int8 quantization) | 3 | 0.03-0.46 s / 0.15-0.42 s | 0.6-4.3 s / 0.45-0.54 s | |
| VectorDBBench 2.0 on the texts: load and index; searches/s of 16 processes at recall 0.957 | 1 | 71 s; 1,609 | 104 s; 1,795 | 1.5x; 0.9x |
| Its streaming case at 2,500 rows/s: p99 of one searcher at 50% and 80% of the rows | 1 | 45 and 38 ms | 17 and 14 ms | Qdrant wins |

![Searches/s against recall, and findable latency against the ingest rate, of veclog and Qdrant](../docs/images/qdrant.png)

The plot's bars span three runs; [qdrant.csv](../docs/images/qdrant.csv) has its data. Its lines are one closed loop over all three nodes, in which the slowest machine limits Qdrant. The table uses the diamonds:
an independent loop for each node. Requests that failed or were never sent count as at least 10 s.

## Separate machines

All figures are **measured**, in one run unless stated. No run found a wrong answer or a
lost row. The sections up to [Scale-out](#scale-out) are from builds near `ea02b90`, unless they name another. [Stored size](#stored-size) and
[Node count](#node-count) are from a00c133 or earlier.

### Machines

Virtual machines with 8 AMD EPYC cores unless stated, 4 GiB a core and 24 GB of free disk. Their network is a tunnel with a 2 to 3 ms
round trip. When all of them send and receive at once, **each sends 110 to 420 MB/s** (median 210), and that limits most figures here. Their speed varies between machines and over time.
Object storage is SeaweedFS 4.18 without replication, on further machines, with an S3 gateway beside each query and flush node. TLS is off.
Machine counts exclude object storage, the [load generators](../docs/benchmarks.md#several-machines) and the meta machines.
Letters name sets of machines, used as assigned. B, C and D included machines that their hosts slowed down; C and D ran side by side on one object store.

### The whole load with a slow machine

One run of f7ebc4f on 6 log, 6 query and 3 gateway and flush machines in three zones: `veclog bench production` over 6 million rows, with 40,000 rows/s and 3,000 searches/s.
No row was refused and no call failed. The targets are a findable p99 within twice the normal one, and no call over 1 s. [The journal](slow-machine-runs.md) has the method and every run.

| Findable p99; longest call, in ms | Log machine | Query machine | Gateway and flush machine |
|---|---|---|---|
| 60 ms late | 75; 241 | **140**; 456 | 61; 274 |
| Limited to 200 Mbit/s | 93; **1,584** | 106; **1,097** | 81; **1,766** |
| Stopped for 100 ms of every 400 | 99; 274 | 116; 293 | 81; 214 |
| Disk limited to 40 MiB/s | 67; 332 | Not measured | Not measured |

Without a fault the figures are 69 and 212 ms, and with a zone cut off for 7 s, **211** and **2,830** ms.

With real text embeddings, photo shoots, new keys and category filters over 3 million rows, these machines complete **only 2,229 of the 3,000 searches/s**, at a recall of 0.988 and a findable p99 of 500 ms.

### Production peak

`veclog bench peak-768`, 40,000 float32 rows/s from two generators, on 6 log, 6 query and 3 gateway and flush machines in three zones. **Both latency targets are missed.**

| Set, duration | Acknowledgement p50 / p99, ms | Findable p50 / p99 / maximum, ms | a00c133 in alternating runs: the two p99s, ms |
|---|---|---|---|
| *Target* | *p99 30* | *p99 50* | |
| E, 30 s | 13 / 32 | 29 / 61 / 144 | 36; 62 |
| E, 30 s | 15 / 42 | 30 / 107 / 165 | 67; 90 |
| E, 30 s | 15 / 32 | 28 / 76 / 157 | 39; 62 |
| C, 60 s | 16 / 48 | 44 / 118 / 435 | |
| D, 60 s | 20 / 57 | 51 / 147 / 701 | |
| B, 60 s | 17 / 47 | 91 / **481** / 991 | 54; 226 |

The path has five round trips, and one takes about 4 ms under this load, or 11 to 14 ms at p99. The exact scan grows with the run; its median was 67 ms on set B.
The findable p99 is worse than a00c133's in three of four pairs.

**2.43 to 2.48 bytes cross zones per byte of vector** in the 60 s runs (target: 2.8; a00c133: 4.59).

| Nine machines, log links limited to 1 Gbit/s, float16, 30 s | Rows/s | Acknowledgement p99 | Refused rows |
|---|---|---|---|
| One of three sets | 40,000 | 59 ms | 0 |
| The others, **not sustained** | 38,000; 34,700 | 1.6 s; 10 s | 2,149; 17,102 |

Each of the three log machines must send 103 MB/s, so one slower machine is enough to miss the rate.

### Faults at peak

The target is that nothing is refused or fails, no request takes over 1 s, and a group has three current replicas again within 60 s.
These runs have 15 machines, whose **log links are limited to 1 Gbit/s** and are three quarters full before the fault.

| Fault | Set | Longest write / search / probe, s | Refused rows / failed writes | Three replicas after |
|---|---|---|---|---|
| One zone cut off for 7 s | B | 0.77 / 0.55 / 0.83 | 0 / 0 | 17 s |
| | B | 0.77 / 0.30 / 0.60 | 0 / 0 | 16 s |
| | E | **1.6** / 0.36 / **1.4** | 0 / 0 | 26 s |
| The two remaining gateway machines fell behind | C | **4.2** / 0.38 / **2.6** | **6,547** / 0 | 30 s |
| Two log machines could not fill their links | D | **5.8** / 0.24 / **4.2** | **26,465** / 0 | Not in the run's last 30 s |
| One generator's machine slowed down; the other's longest write took 1.4 s | B | **11.7** / **2.3** / **10** | **9,772** / **1,404** | 18 s |
| a00c133 | Another | 19 / 0.55 / 10 | 1.1 million / 3,306 | Writes did not recover |
| A log machine destroyed, float16 | E | 0.58 / 0.13 / 0.48 | 0 / 0 | 24 s |
| With the slow generator; the other's longest write took 0.64 s | B | **1.6** / **1.1** / **1.5** | 0 / 0 | 22 s |

| Other faults, with unlimited links and builds up to `f25685f` | Longest write | Longest search | Refused or failed |
|---|---|---|---|
| Meta machine destroyed, two runs | 0.44 s | 0.12 s | None |
| Query machine destroyed, two runs | 0.24 s | 0.25 s | None |
| Flush and gateway machine destroyed, two runs | 0.69 s | 0.35 s | None |
| Power lost on all nodes at once; object storage keeps its power | 9.7 s | 10 s | Writes resume after 5 s, and the backlog is refused and retried. 3 searches and 4 probes time out |

| Object storage stalls for 60 s, on nine machines | Refused rows (target: 0) | Longest write | Findable maximum |
|---|---|---|---|
| Set E | 0 | 0.27 s | 0.93 s |
| Three other sets on one object store, side by side. Their keys were not read back | 0; **4,727**; **36,884** | 0.97; 1.5; 7.3 s | 1.2; 1.7; 3.8 s |

The backlog of a log node reaches 7 GB, and any refusals come after the stall. On set E, a flush call 30 s after it took another 56 s.

### Overload

Nine machines with 1 Gbit/s log links carry 25,500 float32 rows/s (calculated; 24,000 were sustained). `veclog bench overload` offered 50,000 for 30 s, on four sets.

| Clients | Rows/s (target: 90% of capacity) | Refusal p99 (target: 50 ms) | Acknowledgement p50 / maximum |
|---|---|---|---|
| Without retries | 26,000; 25,800; 23,100 | 9; 4; 2 ms | 0.6 to 0.7 / 2.4 s |
| With retries | 24,000 | | 10 / 20 s; 1,484 writes time out |

One set of nine machines with unlimited links ran `peak-768` while all nodes paused three times, for 3 s each and 27 s apart. **It did not recover**: it averaged 33,500 rows/s, and 24,000 writes timed out.

### Scale-out

`veclog bench peak-768 --single-row-fraction 0 --duration 15s`, with equal numbers of log, query and flush machines. No higher rates were offered on E or on 36 machines,
so the ratio of 94% (target: 85% of linear) compares two lower bounds on different machines.

| Machines | Offered rows/s | Acknowledged | Findable p99 |
|---|---|---|---|
| 9 of set E | 55,000 | 54,900, sustained (a00c133: 46,200) | 467 ms |
| Two sets of 9 from the 36 below, with two more beside them on one object store | 50,000; 70,000 | 39,400; 48,100 | 6.4; 7.0 s |
| 36 | 208,000 | 207,000, sustained | 487 ms |

A large request waits for every leader, so the slowest log machine sets the rate, unless it is slow enough to [resign](../docs/design.md#failover).

### Stored size

`veclog bench preload`, `verify` and `peak`, with 64 dimensions, one query replica, `--buffer-limit 2GiB`, and one search or probe a second.

#### A slice of 2 billion rows

This is **117 million rows, not 2 billion**: 15 of the 256 shards, with the same 7.8 million rows a shard and 39 million a 4-core query machine.
It has three 4-core log machines, three query machines and two flush machines. It does not show the fan-out of a full cluster.

| p50 / p99 | Empty | Full | Ratio (target: 1.5) |
|---|---|---|---|
| Acknowledgement at the slice's share of the peak, 2,344 rows/s; two 40 s runs when full | 8.6 / 21 ms | 9.0 to 9.8 / 17 to 23 ms | 1.1 / 1.1 |
| Apply, in the same runs | 2.7 / 7.0 ms | 3.0 / 10.6 ms | 1.1 / **1.51** |
| Acknowledgement at 40,000 rows/s; 120 s when full | 13 / 22 ms | 16 / 36 ms | 1.25 / **1.6** |

| Item | Result |
|---|---|
| Most segments in a shard (target: 32) | 22 to 29 under `peak`. **44** during the load at 400,000 rows/s, and above 32 for 3 minutes after it |
| Latency of a lone search: median / maximum | 129 / 394 ms |
| Restart of the query nodes with intact caches | 36 s |

#### 2 billion rows (earlier build)

These runs have 256 shards and eight gateways on the generators' machines. The smaller has the default `--buffer-limit`.

| | 200 million rows | 2 billion rows |
|---|---|---|
| Log + query + flush machines | 11 + 12 + 12 | 17 + 52 (4 cores) + 17 |
| Load | 2.8 million rows/s | 2.6 million rows/s, 13 minutes |
| Count, 100,000 sampled keys, 20 searches for planted neighbors | Exact | Exact |
| Latency of a lone search: median / maximum | 57 / 150 ms | 277 / 1,593 ms |
| Live segments | | 566 GB; compaction wrote another 542 GB during the load |
| Key indexes | 17 bytes a row | 21 bytes a row |
| From destroying a query machine to the next complete read | | 55 s, of which 13 s are the lease and `--replacement-delay` |

`peak` at 40,000 rows/s, with one search or probe a second, had no refusal and no failure at either size. The percentiles merge seven of the eight generators.

| | Empty, 30 s | 2 billion rows, 10 minutes | Target |
|---|---|---|---|
| Acknowledgement p50 | 7.5 ms | 9.0 ms (1.2x) | 1.5x |
| Acknowledgement p99 | 19 ms | 33 ms (**1.75x**) | 1.5x |
| Samples of `veclog_query_lag_rows` above 0, on 11 nodes | 0 of 341 | 2 of 5,709; at most 3 rows | Apply latency 1.5x; it was not timed directly |
| Findable p50 / maximum, including the scan | 17 / 36 ms | 477 / 1,654 ms | |
| Most segments in a shard | 6 | **41** | 32 |

### Node count

From an earlier build: `veclog dev` on one machine, idle, with four log groups per log node:

| Processes (log, query) | Shards | Idle cores: all / meta | TCP connections | Anonymous memory | Time to create the collection |
|---|---|---|---|---|---|
| 11 (3, 2) | 256 | **0.59** (target: 0.3) / 0.16 | 89 | 0.2 GiB | 0.2 s |
| 25 (7, 9) | 1,024 | 1.9 / 0.18 | 275 | 0.7 GiB | 0.6 s |
| 50 (15, 19) | 1,024 | 3.8 / 0.20 | 739 | 1.2 GiB | 0.9 s |
| 100 (30, 41) | 1,024 | 5.8 to 6.1 / 0.23 to 0.26 | 2,506 | 2.6 GiB | 2.1 to 3.0 s |

Eight cores cannot serve load with 100 processes. On 96 separate machines, `peak` with 1,024 shards and 10,048 client connections held
40,000 rows/s for 20 s without a failure; the acknowledgement p99 was 158 ms and the findable p99 237 ms.

With L log nodes, Q query nodes, G log groups and N nodes in all, the design's bounds are:

| Item | Bound |
|---|---|
| Failure probes | 10 a second for each ordered pair of log nodes that share a group: at most 60 G |
| Head polls | 10 a second from a query node to each leader of its shards: about 20 (G + Q), and at most 20 a shard after moves |
| Connections | O(L x N), because every gateway, query and flush node watches every log node's leaderships |
| Calls per search | At most Q, plus hedges |
| etcd | See [costs at scale](../docs/design.md#costs-at-scale) |

## Filter cost

CPU time on a shared AMD EPYC machine under other load; `go test ./internal/search/filter -bench .` runs similar cases. A gateway and
each query node compile a filter once, and cache the last 256 (8 over 16 KiB).

| Filter | Compilation | One row without an index |
|---|---|---|
| One equality or range | 4 to 8 µs | 20 to 65 ns |
| Three tests | 12 to 16 µs | 100 to 120 ns |
| A time range | | 130 to 170 ns |
| A list of 10,000 UUIDs | 21 to 24 ms | |
| `size(attributes.tags) > 1`, interpreted | 60 to 66 µs | 2.4 to 3.2 µs |

## Requests and their cost

A shard with writes seals once per `seal_interval`, whatever its row rate, so the number of such shards sets the bill.

| Request | Per seal | Per second at 256 shards and 10 s | Cause |
|---|---|---|---|
| PUT | 1.25 | 32 | The seal, merges, checkpoint records, and a manifest copy per shard and `--gc-grace-period` |
| GET | 0.98 | 25 | One per input of a merge; one per output and query replica |
| LIST | 0.17 | 4 | One per shard and `--gc-grace-period` |
| DELETE | 0.97 | 25 | Replaced segments and manifest copies |

These are from `veclog bench slow-storage --rows-per-s 2000`, in which every request takes 100 ms; no shard exceeded 27 segments in its 15 minutes.
At prices of $5 per million PUTs or LISTs and $0.40 per million GETs, they cost about **$500 a month**, 95% of it for PUT and LIST.
A `seal_interval` of 60 s with a `--gc-grace-period` of 6m divides that by about six, and so do six times fewer shards.
Checkpoint records do not shrink that way: they take up to one PUT a second, or $13 a month, per collection with writes.

- `--seal-source=download` adds one GET per seal and query replica. An index adds a file to every segment, which about doubles the requests.
- An idle shard that has rows makes one PUT, GET and LIST an hour: $2 a month for 256.
- A shard that gets one row a minute merges after 4 of every 10 seals, and writes each byte 6 times.

Flush and query nodes count their requests in `veclog_objectstore_puts_total`, `_gets_total`, `_lists_total` and `_deletes_total`.

## Further figures that the manual held

### The production load

Runs of 60 s on VMs with AVX-512 that had already been used: the defaults twice at b807f19, and a new topic (`--drift-fraction 0.25`) over 2.5 million rows at b7851bb.

| Figure | 10 million rows | New topic | Target |
|---|---|---|---|
| Findable p99 | 109-116 ms | 56 ms | 50 ms: **missed** |
| Findable maximum | 191-207 ms | 196 ms | 1 s |
| Search p99 | 17-23 ms | **30 ms** | 25 ms |
| Refused or failed | None | None | None |
| Recall | 0.967 | 0.988 | 0.95 |

The defaults take 21 cores, 680 MB/s of disk writes and **323** bytes a row on query nodes (target 190). Fresh VMs without AVX-512 last gave **2.2-2.5 s** and refusals, at 5e1c8f2.
Over 100 million rows of 64 dimensions, only **2,683** of 4,000 searches/s complete, and **3,534** of 7,000 without writes.

### A slow machine

Six log, six query and three gateway and flush machines in three zones, over 6 million rows, near 9fdb233. Their hosts took up to half of some machines' cores.
The targets are no refusal, a findable p99 within twice the normal one, and no call over 1 s. Each p99 is the median of the per-second ones in the worst 5 s.

| Findable p99; longest call, in ms | Log machine | Query machine | Gateway machine |
|---|---|---|---|
| 60 ms late | 102; 250 | 90; 260 | 95; 244 |
| Limited to 200 Mbit/s | 138; 795 | **163**; 498 | 80; 408 |
| Stopped for 100 ms of every 400 | 94; 322 | 82; 222 | 113; 235 |
| Disk limited to 40 MiB/s | 71; 271 | 78; 147 | 68; 146 |
| Killed | 115; 276 | **210**; 643 | 77; 155 |
| Paused | 87; 612 | **1,713; 2,175** | 75; 418 |

Without a fault the p99 is 81-111 ms, twice the usual [floor](../docs/benchmarks.md) or more (target 1.5x: **missed**). The paused query machine's mirror had half of its cores, and **687 searches were refused**.
A zone cut of 7 s gives 174 and 785 ms. Near 2ea6cab, a storage stall of 60 s gave 120 and 268 ms, and latency was normal 4 s after a 3 s pause of all nodes.

With text embeddings, photo shoots and category filters over 3 million rows, only **2,451-2,865** searches/s completed on such machines, with a findable p99 of **0.8-2.5 s** and a recall of 0.98.
The index's calibration doubles the cost of those searches. Its share of the miss was not separated from that of the busy hosts.

A current index served 86 s after a 9-minute bulk load, and 5 minutes after `CreateIndex`.

### Recall

Outside it, keyword queries of 850,000 near-duplicate text embeddings have a recall of 0.994, with 0.2% below 0.5.

| Data, 204,000 rows | Lowest recall | Entries scanned for a held-out query | For a query among rows newer than the training |
|---|---|---|---|
| Separate topics | 0.967 | 1,436 | 55,422 |
| Photo shoots | 0.983 | 7,063 | 24,503 |
| Text embeddings | 0.962 | 13,185 | 8,435 |

### Writes on one machine

The baseline is the first working version, commit e424568, run alternately.

| At 40,000 rows/s | veclog | Baseline | Target |
|---|---|---|---|
| `peak-768`: acknowledgement p99 | 15-18 ms | 0.59-1.8 s | 20 ms |
| Findable p99 | 30-40 ms | 1.1-2.6 s | 100 ms |
| `peak`: acknowledgement p99 | 8.2-8.8 ms | 32-40 ms | 10 ms |
| Findable p99 | 13-14 ms | 69-86 ms | 50 ms |
| The same over 120 s | 17-73 ms | 301 ms | **Missed** once |
| Cores; of query nodes in addition | 3.65-3.75; 1.4-1.6 | 13.2-13.4; 6.6-7.2 | 4 in all: **missed** |

On a fresh machine, [slow disk periods](fresh-machine-tail.md) raise the two `peak-768` figures to 32-51 and 58-71 ms. Earlier, `peak-768` had a findable p99 of 40-45 ms with real embeddings, and 30 minutes of `peak` had 25 ms, with level memory, logs and segment counts.

At two and ten times the capacity of thin log links, insert goodput is 95-111% and 80-112%; thin query links give **56-115%**. A restart with 100 million uncached rows took 15-16 s to the first search.

### Scale

| Separate machines, near ea02b90 | Result |
|---|---|
| 36 machines, 768 dimensions, 15 s | 207,000 rows/s. Nine took 39,400-54,900, depending on their slowest log machine |
| Nine machines at twice their calculated capacity | 91-102% of the capacity, and a refusal's p99 of 2-9 ms, before [inserts waited for credits](insert-credits.md#result). With retries, 1,484 writes timed out |
| `peak-768` on 15 machines in three zones, six runs | 2.43-2.48 bytes cross zones per byte of vector |
| 96 machines †, 1,024 shards, 10,000 connections | 40,000 rows/s with a findable p99 of 237 ms |

**2 billion rows** † of 64 dimensions, with one query replica, were loaded into 86 machines at 2.6 million rows/s by `veclog bench preload`, and verified.

| Figure | Result | Target |
|---|---|---|
| Acknowledgement p99 under `peak` | 33 ms; 19 ms when empty | 1.5x: **missed** |
| Most segments in a shard | 41 | 32: **missed** |
| A lone exact search: median; maximum | 277; 1,593 ms | |
| From destroying a query machine to the next complete read | 55 s | |

### Exact search

**Exact search** † is `veclog bench search-only` against Faiss 1.10's `IndexFlatIP` with batches of 32, each on 16 vCPUs with AVX2. The target is 2x. On data without near neighbors veclog is about half as fast, whereas Faiss does not depend on the data.

| Rows | Top-10 searches/s | Over Faiss: top 10 | Top 100 | Top 1,000 |
|---|---|---|---|---|
| 1,000,000 x 64 | 11,177-13,719 | 2.8-3.2 | 2.3-2.7 | **0.8-0.9** |
| 200,000 x 768 | 5,775-7,515 | 3.6-4.2 | **1.8**-2.1 | **0.7-0.9** |

### Against Qdrant

| | Runs | veclog | Qdrant | Ratio |
|---|---|---|---|---|
| Idle searches/s, open loop with a p99 under 50 ms | 1 | 13,200 | 5,200 | 2.5x |
| Findable p99 at 10,000 rows/s | 1 | 54 ms | Over 10 s; it accepts 3,300 rows/s | |

## Figures that the manual held at 362a797c

These were not measured again on the next release. Those marked † are from the first release: without an index, on tightly clustered vectors, and with the machine's memory warmed.

### `production` on one machine

These are two runs of 60 s over 10 million rows, at b807f19, on VMs with AVX-512 that had already been used. No request was refused or failed.

| Figure | Result | Target |
|---|---|---|
| Findable p99 | 109-116 ms | 50 ms: **missed** |
| Findable maximum | 191-207 ms | 1 s |
| Search p99 | 17-23 ms | 25 ms |
| Recall | 0.967 | 0.95 |
| Memory of a query node for each row | 323 bytes | 190: **missed** |

The load takes 21 cores and 680 MB/s of disk writes. Fresh VMs without AVX-512 last gave a findable p99 of **2.2-2.5 s** and refusals, at 5e1c8f2.
With a new topic (`--drift-fraction 0.25`) over 2.5 million rows, the search p99 is **30 ms**. Over 100 million rows of 64 dimensions, only **2,683** of 4,000 searches/s complete.

### On separate machines, with a slow one

These runs had 15 machines in three zones and 6 million rows, near 9fdb233. Without a fault, the findable p99 is 81-111 ms, at least twice what the network and disks alone need (target 1.5x: **missed**).
With one machine delayed, throttled, paused or killed, it is 68-210 ms in the worst 5 s, and the longest call takes 795 ms.
The exception is a paused query machine whose other replica had half of its cores: the p99 rose to **1,713 ms**, and **687 searches were refused**.

With text embeddings, photo shoots and category filters over 3 million rows, only **2,451-2,865** searches/s completed on such machines, with a findable p99 of **0.8-2.5 s**.

### Writes on one machine †

| At 40,000 rows/s | Acknowledgement p99 | Findable p99 | Targets |
|---|---|---|---|
| `veclog bench peak-768` | 15-18 ms | 30-40 ms | 20; 100 ms |
| The same on a fresh machine | **32-51 ms** | 58-71 ms | 20; 100 ms |
| `veclog bench peak` | 8.2-8.8 ms | 13-14 ms | 10; 50 ms |

`peak` takes 3.65-3.75 cores, and 1.4-1.6 more on query nodes (target 4 in all: **missed**). Over 120 s, its findable p99 was 17-**73** ms.

Each rate below held for a 12 s trial of `veclog bench ceiling`, which fits in the disk's burst capacity. pgvector 0.8.1, without a vector index, and NATS JetStream 2.15 ran closed-loop on the same VM, with three replicas and fsync.

| Acknowledged rows/s | veclog | pgvector | NATS | Against the peer's best run |
|---|---|---|---|---|
| 64 dimensions, 100-row requests | 799-899k | 168-197k | 394-458k | 4.1-4.6x; 1.7-2.0x (target 2x: **missed**) |
| 768 dimensions | 96-112k | 50-55k | | 1.7-2.0x (**missed** once) |
| 64 dimensions, single rows | 278-280k | | 104-108k | 2.6x |

```sh
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 900000
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 112000 --dimension 768 --searches-per-s 10
veclog bench ceiling --trials 1 --duration 12s --rows-per-s 280000 --single-row-fraction 1
```

### Failures

On one machine †, `veclog bench failover` failed no request. These are the longest delays in three runs; the targets are 300 ms for a kill and 1 s for a pause.

| Role | Gateway | Log | Query | Flush | Meta |
|---|---|---|---|---|---|
| Kill, ms | 45 | 102 | 137 | 43 | 20 |
| Pause, ms | 367 | 612 | 144 | 34 | 22 |

On separate machines under `peak-768`, near ea02b90, the target is that nothing is refused and no request takes over 1 s. In the first two rows, the log links have 1 Gbit/s and are three quarters full.

| Fault | Longest write | Refused or failed |
|---|---|---|
| A log machine destroyed, two runs | 0.58 and **1.6** s | None; three replicas again after 24 s |
| A zone cut off for 7 s | 0.77-**1.6** s; **4.2-11.7** s beside slow machines | None; beside slow machines, up to **26,465** rows refused and **1,404** writes failed |
| A meta, query or gateway machine destroyed | 0.69 s | None |
| Power lost on all nodes | 9.7 s | Writes resume after 5 s |

`veclog bench stall` † stops the object store for 60 s. One machine absorbs that at 25,000 rows/s, with a findable maximum of 115-613 ms. At 40,000 rows/s its disk cannot catch up, and **1.1 million** rows are refused.

![Memory, backlog and findable latency through the stall at 25,000 rows/s](../docs/images/stall.png)

### Scale

36 separate machines took 207,000 rows/s of 768 dimensions for 15 s, near ea02b90.

### Against search libraries

**Indexed search** ran in process on one core of an overloaded Zen 5 VM, for the top 10 of 768 dimensions at recall 0.95, with [`tools/index_peers`](../tools/index_peers/README.md).
A figure is veclog's searches/s over the peer's: the median, then the worst of five alternating passes. The target of twice the best peer is **missed**.

| Peer | 1,000,000 generated rows | 110,000 text embeddings |
|---|---|---|
| Faiss 1.16 HNSW32 | 2.01, 1.77 | 1.15, 1.06 |
| Faiss IVF-PQ FastScan with PCA and refinement | 1.62, 1.50 | 2.24, 1.17 |
| ScaNN 1.4 with PCA and SOAR | 0.97, 0.86 | 0.80, 0.69 |

![Recall against searches/s on one core, for veclog, ScaNN and Faiss](../docs/index-peers.svg)

**Exact search** † is `veclog bench search-only` against Faiss 1.10's `IndexFlatIP`, on 16 vCPUs over 1,000,000 rows of 64 dimensions. veclog completes 2.8-3.2 times as many top-10 searches, but **0.8-0.9** times as many for the top 1,000 (target 2x).
On data without near neighbors, veclog is about half as fast.

### Qdrant on three machines

veclog 3996bd6 and Qdrant 1.18.3 got load alternately on the same three 8-vCPU Zen 5 VMs, from [`tools/compare`](../tools/compare/README.md) on a fourth. Both had three searchable
replicas and synced their logs, and veclog's machines also ran its object store. Qdrant acknowledges a write once every live replica has applied it; veclog once two of three logs have it.
Unless stated, the collection starts with 1 million generated rows of 768 dimensions, and Qdrant has one shard and 2-bit binary quantization with rescoring, the fastest of the settings tried.
Trials took 3-6 s when idle and 20 s with writes, so no rate is shown to be sustained. [The journal](system-peers.md) has the tuning and every result.

| | Runs | veclog | Qdrant | Ratio |
|---|---|---|---|---|
| Idle searches/s at recall 0.951-0.957, closed loop | 3 | 15,800-17,900 | 7,500-8,000 | 2.0-2.4x (target 2x: met) |
| Idle searches/s at recall 0.953 on 300,000 text embeddings, closed loop | 3 | 15,000-15,400 | 20,600-21,400 | 0.70-0.75x: **missed** |
| Findable p99 at 1,000 rows/s, beside 1,000 searches/s | 1 | 20 ms | 31 ms | |
| At 40,000 rows/s | 1 | 2.3 s; it accepts 23,700 rows/s | Over 10 s; it accepts 3,100 rows/s | |
| Highest rows/s tried with a findable p99 under 1 s | 2 | 10,000; 15,000 in one run | 2,500, but not 3,500 or 4,000 | 4-6x (target 10x: **missed**) |
| Recall of rows 1-10 s old at 1,000 / 10,000 / 40,000 rows/s | 1 | 0.93 / 0.97 / 0.96 | 1 / 1 / 1 | |
| First insert to fully indexed; on other machines, with six Qdrant shards | 1 | 68 s; 89 s | 219 s; 159 s | 3.2x; 1.8x |
| Anonymous memory per row and machine, idle. Both also map 3,150 bytes of files | 1 | 800-920 bytes, of which 310-340 in the query node | 350-370 bytes | |
| Longest write / search when one machine's processes are killed (texts; int8 quantization) | 3 | 0.03-0.46 s / 0.15-0.42 s | 0.6-4.3 s / 0.45-0.54 s | |
| VectorDBBench 2.0 on the texts: load and index; searches/s of 16 processes at recall 0.957 | 1 | 71 s; 1,609 | 104 s; 1,795 | 1.5x; 0.9x |
| Its streaming case at 2,500 rows/s: p99 of one searcher at 50% and 80% of the rows | 1 | 45 and 38 ms | 17 and 14 ms | Qdrant wins |

![Searches/s against recall, and findable latency against the ingest rate, of veclog and Qdrant](../docs/images/qdrant.png)

The [plot's](../docs/images/qdrant.csv) diamonds are the table's figures, with an independent closed loop for each node. Its lines are one loop over all three nodes.

## Three workloads against 362a797c

a449f64a alternated with 362a797c on one fresh 32-vCPU Zen 3 VM, with the newer generator for both: `veclog bench WORKLOAD --duration 30s --server-binary BINARY`, and `--preload-rows 2000000` for `production`.
Each cell has three runs in their order. Nothing was refused or failed, and no answer was wrong.

| Workload | Build | Acknowledgement p99, ms | Findable p99, ms | Search p99, ms | Query node's bytes a row |
|---|---|---|---|---|---|
| `peak` | 362a797c | 11.2; 9.8; 9.8 | 15.6; 14.6; 15.5 | 8.1; 7.5; 7.5 | 279; 275; 277 |
| | a449f64a | 9.6; 10.2; 9.9 | 14.3; 15.7; 16.5 | 7.9; 8.0; 8.0 | **521; 522; 519** |
| `peak-768` | 362a797c | 36; 88; 54 | 55; 105; 89 | 29; 33; 32 | 824; 838; 842 |
| | a449f64a | 17; **447**; 51 | 39; **505**; 64 | 30; 35; 33 | **1,053; 1,162; 1,033** |
| `production` | 362a797c | 455; 78; 46 | 457; 84; 53 | 65; 11; 11 | 750; 664; 681 |
| | a449f64a | 43; 54; 82 | 47; 61; 91 | 9; 10; 14 | **879; 927; 848** |

| µs of CPU a row, searches included, median run | Gateway | Log | Query | Flush |
|---|---|---|---|---|
| `peak`: 362a797c; a449f64a | 19; 19 | 53; 50 | 37; 37 | 8; 7 |
| `peak-768` | 24; 26 | 69; 61 | 105; 99 | 17; 14 |
| `production` | 73; 60 | 69; 62 | 196; 207 | 36; 29 |

Only the query nodes' memory has a median that is over 10% worse. The difference is 220-400 MB a node, which fits the [larger headroom of the garbage collector](marketplace-saturation.md), up from 128 MiB to at most 512.
No heap profile confirmed that. Over 10 million rows of `marketplace`, a node has [half of 362a797c's memory](marketplace-time.md).

Each build had one run with an acknowledgement p99 of about 450 ms, whose cause was not examined. **The ratios of 0.30 and 0.37 that `peak-768` [had at 96b9f276](fresh-machine-tail.md) did not repeat:** the medians here give 0.94 and 0.72.
There, every run had a slow period of the disk, and 362a797c's acknowledgements had a p99 of 98-173 ms.
