# Recovery from a pause at 80% of the capacity

## Problem

After a 3 s pause, the backlog lasts 12 s at full goodput, and 24 s at the target of 90%. `TestStability` paused once, with limits that had been raised after failures, and its lag
returned to 333-483 ms after the drain. All figures here are simulated, at a quarter of the production rate. A window is given as the time in which the load fills it.

## Causes

We printed each follower's and consumer's lag, and each node's subscriptions, once a second.

1. **Late followers moved subscribers onto full links.** On full links most followers are 15 ms late, so query nodes moved to the leaders. One node served 15 subscriptions and another 10, instead of 12 each,
   and the first limited every request. A leader now announces no late follower while it is busy.
2. **A window of seconds floods the log.** Commits need two of a row's five sends, so they outrun the rest, and groups do not share the links fairly. With a window of 2.5 s, the slower followers and query replicas
   ended the drain 11 and 18 s behind. The relapse came during their replay: one node, with 16 subscriptions, had a full link for all of it. **This is not fixed.**

| Three pauses, full links, a window of 600 ms | Seconds of backlog | Longest lag |
|---|---|---|
| Before, seed 1 | 20, 21, over 24 | 3.9 s |
| **No late follower at a busy leader**, seed 1 | 14, 14, 13 | 3.9 s |
| The same, three more seeds | 13 to 16 | 3.8 s |
| Instead, delay proposals from 125 ms of query lag; four seeds | 14 to 19 | 3.9 s |
| Instead, entries of 256 KiB; four seeds | 14 to 23 | 4.2 s |
| **Kept: the busy leader's rule and the delay from 125 ms**; four seeds | 13 to 19 | 3.8 s |

With a window of 2.5 s, the outcome is erratic. Seed 1 on full links recovers within 32 s with neither change and with both, but not with either alone, so its pass is weak evidence.
Seed 10 on full cores has a false resignation. With the busy leader's rule it lasts 20 s or more instead of 16, and **that seed now fails**.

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

Only the gateway sees whole requests, so only it can keep the groups in step. The next experiment is a queue limit that holds through a stall, at the throughput before it.
A fixed window of 155 ms (16 MiB) is no solution: behind link queues of 50 ms, goodput stayed below the offered load.

## The test

The scenarios `pauses on ...` pause three times with the 600 ms of the gateway's queue limit. They require at most 5 s of lag, 24 s of backlog, and 150 ms of lag from 5 s after it.
The earlier scenario remains with its drawn windows and its raised limits, as `pause on ... with any window`. It shows only that the overload ends.
