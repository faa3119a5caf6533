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

**Still open.** Ignoring a first window that has a gap between completions would pass the test, but real logs [complete in bursts](../queue-delay-limit.md#real-logs-complete-in-bursts), so it would rarely apply.
The fix of the cause is that streamed inserts wait for credits too, which would also remove `bypassBytes`. It needs a wait that blocks no other collection's writes on the stream. Neither was built.

**Tests.** `TestTenfoldSurgeQueuesForLessThanASecond`, and the expected failure `TestTenfoldSurgeWithoutCreditsQueuesForLessThanASecond`.
