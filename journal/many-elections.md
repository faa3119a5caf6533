# Outages of a cluster with 1,000 collections

## Problem

Every call should work within 10 s of an outage's end. With 1,000 collections of 8 shards, calls [failed for 16 s](head-polling.md#results) after a partition on four cores, and for over 30 s on three.
After a restart of all nodes, they were ready in 122 s, and the meta and flush nodes still saturated the cores a minute later.

All runs are single: 15 nodes in network namespaces on three cores, at a raised priority, on a shared machine with a load average of 60 to 110. A call fails after 1 s.
The times are the start of the last failed insert or count, in a busy collection or a random idle one.

## Causes and changes

| Cause, from profiles and logs | Change |
|---|---|
| A partition deposed all 8,000 leaders | An idle leader that reaches no replica keeps its term, and its followers wait 2.5 s for it afterwards |
| A flush node fenced thousands of shards at once. That delayed the leases, and their loss moved the shards and began it again | At most 32 fences, 32 reads of manifests and twice 32 reads of heads are in flight |
| Each change of the meta endpoint listed every prefix again, and a flush node had one for each collection | A watch resumes at its revision, and a flush node has one |
| Each placement was one transaction, for which every node rebuilt its state | Up to 48 share one |
| Every announcement of any leader repeated each failed `ReadHeads` | Only a new term or a backoff of up to 500 ms does |
| Replication connections that were begun in the partition stayed in TCP's backoff, so the kept leaders failed CheckQuorum | They connect once the probes succeed, and CheckQuorum runs on slow ticks at first |
| Each leaderless replica repeated its pre-vote three times a second, and any one could win: 15,800 elections for 8,000 groups | The delay grows with the node's leaderless groups, and is longer beside an available preferred leader |
| Each of 16 concurrent `DescribeReplicas` calls waited for a long round of the workers | 128 are in flight |

## Results

Each row adds to the previous ones.

| Build | Partition of all zones | Kill of all nodes, until all are ready |
|---|---|---|
| Before | 5 s long: over 30 s | Not run |
| Kept terms, resumed watches | 5 s long: 17 s, begun in the overload of the restart | 122 s, after SIGTERM |
| Bounded fences | 5 s long: 4.1 s. 30 s long: over 16 s | 105 s |
| Batched placements, backoff of `ReadHeads` | Not run | 97 s |
| Reconnection, backoff of pre-votes | 30 s long: 1.7 s | 84 s |
| Bounded reads of manifests, 128 descriptions | Not run | 37 s |
| That, and paced returns (below), while flush shards still moved | 5 s long: 9.2 s. 120 s long, beside a process that spins on one core: 11.7 s | 44 s |

**Outages that restart log nodes missed the target** ([later changes](#restarts)). A zone that was killed for 15 s was ready 19 s after its start, and calls failed for 15 s, one insert at 31 s. The cores stay nearly saturated for minutes, because the coordinator
returns 16 flush shards in each round, and every node's work for a round grows with all shards.

| Rejected | Reason |
|---|---|
| At most 8 returns of a leadership for each tick | Built. The zone's log node voted after 40 s instead of 17 s, and calls failed for 36 s. That run began on a busier cluster, but showed no gain |
| Electing the groups with waiting calls first | On paper. A client without a leader sends nothing, so it needs a new call. |

## Restarts

The target was still missed on three shared cores ([later results](#batched-fences-and-paced-returns)). These runs have 15 nodes on loopback at normal priority, with their data in memory. Four inserts and four counts a second go to one busy collection or a random idle one.
The hypervisor took 3% to 41% of the CPU time, and each run began with the placements that the previous one had left. Differences between single rows are therefore weak evidence.

| Cause, from profiles and logs | Change |
|---|---|
| A starting node made one transaction for each shard's manifest or fence, and its check of the cluster cost more than the key | A. Waiting reads share a transaction. Query nodes were ready in 16 to 18 s instead of 53 to 58 s |
| Shards and leaderships moved back during the recovery, 16 in each round | B. A returning node is no target of rebalancing for 5 ms for each shard, up to a minute |
| The coordinator read each collection's manifests to size an absent query node, timed out, and began again | B. It makes one read |
| While a peer is down, all 8,000 groups got a tick every 100 ms. Counts worked, but each hop of an insert waited behind the ticks | C. From 500 groups on a worker, those without writes or elections get only slow ticks, spread over the rounds |
| Verification took 20 s, beside useless pre-votes and fences that took 40% of the cores | D. Unverified replicas get slow ticks too. A starting flush node waits for 90% of the leaders, for up to 30 s |
| A commit latency of 350 ms made a node resign from 3,739 groups, and most calls failed for over 10 s | E. An idle group among many keeps its resigned leader until it is written |
| Visits of all subscriptions took 44% of a query node's profile and 68% of a flush node's | E. A pause follows each visit: 24% and 48% |
| Each false probe timeout started elections that caused the next one | F. The timeout doubles at 4,000 replicas, and is fourfold from 8,000 |

Each row adds to the previous ones. The times are the start of the last failed insert and count.

| Build | Kill of all nodes | Zone killed for 15 s, after its start |
|---|---|---|
| Before, run 1 | Over 55 s, 43 s | 38 s, 25 s |
| Before, run 2 | Over 75 s, 47 s | 42 s, 29 s |
| A and B | 56 s, 48 s | Not run |
| C | Over 55 s, 54 s | Below 10 s, no failed count; then a resignation at 27 s |
| D | About 40 s for both; then a resignation at 48 s | Not run |
| E | Over 70 s for both, with 35 peer failures | Stopped after 20 s of failures |
| F | 59 s, 58 s, with no peer failure. Most counts worked from 25 s | About 21 s for both. From 40 s on, rebalancing made 23% of the inserts fail |

A wrong guess was that the flush shards' return is the main cause: B alone moves its cost to a later time, when it still saturates the cores.
After a kill of all nodes, 8,000 fences kept the meta and flush nodes busy for most of a minute.

**Costs.** With 8,000 replicas on a node, a pause or partition is detected after 1.6 s instead of 400 ms; a kill still at once. The first write to an idle group of a resigned node waits for an election.
A node with thousands of subscriptions follows a new leader up to 100 ms later.

## Batched fences and paced returns

**Most of the 20 to 60 s above was probably the shared machine.** With three cores of their own, the same 15 nodes served 10 to 12 s after a kill of all. On shared cores, a trace showed rounds of a log worker that took 15 to 24 ms of CPU time and 100 to 200 ms
of wall time, and an insert needs four rounds. The profile of a restart is flat: a log node's largest part is the ticks, with 17%.

| Change | Gain by itself |
|---|---|
| Waiting fences share a transaction, as nested transactions with their own conditions. This replaces the flush node's permits | 8,000 fences against one meta node in the same process took 1.59, 1.48 and 1.61 s of CPU time, instead of 5.34, 5.84 and 6.28 s (alternating) |
| A flush node takes 16 shards in a round for every 512 of the cluster | The rebalancing after a zone's return ended after 12 to 21 s in three runs on shared cores. Before, it was still running when each run ended, 26 s after its start |
| A worker with many groups returns at most four idle ones in each tick | On shared cores, the return of about 2,000 groups at once failed 15 inserts in one of three runs. The paced returns take 15 s and more CPU time on query nodes, which visit every group after each announcement |
| An election's empty entry no longer ends a group's throttling | Not measured by itself |
| A move of a query replica or flush owner no longer activates the log groups | Not measured by itself |
| A new owner reads the time of the first fence only if the log has unsealed rows | Not measured by itself |

The next runs used a fresh 32-vCPU machine: three clusters of each build at the same time, each on three cores, with ten inserts and ten counts a second and no other load. The later build also has [the next change](#catching-up).

| Outage | Measure | Before | After |
|---|---|---|---|
| Kill of all nodes | Start of the last failed insert, s | 11.5, 10.0, 12.4 | 9.5, **10.1**, 9.4 |
| | Of the last failed count, s | 8.4, 9.0, 7.8 | 8.1, 7.5, 7.2 |
| | CPU time of the first 30 s, s | 65.5, 67.0, 65.1 | 57.1, 56.0, 57.0 |
| Zone killed for 15 s | Failed inserts during the outage | 0, 1, 7 | 0, **11**, 0 |
| | Start of the last failed insert after its return, s | 2.0, 7.0, 42.4 | 7.4, 2.2, 5.3 |
| | Failed inserts after its return | 17, 24, 75 | 40, 18, 14 |
| | CPU time of the first 66 s, s | 129, 134, 143 | **143**, 134, 140 |

The idle cluster takes about 35 s of CPU time in 30 s, so the restart itself became about 30% cheaper. The target of 10 s is borderline for a kill of all nodes, and met for a zone, but **neither ran at 70% CPU use** from calls.
On four cores that other programs saturated, three alternating runs showed no clear gain: the last insert failed at 6.3, 11.2 and 11.6 s before and 8.7, 7.5 and 10.5 s after a kill of all, and at 5.8, 40.6 and 45.6 s before and 12.1, 53.5 and 20.8 s after a zone's return.
Those runs preceded the change of activations.

Idle shards are still fenced, because their owners also compact, erase and collect garbage. Electing the groups with waiting calls first was not built: all 8,000 elections take about 3 s, so it could gain only that.

## Catching up

A leader sends a lagging follower [one group's backlog at a time](recovery-order.md). Each turn takes a round trip and an fsync, and a successor's also a tick, so a returning node
restored about 20 groups a second however small their backlogs were. `TestManyIdleCollectionsUnderFaults` found that, with 4,096 nearly empty groups on five shared cores.
On a worker with at least 500 groups, a backlog of up to 64 KiB now needs only the pacer's permission. Nodes with fewer groups, and so all simulations, are unchanged.

| From the fault until the node is ready, with a downtime and a pause of the test | With turns | Without |
|---|---|---|
| After a kill | 19 s and 20 s | 2.5 s |
| With an empty disk | Over 120 s, in three runs | Below 8.6 s, 7.9 s and 10.8 s, in one run |

The last run with turns differs from the run without them only in this change. Backlogs above 64 KiB still take turns.

## Idle cost

These are sums over the three nodes of each role. The number of packets stands for the calls, which no metric counts.

| Collections | Cores: meta, log, query, flush, gateway | All cores | Packets/s | MB/s |
|---|---|---|---|---|
| 10, before | 0.15, 0.14, 0.07, 0.02, 0.03 | 0.41 | 1,300 | 0.16 |
| 1,000, before | 0.17, 0.45, 0.12, 0.03, 0.03 | 0.80 | 1,600 | 3.3 |
| 1,000, after | 0.23, 0.52, 0.13, 0.07, 0.03 | 0.98 | 1,500 | 3.3 |
| 1,000 with a filtered attribute, of which 100 have a trained index | 0.18, 0.46, 0.34, 0.01, 0.03 | 1.02 | 1,500 | 3.3 |

The calls do not grow, but the confirmations of heads do. The changes made no difference beyond the noise.
In the last row, 18% of a query node's profile was each index summing the memory of all indexes once a second. They now share that sum for 250 ms, which was not measured again.

## Periodic calls and retries

This table is from reading the code.

| Call or loop | Period | In flight | Work that grows with idle collections |
|---|---|---|---|
| Log probes | A fraction of `--failure-timeout`; 50 ms after a failure | One stream for each peer | None |
| Raft heartbeats | 3 s; 500 ms for 11 s after a peer's change | Batched for each peer | One message for each group |
| `ConfirmHeads` | 200 ms | 5 for each log node | One entry for each group: 26% of a log node's idle profile |
| A query node's `ReadHeads` | 100 ms while busy; backoff to 2 s | 64 for each log node | A visit of each group |
| A flush node's `ReadHeads` | 1 s while busy or failing | 32 samples and 32 starting shards | None |
| Verification of replicas | 50 ms; backoff to 500 ms | 128 for each peer | None any more; its visit of each group was 10% of that profile |
| Check for removed replicas | 1 s | 128 for each peer | A visit of each group |
| Lease renewal and meta probe | 1 s and 500 ms | One each | None |
| Meta announcements, with the absence leases | 200 ms | One for each peer | None |
| Scrub of the meta database | 5 s | Local | The database's size |
| Coordinator | 250 ms | One call for each node and moving collection | A plan of all shards after each change |
| Alias lease | 500 ms, with aliases | One for each log node | None |
| Streams to log nodes, with their side sockets | 50 ms after a failure; a ping after 3 s of silence | One of each kind for each peer | A visit of each subscription for each announcement |
| Insert credits | 10 ms while a caller waits | Local | None |
| Upkeep of a vector index | 250 ms to 1 s | Local | Six timers for each trained index |
| Upkeep of a term index | 5 s | Local | One timer for each collection |

Not bounded yet: at its start, a flush node makes the object store requests of all collections at once, and their timeouts of 10 s expired in one run. Their retries back off.
