# The start of a surge was not limited

**Found by** [our own overload runs](../queue-delay-limit.md#real-logs-complete-in-bursts). **Fixed** for unary inserts by [credits](../insert-credits.md).

**Symptom.** In the gateway's simulation, a sudden load of 3, 10 and 20 times the capacity makes accepted inserts wait up to 0.6, 1.4 and 3.2 s.

**Cause.** The queue limit needs two windows of 50 ms with queueing to measure the capacity, and admits everything until then.

**Fix.** A limit that applies before the capacity is known would refuse bursts that the cluster can carry, so inserts wait for a credit instead. At ten times the capacity, accepted ones now take up to 0.2 s.
Streamed inserts take no credit, and still pass unlimited in those two windows.

**Failed attempts.** Both made the test pass, but refused bursts that the log could carry. The table counts the runs with a refusal among 500 random bursts of 40 to 200 ms at three times the capacity, each after a stall of up to 150 ms.

| Variant | Runs with refusals |
|---|---|
| Unchanged | 17 |
| The first window with queueing sets the limit | 129 |
| Windows of 25 ms | 92 |

A later attempt set a provisional limit from the first window, with a rate that omits its longest gap between successes, so that a stall cannot lower it. The surge began at 50 offsets within a window, and each failover ran 200 times.

| Variant | Longest wait in a tenfold surge: mean, worst | Zone failovers with refusals | Stalls of 0.6 to 0.8 s with refusals |
|---|---|---|---|
| Unchanged | 1.46 s, 1.68 s | 0 | 0 |
| At the end of the first window with queueing | 1.01 s, 1.23 s | 1 | 50 |
| As soon as 10 ms of that window show queueing | 0.73 s, 0.88 s | `TestZoneFailoverCausesNoRefusal` failed | Not run |

Both pass the expected failure, the first only because of its offset. They were rejected, because a refusal in a failover is worse than a wait in a tenfold surge: for 100 ms, the backlog of one looks like the other.
The fix of the cause is that streamed inserts wait for credits too, which would also remove `bypassBytes`. It needs a wait that blocks no other collection's writes on the stream, and was not built.

**Tests.** `TestTenfoldSurgeQueuesForLessThanASecond`, and the expected failure `TestTenfoldSurgeWithoutCreditsQueuesForLessThanASecond`.
