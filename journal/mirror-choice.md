# Choosing a mirror

## Problem

`TestImpairedMirrorGetsFewSearches/slow` failed in CI with 157 calls to a mirror that was 20 times slower, against a limit of 144. The choice counted only
unanswered calls. A lone client has none when it chooses, so half of its searches went to the slow node; in the test, that happened whenever its last clients ran alone.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Result |
|---|---|
| Multiply by the peak latency, decaying with time | One pause of 100 ms excludes a healthy node for seconds. At one search a second the estimate has always decayed, so nothing changes |
| Multiply by the mean latency, without decay | A node that was slow once is never tried again |
| The mean latency, decaying by 1/256 with each search that skips the idle node | Chosen. It needs no clock, and the share is the same at every rate |

A failed call doubles the estimate, which replaces the timer that counted it as unanswered for a second. A redirect multiplies it by 1.125, since a fast
answer without rows would otherwise attract every search. The probes of `replicaHealth` stay: exact reads need them, and a latency cannot tell a paused node from a long scan.

## Result

Calls to the impaired mirror in the test, on its simulated clock; the range over 2,000 runs:

| Mirror | 1 client, 200 searches | 2 clients, 400 | 8 clients, 1,600 |
|---|---|---|---|
| Slow | 1 | 2 | 15 to 16 |
| Paused | 1 | 2 | 8 |
| Failing | 5 to 6 | 7 to 8 | 15 to 17 |

The limit is a tenth of the calls to the other mirror. The effect on the latency of a real cluster was not measured.
