# Slow recoveries of the log

**Found by** our own runs of `TestStability` over 20 seeds ([pause-recovery.md](../pause-recovery.md#result)) and of [thin query links](../queue-delay-limit.md#thin-query-links).
None loses a write or gives a wrong answer. All figures are simulated at a quarter of the production load.

## Open

Each is a subtest of `TestKnownInstabilities`, which is expected to fail. It tries 20 seeds until one misses a target, because every change of the log shifts them.

| Subtest | Symptom | Cause |
|---|---|---|
| `zone cut` | Three of 60 seeds still lag by over 150 ms 50 s after the cut, with up to 174 | Backlogs are still [replayed over nearly full links](#improved-a-zone-cut) |
| `zone cut beside a late node` | With one node 60 ms late, 7 of 20 seeds exceed 1 s during the cut, with up to 2.7 s. Without that node none does | Probably that of `late node on full links`, with a third of the links gone; not traced |
| `zone cut with frequent seals` | With a seal every 3 s, 10 of 20 seeds exceed 1 s after the zone's return, with up to 1.9 s. With the usual 10 s, one does, with 1.1 s | [The returning query nodes compete with their zone's followers](../log-control-loops.md#open-problems). Earlier runs missed it, because the simulated ones did not skip to a checkpoint |
| `late node on full links` | Lags of up to 1.7 s | [Its peers have no capacity for its groups](../log-control-loops.md#open-problems) |
| `overload on slow query links` | Goodput of 83 to 89% in four seeds, against 90%, and lags of up to 4.6 s | [A shard that lags by 1 s leaves the proposal window](query-link-overload.md) |

The zone cuts and the `late node` lack link capacity. No further tuning was tried, because [earlier variants](successor-precedence.md) only moved the misses to other seeds.

## Fixed: a slow link with lost packets

Seed 6 lagged by 1.05 s, because the slow node resigned 1 s after the onset. We had blamed the threshold, since its commits stayed 1 to 6 ms below it. A trace showed that appends were by then arriving 50 to 300 ms late.
That delay counted only once the peers reported the node as a slow follower, and the slow link held those reports back for 0.5 s. The node's own commits now confirm it too, if they take twice as long as its peers'.
The longest lag of seeds 1 to 20 is 0.70 s. The tests are `TestSlowCommitsConfirmAnArrivalDelay` and `TestSlowNodeResignsAlthoughItsPeersReportsAreLate`.

## Improved: a zone cut

Most seeds have recovered 30 s after the cut, and about a third replay for a minute. In seed 8, a subscriber's replay kept one leader's link queue at 50 ms. The pacer compared the delays of commits and deliveries with its target of 40 ms separately,
but a row passes that queue twice. It now compares their sum.

| Variant | Longest lag of seed 8 after 50 s | Failing seeds of 60 |
|---|---|---|
| Before | 160 ms | 6, in an earlier build |
| Reads of 128 KiB instead of 512 for a follower that is far behind | 169 ms | Not run |
| Suspending at half the delay while a follower catches up | 183 ms | Not run |
| The sum, also for suspensions and followers | 144 ms | Not run |
| **The sum, for the rate only** | 143 ms | 3: seeds 43, 51 and 52 |

The two variants for followers were wrong guesses, made before the trace. The margin is thin: about a dozen other seeds lag by 130 to 149 ms. The test is `TestDelaysOfCommitsAndDeliveriesShareTheTarget`.

## Seen on clusters: no capacity, or not repeated

None has a test, because none is a fault that a test could show to be fixed.

| Case | Evidence |
|---|---|
| [A zone cut beside a slow machine](../recovery-order.md) | The links cannot carry the load. With one simulated link at 60% of its rate, where the load takes 77%, 15 of 20 seeds exceed 1 s, with up to 8.6 s |
| [The replay after a storage stall](../storage-stall.md#the-full-rate-is-missed) | The run needs 620 MB/s from a disk that gave 320-450, and the smaller run had no idle core. The simulated roles share no disk or core: after a stall of 60 s, at 80% of the links or up to 97% of the cores, no lag exceeded 60 ms in 14 runs. Fifteen machines pass |
| [Pauses of all nodes](../separate-machine-faults.md) | A row that is sent at the start of a 3 s pause waits 3 s. At 80% of the capacity, the backlog then takes at least 12 s, and [its refusals are intended](../queue-delay-limit.md#refusals-after-a-pause-of-all-nodes). `TestStability` bounds both |
| [A `request_id` on every request](../retry-table-limits.md#one-group-with-a-full-table) | One write of 1.2 s, beside other benchmarks. A snapshot of the leader's table does stall its group, but for at most 0.39 s in a new run |
| Single events of the runs on separate machines | Their triggers are unknown, and nobody has tried to repeat them |
