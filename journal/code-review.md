# Code review

A model that had written none of the code read the server and the Go client against the invariants. The existing fault
tests had missed the findings below, which need either two faults in a certain order or an operator's action.
None gave a wrong or stale search result, and none committed a row that was reported as refused.

## Findings

Each named test failed before its fix, except where the table says otherwise.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **Acknowledged rows lost** | The directory store recreated a missing root. With the volume unmounted or moved, a flush node would commit segments into the empty mount point, and the log would discard their rows | A store remembers one top-level object and checks it around each upload | `TestCreateFailsWhileTheRootIsUnmounted` |
| **Acknowledged rows unreachable** | Log nodes that started once without their volumes registered empty disks. At the next start they quarantined the real disks, which `recover` does not read | The record of a disk names the one that it replaced. That one is reinstated if its sync counter is current and no peer has replicated to its successor | `TestDisksAreReinstatedAfterAStartWithoutThem` |
| **Acknowledged rows lost** | Log nodes that returned during a long `recover` were neither frozen nor read, and the replacement then dropped their replicas | The recovery asks the absent nodes again after the copy, and fails if one holds replicas | `TestRecoverKeepsTheWritesOfNodesThatReturnMeanwhile` |
| No leader with two of three replicas | A change of only the commit index is not written. After a move on an idle group, restarted replicas went back to four voters, one of which had deleted itself | Applying a membership change syncs the commit index | `TestMovedGroupElectsAfterRestartWithoutItsLeader` |
| The same | One member's word was enough for a removed replica to delete itself | Every voter must have applied the removal | `TestRemovedReplicaStaysUntilEveryVoterHasAppliedItsRemoval`, a unit test of the new rule; the race was not reproduced |
| A new or recovered collection never has a quorum | A new disk refused to found any collection that existed, even one without a placement. A collection was also placed on dead nodes, which then returned empty | Only collections placed before the node registered count. Placement waits for a live majority | `TestNewDisksFoundACollectionThatWasNotYetPlaced`, and the second half of the next test |
| `restore` fails after `recover` | Only a shard's owner wrote manifest copies, but any flush node deletes the replaced collection | The recovery writes the copies and the schema before it publishes | `TestRecoverWhileTheLostNodesAreDown` |
| A name is reserved forever | A drop waited for a majority of log nodes that had been drained and removed | Those count as confirmed | `TestDropFreesTheNameAfterItsLogNodesAreRemoved` |
| Unbounded gateway memory | grpc-go opens a stream's window to the whole message, and its connection window does not wait for reads. Each concurrent call could hold 128 MiB before any limit applied | Request bytes are charged while they arrive, decompressed ones included | `TestGRPCRequestsCountAgainstTheBodyLimitWhileTheyArrive` |
| A client with one address stalls | Neither client sent keepalives, so a silent connection lasted until TCP gave up | A ping after 10 s of silence, with a 5 s timeout | `TestSilentConnectionToTheOnlyAddressIsReplaced`, and the same in Python |

The two fixes for new disks interacted. With placement waiting for a live majority, a node's own registration triggers
the placement, and the node then read that placement as one that its earlier disk might have seen. It now lists the
placements before it registers.

### Options for the gRPC limit

These were compared on paper. The cost of the chosen one was not measured.

| Option | Result |
|---|---|
| Count bytes in a custom buffer pool | grpc-go leaves the buffers of an abandoned stream to the garbage collector, so the count would drift |
| Limit concurrent `RecvMsg` calls | A few slow clients would block all small requests |
| Cancel the stream's context | `RecvMsg` then sends `CANCELLED` itself, which is not a retryable refusal |
| **Read the transport stream directly** | Exact, and it shares the HTTP body reader. It uses three methods that `grpc.ServerTransportStream` does not declare, so an upgrade of grpc-go can break it; every gRPC test would fail |

## Libraries

| Library | Read in its source | Result |
|---|---|---|
| grpc-go | Message receipt and flow control | The mismatch above |
| etcd raft | Sending appends and snapshots, snapshot status, the storage errors that it accepts | Matches |
| minio-go | `Core.PutObject` keeps `If-None-Match`, retries seekable bodies, and pages listings | Matches. Its own retry of an upload that succeeded returns 412. A seal then verifies the object, a compaction takes a new name, and a recovery must be run again |
| etcd | Which transactions are linearizable, comparisons on absent keys and ranges, sorted ranges, error codes | Matches. A transaction without operations is served without a quorum, but each of ours reads the cluster key |
| arrow-go | Order and padding of a batch's buffers | Matches the offsets that our index computes |

## Structure

- The recovery package imported the log role's peer protocol. That moved to `internal/cluster/rpc`, and
  `TestOnlyTheCommandLineImportsRoles` forbids such an import.
- Copies of the cancelable sleep and of the signal became `internal/base/wait`. Directory syncs, atomic writes and unlinked
  files became `internal/storage/disk`. Limits that several roles must agree on became `internal/base/limits`, and the two sequence
  trackers became `internal/base/producer`.
- `deadcode -test` reports nothing.
- Left as it is: `logstore.Config`, which repeats the fields of `wal.Config`. The polling helpers and metric parsers were merged later,
  except those of `test/audit`, which stays independent.

## Known limits

These were found by reading, and fixed later: see [suspended machines](suspended-machines.md) and [recovery](recovery.md).

- Freshness uses the monotonic clock, which stops while a machine is suspended. A query node that resumes from a
  suspension, unlike one that resumes from SIGSTOP, can answer from a stale view for up to 900 ms.
- Absent log nodes that return between the last check of `recover` and its publication are not frozen. If they form a
  quorum in that time, the writes that they acknowledge are lost.
- `recover` cannot read a quarantined WAL. If a majority of a group's disks are old or corrupt at once, it keeps only
  what the other replica and the object store hold.

## Second review: the speed changes

Another model that had written none of the code read `058b20a..8685e42`. It found no lost write and no wrong search result.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| **One log group without a quorum made a gateway refuse most inserts for the other shards** | Blocked inserts stay in flight until their timeout. They passed for a surge, or outlasted a real one, and then filled the limit. Each refusal renewed it | See below | `TestUnavailableShardCausesNoRefusal`, `TestRefusalsEndAfterOverloadAlthoughAShardIsUnavailable` |
| A query node panics instead of reloading one shard | A rebuild cannot remove a damaged row from the key index. The next lookup of its key used a position that no segment held | One function locates a position, and reports its absence | `TestRebuildReportsDamageOfACompactedRow` |
| The same | A lookup read a key before verifying its offsets | A key with invalid offsets is nil, which differs from every key and so is verified | `TestLookupFindsItsRowOrReportsDamage` |
| SIGTERM waits 3 s during a recovery | A frozen replica keeps its Raft role, so the handover waited for it | The handover skips it | `TestShutdownDoesNotWaitForAFrozenGroup` |
| `GOGC` is ignored | Query and flush nodes set the percentage unconditionally | The role's value is a default | `TestGOGCOverridesTheRoleDefault`, written with the fix |

The other tests failed before their fixes. Damaged attribute offsets also caused a panic in a filtered scan, which was
[fixed later](cache-scrub.md#verifying-what-a-filter-reads).

### Telling a blocked backlog from a queue

The limiter's simulation offers 1,000 requests/s for a minute, a sixth of its capacity. A share of them blocks for 10 s.
The table counts refusals of the others, before the fix. All are 0 after it, and the overload tests pass unchanged.

| Blocked share | No overload before | 15 s after an overload of 2 s |
|---|---|---|
| 2% | 0 | 0 |
| 10% | 0 | 52,060 |
| 25% | 40,939 | 44,254 |
| 50% | 0 | 29,406 |

| Option | Assessment |
|---|---|
| Stop counting a request after a few mean latencies | On paper, it also exempts the queue of a leader that is merely the slowest |
| Compare the bytes in flight with throughput times latency | On paper, one slow sync under overload would remove the limit |
| **Compare the mean age in flight with the latency of completed requests** | In a queue, the oldest request completes first, whatever the base latency. An excess of 200 ms rules out a surge, and one of 2 s, longer than a failover, removes the limit |

An overload during such an outage is left to the log's admission control and the gateway's byte limit.

### Checks that found nothing

- A separate random test compared 38,172 searches with the oracle: 1 to 4,096 dimensions, sparse and heavy-tailed noise, norms from
  1e-18 to 1e17, arbitrary centers, and mostly with `max_distance` equal to the last hit's distance. With `sketchMargin`
  set to -0.01, it failed within 85 searches. It was not kept, because `TestSketchKeepsRowInTheWorstDirections` covers the bound.
- The new in-process tests that use sockets or goroutines ran about 3,400 times under the race detector, with four processes on each pair of cores.
  One run failed, because a scan released its views after the node had stopped. `0fb66b1` had just fixed that.
- The processor limit respects `GOMAXPROCS`, returns to the cgroup-aware default, and starts after the log's worker count is chosen.
- Outside generated code, the longest repeated runs of lines are imports, tables and the two SIMD widths. A three-line
  atomic maximum exists in the client, the gateway and the checker, and was left.

### Left as it is

- Claims extended version 1 of the record and snapshot formats. Older data still opens, but an older log node rejects a claim, and an
  older query node has no search stream. Gateways are therefore upgraded last, and a WAL with claims cannot be downgraded.
- The freeze of `recover` moved from the WAL to the metadata, and field 10 of `ReplicaDescription` changed its type.
  A recovery that an older version began must be completed before the upgrade.
- The gateway still reads requests through three undeclared methods of grpc-go, for the reasons above.
- grpc-go forbids changing a message after `SendMsg`, for the sake of stats handlers and tracing. The client, the log client and the
  relay reuse their buffers. They install neither, and the codec has copied the message by then.

## Third review: the changes for feature version 3

A model that had written none of it read the difference in product code between 0daf24f and 1d3337a in `metastore`, `logclient`, `cluster/node`, `health`, `metanode`, `flushnode`, `storage`, `format`, `admin`,
the gateway's `service`, `backend`, `grpcapi`, `status` and `recallmeter`, `search/filter`, `attributeindex` and `querynode/scheduler`. It read added lines with their context, not whole files, and found no lost write and no wrong result.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `DescribeIndex` gave `training_row_count` as 0 until the first training, the only time at which it matters | It asked the query nodes only once there was a codebook. The test accepted 0, and neither client had the field | It always asks | `TestHTTPContract`; `test_index_states_match_the_go_client`, which found it |
| A restored index named the extensions of its source, which are not copied | The record was cloned. Query nodes logged a loss, removed them and trained again | The restore clears them, and the lock holders | None: only a warning differs |

Until the fourth review, no entry recorded an independent reading of the changes since 0daf24f in `lognode`, the rest of `querynode`, `search/ivf`, `search/vector`, `fanout`, `admission`, `placement`, the clients, `cli` and `bench`.
Between a00c133 and 0daf24f, only [the index](index-review.md) and [five fixes of the log](upgrade-check.md#review-of-the-five-log-fixes) had one.

Left as it is: the scheduler looks only at the first request of a queue. If that is a new job at the limit of threads, the preempted jobs behind it wait too. It must then be older than all of them, and its deadline ends the wait.

## Fourth review: the packages that the third omitted

A model that had written none of it read product code at e48b0ab. It found one acknowledgement before the commit, and one wrong result.

| Extent | Packages |
|---|---|
| Whole files | `querynode` with its subpackages, `fanout`, the gateway's `admission` and `conditional`, its search and delete by filter, `search/filter`, `attributeindex`, `conflict`, `retrytable` without its encoding, the Go client |
| Whole files, at 38cd658 | `lognode` without `logstore`, `admission`, `leadership` and `diskcheck`; `logclient`, `metastore`, `flushnode` without `indexer`, `compaction`, `shardcopy`, `restore`, `backup`, `quorumrecovery`, the gateway's `service`, `backend`, `grpcapi`, `decode` and `encode`, the formats of attributes and records |
| Lines added since 0daf24f | The rest of `lognode`, `search/ivf`, `search/vector`, `placement`, `cli`, the Python client, the checker and the recall measurement of `bench` |
| Lines added since 1d3337a | The rest of `internal`, except `bench` |

| Effect | Cause | Test |
|---|---|---|
| **A leader could acknowledge a write with the entry before its own**, so that a failure of the leader in between would lose it. Only the test has shown it; 0daf24f is not affected | It chose the open batch once for the waiter and again for the record. Since 63eae10 that choice depends on the sync latency, which the store's goroutine sets. The simulation has one goroutine and cannot produce this, the race detector ignores an atomic, and a reading of only the added lines missed it | `TestWriteWaitsForItsOwnEntryIfTheWindowShrinksDuringItsAppend` |
| **An exact search with `.key != "a"` returned the row `a`.** `.attributes.a.b` missed an attribute named `a.b` | CEL accepts a leading dot on a name. The analysis of which inputs a filter reads did not, so the key was empty | `TestExactSearchFiltersByEitherNameOfTheKey`, `TestPathFindsADottedName` |
| A late mirror delayed more searches than intended | [Planning calls reset its count of late calls](mirror-choice.md#late-calls-that-counted-as-timely) | `TestLateOrStutteringMirrorDelaysFewSearches`, unchanged |
| A search whose shards had all become unreadable refined every entry of the node | It had no match to stop at | `TestSearchWithoutAViewScansNoList` |
| The replacement of a lost codebook could have fewer lists | Its training request had no list count | `TestReplacementOfALostCodebookKeepsItsFurtherLists` |
| Python's `drop_collection` of a missing name raised `InvalidArgumentError` on a gateway of 0daf24f | That gateway accepts `keep_live` only with `purge` | `test_drop_of_missing_collection_raises_not_found_on_a_gateway_that_cannot_cancel_a_restore` |
| The Go client sent float32 through the alias of a 16-bit collection | It cached the type by name, not by ID | `TestInsertThroughAliasHasTheVectorTypeOfItsTarget` |

## Fifth review: the remaining code

A model that had written none of it read these as whole files, between e48b0ab and b31ecf2. It found no lost acknowledged write and no wrong answer of a server.

| Area | Code |
|---|---|
| Log | `logstore`, `diskcheck`, `admission`, `leadership` |
| Storage and formats | `bucket`, `objectstore`, `disk`, `shardcopy`, `segment`, `manifest`, `token`, `indexfile`, `vectortype`, `attributeschema`, `search/vector`, `indexer` |
| Cluster | `metanode`, `base`, `cluster` without `logclient` and `metastore` |
| Gateway | Its root package, `httpapi`, `status`, `apierror`, `callstats`, `recallmeter`, the status page's scripts |
| Commands and clients | `cli`, `bulk`, `rowfile`, `gatewaystore`, `devcluster`, `restore`, `quorumrecovery`, the Python client and its examples |
| Tools | `bench` with its checker, the Go and Python in `tools`, the scripts in `deploy` |

Each test but the last failed before its fix. The last was written with its fix.

| Effect | Cause | Test |
|---|---|---|
| **A client could miss its own write** to a collection, if it wrote through an alias, read through it after a switch, and then read the former target by name | It discarded the token as that of a dropped collection. Both clients now keep the last four such tokens | `TestSessionKeepsWritesToTheFormerTargetOfAnAlias`, and the same in Python |
| **Python's `to_arrow` turned a nested `True` into 1.0** if the column also had a number there | pyarrow converts it silently, and only the top level was checked | `test_tables_do_not_convert_nested_booleans_to_numbers` |
| A Python read could return rows that the client's failed delete by filter had deleted | The error's position did not enter the session | `test_failed_delete_by_filter_adds_its_position_to_the_session` |
| **An unmounted directory store reported objects as absent and deletions as done** | Only `Create` checked the root. The check still needs an earlier write directly under the root by the same process | `TestUnmountedRootIsNotReportedAsEmpty` |
| An import from S3 listed one prefix without end if a key had an empty element, as `a//b` has | The trailing slash of the subdirectory was trimmed | `TestKeysWithAnEmptyElementAreListedOnce` |
| `veclog recover` could delete a copy that it had published, if the response was lost and the name was released before its retry | The retry saw a conflict, not its own earlier commit | `TestRepeatedReplacementSucceedsAfterItsNameIsReleased` |

Left as it is: the merged report of several `bench` generators omits the latency of updates.

**Not covered by these five reviews:** the tests.

## Sixth review: the commits after e48b0ab

A model that had written none of them read the changes to product code through 4d056d8, apart from renames and the calibration's wiring into the index's status, and the search, sweep, extension, signature and calibration files of `postings` whole. It found no lost write and no wrong answer.
[The audit](audit.md#runs) then found no violation in 1,642 faults at fdfc84e.

| Effect | Cause | Test |
|---|---|---|
| Uploads to a directory could run at 7% of the disk's speed without end | [Their pauses had no limit](slow-disk-periods.md#a-limit-on-the-pauses) | `TestUploadsResumeOnADiskThatStaysSlow` |

These checks found nothing:

- Every user of the uncleared buffers overwrites what it sends, and a streamed write is copied before its frame is reused.
- Extensions and columns no longer wait for searches, and their tests were sequential. `TestSearchesHoldWhileRowsExtensionsAndColumnsChangeConcurrently` passed 6,913 searches across 400 changes of the extensions, and a shorter run under the race detector.
  It fails without `hasReplacedLayer`, without `hasNewerFill`, and if `FreeLists` does not wait.
- Random filters gave the same results with a leading dot on `key` and `attributes`.
- The log simulation passed 20,000 new schedules, from seed 3,000,001.

Left as it is: if a meta node is killed between the exchange of `member.json` and the sync of its directory, and loses power during its next write, the file can be torn. The node then rejoins as after any damaged disk.
