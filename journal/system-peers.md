# The whole system against Qdrant

## Problem

No ratio against a dedicated vector database had been measured; [index-peers.md](index-peers.md) compares only the engine. The targets are twice
Qdrant's searches/s at recall 0.95, and ten times the ingest rate at which it keeps rows findable within 1 s under search load.

## Method

[`tools/compare`](../tools/compare/README.md) defines each figure. It encodes Qdrant's two gRPC requests by hand, which avoids a dependency and
costs three copies of a vector. It uses Qdrant's `Search` call, and `veclog bench`'s schedule and vectors.

Each group has three 8-vCPU VMs with 32 GiB for the servers, and a fourth for the generator. Both systems run on the same three, and get load alternately;
the other one is idle meanwhile. The VMs' traffic goes through tunnels that use their cores, and their processors can differ, so only figures of one group are comparable.

| | veclog 3996bd6 | Qdrant 1.18.3 |
|---|---|---|
| Build | Default | The newest release that Rust 1.95 compiles; its release profile, with its patched `raft-rs` and `tonic` from source snapshots. Telemetry off |
| Processes on each machine | One node of each role, and SeaweedFS as the object store | One |
| Searchable copies | 3 (`--query-replicas 3`), of 256 shards | 3 (`replication_factor`), of one shard |
| An acknowledgement means | Two of three logs have synced the row | With `wait=true`, every live replica has synced its log (`msync`) **and applied** the row; at least two must succeed (`write_consistency_factor`) |
| Order of concurrent writes to one key | One order, by Raft | `weak`, the default and fastest: replicas may differ |
| Sealed data | One copy in the object store, and a cached copy on each machine | One copy on each machine |
| Path of a search | A gateway, then the least busy query node, on another machine two times in three | The node that receives it |

Rows are float32 with the cosine metric and no attributes. Writes are requests of 100 new keys: no single rows, overwrites or deletes.

## Tuning Qdrant

Following its documentation on throughput: one shard and one large segment, so that a search walks one graph; quantized vectors in memory, rescored; indexing off during
the first load; 8 indexing threads; `m` 16 and `ef_construct` 100, the defaults. Other values of those two were not tried.

**A wrong first measurement.** Qdrant took 2.2-2.9 ms of CPU a search, whatever `hnsw_ef` was. A profile showed gzip: etcd links gRPC's compressor into the tool,
grpc-go then offers it, and Qdrant compresses every response, with about 50 page faults each. Without the offer, its searches/s doubled (4,029 to 8,239-9,045).
`experimental.AcceptCompressors()` without names does not remove the offer in grpc-go 1.85, so the tool links no compressor, and a test checks that. The Python client's offer is turned off too.

Quantizations were screened on one shared and loaded machine, with 200,000 generated rows (two runs):

| Quantization | `hnsw_ef`, oversampling | Recall | CPU per search, ms |
|---|---|---|---|
| Scalar int8 | 64, 2 | 0.965 | 1.16-1.24 |
| TurboQuant, 4 bits | 64, 2 | 0.960 | 1.20-1.24 |
| TurboQuant, 2 bits | 64, 4 | 0.940 | 0.97-1.02 |
| Binary, 2 bits | 112, 11 | 0.959 | 1.07-1.14 |

On 50,000 rows, 1-bit binary reached only 0.82 at 96 and 8, and unquantized vectors cost the most CPU (one run, still with gzip). Scalar and 2-bit binary went to the cluster.

## Results

All machines were Zen 5 with AVX-512. Groups A and B hold 1 million generated rows, and C holds 300,000 text embeddings, rounded to float16 for the transfer and normalized again as float32.
`tools/compare` measures recall, and does not run the checker. It used at most 3.5 of its 8 cores. The highest rate seen was 21,400 searches/s, so a limit of the generator's tunnel near that rate is not excluded.

### Idle searches

**A second wrong measurement.** One closed loop that rotates over the nodes lets the slowest machine limit Qdrant, whose nodes answer alone: B's did 3,700, 2,700 and 1,400 searches/s. veclog's gateways
balance by themselves. An independent loop for each node raised Qdrant by about 10% and veclog by less, so the ratios use those. Each cell is recall: searches/s, of three alternating runs of 3-6 s.

| Group, load | veclog | Qdrant |
|---|---|---|
| **B, a loop for each node** | 0.957: 16,405, 17,914, 15,762 | Binary, `hnsw_ef` 220, all rescored. 0.951: 7,977, 7,466, 7,758 |
| B, one loop | 0.889: 16.4-18.4k; 0.925: 15.9-16.8k; 0.947: 15.9-16.7k; 0.958: 14.8-15.7k; 0.983: 13.2-14.7k | Binary. 0.787: 9.6-13.5k; 0.873: 7.5-10.5k; 0.907: 5.7-8.2k; 0.939: 5.1-6.4k; 0.965: 3.8-4.7k |
| A, a loop for each node | 0.890: 19.0-19.7k; 0.928: 18.3-19.2k; 0.959: 16.5-17.3k; 0.981: 14.0-15.2k | int8, oversampling 2. 0.857: 14.5-14.6k; 0.912: 10.2-10.6k; 0.940: 7.6-8.2k; 0.951: 5.3-6.0k. Oversampling 6, one run, 0.947: 6.3k |
| A / B, open loop, p99 under 50 ms, one run | 13,715 / 13,176 | 4,501 / 5,207 |
| **C, a loop for each node** | 0.953: 15,043, 15,429, 15,392 | Binary, `hnsw_ef` 56, oversampling 4. 0.953: 21,377, 20,863, 20,612 |
| C, one loop | 0.893: 17.0-18.6k; 0.925: 16.9-17.6k; 0.946: 15.3-16.2k; 0.961: 13.8-14.7k; 0.976: 12.3-12.7k | Binary. 0.940: 19.3-20.2k; 0.954: 17.6-19.7k; 0.965: 16.2-17.6k; 0.971: 12.2-14.6k |
| | | int8. 0.912: 17.7-19.9k; 0.945: 16.6-17.5k; 0.967: 14.5-15.3k; 0.977: 11.6-13.4k; 0.992: 7.5-8.1k |

The target is met on generated rows, narrowly, and **missed** on texts, where a graph needs a quarter of the `hnsw_ef`. The engine alone loses to Faiss HNSW there too.
veclog's curve is flat: from recall 0.96 to 0.89 it gains under 25%, so most of a search's cost is fixed. In C its gateways used a third to a half as much CPU as its query nodes, and most searches cross a second tunnel.
Preferring the query node on the gateway's machine is the next thing to try; it was not tried, nor was veclog profiled here. A larger `m` might help Qdrant on generated rows, where its recall flattens near 0.95.

### Idle searches with the redesigned engine

veclog dd04a328 and one Qdrant node shared four pinned Zen 5 vCPUs of a machine with other load, and the generator had four others. veclog ran `dev --query-nodes 1`, so nine processes. Both held the 300,000 text embeddings
in float32, and Qdrant had the settings of group C. The trials alternated, with 64 callers for 8 s each.

| System | Recall | Searches/s | Server CPU, ms a search |
|---|---|---|---|
| Qdrant 1.18.3, binary, `hnsw_ef` 56, oversampling 4 | 0.954 | 7,189; 11,072; 7,286 | 0.50; 0.33; 0.47 |
| veclog, `target_recall` 0.92 | 0.950 | 6,700; 7,586; 7,515 | 0.58; 0.50; 0.51 |
| veclog, the default of 0.95 | 0.968 | 5,624; 4,616; 5,807 | 0.70; 0.83; 0.67 |

**At about equal recall the ratio is 0.69 to 1.03, so the target of 2 is still missed.** The cause of Qdrant's fast second trial is unknown. Filters and writes were not compared again.

In a profile of 2f0f532e, the gateway took 30% of veclog's time, and 19% of the query node's was waiting for the entries' memory. No other function had over 5% of the query node's.
Twice Qdrant's rate allows 0.25 ms a search, of which the gateway alone takes about 0.15.

### Load and memory

One run each: seconds to the last acknowledgement, and to a complete index.

| Group | veclog | Qdrant |
|---|---|---|
| A | 32, 89 | int8: 72, 337. Binary with six shards of two segments: 55, 159 |
| B | 27, 68 | Binary: 64, 219 |
| C | 15, 47 | int8: 22, 92. Binary: 22, 64 |

With 1 million rows, each machine mapped 3,140-3,150 MB of files for either system. Anonymous memory was 350-370 MB for binary Qdrant and 940-950 MB for int8. veclog's five processes had 800-920 MB,
of which 310-340 MB in the query node and 290-300 MB in the log node; SeaweedFS is not counted. Most of that is fixed: at 300,000 rows the query node had 240-260 MB.

### Searches beside writes

One trial of 20 s each, with 1,000 searches/s and 50 probes/s unless stated. For these, Qdrant's optimizer was set to four segments of at most 1 GB, so that it would not rebuild the large graph.
The rows stay, so later trials have larger collections. A p99 of 10 s or more includes requests that were never sent.

| Group, system | Rows at the start | Offered rows/s | Accepted | Findable p99, ms | Searches/s; p99, ms | Recall | Fresh recall (neighbors) |
|---|---|---|---|---|---|---|---|
| B, veclog | 1.00M | 1,000 | 1,000 | 20 | 1,000; 8 | 0.959 | 0.930 (128) |
| B, veclog | 1.02M | 10,000 | 9,992 | 54 | 999; 28 | 0.961 | 0.967 (1,140) |
| B, veclog | 1.22M | 40,000 | 23,670 | 2,336 | 980; 479 | 0.965 | 0.963 (2,187) |
| B, veclog | 1.78M | 20,000 | 18,480 | 2,708 | 984; 2,062 | 0.961 | 0.958 (1,265) |
| B, veclog | 2.19M | 15,000 | 14,983 | 119 | 999; 61 | 0.963 | 0.959 (777) |
| B, veclog, 3,000 searches/s | 2.49M | 10,000 | 9,991 | 90 | 2,996; 52 | 0.966 | 0.966 (1,486) |
| B, Qdrant binary | 1.00M | 1,000 | 1,000 | 31 | 1,000; 13 | 0.950 | 1.000 (128) |
| B, Qdrant binary | 1.02M | 2,500 | 2,498 | 167 | 1,000; 66 | 0.953 | 0.997 (293) |
| B, Qdrant binary | 1.07M | 5,000 | 4,513 | 3,960 | 998; 162 | 0.956 | 0.998 (498) |
| B, Qdrant binary | 1.17M | 10,000 | 3,317 | 14,027 | 996; 257 | 0.960 | 1.000 (301) |
| B, Qdrant binary | 1.26M | 3,500 | 2,430 | 11,891 | 997; 422 | 0.964 | 1.000 (182) |
| B, Qdrant binary, `indexed_only` | 1.33M | 5,000 | 3,738 | 11,766 | 996; 219 | 0.948 | 0.028 (290) |
| B, Qdrant binary | 1.43M | 40,000 | 3,058 | 16,587 | 994; 198 | 0.965 | 1.000 (161) |
| B, Qdrant binary, 3,000 searches/s | 1.50M | 2,500 | 1,899 | 13,556 | 1,198; 10,001 | 0.968 | 1.000 (109) |
| B, Qdrant binary, 3,000 searches/s | 1.55M | 1,000 | 855 | 7,607 | 1,329; 10,001 | 0.970 | 1.000 (93) |
| A, veclog | 1.00M | 1,000 | 1,000 | 18 | 1,000; 8 | 0.959 | 0.945 (128) |
| A, veclog | 1.02M | 10,000 | 9,990 | 32 | 1,000; 14 | 0.961 | 0.945 (1,137) |
| A, veclog | 1.22M | 40,000 | 26,195 | 4,844 | 984; 3,639 | 0.967 | 0.962 (2,284) |
| A, veclog | 1.81M | 15,000 | 14,975 | 3,519 | 968; 2,998 | 0.965 | 0.958 (1,001) |
| A, Qdrant int8 | 1.00M | 1,000 | 1,000 | 42 | 1,000; 21 | 0.958 | 1.000 (128) |
| A, Qdrant int8 | 1.02M | 2,500 | 2,274 | 6,022 | 995; 230 | 0.955 | 0.996 (238) |
| A, Qdrant int8 | 1.07M | 5,000 | 2,986 | 14,592 | 991; 354 | 0.958 | 1.000 (207) |
| A, Qdrant int8 | 1.15M | 10,000 | 2,298 | 19,747 | 867; 3,135 | 0.952 | 1.000 (175) |
| A, Qdrant binary, six shards, `hnsw_ef` 100 | 1.00M | 2,500 | 2,437 | 1,666 | 991; 548 | 0.985 | 1.000 (319) |
| A, Qdrant binary, six shards, `hnsw_ef` 100 | 1.05M | 5,000 | 3,134 | 13,979 | 965; 2,244 | 0.983 | 1.000 (241) |
| A, Qdrant binary, six shards, `hnsw_ef` 100 | 1.13M | 10,000 | 2,475 | 18,557 | 813; 10,000 | 0.985 | 1.000 (167) |
| A, Qdrant binary, six shards, `hnsw_ef` 50 | 1.19M | 2,500 | 2,475 | 501 | 991; 223 | 0.955 | 1.000 (274) |
| A, Qdrant binary, six shards, `hnsw_ef` 50 | 1.24M | 4,000 | 3,531 | 5,807 | 961; 706 | 0.958 | 1.000 (312) |

veclog's highest passing rate is 15,000 rows/s in B and 10,000 in A, and Qdrant's 2,500 in both: **4-6x, which misses the target**. The steps are coarse and the collections grow; Qdrant once accepted 4,500 rows/s.
Three machines with tunnels do not carry 40,000 rows/s of float32 for veclog either. Its failed trials at 20,000 (B) and 15,000 (A) both took the collection past twice its trained size, so a retraining may be the cause; that was not checked. Qdrant was also still indexing when the latter started.
At 3,000 searches/s Qdrant fell behind at both rates, but on a grown collection and at a higher recall than needed, so no ratio is claimed there.
Qdrant's fresh rows have the higher recall, since it scans them until they are indexed. With `indexed_only` they are invisible instead, and the accepted rate stays under 5,000.
Six shards raised no passing rate; those trials started before the previous indexing had ended. `prevent_unoptimized` was not tried: by its description, it hides rows until they are indexed.

### A killed machine

Group C, with 1,000 rows/s, 1,000 searches/s and 50 probes/s for 13 s. All of one system's processes on one machine got SIGKILL; SeaweedFS kept running. Each machine was killed once, and restarted after the trial.
No request failed, after retries. The machines stayed reachable, so this does not cover a silent failure.

| Longest, ms | veclog | Qdrant, int8 |
|---|---|---|
| Write | 34, 252, 458 | 3,692, 627, 4,253 |
| Search | 147, 250, 422 | 485, 450, 544 |
| Findable | 82, 294, 530 | 3,887, 600, 4,497 |

### VectorDBBench 2.0

Group C, top 10, one run each, through [`tools/vectordbbench`](../tools/vectordbbench). Qdrant has binary quantization and the harness's own client; in the streaming case it has its default segments.
Both search rates are a tenth of those above, so they measure the Python processes on the one generator more than the servers.

| | veclog | Qdrant |
|---|---|---|
| Search case: insert, optimize | 49 s, 22 s | 59 s, 45 s |
| Searches/s of 16 processes; recall; p99 of one searcher | 1,609; 0.958; 35 ms | 1,795; 0.957; 44 ms |
| Streaming at 2,500 rows/s, at 50% and 80% of the rows: p99 of one searcher | 45, 38 ms | 17, 14 ms |
| After the stream, and after optimizing: searches/s of 8 processes at recall | 994 at 0.953; 1,104 at 0.953 | 1,038 at 0.978; 1,004 at 0.964 |

The harness scores a streaming search against all rows, also those not yet inserted. It skipped its concurrent searches during the stream, which was too short for them. veclog's index is first trained at 150,000 rows, which is the 50% mark; until then it searches exactly.

### Embedded stores

These are single-machine stores without replicas, on another 8-vCPU VM with the same texts and eight Python processes; one run of 4 s each, from a script that is not in the repository. **No ratio is claimed**: the machine, client and durability differ.

| Store | Insert, index | Recall: searches/s |
|---|---|---|
| LanceDB 0.42, `IVF_HNSW_SQ` with one partition | 15 s, 48 s | 0.942: 1,131-1,173; 0.972: 979; 0.984: 917 |
| LanceDB, `IVF_RQ`, refine factor 3 | 15 s, 13 s | 0.874: 601; 0.945: 501; 0.979: 463 |
| Milvus Lite 3.2, HNSW, as a server | 150 s, 84 s | 4-5 at every `ef` from 16 to 128, of about 20 searches; the same with one OpenMP thread. The cause was not investigated |
