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

## The loops

Ablations are simulated with four seeds at a quarter of the production rate, unless stated. Figures are the longest time until a row is findable.

| Loop | Signal | With it | Without it |
|---|---|---|---|
| [Resignation](slow-log-node.md#resignation-replaces-outlier) | Latency against the peers' | Slow link 0.69 s; a late or stalling node is under 55 ms after 1 s | 5.6 s; 140 to 170 ms throughout |
| Its use of the latency as a follower | | As above | The late node leads again every few seconds (0.39 s); slow link 1.2 s |
| Its restraint in an overload, and its rollback | | Every pause recovers | Without restraint, one seed lags 4 s at the end; without both, by 10.7 s at worst |
| [Coordinator's weights](slow-log-node.md#lasting-moves) | A resignation that lasts 30 s | No lagging follower after 2 minutes (local run) | 4 to 11 lag, as before its first step |
| [Choice of followers](subscription-sources.md#a-late-follower): in sync | 400 ms behind | Zone cut 0.83 s | 4.9 s |
| The same: late | 15 ms after a commit | Stalled link 48 ms | 272 ms |
| [Replay pacer](replay-pacing.md) | Commit and delivery latency | Zone cut 0.83 s | 6.2 s; 2.6 s with the commit latency alone |
| [Admission](admission-control.md), and its [delay of proposals](replay-pacing.md#commits-outrun-deliveries) | Budgets; the best query replica's lag | Every pause recovers (production rate) | Without the delay, three of four do not. At a quarter of the rate it gains nothing |

Three detectors of failures remain, and were not ablated again: the [probes](log-failover.md), the [relay](broken-links.md), and `detectSlowDisk`, which needs no busy peer.

| Removed | Replaced by |
|---|---|
| `outlier`: its stepwise release, and its return by trial | Resignation |
| The consumers' diversion of congested streams | Resignation |
| A node's "catching up" flag | Nothing; only clients of feature version 1 read it |

Two loops went and two came, so **the count did not fall**. Only one now moves leaders quickly, and no consumer moves load on its own judgment.

## All loops of the system

The table above has the first rows' ablations. Percentages are the goodput at 2 and 10 times the capacity, in one run each. **Many loops have no ablation.**

| Where | Loop | With it / without it |
|---|---|---|
| Log node | Resignation; choice of followers; replay pacer; query lag | Above |
| | [Probes](log-failover.md); slow disk; checkpoint stall; [pressure seals](log-pressure.md); [idle groups](idle-collections.md); [commit notices](log-message-costs.md) | Not ablated again |
| Coordinator | Weights of log nodes | Above |
| | [Weights of query nodes](query-capacity.md) | Modelled peak utilization 0.49-0.93 / 0.81-1.01 |
| | Liveness | Not ablated |
| Every node | [`GOMAXPROCS`](peak-cpu.md) | 0.7 core less at `peak` |
| | [Relay](broken-links.md); [frame pacing](write-path-batching.md); parallel delivery; etcd endpoint | Not ablated again |
| Gateway | Insert queue limit | 91, 76% / 31, 55% |
| | Shard backoff | 91, 76% / 73, 47%, which is within the noise |
| | Search gate | 97, 80% / 41, 23% |
| | [Run queue limit](gateway-run-queue.md) | 793-1,326 / 1-142 inserts/s at 10 times the capacity |
| | Isolation check; [hedging](hedged-reads.md); replica probe; [mirror choice](mirror-choice.md); row estimate | Not ablated again |
| Client | Insert window | 54, 48% / 48, 0% |
| | [Gateway choice](gateway-choice.md) | 1.1 / 4.7 s at worst on a thin link |
| | Coalescing | Not ablated again |
| Query node | [Writeback steering](disk-writeback.md) | Findable maximum 62 / 1,597 ms without its minimum rate |
| | [Drift extension](index-extensions.md) | Findable p99 1.4 / over 10 s |
| | Spill; readahead; idle-core limiter; calibration; signatures; idle proofs; batching; stage skipping; center tracking; the thresholds of retraining, sweeps, eviction and GC | Not ablated again |
| Flush node | Memory; storage probe; backfill stall; compaction priority | Not ablated again |

## Local runs of the result

`tools/network-faults/run`, one run each, on six cores of a machine with a load average of 45 to 80. No run failed a write.

| Scenario | Longest write | Result |
|---|---|---|
| `pauses` | | Normal 12 to 20 s after each pause, without a resignation. Rows are refused and retried during the drain |
| `zone-cut`, twice | 0.77, 0.92 s | Nothing refused. Before the last change, 1.05 s |
| `log-stall`, `follower-stall` | 150, 41 ms | Findable p99 36 and 40 ms |
| `slow-log-link` | 0.48 s | **Findable p99 61 ms, over the limit of 50**, during the node's catch-up on shared cores. An earlier run gave 46 |
| `slow-query` | 61 ms | Nothing refused, but **findable p99 87 ms**. We infer that gateways still search the stale replica |

## Open problems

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
