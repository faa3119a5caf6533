# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and the failures. Its figures and identifiers are those of its
time; the [manual](../README.md#documentation) describes the present. Older entries call attribute signatures "summaries".

An entry is **current** if its decision still holds, **superseded** if a later one replaced it, and **rejected** if its design was not adopted. Give every new entry a row below.
Entries about single bugs have [their own index](bugs/README.md).

## Ten to read first

1. [query-handoff](query-handoff.md): Handoff by position, compared with Milvus.
2. [flush-node](flush-node.md): A segment is a log range, compared with Milvus.
3. [write-path-batching](write-path-batching.md): Log groups instead of one Raft group per shard.
4. [log-disk-loss](log-disk-loss.md): Empty and old disks, and lost quorums.
5. [log-simulation](log-simulation.md): Simulating the log, and the bugs that it found.
6. [log-control-loops](log-control-loops.md): An ablation of each control loop of the log.
7. [queue-delay-limit](queue-delay-limit.md): One rule for refusing inserts, and the clients' window.
8. [conditional-writes](conditional-writes.md): Optimistic updates and conditions.
9. [index-engine](index-engine.md): Codebooks, codes and list assignment.
10. [list-stopping-rule](list-stopping-rule.md): Stopping a search on its own evidence.

## The log

| Entry | Subject | Status |
|---|---|---|
| [wal-design](wal-design.md) | One WAL for all Raft groups | Current |
| [wal-write-path](wal-write-path.md) | File recycling, direct I/O and group commit | Current |
| [wal-space-reclamation](wal-space-reclamation.md) | Freeing WAL files that idle groups pin | Current |
| [write-path-batching](write-path-batching.md) | Log groups instead of one Raft group per shard | Current |
| [log-heads-and-idle-groups](log-heads-and-idle-groups.md) | Confirmed heads without leases, and idle groups | Current |
| [log-failover](log-failover.md) | Failure detection and fast elections | Current |
| [log-disk-loss](log-disk-loss.md) | Empty and old disks, and lost quorums | Current |
| [two-intact-zones](two-intact-zones.md) | Which waits for a lost zone are necessary, and how they end | Current |
| [recovery](recovery.md) | Three gaps in `veclog recover` | Current |
| [recover-checkpoint-entry](recover-checkpoint-entry.md) | Telling whether a log continues the flushed rows | Current |
| [log-retry-table](log-retry-table.md) | Deduplication of retried writes | Current |
| [retry-table-limits](retry-table-limits.md) | Fair shares of the retry tables, and closing producers | Current |
| [log-pressure](log-pressure.md) | Early seals when one shard pins its group's log | Current |
| [log-message-costs](log-message-costs.md) | A log node's CPU time per message | Current |
| [record-packing](record-packing.md) | Lossless packing of float32 vectors | Current |
| [leader-discovery](leader-discovery.md) | How clients of the log find a leader | Current |
| [broken-links](broken-links.md) | Tunnels around one broken link | Current |
| [subscription-sources](subscription-sources.md) | Which replica serves a consumer | Current |
| [replay-pacing](replay-pacing.md) | Pacing backlogs behind live writes | Current |
| [recovery-order](recovery-order.md) | The order of catch-up on nearly full links | Current |
| [pause-recovery](pause-recovery.md) | Recovery from a pause of all nodes at 80% of the capacity | Current |
| [slow-log-node](slow-log-node.md) | Resignation of a slow node, and the two designs before it | Current |
| [log-control-loops](log-control-loops.md) | An ablation of each control loop of the log | Current |
| [edge-control-loops](edge-control-loops.md) | An ablation of the control loops of the gateway and the clients | Current |
| [founding-on-responsive-nodes](founding-on-responsive-nodes.md) | Creating logs only on nodes that answer | Current |

## Gateways and clients

| Entry | Subject | Status |
|---|---|---|
| [admission-control](admission-control.md) | Fair shares of the log's limits, and a gateway shedder | Current; shedder superseded by [queue-delay-limit](queue-delay-limit.md) |
| [overload-latency](overload-latency.md) | Tuning that shedder for quick refusals | Superseded by [queue-delay-limit](queue-delay-limit.md) |
| [queue-delay-limit](queue-delay-limit.md) | One rule for refusing inserts, and the clients' window | Current |
| [insert-credits](insert-credits.md) | Admitting an insert before its body is read | Current |
| [gateway-run-queue](gateway-run-queue.md) | Refusals on a gateway with saturated cores | Current; for inserts superseded by [insert-credits](insert-credits.md) |
| [response-memory](response-memory.md) | Limits on the memory of responses | Superseded by [gateway-admission](gateway-admission.md) |
| [gateway-admission](gateway-admission.md) | One memory reservation for each request | Current |
| [request-decoding](request-decoding.md) | Decoders that name the invalid row and bound memory | Current |
| [write-stream](write-stream.md) | Small writes on a shared stream | Current |
| [write-identity](write-identity.md) | Binding a write to one collection and payload | Current |
| [one-write-identity](one-write-identity.md) | Refusing ambiguous writes instead of fencing each form | Current |
| [client-key-fence](client-key-fence.md) | Fencing an abandoned row before its key is written again | Current |
| [abandoned-calls](abandoned-calls.md) | Fencing every kind of abandoned call, and keeping request IDs through outages | Current |
| [search-fan-out](search-fan-out.md) | The cost of a search outside the scan | Current |
| [search-overload](search-overload.md) | Refusing searches before they queue | Current |
| [hedged-reads](hedged-reads.md) | Reads around a silent query node | Current |
| [costly-searches](costly-searches.md) | Refusing costly searches without failing cheap ones | Current |
| [mirror-choice](mirror-choice.md) | Choosing a mirror by latency, load and zone | Current |
| [gateway-choice](gateway-choice.md) | How a client avoids a slow gateway | Current |
| [client-failover](client-failover.md) | Probes, retries and sessions in the client | Current |
| [python-client](python-client.md) | Python's insert rate, and forks | Current |
| [python-asyncio](python-asyncio.md) | One implementation for both Python clients | Current |
| [change-feed](change-feed.md) | Retained tombstones, and a feed from the views | Current |

## Storage

| Entry | Subject | Status |
|---|---|---|
| [flush-node](flush-node.md) | A segment is a log range, compared with Milvus | Current |
| [segment-format](segment-format.md) | Checksums and safe decoding for Arrow IPC | Current |
| [tombstone-size](tombstone-size.md) | Deletes without vectors | Current |
| [vector-types](vector-types.md) | Storing float16 and bfloat16 vectors | Current |
| [int8-vectors](int8-vectors.md) | One byte a component and a scale for each vector, and its recall | Current |
| [compaction](compaction.md) | Which segments to merge, and when | Current, except for the segment count of large shards |
| [segments-of-large-shards](segments-of-large-shards.md) | Up to 104 segments, and rewrites that join them | Current |
| [small-segments](small-segments.md) | Merging the segments of an idle shard | Current |
| [slow-object-store](slow-object-store.md) | A key cache for compaction on a slow store | Current |
| [s3-backend](s3-backend.md) | One conditional PUT per object | Current |
| [object-store-retries](object-store-retries.md) | One retry policy for the object store | Current, and extended by [object-store-retry-budget](object-store-retry-budget.md) |
| [object-store-retry-budget](object-store-retry-budget.md) | Failing keys share 10 requests per second | Current |
| [s3-credentials](s3-credentials.md) | minio-go's sources and cache, with a fallback to valid credentials | Current |
| [erasure-of-replaced-rows](erasure-of-replaced-rows.md) | Keeping the erasure deadline on every disk | Current |
| [erasure-clock](erasure-clock.md) | One clock for erasure deadlines, and reporting a missed one | Current |
| [erasure-in-snapshots](erasure-in-snapshots.md) | Purging the rows that were deleted before a snapshot | Current |
| [settings-in-recovery](settings-in-recovery.md) | Proving that settings are current, and the source of each kind of metadata in a rebuild | Current |
| [snapshots-and-restore](snapshots-and-restore.md) | Snapshots, retained drops and restore by copying | Current |
| [restore-completeness](restore-completeness.md) | Detecting an incomplete bucket | Current |
| [restored-service](restored-service.md) | Restoring aliases and the trained index | Current |

## Query nodes and exact search

| Entry | Subject | Status |
|---|---|---|
| [query-views](query-views.md) | The data structures of a replica | Current |
| [query-handoff](query-handoff.md) | Handoff by position, compared with Milvus | Current |
| [query-memory](query-memory.md) | Spilling growing rows | Current |
| [read-memory-budget](read-memory-budget.md) | One memory budget for the reads of a query node | Current |
| [index-memory-admission](index-memory-admission.md) | Refusing inserts before the key indexes are full | Current |
| [seal-source](seal-source.md) | Downloading a seal or re-encoding it | Current |
| [cache-scrub](cache-scrub.md) | Detecting corruption of mapped files | Current |
| [cold-start](cold-start.md) | Starting with 100 million rows | Current |
| [large-nodes](large-nodes.md) | Downloads, memory budgets, training and replacement at 167 million rows a node | Current |
| [idle-collections](idle-collections.md) | Freshness without work per shard | Current, except for its fallback |
| [head-polling](head-polling.md) | Polling heads without a feedback loop | Current |
| [many-elections](many-elections.md) | Outages of a cluster with 1,000 collections | Current |
| [suspended-machines](suspended-machines.md) | Clocks that stop during a suspension | Current |
| [search-kernels](search-kernels.md) | Exact search with one-byte codes and SIMD | Current |
| [search-sketches](search-sketches.md) | Two-bit sketches ahead of those codes | Current |
| [search-scheduling](search-scheduling.md) | How many exact scans run at once | Current; workers superseded by [search-preemption](search-preemption.md) |
| [search-preemption](search-preemption.md) | Fair sharing of a query node's cores | Current |
| [read-panics](read-panics.md) | Containing the panic of a read | Current |

## The index

| Entry | Subject | Status |
|---|---|---|
| [sealed-segment-index](sealed-segment-index.md) | An index per sealed segment, on paper | Rejected |
| [index-engine](index-engine.md) | Codebooks, codes and list assignment | Current |
| [index-projection](index-projection.md) | Short codes of the principal components | Current |
| [index-probing](index-probing.md) | Calibrated limits on a search's depth | Superseded by [index-stopping](index-stopping.md) |
| [index-stopping](index-stopping.md) | Stopping a search on its own evidence | Superseded by [list-stopping-rule](list-stopping-rule.md) |
| [index-calibration](index-calibration.md) | How much evidence the searches of a collection need | Superseded by [list-stopping-rule](list-stopping-rule.md) |
| [list-stopping-rule](list-stopping-rule.md) | How many lists a search scans, and a cheaper calibration that includes the queries of users | Current |
| [merged-recall-calibration](merged-recall-calibration.md) | Calibrating over ten mirror sets for their merged hits, measured against the true top 10 of 500 million rows | Current |
| [index-drifted-search](index-drifted-search.md) | Searching a new topic before the codebook is extended | Current |
| [index-outliers](index-outliers.md) | Finding the rows that lie far from the centroid of their list | Current |
| [rescoring-by-bounds](rescoring-by-bounds.md) | How many vectors a search reads, also for texts among images | Current |
| [recall-metering-in-batches](recall-metering-in-batches.md) | Measuring recall without evicting the page cache | Current |
| [recall-classes](recall-classes.md) | Measuring and correcting the recall of deep, reranked and own-target searches, and beside updates | Current |
| [recall-feedback](recall-feedback.md) | Raising the effort after a measured miss, calibrating before a scale-out, and training after a misfit | Current |
| [index-filters](index-filters.md) | Attribute signatures in the lists | Superseded by [filter-planner](filter-planner.md) |
| [index-speed](index-speed.md) | The profile and roofline of one search | Current |
| [encoding-kernels](encoding-kernels.md) | 16-bit sums in the projection, and loops without address arithmetic | Current |
| [search-fixed-cost](search-fixed-cost.md) | A search's cost per shard and per call | Current |
| [index-search-cost](index-search-cost.md) | Lowering the CPU time of an indexed search | Current |
| [index-groups](index-groups.md) | One entry for a group of near-duplicates, codes for its members, and training without them | Current |
| [index-second-entry](index-second-entry.md) | Two entries for each row, and more lists, on large nodes | Current |
| [search-plan](search-plan.md) | One mirror set chooses the lists for all | Current |
| [search-memory](search-memory.md) | Bounding the estimates that a search keeps | Current |
| [index-files](index-files.md) | Training and index files on flush nodes | Current |
| [index-build](index-build.md) | Building lists quickly beside live work | Current |
| [index-extensions](index-extensions.md) | Absorbing a new topic without retraining | Current |
| [mirrored-placement](mirrored-placement.md) | Mirror groups | Current |
| [index-availability](index-availability.md) | Keeping lists available; mirrors that work in turn | Current |
| [query-capacity](query-capacity.md) | Query shards follow measured capacity | Current |
| [vectors-on-disk](vectors-on-disk.md) | Rescoring vectors that are not in memory | Current |
| [measured-recall](measured-recall.md) | Measuring the recall that users get, also if an exact search takes minutes | Fixed |

## Attributes and catalogue calls

| Entry | Subject | Status |
|---|---|---|
| [attribute-values](attribute-values.md) | Exact integers, nested values and times | Current |
| [attribute-filters](attribute-filters.md) | Evaluating CEL on stored bytes | Current |
| [attribute-index](attribute-index.md) | Inverted indexes for exact filtered searches | Superseded by [term-index](term-index.md) |
| [term-index](term-index.md) | Tiered term files across shards, against vellum and roaring | Current |
| [build-priority](build-priority.md) | Term builds yield to reads, and what waits for them | Current |
| [text-index](text-index.md) | BM25 on the term index, the collection's statistics, and tantivy | Current |
| [analyzer-versions](analyzer-versions.md) | Rebuilding a text index with other words while it serves | Current |
| [facets-and-order](facets-and-order.md) | Exact facets from ordinals and postings, and ordered pages from ranges of the term index | Current |
| [hybrid-search](hybrid-search.md) | Fusion and `rank_by` from one view of each shard, without the attributes of most candidates | Current |
| [filter-planner](filter-planner.md) | How a read uses the term index: direct scoring, postings by position and by list, and full passes | Current |
| [filter-costs](filter-costs.md) | Codes for groups and ranges, planning by time, and what filtered searches still cost | Current |
| [entry-codes](entry-codes.md) | The codes of categories and ranges are written with the entries, and outlast extensions and sweeps | Current |
| [filter-compilation](filter-compilation.md) | Fast compilation, and bounds on a filter's cost | Current |
| [declared-attributes](declared-attributes.md) | Declarations, and loops in filters | Current |
| [declared-type-binding](declared-type-binding.md) | Declared timestamps, dotted names and partition columns | Current |
| [conditional-writes](conditional-writes.md) | Optimistic updates and conditions | Current |
| [row-versions](row-versions.md) | Versions that outlive deletes, and how a plain write keeps them | Current |
| [scan-order](scan-order.md) | A scan order that survives rewrites | Current |
| [grouped-search](grouped-search.md) | Grouped and batched searches | Current |
| [result-pages](result-pages.md) | Pages that repeat no hit | Superseded by [page-token](page-token.md) |
| [page-token](page-token.md) | Pages only by token, and the end of equal results on all mirrors | Current |
| [query-node-seams](query-node-seams.md) | Interfaces for a second index, and one planner | Current |
| [search-profile](search-profile.md) | Profiles and the slow-call log | Current |
| [aliases](aliases.md) | Aliases and scoped keys | Current; switching superseded by [catalog-transactions](catalog-transactions.md) |
| [gateway-retirement](gateway-retirement.md) | Retiring a gateway without proof of its exit | Current |
| [catalog-transactions](catalog-transactions.md) | Transactions, expiry and fences for catalog changes | Current |
| [bulk-transfer](bulk-transfer.md) | Ordered parallel import, and export | Current |
| [import-row-checkpoint](import-row-checkpoint.md) | A repeated import skips rows by checksum; one fence instead of two | Superseded by [import-history](import-history.md) |
| [import-history](import-history.md) | A repeated import writes each row once, or stops | Current |
| [import-inputs](import-inputs.md) | Reading the files that common tools write | Current |

## Cluster and operations

| Entry | Subject | Status |
|---|---|---|
| [mirror-protocol](mirror-protocol.md) | The mirror and its write fence; its switch is superseded | Current |
| [write-state-machine](write-state-machine.md) | Who may change which copy accepts writes, and the model test of that | Current |
| [placement](placement.md) | The coordinator's greedy planner | Current |
| [meta-membership](meta-membership.md) | Bootstrap and rejoining of meta nodes | Current |
| [meta-recovery](meta-recovery.md) | Rebuilding the metadata without losing the logs | Current |
| [history-identity](history-identity.md) | Telling a history from one that reuses its revisions and positions | Current |
| [metadata-client](metadata-client.md) | Failover and fencing in the etcd client | Current |
| [feature-version](feature-version.md) | One feature version for rolling upgrades | Current |
| [feature-version-1-removal](feature-version-1-removal.md) | Dropping version 1, and other deletions considered | Current |
| [feature-version-4-minimum](feature-version-4-minimum.md) | Dropping versions 2 and 3, and the upgrade of a stopped cluster | Current |
| [security](security.md) | TLS and API keys | Current |
| [address-and-authority-changes](address-and-authority-changes.md) | New addresses and certificate authorities | Current |
| [health](health.md) | Deriving problems from what users get | Current |
| [status-page](status-page.md) | A status page for on-call work | Current |
| [dev-cluster-ports](dev-cluster-ports.md) | Stable ports for local clusters | Current |
| [go-toolchain](go-toolchain.md) | Building the SIMD kernels with any installed Go | Current |

## Measurements

| Entry | Subject | Status |
|---|---|---|
| [measurement-history](measurement-history.md) | The single runs behind the manual's figures | Current |
| [marketplace-time](marketplace-time.md) | Where the time goes in the main job, beside the hardware's limit | Current |
| [marketplace-saturation](marketplace-saturation.md) | A mutex convoy and frequent garbage collections under the whole load | Current |
| [marketplace-tail](marketplace-tail.md) | The stalls of the whole load, and larger batches on a busy machine | Current |
| [fresh-machine-tail](fresh-machine-tail.md) | The cause of a fresh machine's acknowledgement p99, and uploads that yield sooner | Current |
| [write-path-cpu](write-path-cpu.md) | Side sockets, transcoded attributes, and the designs that were not built | Current |
| [cost-of-the-loss-fixes](cost-of-the-loss-fixes.md) | The main job before and after the fixes of losses and wrong answers | Current |
| [marketplace-baselines](marketplace-baselines.md) | The marketplace workload, and the search and filter costs of 362a797c | Current |
| [baseline](baseline.md) | The first working version, e424568 | Current |
| [peak-cpu](peak-cpu.md) | The write path's CPU time at peak | Current |
| [write-ceilings](write-ceilings.md) | The highest write rates | Current |
| [write-latency](write-latency.md) | A write's latency on 15 machines | Current |
| [runtime-tweaks](runtime-tweaks.md) | An ablation of eight runtime and kernel settings | Current |
| [disk-bandwidth](disk-bandwidth.md) | One disk for a cluster at 768 dimensions | Current |
| [disk-writeback](disk-writeback.md) | Page-cache writeback beside WAL syncs | Current |
| [storage-stall](storage-stall.md) | A 60 s storage stall on one disk | Current |
| [index-production](index-production.md) | First attempts at the production load | Superseded by [production-latency](production-latency.md) |
| [production-disk](production-disk.md) | Merges and discards under that load | Current |
| [production-latency](production-latency.md) | Its tail latency, CPU time and memory | Current |
| [background-load](background-load.md) | Its stalls on a fresh machine | Current |
| [slow-disk-periods](slow-disk-periods.md) | Seals that wait out a slow disk | Current, and extended by [fresh-machine-tail](fresh-machine-tail.md) |
| [scale-one-machine](scale-one-machine.md) | 100 processes and 10,000 connections | Current |
| [scale-out](scale-out.md) | Scale-out, and 2 billion rows | Current |
| [separate-machine-faults](separate-machine-faults.md) | Power loss and partitions on VMs | Current |
| [slow-machine-runs](slow-machine-runs.md) | The whole load with one slow machine | Current |
| [full-size-plan](full-size-plan.md) | The questions for a run with 2 billion rows, its rehearsals, and why it had 64 dimensions | Open |
| [full-size-run](full-size-run.md) | Two billion indexed rows under the whole load, and where the time goes | Current |
| [node-slice](node-slice.md) | The cost of a call on one query node under the codebook of 2 billion rows | Open |
| [fifth-scale-runs](fifth-scale-runs.md) | The index at 360 million rows | Current |
| [index-peers](index-peers.md) | The index against Faiss and ScaNN | Current |
| [system-peers](system-peers.md) | The whole system against Qdrant | Current |

## Tests and reviews

| Entry | Subject | Status |
|---|---|---|
| [load-generator](load-generator.md) | Open-loop load and capacity searches | Current |
| [history-checker](history-checker.md) | Checking every answer online | Current |
| [recall-under-load](recall-under-load.md) | Exact answers for recall beside writes | Current |
| [recall-suite](recall-suite.md) | Recall for each kind of search | Current |
| [simulation](simulation.md) | Simulating sealing, compaction and handoff | Current |
| [log-simulation](log-simulation.md) | Simulating the log, and the bugs that it found | Current |
| [multi-process-tests](multi-process-tests.md) | Tests of the promises that cannot pass vacuously | Current |
| [log-tests-under-cpu-starvation](log-tests-under-cpu-starvation.md) | Failure detectors in starved tests | Current |
| [query-node-under-overload](query-node-under-overload.md) | Query and flush node faults on a starved machine | Current |
| [test-suite-duration](test-suite-duration.md) | A faster suite, and pinned seeds | Current |
| [audit](audit.md) | The independent audit of the promises | Current |
| [marketplace-audit](marketplace-audit.md) | The independent audit of filters, keywords, facets and mirrors under faults | Current |
| [upgrade-check](upgrade-check.md) | The rolling upgrade from a00c133 | Superseded by [feature-version-1-removal](feature-version-1-removal.md) |
| [upgrade-to-version-3](upgrade-to-version-3.md) | The rolling upgrade from 0daf24f | Current |
| [code-review](code-review.md) | Six reviews against the invariants | Current |
| [index-review](index-review.md) | A review of the index | Current |
| [caveats](caveats.md) | The manual's warnings, read as bugs | Current |
| [manual-reading-test](manual-reading-test.md) | A newcomer's reading of the manual, and the promises that became weaker | Current |
| [untried-leads](untried-leads.md) | Suspects that nobody has reproduced | Current |
| [gateway-split](gateway-split.md) | Dividing the gateway's largest type | Current |
| [layout](layout.md) | Grouping packages by role | Current |
