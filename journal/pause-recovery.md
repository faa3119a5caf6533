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

**Still missed:** a fixed writers' window of 155 ms behind link queues of 50 ms, which is one of six draws. The round trip then equals the window, so links stay at 85%. Before the
proposal window they stayed at 74%, and the backlog grew. Our clients have no such fixed window.
