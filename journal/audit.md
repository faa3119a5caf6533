# Independent audit

The recorder and checker in `test/audit` were written from the manual and the public `.proto` file, and had run before
their author read any server code. `internal/bench/checker` was not read. The bucket reader borrows two decoders: the manifest
message and the attribute encoding. All figures are single runs on a shared, loaded machine unless noted.

## What is promised

| Promise, limit or default | Checked by |
|---|---|
| An acknowledged write survives a crash of every node, the loss of all query and flush disks, and one old or empty log or meta disk | History under faults |
| Reads include their tokens, the client's session, the gateway's earlier reads, writes older than 1 s, and all writes if strong | History |
| Each key once, latest version; exact top-k, ties by key; filter before top-k; get in request order; one view per exported shard | History |
| A flush covers earlier writes; checkpoints never decrease; the bucket alone holds flushed rows, as plain Arrow | History, with the files read after each flush |
| A resend keeps its positions on any gateway; refused rows are not written; errors are retryable; refusals end unaided | History under faults and with a 64 KiB shard backlog |
| Three metrics; identical distances before and after a flush; inclusive `max_distance` | Once, against float64 NumPy: 1 to 4,096 dimensions, scales 1e-12 to 1e15, relative error at most 3e-6 |
| Names, paths, status codes and defaults (256 shards, 10 s seals, `top_k` 10, 11 nodes, `cluster.json`, the directory lock); `make run` on a fresh clone | Once, by script; the HTTP part on 2 cores |
| Limits on names, dimension, shards, rows, `top_k`, requests, responses and filters; malformed JSON, protobuf, files and flags | Once: about 100 HTTP and 120 gRPC requests, 65 commands, 500 damaged files, 22 Python calls |
| Every buffer has a limit | Peak anonymous memory of each node under `veclog dev --memory-limit 6GiB`; commands under `prlimit --data` |

A [second pass](#second-pass) covers TLS, API keys, drain and restore, and a [third](#third-pass) S3, recover and the purge deadline. Latency was not checked.

## The checker

| Option | Assessment |
|---|---|
| A set of allowed versions per key, from call times | Accepts a view that mixes two moments, or that lacks a row written in the last second |
| A linearizability search | Does not describe bounded staleness or top-k |
| Rebuild the log from acknowledged positions (chosen) | Each read has one right answer, given by its own token. Freshness becomes a comparison of positions |

The first two were rejected on paper. Positions are dense, so a refused row that was written, or a retry that was written twice,
leaves a gap even if no read returns it. Writes with an unknown outcome are resent until they have a position, so gaps are rare.
Vectors hold small integers, so distances need no tolerance. `check_test.go` requires the expected rule to fail for each of 28
corruptions of a real history.

## Fault runs

| Run | Faults | Calls | Violations |
|---|---|---|---|
| Seed 2, 4 minutes | 287 | 156,606 | 0 |
| Seed 3, 4 minutes, 2 cores | 280 | 69,219 | 0 |
| 13 machines in 3 zones, recorder binary | Power loss, partitions, slow disks | 73,524 | 0 |
| Seed 4, 5 minutes | 351 | 142,631 | 0 |
| Seed 7, 10 minutes, after the fixes below (commit b20a50b) | 743 | 382,513 | 0 |
| Seed 21, 8 minutes, after the second pass (commit 54bf493) | 612 | 278,770 | 0 |

The first run of seed 2 failed because a paused log node vanished without a log line, when the shell that had started the test
in the background exited. A stopped `sleep` started the same way died of SIGHUP, so that is the likely cause. The test now logs
how each restarted node ended, and the same seed passed under `setsid`.

## Findings

No finding lost an acknowledged row. Single bad requests were refused well; the failures needed concurrency or another library.

| Finding | Before | Fix and result |
|---|---|---|
| A refused 10,000-row insert reached plain Python gRPC as `INTERNAL`, because its row lists exceeded the trailer limit. The manual had this as a caveat | 24 of 32 concurrent inserts | A large error omits the lists for libraries with that limit. All 29 refusals of a rerun were `RESOURCE_EXHAUSTED` |
| Reads reserved 512 bytes a row, whatever the rows held | 24 searches with 56 MB results: gateway 3,724 MiB (limit 472), query node 1,940 MiB (limit 1,260) | A query node refuses to exceed the reservation, and the gateway repeats with a larger one or refuses: 453 and 214 MiB. That small gateway now refuses 23 of the 24, not 7 |
| No limit counted a response that its client did not read (from the code) | | Unsent bytes are counted. An attempt that relied on gRPC freeing the buffer never recovered, because grpc-go does not free those of a closed connection |
| gRPC requests were buffered whole before admission | 32 inserts of 61 MB: gateway 1,473 MiB | Bytes are charged as they arrive: 472 MiB. Refusing slow arrivals above a live-heap threshold gave 453 MiB, and was dropped as less exact |
| Compiling a filter had no cost limit | 254 bytes of `.map(x,{x:x})` and one other nested type took over a minute; a 15 KB regular expression allocated 6.5 GB | Checks before the type checker: at most 70 ms and 25 MB for eight such inputs. Map keys and patterns must now be literals |
| An interpreted filter held its batch and scan slot until its deadline, and ran on after its caller left (from the code) | | Such searches have their own queue and workers, and stop with their caller. A plain search beside four of them takes under 10 ms |
| A restarted gateway forgot its served positions, so for 900 ms a lagging replica could return an older state (from the code; no run showed it) | | Its reads are strong for the first second |
| A damaged length in an Arrow file ended `veclog import` with a runtime crash | 6 of 250 files; 0 of 250 Parquet files | Schema lists and buffer sizes are checked first: 0 of the same 250 |
| Python `insert` paired a `set` of keys with vectors in hash order, and stored masked values | Wrong vectors, no error | Both are refused |
| `collection create --shard-count 0` made 256 shards | | An explicit zero is refused |

## Not fixed in this pass

The first two were fixed later: see [write identity](write-identity.md) and [caveats](caveats.md).

- Reusing a `request_id` for other rows through another gateway returns an invalid-input error but writes the shards that the first
  request did not touch. Preventing that takes a transaction across shards. The error lists the refused rows.
- A log node turns ready after 15 s even if its groups have no quorum, so `/readyz` alone does not permit replacing the next disk
  while another log node is down. The monitoring page promised more.
- On 2 cores, 4,096 shards took 11.5 s to create and 36 s to flush; ten 256-shard collections used one core while idle.

At ten times the usual size, 2 million rows were imported in 9 s and exported in 22 s within 1 GiB, with every node below its limit.

## Second pass

These checks were made separately from the code and from the first audit, following the manual on `veclog dev` clusters with TLS.

| Checked | Result |
|---|---|
| No key and each of the three levels: 11 commands, 9 curl requests, 3 Python calls; a wrong key with the commands and curl | As documented |
| Renewing certificates, adding a key and revoking one, without a restart | As documented |
| Import of `.npy` and pandas Parquet; export to three formats and import again | The same 9,999 rows each time |
| Draining a node of each role, and `--cancel`; draining one of three log nodes, or the last gateway | The same rows; refused |
| Restore into a new cluster; again without and with `--resume` | The same rows; refused; the same rows |
| `explain` of a growing, a sealed, a deleted and an unknown key | As documented |
| A `request_id` reused on another gateway for rows of other shards | Succeeds undetected. The API page now says so |

`--help` printed a command as the type of `--parts`, which is fixed. `veclog status` does not show that a node is drained, which is
only documented.

### Changed fault tests

**`TestSlowQueryNodesCauseRefusalsAndNoStaleAnswer` (b68dff2): as strict as before, and now stricter.** The change kept every limit and
assertion. Its reason holds: on one contended core the original inserted 200,000 rows in two minutes without a refusal, twice.
But neither version detected a stale answer. Both end the fault at the first refusal, and their two readers can be waiting in strong
reads. The test now sends ten counts without a position while both replicas lag.

| Server | Original | b68dff2 | Now |
|---|---|---|---|
| Staleness limit of 1 hour | Passed both runs that reached a refusal | Passed 4 of 4 | Failed 4 of 4, with a wrong count |
| Query lag limit times 1,000 | Not run | Not run | Failed 1 of 1, without a refusal |
| Unmodified | Not run | Not run | Passed 3 of 3 |

**`TestPeerDetectsOldDisk` (d34fa1e, d9215a1): as strict about detection.** The peers are still cut off from the meta node until the disk check
ends, and without the comparison with a peer's counter the test fails 6 of 6 runs. The rebuild now has the meta node, which starting a
node requires anyway. The change no longer checked the disk generation after the rebuild; that assertion is restored.

**The injector of `veclog bench chaos` (bcbd17b): as strict as before.** It accepts status 1 only from the node with an injected disk
error, whose exit a moment earlier was already accepted. No check of an answer changed. One earlier gap remains: an exit before the
kill is accepted with any status, so `chaos` would not report a panic of that node during that fault.

## Third pass

A model that had written none of the code tried the promises that were new or unchecked, on `veclog dev` clusters. Each row is one run.

| Checked | Result |
|---|---|
| 1,500 `request_id`s, each sent with different rows to two gateways at once, while each log node is killed in turn | One winner each, and only its rows. After a flush and a kill of all log nodes and gateways, all 3,000 resends had the same outcome and positions |
| A dropped collection's `expected_id` in insert, delete and drop, on two gateways and the CLI; malformed IDs; an ID in the body or query of a `DELETE` | 404 or 400, as documented |
| A gateway and all query and flush nodes cut off from one log node | 109 rounds of insert, strong get and flush were right; the slowest insert and get took 0.63 s. The tunnels closed afterwards. `status` shows that node as down, which is the gateway's view |
| `recover` with two empty log disks and a lagging survivor; with a quorum; without the flag; with another object store | Exactly the 1,499 rows through the reported positions; the other three changed nothing |
| Purge bound of 11 s: an idle shard, a delete in the insert's seal, an overwritten row, all flush nodes killed once | The bytes left the store after 8.4, 8.5, 9.0 and 9.6 s |
| README on a fresh clone; requests with another origin or host; non-loopback addresses without credentials, in a network namespace | As documented, for all six address flags. Two of them were repeated later by an author of the code |
| S3 through a proxy that disturbs 15% of requests, beside the usual node faults (seeds 31 and 32) | After the first fix below, no violation in 24,817 calls, 71 node faults and 8,689 S3 faults |

The libraries' sources were not read again; see the [code review](code-review.md#libraries). The proxy tests what that review read about minio-go's retries.

### Findings of the third pass

| Finding | Before | Fix |
|---|---|---|
| **`cluster.json` and `schema.json` had no checksum.** The first S3 run failed because a flipped bit in transit made a flush node exit with "belongs to another cluster" | With one bit of `shard_count` flipped, `restore` loaded 961 of 1,000 rows and exited with status 0 | Both have a checksum, and a flush node retries a damaged read. `TestNoFlippedBitChangesADocument` |
| `restore` skipped a collection without a schema silently | Status 0 and an empty table | A warning. An error would block every restore after an interrupted drop. `TestCollectionWithoutSchemaIsReported` |
| **A filter read damaged attributes unverified** | A panic, or an omitted hit | [Verified once a scan](cache-scrub.md#verifying-what-a-filter-reads). `TestFilterOmitsNoRowWithDamagedAttributes` |
| A shard's load backoff grew although each attempt loaded more segments | 3 s for every S3 error after the sixth | Progress resets it. `TestBackoffGrowsOnlyWithoutProgress` |
| The purge bound claimed to hold through changes of owner, but each restarts the grace period | 11.8 s instead of 11 s, with all flush nodes killed every 3 s | The manual says so. By default that is a minute in a day, and skipping the grace period would fail downloads at every takeover |
| A purged row's bytes stay in the WAL files of an idle cluster | Outside the promise, but not stated | The manual says so. Not fixed |

The recorder now reads the bucket through `internal/storage/objectstore`, so that it can check flushed rows on S3. Such a read now has a timeout, after which it
counts as a retryable failure; the final read of every shard must still succeed. A separate reading of that change found no weaker rule.

### Final check

A reading of the code changes in `f68a444..d19461b` found no bug. No multi-process fault test changed, except for the recorder's bucket reads above.
The unit tests of damaged and spilled chunks follow the new spill functions with the same assertions. The timer slack test passed 3,000 runs, 24 at a time.

These runs used commit `d19461b`, once each.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| One machine, seed 41, 8 minutes; gRPC, HTTP, Go and Python | 550 | 219,147 | 0 |
| Six 2-core machines in three zones with 18 nodes, SeaweedFS on another; seed 42, 200 s; gRPC, HTTP, Go and 162 reads of the bucket | 13 | 20,048 | 0 |
| `veclog bench peak` at 3,000 rows/s beside that recorder, with filters and a 4 MiB growing limit, so that chunks were spilled | The same | 570,000 rows; 507,366 keys read back | 0 |

The 13 faults were power loss on one machine and on all six, twice each; a zone cut off in both directions and in one; all zones separated; one broken link;
a paused zone and a paused machine; the object store paused for 22 s; and one and all disks slowed. SeaweedFS does not fsync, so it kept its power.

One change followed, to the [surge rule](overload-latency.md#a-surge-with-bursty-completions), so the run on one machine was repeated at `fa17d3c`: seed 61, 8 minutes, 595 faults,
321,099 calls and no violation. On separate machines that commit ran only under [the benchmark's checker](separate-machine-faults.md#fourth-run-a-zone-cut-without-headroom).
After the last code change, a meta node's [wait for a quorum](multi-process-tests.md#oversubscribed-test-runs) (`14eddf6`), it was repeated again: seed 62, 5 minutes, 365 faults, 169,217 calls and no violation.

## Fourth pass

This pass covers updates, conditions, scans, aliases, snapshots and result pages. Its author wrote none of them, but read the
conditional writes' gateway and log code before writing the checks. All runs shared a 32-core machine with a load average of 80 to 350.

### Promises of the new calls

| Promise | Checked by |
|---|---|
| An update is atomic for each key, keeps the vector and the other attributes, and never creates a row | `condition`, `content` |
| A condition or `must_exist` is decided on the state just before its write; a missing attribute skips; `position` covers a skip's cause; `skipped_keys` is in request order | `condition`, `protocol` |
| A retry returns the first outcome, on any gateway and after a failover; a skipped or refused row is not written | `deduplication`, `refusal` |
| A delete by filter removes each key that matches throughout, spares one that stopped matching, and counts its rows | `filter-delete`, `content` |
| A count by filter equals the log; a scan returns once each key that matches throughout, with its cursor on any gateway | `content`, `scan` |
| `offset` and `group_by` select from the whole ranking; each search of a batch keeps a search's promises | `page`, and the rules of a search |
| A switched alias takes effect at once; `expected_id` selects an earlier target; tokens of other targets are ignored | `alias`, `retryable`. Under faults, only the gateway that confirmed the switch must follow it at once |
| A snapshot, a backup or a dropped collection holds every earlier write, through compaction and garbage collection | `copy`, `content`, `write-order` |
| float16 collections and packed records return the stored values | `content`, with values that float16 holds exactly |
| Not checked: a key repeated in one request, rounding, bfloat16, `output_attributes`, schedules, expiry, incremental backups, a restore into another cluster | Their authors' tests only |

The checker now replays attributes instead of versions. A delete by filter does not name its keys, so each gap in its range of positions makes the
matching keys possibly absent, and its token makes those that matched throughout certainly absent. In one history, 36 of 9,658 keys of gets had more than one possible
state. The new calls run on collections of their own, so the earlier run keeps its workload and its exact count of gaps.

33 corruptions of a scripted history must each fail their rule. Seven faults were also put into the server, one at a time:

| Server fault | Result of one run without node faults |
|---|---|
| The log accepts stale conditional writes | `condition` |
| A retry lacks its skipped rows | `write-order` |
| A snapshot does not seal; a drop does not seal | `copy`; `copy` |
| A cursor skips a row | `scan` |
| A delete by filter does not evaluate its filter again | `content` |
| Its position omits the scan's views (the second finding below) | Not detected; the race is too narrow |

### Findings of the fourth pass

| Finding | Evidence | Fix |
|---|---|---|
| **A write that committed during a drop was reported as refused**, by both clients, and `undrop` returned its rows. The gateway sent `NOT_FOUND` without row lists | Both first runs of 2 minutes | The error lists `unknown_rows`. `TestWriteThatCommitsDuringADropHasUnknownRows` |
| A delete by filter returned a position before a concurrent delete that its scan had seen, so a read with that position could return the match | From the code | The position covers the scan's views. `TestDeleteByFilterCoversTheWritesThatItsScanSaw` |
| **The recall fell to 0.86 after a calibration**, and would have stayed there for 30 s | 1 of 14 runs failed the limit of 0.93 | Below |

The recall of 500 searches on a new collection, 14 times for each row:

| Commit | Mean | Standard deviation | Lowest |
|---|---|---|---|
| `0ec2c9b`, before the changes to the index | 0.985 | 0.004 | 0.974 |
| `e10b4b0` | 0.963 | 0.016 | 0.927 |
| With a new measurement once half of the rows can have been replaced, twice | 0.974, 0.972 | 0.014, 0.011 | 0.931, 0.949 |

A codebook's first measurement is of its training rows, which this load replaces within a second. That is the likely cause, but it was not isolated.
Searches used to probe more than their aim of 0.965 needs, which hid it. The fix shortens the dip and does not remove it: in the fault test itself, 24 runs gave
0.967, with a standard deviation of 0.009 and at least 0.946. Keeping the higher probe factor until the second measurement would remove it, but would slow every new codebook for 30 s.

After `8199f59` doubled the cost of a measurement, and with it the delay before the next, 15 runs gave 0.958, 0.010 and at least 0.936. A codebook's first measurement is therefore replaced without
that delay, and growth no longer counts as replacement. 16 runs then gave 0.963, 0.006 and at least 0.954. The machine's load differed between these series.

Two mistakes were the checker's. It required a scan page to equal the log at its token, but a page can read a shard twice, and the manual promises only a state between the
required positions and the token. And one run stalled for two minutes, probably because writes that stayed unknown at the drop multiplied the possible states. A worker now
holds at most three, and the stall has not recurred. The short catalogue runs do not apply the recall rule.

| Seed, index, duration of the faults | Faults | Calls of the plain run | Catalogue runs, their calls | Violations |
|---|---|---|---|---|
| 31, none, 3 minutes | 215 | 70,281 | 4, 22,156 | 0 |
| 41, indexed, 3 minutes | 206 | 43,237 | 5, 26,429 | 0 |
| 51, none, 3 minutes, from here on with backups | 209 | 36,705 | 5, 21,025 | 0 |
| 61, indexed, 3 minutes | 197 | 40,337 | 5, 24,920 | 0 |
| 31, none, 4 minutes | 276 | 63,854 | 7, 43,180 | 0 |
| 71, indexed, 3 minutes | 226 | 62,282 | 6, 50,564 | 0 |
| 91, indexed, 4 minutes, at `00d1d2d` | 295 | 99,691 | 8, 82,201 | 0 |

All of these had the first fix, and the log's zone-local reads and ordered recovery. The cluster has one zone, so they do not cover a consumer's choice between zones.

### Changed tests

| Change | Verdict |
|---|---|
| Larger recall samples (`333b4a5`, `26d2d6b`, `bc380b2`) | As strict. Every threshold is unchanged, and each sample includes more queries, so a true recall below the threshold fails more surely |
| `26d2d6b` also moved `TestRecallHoldsForATopicThatTheCodebookLacks` from 384 to 768 dimensions | As strict. The test requires a sketch, which 384 dimensions no longer have. Without that requirement it passes at 384 too, with 0.992 |
| `TestListsThatDoNotFitRefuseNoWrite` writes up to 10 instead of 3.5 times the training rows (`04dc78e`) | As strict: the same memory limit and assertions, and it still requires an eviction. The commit also lowers `subspaceIterationCount` from 12 to 8, which its message omits |
| The clients' resend tests (`21446d7`) | **Weaker; now restored.** The old tests bounded resends end to end. The new ones test the window alone, and none required a resend to pass through it, or the Python client to report a refusal to it. `TestResendWaitsForTheWindow` and `test_each_attempt_holds_a_slot_and_reports_its_outcome` do |
| The shedder's tests (`cc2eb40`) | **Weaker at that commit, as strict since `81b28c7`.** The latency limit under overload went from 100 to 620 ms, and is 100 ms again. The other limits are equal, except for a delay of 37 instead of 37.5 ms. The surge test now waits for a refusal, not for an internal state, and two tests are new |
| The archive `format-2` was written again (`bc380b2`) | Acceptable: it was first stored after `a00c133`, and no release wrote it. Both format-1 archives have the blob hashes that they have in `a00c133`. The assertions are unchanged |
| Two log tests sized for packed records (`2dabdb5`) | As strict. The backlog test permits 14% more rows under the same byte limit, and requires 14% more before the refusal. The WAL test uses values that are not stored in 16 bits |
| `TestOpenAPIListsEveryCall` (`f4058e9`) | As strict: five named calls must be absent from HTTP, and every other present |
| `TestResumeContinuesOnlyItsOwnRestore` (`f4058e9`) | As strict for the new design. Two assertions had no subject left: a restore inserts no rows, and an unfinished one is invisible, which the test now requires. An unfinished restore of other data is now abandoned instead of refused; the test requires the right rows and the removal of its objects |

## Feature version 3

The audit had exempted every gateway but the switching one from the alias rule under faults. It now reads through all of them. Each row is one exact and one indexed run, with 4 minutes of faults each unless stated, on a shared machine.

| Commit, seed | Faults | Calls | Result |
|---|---|---|---|
| `223f4e4`, 2401 | 549 | 256,162 | **Both failed**: a scan that preceded a query node's placement of its collection crashed the node. No answer was wrong |
| `3a221bc`, 2401 | 520 | 96,212 | No violation |
| `6d784d6`, 2411, 2 minutes, through the faulty S3 proxy | 307 | 170,207 | No violation |
| `5ed5eaa`, 2421, 3 minutes | 426 | 165,286 | No violation |

| Changed test | Verdict |
|---|---|
| `TestCatalogModel` accepts "not found" from a drop that took effect | Weaker only after a lost response, when the drop's record is already gone. The collection is then absent whichever call removed it, and the record's removal still needs its own cause |
| `history_test.go` elects a coordinator instead of creating a collection | As strict. A create now stops at its read, and would no longer test a write |
| The snapshot tests of `metastore`, `http_snapshot_test.go` | As strict: the same assertions on the new clock, and `keep_live` without `purge` is now valid and changes nothing |

After the last code change (`cc95bde`), an exact and an indexed run had 15 minutes of faults each (seeds 2511 and 2611): 1,855 faults, 310,771 calls, 38 catalogue runs with 209,035 more, and no violation.
The overload run passed too; S3 was not used. Of the changed tests, those of `8afe761` are as strict, and `TestSearchGoodputStaysFlatUnderOverload` allows 110 instead of 100 ms, for its second round.
The simulation's new `pause beside a slow follower` allows a lag of 10 s for 38 s, and **still fails 12 of seeds 1 to 20**; the test suite runs only seed 1.

## The commits after e48b0ab

The author of this pass wrote none of these commits, but [read them](code-review.md#sixth-review-the-commits-after-e48b0ab) first.

### Promises that the tables above omit

| Promise | Checked by |
|---|---|
| An index only omits neighbors; `exact` is exact; a row's own vector finds it; the mean recall; lost index objects cost only time | `content`, `exact`, `findable` and `recall`, in the indexed run |
| The same while extensions and signature columns change | Not the audit, whose collections are small and have one topic. `TestSearchesHoldWhileRowsExtensionsAndColumnsChangeConcurrently`, written for this pass, in one process |
| The recall of each kind of search, with a calibration or second entries; equal results through handoffs and restarts; one mirror keeps its lists | Their authors' tests and the recall suite only |
| No overload outlasts its cause; redundancy hides a slow machine | Their authors' `TestStability` and benchmarks only. The audit requires refusals to end, and checks no latency |
| No loss in a partition or a power failure | The simulations. The audit on one machine only kills, pauses and replaces disks |

### Changed tests

| Change | Verdict |
|---|---|
| Three tests of `lognode` became scripts of the simulation (`30f28ce`): an isolated leader, a head that only followers have applied, idle groups | Stricter: the same steps on 100 seeds, with new assertions that the isolated leader has proposed, that the blocked leader has not applied, and that a failover takes at most 1 s. They use no sockets now; other tests isolate and kill real nodes |
| So did `TestSmallDiskLosesLeadershipAndStopsOnlyAStalledShard` | **Weaker; now restored.** The script sets the free space as a constant, so no test required the small disk to keep 8 MiB, or a follower's real free space to cause a refusal. Both versions now run |
| `TestAcknowledgedWriteOutdatesOnlyItsCollectionsVersion` has one node, not three (`30f28ce`) | As strict. It no longer excuses an outdated version of the other collection. With replicas, the simulation detects `head version unchanged by a commit` |
| The writer of `TestStability` sends frames for each leader, not a request for each group (`86d95b9`) | As strict: the rates, limits and seeds are unchanged, and the new frames are those of `logclient`. All 15 earlier scenarios also pass with the earlier writer. Two are new |
| The expected size in `TestProposalWindowFollowsTheRateAndTheQueue` (`86d95b9`) | As strict: it follows `syncLatencyFactor`, with the same tolerance |
| The two `TestStoppingNode` tests allow 60 s for a transfer, not 3 s (`8430c3a`) | As strict together with the new script, which requires 1 s on 100 seeds. Alone they would miss a slow transfer. A delay in only the sockets or the shutdown's own loop is no longer bounded by them |
| `TestStalledTransferTimesOut` repeats a call whose memory it has not observed (`8430c3a`) | As strict: it still requires one observed call to time out and release its memory, and repeats no failed assertion about that |
| Three tests of `metastore` no longer depend on a timely renewal (`8430c3a`) | As strict about fencing, the refusal and the new lease. The election test deletes the liveness key itself; two others still wait for `Close` to remove it |
| `TestSlowCallStaysOnResponsiveGateway` has a fake clock (`8430c3a`) | Stricter: a call of 5 s, with the default probe timeout |
| The model of `postings` drops blocks in one of the two compared searches; the mutation `sweep ignores older views` has new text | Stricter; still detected at its seed |
| `FuzzEveryRequest` accepts invalid UTF-8 from our decoder (`bc6dbef`) | Acceptable: the service checks that, and the test is newer than e48b0ab |
| The pinned seeds of the log simulation, which no commit changed | **Weaker; now replaced.** After the changes to the log, 6 of 24 no longer revealed their mutation. Another seed reveals each |

### Runs

Each ran once, on 4 cores, with gRPC, HTTP, both clients and a directory store. None had a violation. S3 was not used.

| Commit | Run | Faults | Calls | Catalogue runs, their calls |
|---|---|---|---|---|
| `96e40c6` | Indexed, seed 2701, 3 minutes | 208 | 37,275 | 5, 23,307 |
| `96e40c6` | Rolling upgrade through a00c133 and 0daf24f, on the same cores | | 31,123 | |
| `fdfc84e` | Exact, seed 2801, 12 minutes | 799 | 244,190 | 20, 184,314 |
| `fdfc84e` | Indexed, seed 2901, 12 minutes; 41,447 approximate searches | 843 | 224,876 | 21, 168,149 |
| `fdfc84e` | Overload; 109 refusals | | 3,648 | |
| `fdfc84e` | Rolling upgrade | | 30,653 | |
| `4d056d8` | Indexed, seed 3001, 3 minutes | 205 | 57,154 | 6, 44,295 |

No call of a client library failed in either upgrade, and the upgrade of an index passed at both commits.
The only change to code after `fdfc84e` is a limit in the calibration (`9f997a2`), which the audit's collections are too small to use.
