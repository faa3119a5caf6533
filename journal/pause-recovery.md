# Recovery from a pause at 80% of the capacity

## Problem

After a 3 s pause, the backlog lasts 12 s at full goodput, and 24 s at the target of 90%. `TestStability` paused once, with limits that had been raised after failures, and its lag
returned to 333-483 ms after the drain. All figures here are simulated, at a quarter of the production rate. A window is given as the time in which the load fills it.

## Causes

We printed each follower's and consumer's lag, and each node's subscriptions, once a second.

1. **Late followers moved subscribers onto full links.** On full links most followers are 15 ms late, so query nodes moved to the leaders. One node served 15 subscriptions and another 10, instead of 12 each,
   and the first limited every request. A leader now announces no late follower while it is busy.
2. **A window of seconds floods the log.** Commits need two of a row's five sends, so they outrun the rest, and groups do not share the links fairly. With a window of 2.5 s, the slower followers and query replicas
   ended the drain 11 and 18 s behind. The relapse came during their replay: one node, with 16 subscriptions, had a full link for all of it.

| Three pauses, full links, a window of 600 ms | Seconds of backlog | Longest lag |
|---|---|---|
| Before, seed 1 | 20, 21, over 24 | 3.9 s |
| **No late follower at a busy leader**, seed 1 | 14, 14, 13 | 3.9 s |
| The same, three more seeds | 13 to 16 | 3.8 s |
| Instead, delay proposals from 125 ms of query lag; four seeds | 14 to 19 | 3.9 s |
| Instead, entries of 256 KiB; four seeds | 14 to 23 | 4.2 s |
| Both the busy leader's rule and the delay from 125 ms; four seeds | 13 to 19 | 3.8 s |

With a window of 2.5 s, the outcome is erratic. Seed 1 on full links recovers within 32 s with neither change and with both, but not with either alone, so its pass is weak evidence.
Seed 10 on full cores has a false resignation. With the busy leader's rule it lasts 20 s or more instead of 16, and that seed failed.

## Failed attempts at the second cause

One pause, with a window of 2.5 s, two or three seeds each. None met the target, and none was committed.

| Variant | Longest lag | Seconds of backlog |
|---|---|---|
| Unchanged | 4.9 to 7.4 s | 10 to 21 |
| Per group, a window of the bytes that the best query replica applied in 500 ms, once it lags | 7.4, 9.8 s | 16, over 24. The flood precedes the first report |
| The same, always | 5.8 to 6.3 s | 16 to over 24. A group with a fast path takes ever more |
| The same from a late tick on, growing by 0, 1 or 3% a tick | 4.3 to 16.9 s | Over 24 in eight of nine runs |
| No refusal for query lag | 6.4 to 10.2 s | 18 to over 24 |
| Four times the proposal delay, up to 2.5 s, without that refusal | 4.8 to 5.8 s | 17 to over 24 |
| 256 KiB in flight per group | 3.3 to 8.6 s | Over 24 |
| Followers unpaced up to 10 s of lag | 4.9 to 7.6 s | 10 to over 24 |
| Replay reads of 256 KiB, and the latency of replaying streams counts | 4.9 to 7.0 s | 10 to 19; the relapse stays |
| The gateway's real queue limit in front of the writer | 4.9 to 7.4 s | 9 to 20; one relapse to 2.2 s. It admits the whole flood, because it needs completions |

We concluded, wrongly, that only the gateway can keep the groups in step.
A fixed window of 155 ms (16 MiB) is no solution: behind link queues of 50 ms, goodput stayed below the offered load.

## A window of proposals

Those attempts kept entries of 1 MiB, which at this rate hold a second of a group's writes, and gave every group the same window. What works is a window per group over the bytes that are
uncommitted, or that the best query replica lacked at its last report. It replaces the delay of proposals. One pause on full links, with a writers' window of 2.5 s, on an earlier 512 KiB minimum:

| Variant | Longest lag, seeds 1 and 10 | Seconds until the last lag over 150 ms; 12 is ideal |
|---|---|---|
| Delay of proposals | 6.4 s (seed 1) | 24 (seed 1) |
| **Window** | 4.2, 3.9 s | 13, 14 |
| Without batches of a quarter window | 7.3, 4.3 s | 28, 13 |
| Without the share by queue length | 4.2, 4.4 s | 13, 21 |
| Counting all unreported bytes, on a 256 KiB minimum | 3.7, 3.5 s | 16, never |
| Pacing at the queue divided by 1.5 s, likewise | 3.9, 3.6 s | 13, never |

Three further causes appeared only then.

| Cause | Change | Without | With |
|---|---|---|---|
| On full cores, the quorum leaves one node behind. Its catch-up then sends it up to 3.6 times what it can process | While most peers are saturated, a leader waits for an in-sync follower that is 15 ms late | Four of six seeds fail, with lags of up to 23 s | One fails; none with the final 384 KiB minimum |
| The replay pacer did not see the wait for replicas | It now does; the slowness rule still does not | Zone cut, seed 1: 1.2 s | 0.72 s |
| **The window throttled slow disks**, a regression of our own | It grows with the sync latency | Syncs of up to 200 ms: 4.1 to 4.5 s | 0.93 to 0.95 s; 0.7 s before the window |

Instead of the wait for followers, we tried to suspend a catch-up while its recipient commits slowly (worse), and 1 MiB in flight per follower (lags under 4.4 s, but resignations; it would also limit the peak).

**The gateway's queue limit did not work as the fix.** With a rule that applies it after a stall of 1 s, all three seeds still lagged by over 5 s. The stall became its base latency, a batch of completions inflated its
throughput, and it expired in gaps between completions. Repairing the first two left 5.1 to 6.7 s, and refused rows in a failover. None of it was committed.

## The test

The original limits are back: after one pause, at most 5 s of lag, and 150 ms from 27 s after the onset. `pauses on ...` pauses three times, and requires at most 24 s of backlog each time.
Both draw the writers' window, and run the gateway's real queue limit. `pause beside a slow follower` and `slow disks` guard against the two ways in which the window could limit throughput.

**Missed at that point:** a fixed writers' window of 155 ms behind link queues of 50 ms, which is one of six draws. The round trip then equals the window, so links stay at 85%. Before the
proposal window they stayed at 74%, and the backlog grew. Our clients have no such fixed window.

## Small windows behind long link queues

Over seeds 1 to 20, `TestStability` failed 27 of its 300 runs. Nine had that window. In one zone cut the lag grew to 8.6 s, long after the zone's return, which violates the rule that no overload outlasts its cause.
We first took the test for wrong, and enlarged its window to 255 ms. The zone cut still lagged by 3 s, so that was undone. A trace of each connection's queue showed the whole window moving as one
batch: the incoming links were busy while the outgoing ones idled, and then the reverse. A request needs every group, so all requests of a 1 MiB frame complete together.

The simulated writer had sent each group's whole backlog in turn. It now sends frames, oldest first, with the gateway's own size rule. All rows have that; each is one seed.

| Variant | Lag 28 s after the start of a pause | Longest lag of the zone cut |
|---|---|---|
| Frames of 1 MiB | 2.4 s | 5.6 s |
| 256, 128 and 64 KiB | 2.1, 1.7, 1.6 s | 0.7 s |
| 128 KiB, and a follower may be 100 ms late instead of 15 | 1.3 s | |
| Also entries of an eighth of the window instead of a quarter | 1.1 s | |
| Also twice the window for the bytes that query replicas lack | Normal | 0.7 s |
| All of these, but frames of 1 MiB | 2.7 s | 8.3 s |

With 1 MiB frames, no window between 128 and 768 KiB helped. Twice the window lets a group's measured rate raise its own window without a bound, so the factor is 1.6. Holds of 5 ms instead of 10, and more entries
in flight while commits are slow, each shorten the backlog by about another second. Fixed small frames would cost CPU time at high rates, so a frame holds 6 ms of its stream's rate, between 64 KiB and 1 MiB.
**The cost at `peak-768` was not measured.**

| Other cause | Change | Before | After |
|---|---|---|---|
| Each held acknowledgement of a truncated entry made Raft send the snapshot again | Those are dropped | 278 copies, and a queue of 30 MB | Not counted |
| The pacer's base latency rose between its own reads | It rises only a second after the last | A link stayed full for the whole replay | Not measured alone |
| A paused node's latency counted as an overload on its return, so the leaders waited for its replicas | A node that catches up is not awaited | 156 ms in one seed | Under 150 ms in 20 |
| Smaller entries limited slow disks, a regression of our own | Full entries are limited only by the window, which grows by four sync latencies instead of two | 10 of 20 seeds over 1 s | 2 with the first part alone |
| A late follower's readers moved after up to 60 ms, against a limit of 55 | Short backlogs share a response; late means 10 ms instead of 15 | 60 ms | 56 ms; 44 ms with both |

The first version of the snapshot rule also dropped the response by which a follower deposes a stale leader. `TestSimulation` found that in its 24th seed.

### Result

Over seeds 1 to 20, every pause scenario passes with unchanged limits. **Six of 340 runs still fail:**

- `zone cut`, seeds 8, 9, 10, 15 and 17, lags by 151 to 163 ms when it first exceeds the limit of 150, which applies from 50 s on. Their link queues are 50 ms, and in the traced ones the replay still runs. No lag of any seed exceeds 0.93 s.
  Replay reads of 256 KiB did not help. A pacer that follows the sum of both delays left one of six seeds over the limit, and two others without all their leaderships after 60 s.
- `twofold overload`, seed 3, lags by 264 ms in the sixth second after the overload. It was not traced.

| `tools/network-faults/run zone-cut` on four cores, one run each | Before: longest write, refused rows | After |
|---|---|---|
| `--scale 0.18` | 826 ms, 0 | 816 ms, 0 |
| The same beside a second loaded cluster | | **1,040 ms, 602** |
| `--scale 0.1`, where a catch-up's 4 MiB take a third of a second | **1,367 ms**, 0; 4 followers still lagged | **1,519 ms, 300** |

The two runs with refusals had a first version of the [usual load](queue-delay-limit.md#a-gateways-return), which a queue could not raise.
