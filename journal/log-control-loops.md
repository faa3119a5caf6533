# The log's control loops

## Problem

Each earlier fix of the write path added a loop that reacted to queueing delay, which a busy link and a slow machine both cause. Three of them moved load without asking whether the recipient had room.
On 1 Gbit/s links, one pause of 3 s was never recovered from.

## A simulation that finds it

`TestStability` runs the real replicas, admission, pacer and transfers over links that are shared by weighted fairness, with a queue when full, or over finite cores. The writers' fixed window, the
gateway's retries and the consumers' choice of a source are models, and announcements arrive at once. The gateway's queue limit is the real one.

We copied it into 0daf24f. At the production rate, all four seeds of a pause on full links still lagged by 4 to 13 s about half a minute later. In the first, six nodes had led four groups each:

| Seconds after the pause | 4 | 11 | 16 | 24 | 33 | 37 |
|---|---|---|---|---|---|---|
| Groups per node | 4 4 4 4 4 4 | 6 0 2 8 2 6 | 7 0 2 11 4 0 | 9 6 3 4 2 0 | 0 1 9 6 3 5 | 0 7 2 3 7 5 |

At a quarter of the rate, 0daf24f fails one seed of that scenario, and all four of the zone cut, the slow link, the late node and the stalling node. The simulation then found two faults of our own design, which
[replay-pacing.md](replay-pacing.md) describes.

## All loops of the system

**The goal of fewer loops is missed: a review counted 45 in 0daf24f, and by the same rule there are now 52.** Four went: `outlier`, the consumers' diversion of congested streams, the recall calibration
and the backfill's stall timeout. Eleven came, and are bold below. The delay of proposals came and went in between. Only one loop now moves leaders quickly, and no consumer moves load on its own judgment.

The log's ablations are simulated with three seeds at a quarter of the production rate, and give the longest time until a row is findable. Each but the query lag showed a gain, so none led to a deletion.
Percentages are the goodput at 2 and 10 times the capacity, in [one run each](edge-control-loops.md). "Before" marks the observation that led to a loop, not its removal from a recent build.
**26 loops have neither, three of them in the log.** The two candidates for deletion on the write path, the shard backoff and the slow-disk rule, both proved necessary.

| Where | 0daf24f / now | Loop | With it / without it |
|---|---|---|---|
| Log node | 10 / 12 | **[Resignation](slow-log-node.md#resignation-replaces-outlier)** | Slow link: 0.55-0.65 / 7.5-8.4 s |
| | | Its restraint in an overload | Pauses: no false resignation / one in three of six runs |
| | | Its rollback | A late node of three at 80% of the links: 1.2, 2.1 / 2.1, 2.4 s. Of six: 1.3 / 0.8 s, a loss. It also [ends false resignations](queue-delay-limit.md#false-resignations) |
| | | [In-sync set](subscription-sources.md#a-late-follower) | Zone cut, on an earlier build: 0.83 / 4.9 s |
| | | **Late followers** | Stalled link: 0.05 / 0.27 s |
| | | Their exception at a busy leader | A pause's backlog: 13-17 / 17-22 s |
| | | **[Proposal window](pause-recovery.md#a-window-of-proposals)** | A pause: 3.8-3.9 s / 4.2-5.4 s without the query replicas' reports |
| | | Its wait for followers | Three pauses on full cores, six seeds: 4.1 / 23 s |
| | | [Replay pacer](replay-pacing.md) | Zone cut: 0.65-0.9 / 4.0-4.6 s; 1.2-2.4 s with the commit latency alone |
| | | [Query lag](admission-control.md) | No gain in a pause. It stays as the only bound on the lag of stuck query nodes, which leave the window |
| | | [Slow disk](log-failover.md#slow-disks) | A hung disk under a light load: its groups move in 0.5 s / not within 2 minutes. For syncs of 350 ms, the resignation suffices |
| | | [Pressure seals](log-pressure.md) | Before them, one unsealed row filled disks of 1.5 GB |
| | | [Commit notices](log-message-costs.md) | 4 / 8 Raft messages per entry |
| | | [Probes](log-failover.md); checkpoint stall; [idle groups](idle-collections.md) | Not ablated |
| Coordinator | 2 / 4 | **[Weights of log nodes](slow-log-node.md#lasting-moves)** | Lagging followers after 2 minutes of a slow link, local run: 0 / 4-11 |
| | | **[Weights of query nodes](query-capacity.md)** | Modelled peak utilization 0.49-0.93 / 0.81-1.01 |
| | | Liveness; placement | Not ablated |
| Every node | 6 / 6 | [`GOMAXPROCS`](runtime-tweaks.md) | 15% less CPU at `peak` |
| | | [Parallel delivery](runtime-tweaks.md) | No gain without an index; not ablated with one |
| | | [Relay](broken-links.md) | A gateway without a link to one leader: 0.6-0.7 s / before it, failures until the repair |
| | | [Frame pacing](write-path-batching.md) | 4.2 / 7.0 log cores at `peak` |
| | | [Its size limit](pause-recovery.md#small-windows-behind-long-link-queues) | Zone cut with a small writers' window: 0.7 / 8.3 s |
| | | **[Idle-core limiter](index-build.md)**; etcd endpoint | Not ablated |
| Gateway | 7 / 9 | Insert queue limit | 91, 76% / 31, 55% |
| | | [Shard backoff](queue-delay-limit.md#thin-query-links) | Thin query links, 10 times the capacity: 115 / 0% |
| | | **Search gate** | 97, 80% / 41, 23% |
| | | **[Run queue limit](gateway-run-queue.md)** | 793-1,326 / 1-142 inserts/s at 10 times the capacity |
| | | [Isolation check](hedged-reads.md#an-isolated-gateway) | Before it, half of the calls waited out a partition |
| | | [Hedging](hedged-reads.md); replica probe; [mirror choice](mirror-choice.md); row estimate | Not ablated |
| Client | 3 / 4 | Insert window | 54, 48% / 48, 0% |
| | | **Limit on retried reads** | 18 / 26,037 timeouts at 10 times the capacity |
| | | [Gateway choice](gateway-choice.md) | 1.1 / 4.7 s at worst on a thin link |
| | | Coalescing | 18% less gateway CPU |
| Query node, search | 13 / 14 | [Writeback steering](disk-writeback.md) | Findable maximum 62 / 1,597 ms without its minimum rate |
| | | **[Drift extension](index-extensions.md)** | Findable p99 1.4 / over 10 s |
| | | **[Feedback queue](search-preemption.md)**; spill; readahead; signatures; idle proofs; batching; stage skipping; center tracking; the thresholds of retraining, sweeps, eviction and GC | Not ablated |
| Flush node | 4 / 3 | Memory; storage probe; compaction priority | Not ablated |

The rollback first showed no gain, because the proposal window hid the successors' queues from it. Their standing latency now includes that wait.

## Local runs of the result

`tools/network-faults/run`, one run each, on six cores of a machine with a load average of 45 to 80. No run failed a write.

| Scenario | Longest write | Result |
|---|---|---|
| `pauses` | | Normal 12 to 20 s after each pause, without a resignation. Rows are refused and retried during the drain |
| `zone-cut`, twice | 0.77, 0.92 s | Nothing refused. Before the last change, 1.05 s |
| `log-stall`, `follower-stall` | 150, 41 ms | Findable p99 36 and 40 ms |
| `slow-log-link` | 0.48 s | **Findable p99 61 ms, over the limit of 50**, during the node's catch-up on shared cores. An earlier run gave 46 |
| `slow-query` | 61 ms | Nothing refused, but **findable p99 87 ms**. We infer that gateways still search the stale replica |

With the proposal window, at a tenth of the production load on three cores of a machine with a load average of 60. The healthy findable p99 was already 40 to 85 ms. No run failed a write.

| Scenario | Longest write | Result |
|---|---|---|
| `follower-stall`, `slow-log-disk`, `slow-query`, `congested-gateway` | 82 to 462 ms | All targets met |
| `pauses` | 7.6 s at p99 | **Backlogs of about 21, 24 and 23 s, against a limit of 22**; 25, 19 and 17 s without the window. The simulated gain is not confirmed: up to 12 followers still lag |
| `slow-log-link`, three times | **1,042, 1,012**, 572 ms | 624 and 865 ms without the window. Both builds resign after 0.5 to 0.7 s. Findable p99 was up to 13% over its limit in two runs of each |
| `zone-cut` | **1,437 ms** | During the return, with 0.1 to 0.4 idle cores. Nothing refused |
| `storage-stall` | 569 ms | **Findable maximum 1,679 ms**, during the replay, without an idle core |
| `log-stall`, `slow-gateway` | 145, 537 ms | **Findable p99 77 and 215 ms, against 76 and 168** |
| `paused-gateway` | 377 ms | **29 rows refused; findable p99 190 ms against 136.** Not traced |

`lasting-slow-log-link` and `search-overload` need more cores. `paused-gateway` and `storage-stall` overlapped a test suite that loaded every core.

## Open problems

- **`TestStability` [fails six of 340 runs](pause-recovery.md#result)** over seeds 1 to 20. CI runs only seed 1.
  [stability-open-cases.md](bugs/stability-open-cases.md) has the later state.
- **A late node at 80% of the links** lags by 1.2 to 2.1 s: its peers have no capacity for its groups, and the window limits a round trip of over 150 ms.
- **A returning zone's query nodes compete with its followers.** They skip to each new checkpoint, are then live, and read from the leaders. With 3 s seals, three local zone cuts refused 1,100 to 10,000
  rows and took over 1 s; with the default 10 s, none of three refused any. Their subscriptions could wait for the zone's follower, at the cost of search capacity.
- **A replay still adds its 40 ms.** After a 60 s storage stall on links at 80%, nothing was refused and the longest write took 0.26 s, but the acknowledgement p99 rose from about 50 to 130 ms.

## Late resignations on a thin link

Each figure is the longest simulated lag over four seeds. None is confirmed on separate machines. Each is a scenario of `TestStability`.

| Cause | Change | Before | After |
|---|---|---|---|
| The link lost the notice or a probe | Followers act on the resigned state, and a successor counts for 2 s | 1.2-1.5 s | 0.72-0.80 s |
| A short shared stall counted as an overload | Its quiet period is at most its peak latency | 1.7-7.6 s | 0.57-0.65 s; one seed 1.7 s |
| In that seed, only half of the peers saw the slowness | Half of them suffice | 1.7 s | 0.68 s |
| Its replicas left the in-sync set after 300 ms of slow samples, and a node that catches up did not count as slow | Their backlog continues such a series | 2.1 s (seed 5) | 0.83 s |
| On a paused node's return, its leaderships waited for its eligibility, and then behind the next group's backlog | The successor keeps the turn until it is eligible | 170-345 ms in six runs | Under 150 ms in six seeds |
